package dev.twinlane.feed.own;

/**
 * Notices on one line that a source has counted anew up to where it was. Its messages until then
 * looked like repeats. The copies on a slower line never go back, and an answer to a request for
 * old messages ends with a leap to the present.
 */
final class Recount {
  /** No datagram overtakes another on one line by more. */
  private static final long DISORDER_NS = 100_000_000;

  private long last = Long.MIN_VALUE;
  private long lastNs;
  private long highest = Long.MIN_VALUE;
  private long sample = Long.MIN_VALUE;
  private long sampledNs;

  /** A number that the line passed too long ago for a lower one to be merely late. */
  private long settled = Long.MIN_VALUE;

  private boolean wentBack;

  /** Takes the line's next number, and returns whether a new count has reached {@code old}. */
  boolean reaches(long number, long old, long nowNs) {
    if (nowNs - sampledNs > DISORDER_NS) {
      settled = nowNs - lastNs > DISORDER_NS ? highest : sample;
      sample = highest;
      sampledNs = nowNs;
    }
    wentBack = number < settled || (wentBack && (number < highest || number <= last + 1));
    highest = Math.max(highest, number);
    last = number;
    lastNs = nowNs;
    return wentBack && number >= old;
  }
}
