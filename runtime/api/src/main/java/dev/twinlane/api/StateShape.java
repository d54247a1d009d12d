package dev.twinlane.api;

import java.util.List;

/**
 * The type and size of one piece of state. Strategies use {@link Setup}'s methods instead.
 *
 * @param size the length of an array, the rows of a table, the capacity of a map or ring; else 1
 * @param fields a table's field names, in order
 */
public record StateShape(Kind kind, long size, List<String> fields) {
  /** The types of state. */
  public enum Kind {
    CELL,
    DOUBLE_CELL,
    ARRAY,
    DOUBLE_ARRAY,
    TABLE,
    MAP,
    RING,
    RANDOM
  }

  public StateShape {
    if (size < 0) {
      throw new IllegalArgumentException("state cannot have a negative length");
    }
    fields = List.copyOf(fields);
  }

  StateShape(Kind kind, long size) {
    this(kind, size, List.of());
  }

  /** Returns how many 8-byte words it takes. */
  public long words() {
    return switch (kind) {
      case TABLE -> size * fields.size();
      case MAP -> LongMap.words((int) size);
      case RING -> Ring.words((int) size);
      default -> size;
    };
  }

  /** Shows words of this shape as a map. */
  public LongMap asMap(LongArray words) {
    return new LongMap(words, (int) size);
  }

  /** Shows words of this shape as a ring. */
  public Ring asRing(LongArray words) {
    return new Ring(words, (int) size);
  }
}
