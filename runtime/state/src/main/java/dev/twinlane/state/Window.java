package dev.twinlane.state;

import org.jspecify.annotations.Nullable;

/**
 * A run of a memory's words, for code that uses them at every tick. An access follows few pointers,
 * and leaves all rare cases to the subclass.
 *
 * <p>A small window is used far more often than anything leaves its memory. So once its checks have
 * cost as much as one check of all its lines, it stops checking, and owes that one check to {@link
 * Memory#makeOwedChecks}. A write keeps a wrong sum wrong, so no flip is missed.
 */
public abstract class Window {
  /** A check of all of the largest small window delays an order by a few microseconds. */
  static final int MOST_SMALL_WORDS = 8192;

  /** Its length while it owes a check, and otherwise 0. */
  private long uncheckedLength;

  private final long firstWord;
  private final long origin;
  private final long @Nullable [] array;
  private final Memory memory;
  private final long[] firstUndo;
  private final long length;
  private long checksLeft;

  // The word last checked. While it holds that value, a write need not check its line.
  private long knownIndex = -1;
  private long knownValue;

  /** The next of its memory's windows that owe a check. */
  @Nullable Window nextOwing;

  protected Window(Memory memory, long offset, long length) {
    this.memory = memory;
    this.length = length;
    firstWord = offset / Long.BYTES;
    origin = memory.block.origin();
    array = memory.block.array();
    firstUndo = memory.firstUndo;
    checksLeft = checksWorthOneOfAll();
  }

  /** Reads a word that is out of range, or for which the memory is not ready. */
  protected abstract long getSlowly(long index);

  /** Likewise writes one. This also takes the writes of a long transaction, or of none. */
  protected abstract void setSlowly(long index, long value);

  public final long length() {
    return length;
  }

  public final long get(long index) {
    return isUnchecked(index) ? Block.get(array, address(index)) : getChecked(index);
  }

  private long getChecked(long index) {
    if (!isReady(index)) {
      return getSlowly(index);
    }
    long address = address(index);
    long value = Block.get(array, address);
    knownIndex = index;
    knownValue = value;
    if (!Lines.isSound(array, address)) {
      memory.noteFlip();
    } else if (--checksLeft == 0) {
      stopChecking();
    }
    return value;
  }

  public final void set(long index, long value) {
    if (!UndoLog.staysShort(firstUndo) || !(isUnchecked(index) || isReady(index))) {
      setSlowly(index, value);
      return;
    }
    long address = address(index);
    long former = Block.get(array, address);
    if (uncheckedLength == 0 && (index != knownIndex || former != knownValue)) {
      long unused = getChecked(index);
    }
    long offset = (firstWord + index) * Long.BYTES;
    UndoLog.addToShort(firstUndo, offset, former);
    memory.replace(offset, array, address, former, value);
  }

  /** Adds a word to a list, unless the index is out of range. */
  public final void touch(long index, PrefetchList touches) {
    if (index >= 0 && index < length && !memory.freed) {
      touches.add(array, origin + Lines.place((firstWord + index) * Long.BYTES));
    }
  }

  /** Returns whether it is in frequent use, as far as it knows. A large one never knows. */
  public final boolean mayBeBusy() {
    return uncheckedLength != 0 || length > MOST_SMALL_WORDS;
  }

  private boolean isUnchecked(long index) {
    return index >= 0 && index < uncheckedLength;
  }

  private boolean isReady(long index) {
    return index >= 0 && index < length && firstWord + index < memory.readyWords;
  }

  private long address(long index) {
    return origin + Lines.narrowPlace(firstWord + index);
  }

  private long checksWorthOneOfAll() {
    return length > MOST_SMALL_WORDS ? Long.MAX_VALUE : 1 + length / Lines.LINE_WORDS;
  }

  private void stopChecking() {
    if (isReady(length - 1)) {
      nextOwing = memory.firstOwing;
      memory.firstOwing = this;
      uncheckedLength = length;
    }
  }

  /** Checks all its lines, and then each access again. */
  void makeOwedCheck() {
    uncheckedLength = 0;
    checksLeft = checksWorthOneOfAll();
    if (!Lines.areSound(array, address(0), address(length - 1))) {
      memory.noteFlip();
    }
  }
}
