package dev.twinlane.lab.feed;

import dev.twinlane.lab.scenario.Scenario;
import dev.twinlane.market.MarketConfig;

/** What a feed that carries a share of a scenario's symbols asks of the machine. */
public record FeedLoad(Scenario scenario, double share) {
  /** Two for each site. */
  private static final int LINES = 4;

  /** A thread sends about 7 million. This leaves slack for a feed whose symbols are the busiest. */
  private static final double MESSAGES_A_THREAD = 4_000_000;

  private static final int MESSAGE_BYTES = 40;
  private static final int KEPT_SECONDS = 2;
  private static final int LEAST_RING_BYTES = 48 << 20;
  private static final int MOST_RING_BYTES = 2000 << 20;

  /** Returns how many threads share the lines, so that they keep up in a burst too. */
  public int lineThreads() {
    MarketConfig.Bursts bursts = scenario.venue().market().bursts();
    double peak = messagesPerSecond() * (bursts == null ? 1 : Math.max(1, bursts.factor()));
    double threads = LINES * peak / MESSAGES_A_THREAD;
    return threads <= 1 ? 1 : threads <= 2 ? 2 : LINES;
  }

  /** Half of the ring must hold a message for every resting order, since one tick can move all. */
  int ringBytes() {
    double messages = 2.0 * scenario.venue().books().orders() + KEPT_SECONDS * messagesPerSecond();
    return (int) Math.min(MOST_RING_BYTES, LEAST_RING_BYTES + MESSAGE_BYTES * messages);
  }

  /** Returns the highest rate that lasts. A recording has only its average. */
  private double messagesPerSecond() {
    double ticks =
        scenario.venue().market().rates().stream()
            .mapToDouble(MarketConfig.Rate::ticksPerSecond)
            .max()
            .orElse((double) scenario.venue().ticks() * 1e9 / (double) scenario.durationNs());
    return share * ticks / (1 - scenario.venue().books().deepRatio());
  }
}
