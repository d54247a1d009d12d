package dev.twinlane.io;

import static dev.twinlane.io.Layout.putInt;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * How one Java type is laid out for a {@link Codec}: {@code int}, {@code long}, {@code double},
 * {@code boolean}, enums, strings, records, and arrays, lists, optionals and sorted maps of those,
 * each after its length.
 */
final class Shape {
  private static final Object[] NO_ARGUMENTS = {};
  private static final ThreadLocal<MutableDirectBuffer> TRIAL =
      ThreadLocal.withInitial(ExpandableArrayBuffer::new);

  private final Writer writer;
  private final Function<Components, Object> reader;

  /** Gives the oldest version of the format that can hold a value. Null if any version can. */
  private final @Nullable ToIntFunction<Object> versions;

  private Shape(Writer writer, Function<Components, Object> reader) {
    this(writer, reader, null);
  }

  private Shape(
      Writer writer,
      Function<Components, Object> reader,
      @Nullable ToIntFunction<Object> versions) {
    this.writer = writer;
    this.reader = reader;
    this.versions = versions;
  }

  /** Returns the shape that a layout gives a record in one version of its format. */
  static <T> Shape of(Class<T> type, Layout<T> layout, int version) {
    return new Shape(
        (value, buffer, at) -> layout.write(type.cast(value), version, buffer, at),
        layout::read,
        value -> layout.versionFor(type.cast(value)));
  }

  /** Returns the oldest version of the format that can hold a value. */
  int versionFor(Object value) {
    return versions == null ? 1 : versions.applyAsInt(value);
  }

  /** Returns this shape, needing for a value whatever version its parts need. */
  private Shape holding(Shape part, Function<Object, Collection<?>> parts) {
    return part.versions == null
        ? this
        : new Shape(
            writer,
            reader,
            value -> parts.apply(value).stream().mapToInt(part::versionFor).max().orElse(1));
  }

  /** Returns whether it is the value that older bytes give to a component which they lack. */
  private boolean isZero(Object value) {
    MutableDirectBuffer bytes = TRIAL.get();
    int length = write(value, bytes, 0);
    while (length > 0 && bytes.getByte(length - 1) == 0) {
      length--;
    }
    return length == 0;
  }

  /** Writes a value and returns the offset after it. */
  int write(Object value, MutableDirectBuffer buffer, int offset) {
    return writer.write(value, buffer, offset);
  }

  Object read(Components input) {
    return reader.apply(input);
  }

  /** Returns the version of a type's format: the highest {@link Since} in it, at any depth. */
  static int versionOf(Type type) {
    int version = 1;
    if (type instanceof ParameterizedType generic) {
      for (Type argument : generic.getActualTypeArguments()) {
        version = Math.max(version, versionOf(argument));
      }
    } else if (type instanceof Class<?> raw && raw.isArray()) {
      version = versionOf(raw.getComponentType());
    } else if (type instanceof Class<?> raw && raw.isRecord()) {
      Formerly former = raw.getAnnotation(Formerly.class);
      version = former == null ? 1 : former.before();
      for (RecordComponent component : raw.getRecordComponents()) {
        version = Math.max(version, since(component));
        version = Math.max(version, versionOf(component.getGenericType()));
      }
    }
    return version;
  }

  /** Returns the encoded length of those components of a record that precede the one named. */
  static int bytesBefore(Object record, String name) {
    MutableDirectBuffer scratch = new ExpandableArrayBuffer();
    int length = 0;
    for (RecordComponent component : record.getClass().getRecordComponents()) {
      if (component.getName().equals(name)) {
        return length;
      }
      try {
        Object value = component.getAccessor().invoke(record);
        length = of(component.getGenericType()).write(value, scratch, length);
      } catch (ReflectiveOperationException e) {
        throw new IllegalArgumentException("cannot read " + component, e);
      }
    }
    throw new IllegalArgumentException(record.getClass() + " has no component " + name);
  }

  private static int since(RecordComponent component) {
    Since since = component.getAnnotation(Since.class);
    return since == null ? 1 : since.value();
  }

  static Shape of(Type type) {
    return of(type, Integer.MAX_VALUE);
  }

