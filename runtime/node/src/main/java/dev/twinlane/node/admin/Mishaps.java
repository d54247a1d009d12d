package dev.twinlane.node.admin;

/**
 * What went wrong for a strategy and was over too soon for a monitor to see. Times are log time, or
 * 0 for never.
 *
 * @param mismatches how often its replicas were rebuilt because their hashes differed
 * @param lastCancelledNs when an intent was last cancelled unsent
 */
public record Mishaps(long mismatches, long lastMismatchNs, long lastCancelledNs) {
  public static final Mishaps NONE = new Mishaps(0, 0, 0);

  public Mishaps withMismatch(long timeNs) {
    return new Mishaps(mismatches + 1, timeNs, lastCancelledNs);
  }

  public Mishaps withCancellation(long timeNs) {
    return new Mishaps(mismatches, lastMismatchNs, timeNs);
  }
}
