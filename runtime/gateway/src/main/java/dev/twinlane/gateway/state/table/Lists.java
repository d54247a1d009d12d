package dev.twinlane.gateway.state.table;

import java.util.AbstractList;
import java.util.List;
import java.util.function.IntFunction;

/** Lets a summary leave the making of its records to the thread that encodes them. */
public final class Lists {
  private Lists() {}

  /** Returns a list that computes an element whenever that is read. */
  public static <T> List<T> computed(int size, IntFunction<T> element) {
    return new AbstractList<>() {
      @Override
      public T get(int index) {
        return element.apply(index);
      }

      @Override
      public int size() {
        return size;
      }
    };
  }
}