  /** Returns a shape that writes no component, at any depth, that is newer than a version. */
  static Shape of(Type type, int version) {
    if (type instanceof ParameterizedType generic) {
      Type[] arguments = generic.getActualTypeArguments();
      if (generic.getRawType() == Optional.class) {
        return optional(of(arguments[0], version));
      }
      return arguments.length == 1 ? list(of(arguments[0], version)) : map(arguments, version);
    }
    Class<?> raw = (Class<?>) type;
    if (raw == int.class || raw == Integer.class) {
      return new Shape(
          (value, buffer, at) -> putInt(buffer, at, (Integer) value), Components::nextInt);
    } else if (raw == long.class || raw == Long.class) {
      return new Shape(
          (value, buffer, at) -> Layout.putLong(buffer, at, (Long) value), Components::nextLong);
    } else if (raw == double.class) {
      return of(long.class)
          .as(
              value -> Double.doubleToLongBits((Double) value),
              bits -> Double.longBitsToDouble((Long) bits));
    } else if (raw == boolean.class) {
      return new Shape(
          (value, buffer, at) -> Layout.putFlag(buffer, at, (Boolean) value), Components::nextFlag);
    } else if (raw.isEnum()) {
      Object[] values = raw.getEnumConstants();
      return new Shape(
          (value, buffer, at) -> Layout.putChoice(buffer, at, (Enum<?>) value),
          input -> input.nextChoice(values));
    } else if (raw == byte[].class) {
      return new Shape(
          (value, buffer, at) -> Layout.putBytes(buffer, at, (byte[]) value),
          Components::nextBytes);
    } else if (raw == int[].class) {
      return ints();
    } else if (raw == String.class) {
      return new Shape(
          (value, buffer, at) -> Layout.putText(buffer, at, (String) value), Components::nextText);
    } else if (raw.isArray()) {
      return array(raw.getComponentType(), of(raw.getComponentType(), version));
    } else if (raw.isRecord()) {
      Shape present = record(raw, version);
      Formerly former = raw.getAnnotation(Formerly.class);
      return former == null ? present : present.replacing(former);
    }
    throw new IllegalArgumentException("cannot encode " + type);
  }

  private Shape as(UnaryOperator<Object> toStored, UnaryOperator<Object> fromStored) {
    return new Shape(
        (value, buffer, at) -> write(toStored.apply(value), buffer, at),
        input -> fromStored.apply(read(input)),
        versions == null ? null : value -> versionFor(toStored.apply(value)));
  }

  /** The same bytes as {@link #array} gives, with no box for each element. */
  private static Shape ints() {
    return new Shape(
        (value, buffer, at) -> {
          int[] ints = (int[]) value;
          int next = putInt(buffer, at, ints.length);
          for (int each : ints) {
            next = putInt(buffer, next, each);
          }
          return next;
        },
        input -> {
          int[] ints = new int[input.nextCount()];
          Arrays.setAll(ints, i -> input.nextInt());
          return ints;
        });
  }

  private static Shape array(Class<?> elementType, Shape element) {
    return new Shape(
            (value, buffer, at) -> {
              int length = Array.getLength(value);
              int next = putInt(buffer, at, length);
              for (int i = 0; i < length; i++) {
                next = element.write(Array.get(value, i), buffer, Spilling.goOnAt(buffer, next));
              }
              return next;
            },
            input -> {
              int length = input.nextCount();
              Object array = Array.newInstance(elementType, length);
              for (int i = 0; i < length; i++) {
                Array.set(array, i, element.read(input));
              }
              return array;
            })
        .holding(element, array -> Arrays.asList((Object[]) array));
  }

  private static Shape list(Shape element) {
    return array(Object.class, element)
        .as(list -> ((List<?>) list).toArray(), array -> List.of((Object[]) array));
  }

  /** The same bytes as a list of at most one. */
  private static Shape optional(Shape element) {
    return list(element)
        .as(
            optional -> ((Optional<?>) optional).stream().toList(),
            list -> ((List<?>) list).stream().findFirst());
  }

  /** Reads zeros in place of a component that the input's version lacks. */
  private Shape addedIn(int version) {
    return version == 1
        ? this
        : new Shape(
            writer,
            input -> read(input.version() < version ? Components.zeros() : input),
            value -> isZero(value) ? 1 : Math.max(version, versionFor(value)));
  }

  /** Reads the former record from an input of its time. */
  private Shape replacing(Formerly former) {
    Shape old = of(former.as());
    return new Shape(
        writer,
        input ->
            input.version() < former.before() ? ((Supplier<?>) old.read(input)).get() : read(input),
        value -> Math.max(former.before(), versionFor(value)));
  }

