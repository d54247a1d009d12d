package dev.twinlane.api;

import java.util.List;

/**
 * A strategy's state as its former code left it, for {@link Strategy#onUpgrade} to read. Writing it
 * throws. So does asking for a name that was not declared, or was of another type.
 */
public interface OldState {
  boolean has(String name);

  StateShape shape(String name);

  /** Returns the raw words of a piece of state. The other methods call this. */
  LongArray words(String name, StateShape.Kind kind);

  default Cell cell(String name) {
    return new Cell(words(name, StateShape.Kind.CELL));
  }

  default DoubleCell doubleCell(String name) {
    return new DoubleCell(words(name, StateShape.Kind.DOUBLE_CELL));
  }

  default LongArray array(String name) {
    return words(name, StateShape.Kind.ARRAY);
  }

  default DoubleArray doubleArray(String name) {
    return new DoubleArray(words(name, StateShape.Kind.DOUBLE_ARRAY));
  }

  default LongMap map(String name) {
    return shape(name).asMap(words(name, StateShape.Kind.MAP));
  }

  default Ring ring(String name) {
    return shape(name).asRing(words(name, StateShape.Kind.RING));
  }

  /** Returns a field of a table by its name, since the former code's enum is gone. */
  default long field(String table, int row, String field) {
    LongArray words = words(table, StateShape.Kind.TABLE);
    List<String> fields = shape(table).fields();
    if (!fields.contains(field)) {
      throw new IllegalArgumentException("the table " + table + " had no field " + field);
    }
    return words.get((long) row * fields.size() + fields.indexOf(field));
  }

  default double doubleField(String table, int row, String field) {
    return Double.longBitsToDouble(field(table, row, field));
  }
}
