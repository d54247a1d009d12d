package dev.twinlane.exchange;

import dev.twinlane.exchange.journal.Event;
import dev.twinlane.io.Environment;

/**
 * Nanoseconds since the Unix epoch: set from the wall clock at start, and monotonic from then on.
 *
 * <p>No time is shown to anyone before the journal holds a reservation that covers it, and a
 * restarted exchange stays silent until its clock has passed the last reservation. So the clock
 * never goes back, and need not jump ahead of the real time either.
 */
final class ExchangeClock {
  private static final long RESERVATION_NS = 1_000_000_000L;
  private static final long RENEWAL_NS = RESERVATION_NS / 5;
  private static final long MILLISECOND_NS = 1_000_000L;

  /** A change in the wall clock's offset that is too large to be drift. */
  private static final long JUMP_NS = 100 * MILLISECOND_NS;

  // The values of a CLOCK entry.
  private static final int RESERVED_UNTIL = 0;
  private static final int WALL_OFFSET = 1;
  private static final int FIRST_WALL_OFFSET = 2;

  private final Environment environment;
  private long monotonicOffsetNs;
  private long reservedUntilNs;
  private long renewAtNs;

  // How far this clock was ahead of the wall clock when a life began, and when last journaled.
  private long firstWallOffsetNs;
  private long wallOffsetNs;

  ExchangeClock(Environment environment) {
    this.environment = environment;
  }

  /** Takes in a durable {@code CLOCK} entry. */
  void onReserved(Event event) {
    reservedUntilNs = Math.max(reservedUntilNs, event.values[RESERVED_UNTIL]);
    wallOffsetNs = event.values[WALL_OFFSET];
    firstWallOffsetNs = event.values[FIRST_WALL_OFFSET];
  }

  /** Starts the clock after the journal is replayed, at or after the time of its last entry. */
  void start(long lastEntryNs) {
    long wallNs = environment.wallClockMs() * MILLISECOND_NS;
    long startNs = wallNs + wallOffsetNs;
    // If the wall clock jumped in the last life, it may or may not have been put right since. Of
    // the two readings, believe the one that makes for the shorter outage.
    long ifCorrectedNs = wallNs + firstWallOffsetNs;
    if (Math.abs(ifCorrectedNs - startNs) > JUMP_NS
        && Math.abs(ifCorrectedNs - lastEntryNs) < Math.abs(startNs - lastEntryNs)) {
      startNs = ifCorrectedNs;
    }
    startNs = Math.max(startNs, lastEntryNs);
    firstWallOffsetNs = startNs - wallNs;
    monotonicOffsetNs = startNs - environment.nowNs();
  }

  long nowNs() {
    return environment.nowNs() + monotonicOffsetNs;
  }

  /** Returns the latest time that may be shown. It stands still while the disk does. */
  long shownNs() {
    return Math.min(nowNs(), reservedUntilNs);
  }

  long reservedUntilNs() {
    return reservedUntilNs;
  }

  long renewAtNs() {
    return renewAtNs;
  }

  /** Fills in the values of the next reservation. */
  void reserve(long[] values) {
    long nowNs = nowNs();
    renewAtNs = nowNs + RENEWAL_NS;
    values[RESERVED_UNTIL] = nowNs + RESERVATION_NS;
    values[WALL_OFFSET] = nowNs - environment.wallClockMs() * MILLISECOND_NS;
    values[FIRST_WALL_OFFSET] = firstWallOffsetNs;
  }

  /** Converts a time on this clock to a deadline for {@link Agent#poll}. */
  long deadlineNs(long timeNs) {
    return timeNs - monotonicOffsetNs;
  }
}