  /** The same bytes as {@link #map} gives, with no object for each entry. */
  @SuppressWarnings("unchecked")
  private static Shape amounts() {
    return new Shape(
        (value, buffer, at) -> {
          Amounts amounts = Amounts.of((Map<Integer, Long>) value);
          int next = putInt(buffer, at, amounts.size());
          for (int i = 0; i < amounts.size(); i++) {
            next =
                Layout.putLong(buffer, putInt(buffer, next, amounts.keyAt(i)), amounts.amountAt(i));
          }
          return next;
        },
        input -> {
          int count = input.nextCount();
          Amounts.Builder amounts = new Amounts.Builder(count);
          for (int i = 0; i < count; i++) {
            amounts.put(input.nextInt(), input.nextLong());
          }
          return amounts.build();
        });
  }

  private static Shape map(Type[] arguments, int version) {
    if (arguments[0] == Integer.class && arguments[1] == Long.class) {
      return amounts();
    }
    Shape key = of(arguments[0]);
    Shape value = of(arguments[1], version);
    return new Shape(
            (map, buffer, at) -> {
              Map<?, ?> sorted = new TreeMap<>((Map<?, ?>) map);
              int next = putInt(buffer, at, sorted.size());
              for (Map.Entry<?, ?> entry : sorted.entrySet()) {
                next =
                    value.write(entry.getValue(), buffer, key.write(entry.getKey(), buffer, next));
              }
              return next;
            },
            input -> {
              Map<Object, Object> map = new TreeMap<>();
              for (int i = input.nextCount(); i > 0; i--) {
                map.put(key.read(input), value.read(input));
              }
              return map;
            })
        .holding(value, map -> ((Map<?, ?>) map).values());
  }

  private static Shape record(Class<?> type, int writtenVersion) {
    RecordComponent[] components = type.getRecordComponents();
    int[] written =
        IntStream.range(0, components.length)
            .filter(i -> since(components[i]) <= writtenVersion)
            .toArray();
    Method[] accessors = new Method[components.length];
    Shape[] shapes = new Shape[components.length];
    Class<?>[] types = new Class<?>[components.length];
    for (int i = 0; i < components.length; i++) {
      accessors[i] = components[i].getAccessor();
      accessors[i].setAccessible(true);
      shapes[i] = of(components[i].getGenericType(), writtenVersion).addedIn(since(components[i]));
      types[i] = components[i].getType();
    }
    Constructor<?> constructor =
        Arrays.stream(type.getDeclaredConstructors())
            .filter(one -> Arrays.equals(one.getParameterTypes(), types))
            .findAny()
            .orElseThrow();
    constructor.setAccessible(true);
    int[] versioned =
        IntStream.range(0, shapes.length).filter(i -> shapes[i].versions != null).toArray();
    ToIntFunction<Object> versions =
        value -> {
          int version = 1;
          for (int i : versioned) {
            version =
                Math.max(version, shapes[i].versionFor(call(accessors[i], value, NO_ARGUMENTS)));
          }
          return version;
        };
    return new Shape(
        (value, buffer, at) -> {
          int next = at;
          for (int i : written) {
            next = shapes[i].write(call(accessors[i], value, NO_ARGUMENTS), buffer, next);
          }
          return next;
        },
        input -> {
          Object[] values = new Object[shapes.length];
          for (int i = 0; i < values.length; i++) {
            values[i] = shapes[i].read(input);
          }
          return call(constructor, null, values);
        },
        versioned.length == 0 ? null : versions);
  }

  private static Object call(Executable code, @Nullable Object receiver, Object[] arguments) {
    try {
      return code instanceof Method method
          ? method.invoke(receiver, arguments)
          : ((Constructor<?>) code).newInstance(arguments);
    } catch (InvocationTargetException refused) {
      throw new MalformedException("a message is invalid: " + refused.getCause());
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }

  private interface Writer {
    int write(Object value, MutableDirectBuffer buffer, int offset);
  }

  /** A buffer that passes its bytes on between the elements of a list, and begins anew. */
  static final class Spilling extends ExpandableArrayBuffer {
    private static final int PIECE_BYTES = 64 << 10;

    private final OutputStream out;

    Spilling(OutputStream out) {
      this.out = out;
    }

    /** Returns where to write next, after so many bytes of any buffer. */
    private static int goOnAt(MutableDirectBuffer buffer, int length) {
      if (length >= PIECE_BYTES && buffer instanceof Spilling spilling) {
        spilling.spill(length);
        return 0;
      }
      return length;
    }

    void spill(int length) {
      try {
        out.write(byteArray(), 0, length);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
