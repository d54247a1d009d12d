package dev.twinlane.wire;

import static dev.twinlane.wire.Handling.Origin.LEADER;
import static dev.twinlane.wire.Handling.Replicas.ALL;

import dev.twinlane.io.Tag;

/**
 * The feed has fallen silent, or is level with log time again. In between, clock entries bear the
 * venue's time and say nothing of prices. It is repeated behind a deployment.
 *
 * @param sinceNs the time that the feed had reached, or 0 if the silence is over
 */
@Tag(54)
@Handling(from = LEADER, replicas = ALL, laneState = true, audited = true)
public record FeedSilence(long sinceNs) implements Entry {
  /** A shorter standstill is a delay, or a site's loss of the feed that the other makes good. */
  public static final long AFTER_NS = 500_000_000L;

  public static final FeedSilence OVER = new FeedSilence(0);

  public boolean isOver() {
    return sinceNs == 0;
  }
}
