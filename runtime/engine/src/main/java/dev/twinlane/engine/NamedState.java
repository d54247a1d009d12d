package dev.twinlane.engine;

import dev.twinlane.api.LongArray;
import dev.twinlane.api.Ring;
import dev.twinlane.api.StateShape;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;

/** One piece of a replica's declared state. It shows the present values, and copies none. */
public final class NamedState {
  private final String name;
  private final StateShape shape;
  private final LongArray words;

  NamedState(String name, StateShape shape, LongArray words) {
    this.name = name;
    this.shape = shape;
    this.words = words;
  }

  public String name() {
    return name;
  }

  public StateShape shape() {
    return shape;
  }

  /**
   * Visits each value, a {@code Long} or a {@code Double}, with its place: nothing for a cell,
   * {@code [3]} in an array or ring, {@code [3].HIGH} in a table, {@code [key]} in a map.
   */
  public void forEach(BiConsumer<String, Number> visitor) {
    switch (shape.kind()) {
      case CELL, RANDOM -> visitor.accept("", words.get(0));
      case DOUBLE_CELL -> visitor.accept("", words.getDouble(0));
      case ARRAY -> upTo(words.length(), i -> visitor.accept(place(i), words.get(i)));
      case DOUBLE_ARRAY -> upTo(words.length(), i -> visitor.accept(place(i), words.getDouble(i)));
      case TABLE -> upTo(words.length(), i -> visitor.accept(tablePlace(i), words.get(i)));
      case MAP -> shape.asMap(words).forEach((key, value) -> visitor.accept(place(key), value));
      case RING -> {
        Ring ring = shape.asRing(words);
        upTo(ring.size(), i -> visitor.accept(place(i), ring.get((int) i)));
      }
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

  private static void upTo(long count, LongConsumer action) {
    LongStream.range(0, count).forEach(action);
  }
}
