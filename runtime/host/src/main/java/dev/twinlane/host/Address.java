package dev.twinlane.host;

import dev.twinlane.io.BadInputException;

/** A host name or IP address, and a TCP port. */
public record Address(String host, int port) {
  public Address {
    if (host.isBlank()) {
      throw new BadInputException("a host name is empty");
    }
    if (port < 1 || port > 65_535) {
      throw new BadInputException("the port " + port + " is not from 1 to 65535");
    }
  }

  public static Address loopback(int port) {
    return new Address("127.0.0.1", port);
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
