package dev.twinlane.state;

/**
 * Zeroed off-heap memory of 8-byte words, with a running hash of its content. One thread uses it at
 * a time. Offsets are in bytes, and multiples of 8.
 */
public final class Memory {
  public Memory(long bytes) {}

  public long bytes() {
    throw new UnsupportedOperationException();
  }

  public long getLong(long offset) {
    throw new UnsupportedOperationException();
  }

  public void putLong(long offset, long value) {
    throw new UnsupportedOperationException();
  }

  /** Returns a hash that depends on the content alone, without scanning it. */
  public long hash() {
    throw new UnsupportedOperationException();
  }

  /** Starts to remember writes, so that {@link #rollBack} can undo them. */
  public void begin() {
    throw new UnsupportedOperationException();
  }

  /** Returns how many writes there have been since {@link #begin}. */
  public int uncommittedWrites() {
    throw new UnsupportedOperationException();
  }

  public void commit() {
    throw new UnsupportedOperationException();
  }

  public void rollBack() {
    throw new UnsupportedOperationException();
  }

  /** Gives the memory back, once no snapshot reads it. It must not be used again. */
  public void free() {
    throw new UnsupportedOperationException();
  }
}
