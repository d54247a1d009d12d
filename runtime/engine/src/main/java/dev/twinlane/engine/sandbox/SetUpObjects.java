package dev.twinlane.engine.sandbox;

import dev.twinlane.api.LongArray;
import dev.twinlane.api.Strategy;
import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One walk over what a strategy's fields hold, with the statics that it shares with no other. None
 * of that may change once it is set up, so any thread may walk while it trades.
 */
public final class SetUpObjects {
  /** Odd, so that no change of a single value leaves a digest as it was. */
  private static final long MIXER = 0x9E3779B97F4A7C15L;

  private static final ClassValue<List<Field>> FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          try {
            Field[] fields = type.getDeclaredFields();
            AccessibleObject.setAccessible(fields, true);
            return List.of(fields);
          } catch (LinkageError unusedFieldOfAMissingClass) {
            return List.of();
          }
        }
      };

  private static final ClassValue<Field[]> OF_OBJECTS =
      new ClassValue<>() {
        @Override
        protected Field[] computeValue(Class<?> type) {
          return fields(type, false).toArray(Field[]::new);
        }
      };

  /** A strategy's own fields, and then the statics that it shares with no other. */
  private static final ClassValue<Field[]> ROOTS =
      new ClassValue<>() {
        @Override
        protected Field[] computeValue(Class<?> type) {
          Set<Field> roots = new LinkedHashSet<>(fields(type, false));
          if (type.getClassLoader() instanceof JarLoader jar) {
            jar.classesOfOneStrategy().forEach(own -> roots.addAll(fields(own, true)));
          }
          return roots.toArray(Field[]::new);
        }
      };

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
  private final Field[] roots;

  /** For each root, a digest of what it leads to. */
  private final long[] digests;

  private long bytes = HEADER_BYTES;
  private long digest;

  /** It runs several times a second for each strategy, so it makes little garbage. */
  private SetUpObjects(Strategy strategy) {
    roots = ROOTS.get(strategy.getClass());
    digests = new long[roots.length];
    seen.add(strategy);
    for (int i = 0; i < roots.length; i++) {
      digests[i] = follow(roots[i], strategy);
    }
  }

  /** Estimates the heap that they take. */
  public static long bytes(Strategy strategy) {
    return new SetUpObjects(strategy).bytes;
  }

  /** Returns a strategy and some of the objects that it leads to, nearest first, but no arrays. */
  public static List<Object> nearest(Strategy strategy, int most) {
    List<Object> found = new ArrayList<>(List.of(strategy));
    for (int i = 0; i < found.size(); i++) {
      Object holder = found.get(i);
      if (isStrategysOrApis(holder)) {
        for (Field field : fieldsOf(holder)) {
          Object value = field.getType().isPrimitive() ? null : read(field, holder);
          if (value != null
              && found.size() < most
              && (value instanceof LongArray || isStrategysOrApis(value))
              && found.stream().noneMatch(known -> known == value)) {
            found.add(value);
          }
        }
      }
    }
    return found;
  }

  private static List<Field> fieldsOf(Object holder) {
    Class<?> type = holder.getClass();
    return type.getClassLoader() instanceof JarLoader
        ? List.of(OF_OBJECTS.get(type))
        : FIELDS.get(type).stream().filter(one -> !Modifier.isStatic(one.getModifiers())).toList();
  }

  private static boolean isStrategysOrApis(Object object) {
    Class<?> type = object.getClass();
    return (type.getClassLoader() instanceof JarLoader || JarLoader.isApi(type.getName()))
        && !type.isArray()
        && !(object instanceof Enum);
  }

  /** Returns, for each field, a digest of what it leads to. It is good only within this process. */
  public static long[] digests(Strategy strategy) {
    return new SetUpObjects(strategy).digests;
  }

  /** Returns a field that leads to other values than it did, if there is one. */
  public static Optional<Field> changedSince(long[] before, Strategy strategy) {
    SetUpObjects now = new SetUpObjects(strategy);
    int changed = Arrays.mismatch(before, now.digests);
    return changed < 0 ? Optional.empty() : Optional.of(now.roots[changed]);
  }

  private long follow(Field field, Object holder) {
    digest = 0;
    addField(field, holder);
    while (!waiting.isEmpty()) {
      add(waiting.pop());
    }
    return digest;
  }

  private void addField(Field field, Object holder) {
    bytes += width(field.getType());
    Object value = read(field, holder);
    if (field.getType().isPrimitive()) {
      mix(bits(value));
    } else {
      find(value);
    }
  }

  /** Boxed numbers are not remembered, since there may be millions. */
  private void find(@Nullable Object value) {
    if (value instanceof Number && !(value.getClass().getClassLoader() instanceof JarLoader)) {
      bytes += HEADER_BYTES;
      mix(bits(value));
    } else {
      mix(System.identityHashCode(value));
      if (value != null && seen.add(value)) {
        waiting.push(value);
      }
    }
  }

  private void add(Object value) {
    bytes += HEADER_BYTES;
    Class<?> type = value.getClass();
    if (type.isArray()) {
      bytes += (long) Array.getLength(value) * width(type.getComponentType());
      addElements(value);
    } else if (type.getClassLoader() instanceof JarLoader) {
      for (Field field : OF_OBJECTS.get(type)) {
        addField(field, value);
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

  private void addElements(Object array) {
    if (array instanceof Object[] elements) {
      for (Object element : elements) {
        find(element);
      }
    } else if (array instanceof long[] longs) {
      for (long value : longs) {
        mix(value);
      }
    } else if (array instanceof double[] doubles) {
      for (double value : doubles) {
        mix(Double.doubleToLongBits(value));
      }
    } else if (array instanceof int[] ints) {
      for (int value : ints) {
        mix(value);
      }
    } else {
      // It hashes the elements of an array of any type.
      mix(Arrays.deepHashCode(new Object[] {array}));
    }
  }

  private static long bits(@Nullable Object plain) {
    if (plain instanceof Long whole) {
      return whole;
    }
    return plain instanceof Double real ? Double.doubleToLongBits(real) : Objects.hashCode(plain);
  }

  private void mix(long value) {
    digest = Long.rotateLeft((digest ^ value) * MIXER, 29) + 1;
  }

  /** Returns the fields that a jar gives a class and its ancestors: the statics, or the others. */
  private static List<Field> fields(Class<?> own, boolean statics) {
    List<Field> fields = new ArrayList<>();
    for (Class<?> type = own;
        type != null && type.getClassLoader() instanceof JarLoader;
        type = type.getSuperclass()) {
      for (Field field : FIELDS.get(type)) {
        if (Modifier.isStatic(field.getModifiers()) == statics) {
          fields.add(field);
        }
      }
    }
    return fields;
  }

  private static @Nullable Object read(Field field, Object holder) {
    try {

      return field.get(holder);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException("a jar's classes are in no module", e);
    }
  }

  private static int width(Class<?> type) {
    return NOT_FOUR_BYTES.getOrDefault(type, REFERENCE_BYTES);
  }
}
