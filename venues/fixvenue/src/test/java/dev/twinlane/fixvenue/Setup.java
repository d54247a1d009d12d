package dev.twinlane.fixvenue;

import dev.twinlane.exchange.ExchangeConfig;
import dev.twinlane.market.MarketConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** A venue for a test, at two free ports. */
final class Setup {
  static final long HOUR_NS = 3_600_000_000_000L;

  final int port;
  final int otherPort;
  long reportDelayNs;
  int ticksPerSecond = 500;
  List<String> symbols = List.of("AAA");
  List<String> logins = List.of("ORDERS", "SPARE");
  List<String> dropCopyLogins = List.of("COPY");
  VenueConfig.Share share = VenueConfig.Share.ALL;

  private final Path directory;
  private final VenueRules rules;

  Setup(Path directory, VenueRules rules) throws IOException {
    this.directory = directory;
    this.rules = rules;
    try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        ServerSocket other = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = free.getLocalPort();
      otherPort = other.getLocalPort();
    }
  }

  VenueConfig config() {
    MarketConfig market = MarketConfig.steady(symbols.size(), ticksPerSecond);
    return new VenueConfig(
        new ExchangeConfig(1, market, HOUR_NS, reportDelayNs, 0, 0, 1, 1, 0, List.of(), 1, 0, 0),
        symbols,
        share,
        List.of(port, otherPort),
        "VENUE",
        logins,
        List.of("DATA"),
        dropCopyLogins,
        rules,
        Map.of("127.0.0.1", "north"),
        directory);
  }

  FixVenues start() throws IOException {
    return new FixVenues(List.of(config()), false, line -> {});
  }
}
