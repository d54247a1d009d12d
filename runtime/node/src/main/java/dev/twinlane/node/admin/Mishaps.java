package dev.twinlane.node.admin;

import dev.twinlane.io.Since;

/**
 * What went wrong for a strategy and was over too soon for a monitor to see. Times are log time, or
 * 0 for never.
 *
 * @param mismatches how often its replicas were rebuilt because their hashes differed
 * @param lastCancelledNs when an intent was last cancelled unsent
 * @param unacknowledged how many of those intents no operator has acknowledged. They are the latest
 * @param oldestCauseNs no such intent has an earlier cause
 * @param runPosition where the first cancellation stands since none was left unacknowledged, or 0
 * @param runIntents how many were cancelled from there on
 * @param loneStateCopied whether both replicas descend from state that no twin has checked
 */
public record Mishaps(
    long mismatches,
    long lastMismatchNs,
    long lastCancelledNs,
    @Since(2) long unacknowledged,
    @Since(2) long oldestCauseNs,
    @Since(3) long runPosition,
    @Since(3) long runIntents,
    @Since(3) boolean loneStateCopied) {
  public static final Mishaps NONE = new Mishaps(0, 0, 0, 0, 0, 0, 0, false);

  public Mishaps {
    runIntents = Math.max(runIntents, unacknowledged);
  }

  public Mishaps withMismatch(long timeNs) {
    return new Mishaps(
        mismatches + 1,
        timeNs,
        lastCancelledNs,
        unacknowledged,
        oldestCauseNs,
        runPosition,
        runIntents,
        loneStateCopied);
  }

  public Mishaps withLoneStateCopied() {
    return new Mishaps(
        mismatches,
        lastMismatchNs,
        lastCancelledNs,
        unacknowledged,
        oldestCauseNs,
        runPosition,
        runIntents,
        true);
  }

  public Mishaps withCancellation(long position, long timeNs, int intents, long causeNs) {
    return unacknowledged == 0
        ? new Mishaps(
            mismatches,
            lastMismatchNs,
            timeNs,
            intents,
            causeNs,
            position,
            intents,
            loneStateCopied)
        : new Mishaps(
            mismatches,
            lastMismatchNs,
            timeNs,
            unacknowledged + intents,
            Math.min(oldestCauseNs, causeNs),
            runPosition,
            runIntents + intents,
            loneStateCopied);
  }

  /** Acknowledges all but the latest {@code unseen}. */
  public Mishaps acknowledgedBut(long unseen) {
    long left = Math.max(0, Math.min(unacknowledged, unseen));
    return new Mishaps(
        mismatches,
        lastMismatchNs,
        lastCancelledNs,
        left,
        oldestCauseNs,
        runPosition,
        runIntents,
        loneStateCopied);
  }
}
