package dev.twinlane.state;

import org.jspecify.annotations.Nullable;

/**
 * The offset and former value of each write of a transaction. A long one borrows its thread's
 * buffer, so the heap holds one of those for each thread, and not for each strategy.
 */
final class UndoLog {
  private static final int OWN_LENGTH = 256;
  private static final int NOT_RECORDING = -1;
  private static final ThreadLocal<long @Nullable []> SPARE = new ThreadLocal<>();

  private final long[] own = new long[OWN_LENGTH];
  private long[] entries = own;
  private int length = NOT_RECORDING;

  void begin() {
    length = 0;
  }

  /** Notes a write, if a transaction is open. */
  void add(long offset, long former) {
    int at = length;
    if (at != NOT_RECORDING) {
      if (at == entries.length) {
        grow();
      }
      addToShort(offset, former);
    }
  }

  /** Returns whether a transaction is open, and has room for a write without borrowing. */
  boolean staysShort() {
    return (length & -OWN_LENGTH) == 0;
  }

  /** Notes a write of an open transaction that has room for it. */
  void addToShort(long offset, long former) {
    int at = length;
    entries[at] = offset;
    entries[at + 1] = former;
    length = at + 2;
  }

  private void grow() {
    long[] spare = SPARE.get();
    long[] larger = spare != null && spare.length > length ? spare : new long[2 * length];
    SPARE.remove();
    System.arraycopy(entries, 0, larger, 0, length);
    entries = larger;
  }

  int writes() {
    return Math.max(0, length) >> 1;
  }

  long offset(int write) {
    return entries[2 * write];
  }

  long former(int write) {
    return entries[2 * write + 1];
  }

  /** Ends a transaction that has borrowed nothing, and returns whether it has. */
  boolean endIfShort() {
    boolean isShort = length <= OWN_LENGTH;
    if (isShort) {
      length = NOT_RECORDING;
    }
    return isShort;
  }

  void end() {
    if (!endIfShort()) {
      length = NOT_RECORDING;
      SPARE.set(entries);
      entries = own;
    }
  }
}
