package dev.twinlane.fixvenue;

import dev.twinlane.exchange.ExchangeConfig;
import dev.twinlane.market.Market;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.agrona.IoUtil;

/**
 * Trades at a throwaway venue to have the code compiled. A cold venue takes milliseconds for each
 * order, and its record would blame the sender for the wait.
 */
final class WarmUp {
  private static final String NAME = "warm-up";
  private static final int MOST_REQUESTS = 30_000;
  private static final int IN_FLIGHT = 16;
  private static final long NAP_NS = 20_000;

  /** A venue that is started again after a fault must soon be back. */
  private static final long MOST_NS = 700_000_000;

  private WarmUp() {}

  static void run(VenueConfig real, Market market) throws IOException {
    Path directory = real.directory().resolve(NAME);
    IoUtil.delete(directory.toFile(), true);
    ExchangeConfig theirs = real.exchange();
    ExchangeConfig prompt =
        new ExchangeConfig(
            theirs.seed(),
            theirs.market(),
            theirs.durationNs(),
            0,
            0.01,
            0,
            1,
            1,
            0,
            List.of(),
            1,
            0,
            0);
    VenueConfig config =
        new VenueConfig(
            prompt,
            real.symbols(),
            VenueConfig.Share.ALL,
            List.of(0),
            NAME,
            List.of(NAME),
            List.of(),
            List.of(),
            VenueRules.plain(VenueRules.Engine.BUILT_IN),
            Map.of(),
            directory);
    try (FixVenue venue = new FixVenue(config, market, line -> {});
        StandIn client =
            new StandIn(
                ((BuiltInSessions) venue.sessions).port(), NAME, NAME, real.symbols(), 100)) {
      long startNs = System.nanoTime();
      venue.open(Wire.nowNs());
      int[] answered = {0};
      while (answered[0] < MOST_REQUESTS && System.nanoTime() - startNs < MOST_NS) {
        while (client.requests() < answered[0] + IN_FLIGHT) {
          client.request();
        }
        client.poll(request -> answered[0]++);
        LockSupport.parkNanos(NAP_NS);
      }
    } finally {
      IoUtil.delete(directory.toFile(), true);
    }
  }
}
