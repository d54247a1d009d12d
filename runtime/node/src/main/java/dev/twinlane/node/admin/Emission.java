package dev.twinlane.node.admin;

import dev.twinlane.io.Since;
import dev.twinlane.wire.NamedFeed;
import java.util.List;

/**
 * How a strategy's orders get to the exchange.
 *
 * @param delayNs the time from tick to order that its emitter last measured, or -1 if there is none
 * @param obstacle why it cannot send now, naming the part at fault, or empty
 * @param flowing whether its orders went out in time a moment ago, so that an obstacle has only
 *     delayed them so far
 * @param away why it does not emit from home, or empty
 * @param feedSilent whether the log has the feed as silent, so that its ordinary orders are denied
 * @param expiring whether all its outcomes for over a second have been cancellations
 * @param venues those of its symbols, as bits, or 0 if they are unknown
 * @param afterHours whether the venue has lately accepted an order that it made since the close
 * @param lostFeeds the named feeds of its symbols that the lane has given up, as of {@link
 *     NamedFeed#TOLD_SINCE}. With any, {@code feedSilent} holds too
 */
public record Emission(
    long delayNs,
    String obstacle,
    boolean flowing,
    String away,
    boolean feedSilent,
    boolean expiring,
    int venues,
    @Since(6) boolean afterHours,
    @Since(9) List<String> lostFeeds) {
  public static final Emission NONE = new Emission(-1, "", false, "", false, false, 0);

  public Emission(
      long delayNs,
      String obstacle,
      boolean flowing,
      String away,
      boolean feedSilent,
      boolean expiring,
      int venues) {
    this(delayNs, obstacle, flowing, away, feedSilent, expiring, venues, false, List.of());
  }
}
