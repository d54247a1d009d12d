package dev.twinlane.host;

import dev.twinlane.io.BadInputException;
import java.util.regex.Pattern;

/** A host name or IP address, and a TCP port. */
public record Address(String host, int port) {
  private static final Pattern LOOPBACK = Pattern.compile("127(\\.\\d{1,3}){3}|::1");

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

  /** Only a literal address counts, since a name may resolve to anything. */
  public boolean staysOnMachine() {
    return LOOPBACK.matcher(host).matches();
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
