package dev.twinlane.sim.check;

import static dev.twinlane.sim.Events.violation;

import dev.twinlane.fakes.World;
import dev.twinlane.io.Site;
import dev.twinlane.sim.Events;
import dev.twinlane.sim.Plan;
import org.jspecify.annotations.Nullable;

/**
 * Only one site trades while either cannot hear the other. It is timed from the split's start,
 * whatever other faults come and go.
 *
 * <p>Trading may pass to the other site, as when the chosen one fails. The first must then stop
 * within a lease. While no fault starts or ends, trading may not pass at all.
 */
final class SplitCheck {
  private static final long PROMISED_NS = 3 * World.SECOND_NS;
  private static final long NOT_SPLIT = Long.MAX_VALUE;

  private final Plan plan;
  private final Events events;
  private long splitNs = NOT_SPLIT;
  private long reviewedNs;
  private @Nullable Site trader;
  private @Nullable Site steadyTrader;

  /** By when the site that traded before {@link #trader} must have stopped, or 0. */
  private long formerEndsNs;

  private long formerSentNs;
  private long traderSentNs;

  SplitCheck(Plan plan, Events events) {
    this.plan = plan;
    this.events = events;
  }

  /** A fault may have started or ended. */
  void review(boolean split, long nowNs) {
    reviewedNs = nowNs;
    steadyTrader = null;
    splitNs = split ? Math.min(splitNs, nowNs) : NOT_SPLIT;
    if (!split) {
      trader = null;
      formerEndsNs = 0;
    }
  }

  /**
   * A site runs out of disk or memory. That is a fault too, but no reason to pass trading to it.
   */
  void onShortage(Site site, long nowNs) {
    if (trader != site.other()) {
      reviewedNs = nowNs;
      steadyTrader = null;
    }
  }

  /** A site sends an order, in a lane whose leases may last for {@code leaseNs}. */
  void onOrder(Site site, long leaseNs, long nowNs) {
    long lengthenedNs = leaseNs - plan.topology().settings().leaseNs();
    long graceNs = Math.min(PROMISED_NS, 8 * plan.timeoutNs() + lengthenedNs);
    if (nowNs - splitNs <= graceNs) {
      return;
    }
    events.count("order sent in a lasting split");
    if (nowNs - reviewedNs > graceNs) {
      if (steadyTrader == site.other()) {
        throw violation("P5: both sites trade in a split");
      }
      steadyTrader = site;
    }
    if (trader == site.other()) {
      if (nowNs < formerEndsNs) {
        formerSentNs = nowNs;
        return;
      } else if (formerEndsNs != 0 && nowNs - formerSentNs < 2 * plan.timeoutNs()) {
        // No choice passes to a site and back in so short a time.
        throw violation("P5: both sites trade in a split, for", nowNs - splitNs, "ns");
      }
      formerEndsNs = nowNs + leaseNs;
      formerSentNs = traderSentNs;
    }
    trader = site;
    traderSentNs = nowNs;
  }
}
