package dev.twinlane.exchange;

import dev.twinlane.market.Market;
import dev.twinlane.wire.Sequences;

/**
 * A trading day. It lasts from its open to the next day's, so its report stream goes on after the
 * close. Its feed has the open, the ticks and the close.
 */
final class Day {
  final int number;
  final long openNs;
  final Market market;

  private long lengthNs;
  private long closeSequence;

  /** The sequence number that follows its last report so far. */
  long reportsEnd;

  /** The number of the journal entry that opened the next day, once there is one. */
  long entriesEnd;

  /** The journal entry from which on this day can be recovered without those before. */
  long startEntry;

  Day(int number, long openNs, long durationNs, Market market) {
    this.number = number;
    this.openNs = openNs;
    this.market = market.onDay(number);
    reportsEnd = Sequences.first(number);
    lengthNs = durationNs;
    closeBy(openNs + durationNs);
  }

  /** Brings the close forward to a time, unless it is earlier already. */
  void closeBy(long timeNs) {
    lengthNs = Math.min(lengthNs, timeNs - openNs);
    closeSequence = firstTickSequence() + market.ticksBefore(lengthNs);
  }

  long openSequence() {
    return Sequences.first(number);
  }

  long firstTickSequence() {
    return openSequence() + 1;
  }

  long closeSequence() {
    return closeSequence;
  }

  long closeNs() {
    return openNs + lengthNs;
  }

  /** Returns when a tick is scheduled. */
  long timeNs(long sequence) {
    return openNs + market.timeNs(sequence - firstTickSequence());
  }

  /** Returns the first item after the open that is not scheduled before {@code timeNs}. */
  long firstFrom(long timeNs) {
    return timeNs >= closeNs()
        ? closeSequence
        : firstTickSequence() + market.ticksBefore(timeNs - openNs);
  }

  /** Returns how many of its ticks have a sequence number below the one given. */
  long ticksBelow(long sequence) {
    return Math.max(0, Math.min(sequence, closeSequence) - firstTickSequence());
  }

  /** Returns when the day before ended, or 0 if there was none. */
  long lastEndedNs() {
    return number == 1 ? 0 : openNs;
  }
}
