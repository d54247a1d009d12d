package dev.twinlane.state;

import java.util.Arrays;

/**
 * The offset and former value of each write of a transaction. The first writes lie in a short array
 * that also holds their count, so that a tick's whole log is one cache line. A long transaction
 * goes on in its thread's buffer, so the heap holds one of those for each thread, and not for each
 * strategy.
 */
final class UndoLog {
  private static final int FEW_WRITES = 128;
  private static final int COUNT = 0;
  private static final int NOT_RECORDING = -1;
  private static final long[] NONE = {};
  private static final ThreadLocal<long[]> SPARE = ThreadLocal.withInitial(() -> NONE);

  /** The static methods take this, so that their callers follow no pointer to it. */
  final long[] first = new long[1 + 2 * FEW_WRITES];

  private long[] further = NONE;

  UndoLog() {
    first[COUNT] = NOT_RECORDING;
  }

  static void begin(long[] first) {
    first[COUNT] = 0;
  }

  /** Returns whether a transaction is open, and has room for a write without borrowing. */
  static boolean staysShort(long[] first) {
    return (first[COUNT] & -FEW_WRITES) == 0;
  }

  /** Notes a write of a transaction that {@link #staysShort}. */
  static void addToShort(long[] first, long offset, long former) {
    int count = (int) first[COUNT];
    first[2 * count + 2] = former;
    first[2 * count + 1] = offset;
    first[COUNT] = count + 1L;
  }

  /** Ends a transaction that has borrowed nothing, and returns whether it has. */
  static boolean endIfShort(long[] first) {
    boolean isShort = first[COUNT] <= FEW_WRITES;
    if (isShort) {
      first[COUNT] = NOT_RECORDING;
    }
    return isShort;
  }

  /** Ends a transaction that has written nothing, and returns whether it has. */
  static boolean endIfEmpty(long[] first) {
    return first[COUNT] <= 0 && endIfShort(first);
  }

  /** Notes a write, if a transaction is open. */
  void add(long offset, long former) {
    if (staysShort(first)) {
      addToShort(first, offset, former);
    } else if (first[COUNT] != NOT_RECORDING) {
      addToLong(offset, former);
    }
  }

  private void addToLong(long offset, long former) {
    int at = 2 * (writes() - FEW_WRITES);
    if (further.length == 0) {
      further = SPARE.get();
      SPARE.set(NONE);
    }
    if (at == further.length) {
      further = Arrays.copyOf(further, 2 * Math.max(at, FEW_WRITES));
    }
    further[at] = offset;
    further[at + 1] = former;
    first[COUNT]++;
  }

  int writes() {
    return (int) Math.max(0, first[COUNT]);
  }

  long offset(int write) {
    return write < FEW_WRITES ? first[2 * write + 1] : further[2 * (write - FEW_WRITES)];
  }

  long former(int write) {
    return write < FEW_WRITES ? first[2 * write + 2] : further[2 * (write - FEW_WRITES) + 1];
  }

  void end() {
    if (!endIfShort(first)) {
      first[COUNT] = NOT_RECORDING;
      SPARE.set(further);
      further = NONE;
    }
  }
}
