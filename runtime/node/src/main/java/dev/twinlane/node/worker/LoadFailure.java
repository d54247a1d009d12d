package dev.twinlane.node.worker;

import dev.twinlane.io.About;
import dev.twinlane.io.Environment;

/** Why a replica could not be loaded or changed, and when to try again. */
final class LoadFailure {
  private static final long FIRST_PAUSE_NS = 250_000_000L;

  /** An attempt may read gigabytes before it fails. */
  private static final long LONGEST_PAUSE_NS = 8_000_000_000L;

  private String reason = "";
  private long pauseNs;
  private long retryAtNs;
  private long relapsePauseNs;
  private long soundAtNs;

  /** Notes a failed attempt. The operator hears of the first in a row. */
  void note(Environment environment, String strategy, String problem) {
    String why = strategy + " " + problem;
    if (reason.isEmpty()) {
      environment.alarm(About.named(strategy), why + "; it will be tried again");
    }
    reason = why;
    pauseNs = doubled(pauseNs);
    retryAtNs = environment.nowNs() + pauseNs;
  }

  /** Notes that a replica was found wrong. If that keeps happening, the next is made ever later. */
  void relapse(long nowNs) {
    relapsePauseNs = nowNs < soundAtNs ? doubled(relapsePauseNs) : 0;
    retryAtNs = nowNs + relapsePauseNs;
    soundAtNs = retryAtNs + LONGEST_PAUSE_NS;
  }

  private static long doubled(long pauseNs) {
    return Math.min(LONGEST_PAUSE_NS, Math.max(FIRST_PAUSE_NS, 2 * pauseNs));
  }

  void clear() {
    reason = "";
    pauseNs = 0;
    retryAtNs = 0;
  }

  /** Returns why the last attempt failed, or empty if it did not. */
  String reason() {
    return reason;
  }

  boolean allowsAttempt(long nowNs) {
    return nowNs >= retryAtNs;
  }
}
