package dev.twinlane.engine;

import dev.twinlane.api.LongArray;
import dev.twinlane.api.StateShape;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;

/** One piece of a replica's declared state. It shows the present values, and copies none. */
public final class NamedState {
  private static final Set<StateShape.Kind> SPARSE =
      Set.of(StateShape.Kind.ARRAY, StateShape.Kind.DOUBLE_ARRAY, StateShape.Kind.TABLE);

  private final String name;
  private final StateShape shape;
  private final Region words;

  NamedState(String name, StateShape shape, Region words) {
    this.name = name;
    this.shape = shape;
    this.words = words;
  }

  public String name() {
    return name;
  }

  Region region() {
    return words;
  }

  public StateShape shape() {
    return shape;
  }

  /**
   * Visits each value, a {@code Long} or a {@code Double}, with its place: nothing for a cell,
   * {@code [3]} in an array or ring, {@code [3].HIGH} in a table, {@code [key]} in a map.
   */
  public void forEach(BiConsumer<String, Number> visitor) {
    for (long cell = 0, cells = cells(); cell < cells; cell++) {
      visit(cell, visitor);
    }
  }

  /** Returns how many places there are that may hold a value. */
  public long cells() {
    return switch (shape.kind()) {
      case MAP -> 2 * shape.size();
      case RING -> shape.asRing(words).size();
      default -> words.length();
    };
  }

  /** Visits one cell as {@link #forEach} would, unless it is a zero in an array or a table. */
  public void visitUnlessZero(long cell, BiConsumer<String, Number> visitor) {
    if (!SPARSE.contains(shape.kind()) || words.get(cell) != 0) {
      visit(cell, visitor);
    }
  }

  private void visit(long cell, BiConsumer<String, Number> visitor) {
    switch (shape.kind()) {
      case CELL, RANDOM -> visitor.accept("", words.get(cell));
      case DOUBLE_CELL -> visitor.accept("", words.getDouble(cell));
      case ARRAY -> visitor.accept(place(cell), words.get(cell));
      case DOUBLE_ARRAY -> visitor.accept(place(cell), words.getDouble(cell));
      case TABLE -> visitor.accept(tablePlace(cell), words.get(cell));
      case MAP ->
          shape
              .asMap(words)
              .forEach(cell, cell + 1, (key, value) -> visitor.accept(place(key), value));
      case RING -> visitor.accept(place(cell), shape.asRing(words).get((int) cell));
    }
  }

  LongArray words() {
    return words;
  }

  private String tablePlace(long word) {
    List<String> fields = shape.fields();
    return place(word / fields.size()) + "." + fields.get((int) (word % fields.size()));
  }

  private static String place(long index) {
    return "[" + index + "]";
  }
}
