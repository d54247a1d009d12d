package dev.twinlane.engine.sandbox;

import dev.twinlane.api.Strategy;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the heap that a strategy's fields take, with the statics that it shares with no other.
 * They do not change once it is set up, so any thread may ask while it trades.
 */
public final class HeapWeight {
  private static final int HEADER_BYTES = 16;
  private static final int REFERENCE_BYTES = 4;
  private static final Map<Class<?>, Integer> NOT_FOUR_BYTES =
      Map.of(
          long.class,
          8,
          double.class,
          8,
          short.class,
          2,
          char.class,
          2,
          byte.class,
          1,
          boolean.class,
          1);

  private final Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
  private final Deque<Object> waiting = new ArrayDeque<>();
  private long bytes;

  private HeapWeight() {}

  public static long of(Strategy strategy) {
    HeapWeight weight = new HeapWeight();
    weight.find(strategy);
    if (strategy.getClass().getClassLoader() instanceof JarLoader jar) {
      jar.classesOfOneStrategy().forEach(type -> weight.addFields(type, null));
    }
    while (!weight.waiting.isEmpty()) {
      weight.add(weight.waiting.pop());
    }
    return weight.bytes;
  }

  /** Boxed numbers are not remembered, since there may be millions. */
  private void find(@Nullable Object value) {
    if (value instanceof Number) {
      bytes += HEADER_BYTES;
    } else if (value != null && seen.add(value)) {
      waiting.push(value);
    }
  }

  private void add(Object value) {
    bytes += HEADER_BYTES;
    Class<?> type = value.getClass();
    if (type.isArray()) {
      bytes += (long) Array.getLength(value) * width(type.getComponentType());
      if (value instanceof Object[] elements) {
        Arrays.stream(elements).forEach(this::find);
      }
    } else if (type.getClassLoader() instanceof JarLoader) {
      for (; type.getClassLoader() instanceof JarLoader; type = type.getSuperclass()) {
        addFields(type, value);
      }
    } else if (value instanceof List<?> list) {
      bytes += (long) REFERENCE_BYTES * list.size();
      list.forEach(this::find);
    } else if (value instanceof Optional<?> optional) {
      optional.ifPresent(this::find);
    } else if (value instanceof String text) {
      bytes += HEADER_BYTES + text.length();
    }
  }

  /** With no {@code holder}, it adds the class's statics. */
  private void addFields(Class<?> type, @Nullable Object holder) {
    for (Field field : fields(type)) {
      if (Modifier.isStatic(field.getModifiers()) == (holder == null)) {
        bytes += width(field.getType());
        if (!field.getType().isPrimitive()) {
          find(read(field, holder));
        }
      }
    }
  }

  private static Field[] fields(Class<?> type) {
    try {
      return type.getDeclaredFields();
    } catch (LinkageError unusedFieldOfAMissingClass) {
      return new Field[0];
    }
  }

  private static @Nullable Object read(Field field, @Nullable Object holder) {
    try {
      field.setAccessible(true);
      return field.get(holder);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException("a jar's classes are in no module", e);
    }
  }

  private static int width(Class<?> type) {
    return NOT_FOUR_BYTES.getOrDefault(type, REFERENCE_BYTES);
  }
}
