package dev.twinlane.api;

/**
 * A file that an operator has attached, such as a model's weights. It is read-only, held in memory,
 * and no part of the hashed state.
 *
 * <p>Each method reads the file as an array of its own little-endian type, so {@code longAt(1)} is
 * bytes 8 to 15. An index out of range throws.
 */
public interface DataSet {
  /** Returns the file's length. */
  long bytes();

  byte byteAt(long index);

  int intAt(long index);

  long longAt(long index);

  default float floatAt(long index) {
    return Float.intBitsToFloat(intAt(index));
  }

  default double doubleAt(long index) {
    return Double.longBitsToDouble(longAt(index));
  }
}
