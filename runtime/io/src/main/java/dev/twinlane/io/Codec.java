package dev.twinlane.io;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Encodes Java records as a one-byte tag followed by their components, little-endian. It allocates,
 * so it does not serve ticks. A record on the path of each order gets a {@link Layout}. Safe for
 * any thread.
 *
 * <p>Each record of a sealed family names its {@link Tag}. See {@link Shape} for the component
 * types.
 *
 * <p>A record gains components by {@link Since}. Its tag then has the high bit set, and the version
 * of its format follows in one byte. Each value is written in the oldest version that holds it, so
 * the former release can read it for as long as the new components are zero.
 */
public final class Codec<T> {
  private static final ThreadLocal<ExpandableArrayBuffer> SCRATCH =
      ThreadLocal.withInitial(ExpandableArrayBuffer::new);

  private static final int VERSION_FOLLOWS = 0x80;

  private static final int TAG_OF_A_LONE_RECORD = 1;

  /** {@code shapes} writes each version from 1 on. */
  private record Format<T>(int tag, Class<? extends T> type, List<Shape> shapes) {
    int version() {
      return shapes.size();
    }

    Shape shape(int version) {
      return shapes.get(version - 1);
    }
  }

  private final Class<T> family;
  private final Map<Class<?>, Format<T>> byType = new HashMap<>();
  private final Int2ObjectHashMap<Format<T>> byTag = new Int2ObjectHashMap<>();

  private Codec(Class<T> family) {
    this.family = family;
    add(family);
  }

  private Codec(Codec<T> like, Format<T> replacing) {
    family = like.family;
    byType.putAll(like.byType);
    byType.put(replacing.type, replacing);
    byType.values().forEach(format -> byTag.put(format.tag, format));
  }

  /** Returns the codec of one record, or of all records below a sealed interface, at any depth. */
  public static <T> Codec<T> of(Class<T> family) {
    return new Codec<>(family);
  }

  /** Returns a codec like this one, in which a layout serves one of the records. */
  public <R extends T> Codec<T> with(Class<R> type, Layout<R> layout) {
    Format<T> reflected = formatOf(type);
    List<Shape> shapes =
        IntStream.rangeClosed(1, reflected.version())
            .mapToObj(version -> Shape.of(type, layout, version))
            .toList();
    return new Codec<>(this, new Format<>(reflected.tag, type, shapes));
  }

  private void add(Class<?> type) {
    if (type.isSealed()) {
      Arrays.stream(type.getPermittedSubclasses()).forEach(this::add);
      return;
    }
    Tag named = type.getAnnotation(Tag.class);
    int tag = named != null ? named.value() : type == family ? TAG_OF_A_LONE_RECORD : -1;
    if (!type.isRecord() || tag < 0 || tag >= VERSION_FOLLOWS) {
      throw new IllegalArgumentException(type + " must be a record with a @Tag from 0 to 127");
    }
    List<Shape> shapes =
        IntStream.rangeClosed(1, Shape.versionOf(type)).mapToObj(v -> Shape.of(type, v)).toList();
    Format<T> format = new Format<>(tag, type.asSubclass(family), shapes);
    Format<T> other = byTag.put(tag, format);
    if (other != null) {
      throw new IllegalArgumentException(type + " and " + other.type + " share the tag " + tag);
    }
    byType.put(type, format);
  }

  /** Returns the family's records, in the order of their tags. */
  public List<Class<? extends T>> types() {
    return byType.values().stream()
        .sorted(Comparator.comparingInt(Format::tag))
        .<Class<? extends T>>map(Format::type)
        .toList();
  }

  /** Returns the tag that starts every message. */
  public static int tag(DirectBuffer buffer, int offset) {
    return buffer.getByte(offset) & (VERSION_FOLLOWS - 1);
  }

  /** Returns the tag that messages of {@code type} carry. */
  public int tagOf(Class<?> type) {
    return formatOf(type).tag;
  }

  private Format<T> formatOf(Class<?> type) {
    Format<T> format = byType.get(type);
    if (format == null) {
      throw new IllegalArgumentException(type + " is no " + family.getSimpleName());
    }
    return format;
  }

  private Format<T> formatOf(int tag) {
    Format<T> format = byTag.get(tag);
    if (format == null) {
      throw new MalformedException("no " + family.getSimpleName() + " has the tag " + tag);
    }
    return format;
  }

  /**
   * Returns how far into an encoded message a component starts, for code that must read or write it
   * in place to make no garbage. It holds for messages whose earlier components are as long as the
   * example's.
   */
  public int offsetOf(T example, String component) {
    if (formatOf(example.getClass()).version() > 1) {
      throw new IllegalArgumentException(
          example.getClass() + " has versions, so its parts have no fixed place");
    }
    return 1 + Shape.bytesBefore(example, component);
  }

  /** Returns the type of a tag that it {@link #knows}. */
  public Class<? extends T> typeOf(int tag) {
    return formatOf(tag).type;
  }

  public boolean knows(int tag) {
    return byTag.containsKey(tag);
  }

  /** Writes a message and returns its length. */
  public int encode(T message, MutableDirectBuffer buffer, int offset) {
    Format<T> format = formatOf(message.getClass());
    int version = format.shape(format.version()).versionFor(message);
    int body = putHead(format.tag, version, buffer, offset);
    return format.shape(version).write(message, buffer, body) - offset;
  }

  private static int putHead(int tag, int version, MutableDirectBuffer buffer, int offset) {
    int body = offset;
    if (version == 1) {
      buffer.putByte(body++, (byte) tag);
    } else {
      buffer.putByte(body++, (byte) (tag | VERSION_FOLLOWS));
      buffer.putByte(body++, (byte) version);
    }
    return body;
  }

  public byte[] toBytes(T message) {
    ExpandableArrayBuffer scratch = SCRATCH.get();
    int length = encode(message, scratch, 0);
    return Arrays.copyOf(scratch.byteArray(), length);
  }

  /** Writes the same bytes as {@link #toBytes}, and holds only a piece of a long list at a time. */
  public void write(T message, OutputStream out) throws IOException {
    Shape.Spilling buffer = new Shape.Spilling(out);
    try {
      buffer.spill(encode(message, buffer, 0));
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  /** Sends a message, unless there is no link. */
  public void send(@Nullable Link link, T message) {
    if (link != null) {
      ExpandableArrayBuffer scratch = SCRATCH.get();
      link.send(scratch, 0, encode(message, scratch, 0));
    }
  }

  /** Reads a message that fills the range exactly, or throws {@link MalformedException}. */
  public T decode(DirectBuffer buffer, int offset, int length) {
    Components head = new Components(buffer, offset, offset + length, 1);
    Format<T> format = formatOf(tag(buffer, head.take(1)));
    boolean versioned = (buffer.getByte(offset) & VERSION_FOLLOWS) != 0;
    int version = versioned ? buffer.getByte(head.take(1)) & 0xff : 1;
    if (version > format.version() || (versioned && version < 2)) {
      throw new MalformedException(
          "this release cannot read version " + version + " of " + format.type.getSimpleName());
    }
    Components input = new Components(buffer, head.take(0), offset + length, version);
    Object message = format.shape(version).read(input);
    MalformedException.check(input.remaining() == 0, "a message has bytes left over");
    return family.cast(message);
  }

  public T fromBytes(byte[] bytes) {
    return decode(new UnsafeBuffer(bytes), 0, bytes.length);
  }
}
