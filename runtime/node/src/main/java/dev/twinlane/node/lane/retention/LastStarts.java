package dev.twinlane.node.lane.retention;

import dev.twinlane.io.Site;
import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.node.lane.state.StrategyRecord;

/**
 * The one rule for deleting log that a strategy could need, however full the disks are.
 *
 * <p>A strategy is rebuilt from a <em>start</em>, which is a snapshot or its deployment, and the
 * log after that. Each worker logs the starts that it holds, and a log node may hold a {@linkplain
 * SecondCopies copy} of one. Each site keeps the log after the second latest of those three. So any
 * one worker's disk and any one log node's can be lost together, and no site counts on the other.
 */
public final class LastStarts {
  /** The strategy needs none of the log. */
  static final long NONE = Long.MAX_VALUE;

  private LastStarts() {}

  /**
   * Returns the lowest position that a site must keep for a strategy.
   *
   * @param copy the position of the snapshot on the log node's own disk, or 0
   * @param oldest the first position of the log, before which a start is of no use
   */
  static long keepFrom(LaneState state, StrategyRecord strategy, long copy, long oldest) {
    if (!strategy.needsLog()) {
      return NONE;
    } else if (copy > state.position) {
      return copy + 1; // The site is behind, and has yet to read of the snapshot that it copied.
    }
    long north = start(state, strategy, Site.NORTH, oldest);
    long south = start(state, strategy, Site.SOUTH, oldest);
    long own = copy == 0 || copy + 1 < oldest || state.gone != null ? 0 : copy + 1;
    long latest = Math.max(own, Math.max(north, south));
    long second = Math.max(Math.min(north, south), Math.min(own, Math.max(north, south)));
    return second != 0 ? second : latest != 0 ? latest : NONE;
  }

  /**
   * Returns whether a site lacks room below a position, and its starts may pass that by themselves.
   * Those of a strategy whose rebuilt replicas differ wait for an operator.
   */
  public static boolean mayPass(LaneState state, Site site, long crowdedBelow) {
    return crowdedBelow > 0
        && state.strategies().stream()
            .noneMatch(
                strategy ->
                    strategy.agreement.differedWhenRebuilt()
                        && !strategy.current().retired()
                        && strategy.restorableFrom(site) < crowdedBelow);
  }

  /**
   * Returns the first position that a site's worker would replay, or 0 if it has no start. One with
   * no trusted snapshot that the log reaches falls back on an untrusted one.
   */
  private static long start(LaneState state, StrategyRecord strategy, Site site, long oldest) {
    long trusted = strategy.restorableFrom(site);
    long start = trusted >= oldest ? trusted : strategy.held(site).newer() + 1;
    return site == state.gone || start < oldest ? 0 : start;
  }
}
