package dev.twinlane.cli.doctor;

import dev.twinlane.feed.own.OwnFeedSettings;
import dev.twinlane.io.Datagrams;
import dev.twinlane.io.Names;
import dev.twinlane.server.ClusterConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Whether a feed handler's machine can listen to its lines. It opens no socket. */
final class FeedCheck {
  private static final String SUBJECT = "feed";
  private static final Path BUFFER_LIMIT = Path.of("/proc/sys/net/core/rmem_max");

  private FeedCheck() {}

  static List<Finding> of(ClusterConfig config, String node) {
    List<Finding> findings = new ArrayList<>();
    for (String endpoint : ClusterConfig.endpointsOf(config.topology(), node)) {
      int number = config.topology().feedServedAt(endpoint);
      if (number >= 0) {
        config
            .itch(number)
            .map(feed -> feed.at(Names.siteOf(node).orElseThrow()))
            .ifPresent(
                access ->
                    access
                        .lines()
                        .forEach(line -> findings.add(line(line, access.interfaceOf(line)))));
        OwnFeedSettings own = config.own(number).orElse(null);
        if (own != null) {
          OwnFeedSettings.Access access = own.at(Names.siteOf(node).orElseThrow());
          access.lines().forEach(line -> findings.add(line(line, access.networkInterface())));
        }
      }
    }
    if (!findings.isEmpty()) {
      findings.add(buffers());
    }
    return findings;
  }

  private static Finding line(Datagrams.Place line, String name) {
    InetAddress address = new InetSocketAddress(line.address(), line.port()).getAddress();
    try {
      if (address.isMulticastAddress()) {
        NetworkInterface card = NetworkInterface.getByName(name);
        return card != null && card.isUp() && card.supportsMulticast()
            ? Finding.ok(SUBJECT, line + " can be joined on " + name)
            : Finding.fail(
                SUBJECT, line + " needs an interface " + name + " that is up and takes multicast");
      }
      return address.isAnyLocalAddress()
              || address.isLoopbackAddress()
              || NetworkInterface.getByInetAddress(address) != null
          ? Finding.ok(SUBJECT, line + " is an address of this machine")
          : Finding.fail(
              SUBJECT, line + " is neither a multicast group nor an address of this machine");
    } catch (SocketException e) {
      return Finding.warn(SUBJECT, "cannot list the network interfaces: " + e.getMessage());
    }
  }

  private static Finding buffers() {
    try {
      long bytes = Long.parseLong(Files.readAllLines(BUFFER_LIMIT).get(0));
      return bytes >= Datagrams.RECEIVE_BYTES
          ? Finding.ok(SUBJECT, "sockets can hold a burst")
          : Finding.warn(
              SUBJECT,
              "a burst may overflow a socket; raise net.core.rmem_max from "
                  + bytes
                  + " to "
                  + Datagrams.RECEIVE_BYTES);
    } catch (IOException e) {
      return Finding.warn(SUBJECT, "cannot read " + BUFFER_LIMIT);
    }
  }
}
