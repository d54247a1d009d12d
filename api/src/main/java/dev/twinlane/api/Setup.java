package dev.twinlane.api;

/**
 * Hands out state during {@link Strategy#declare}. State starts as zeros, lives in memory that the
 * runtime hashes and snapshots, and must fit in the deployment's allowance.
 */
public interface Setup extends Configuration {
  /** Takes 8 bytes an element. */
  LongArray array(long length);

  default Cell cell() {
    return new Cell(array(1));
  }

  /** Declares {@code rows} records with one 8-byte field for each constant of {@code fields}. */
  default <F extends Enum<F>> Table<F> table(Class<F> fields, int rows) {
    int width = fields.getEnumConstants().length;
    return new Table<>(array((long) rows * width), width);
  }

  /** Takes 48 bytes for each key that it can hold. */
  default LongMap map(int capacity) {
    return new LongMap(array(LongMap.words(capacity)), capacity);
  }

  /** Takes 8 bytes an element. */
  default Ring ring(int capacity) {
    return new Ring(array(Ring.words(capacity)), capacity);
  }
}
