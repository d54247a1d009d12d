package dev.twinlane.io;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Encodes Java records as a one-byte tag followed by their components, little-endian. It allocates,
 * so it serves control messages and not ticks or orders. Safe for any thread.
 *
 * <p>A record's tag is its place in the list given, so new types go last. See {@link Shape} for the
 * component types.
 *
 * <p>A record gains components by {@link Since}. Its tag then has the high bit set, and the version
 * of its format follows in one byte. Records that have gained nothing keep the bytes of version 1.
 */
public final class Codec<T> {
  private static final ThreadLocal<ExpandableArrayBuffer> SCRATCH =
      ThreadLocal.withInitial(ExpandableArrayBuffer::new);

  private static final int VERSION_FOLLOWS = 0x80;

  private final Class<T> family;
  private final int firstTag;
  private final List<Class<? extends T>> types;
  private final List<Shape> shapes;
  private final int[] versions;
  private final Map<List<Integer>, Shape> olderShapes = new ConcurrentHashMap<>();

  public Codec(Class<T> family, int firstTag, List<Class<? extends T>> types) {
    this.family = family;
    this.firstTag = firstTag;
    this.types = List.copyOf(types);
    this.shapes = types.stream().map(Shape::of).toList();
    this.versions = types.stream().mapToInt(Shape::versionOf).toArray();
    if (firstTag + types.size() > VERSION_FOLLOWS) {
      throw new IllegalArgumentException(family + " has more types than there are tags");
    }
  }

  /** Returns the tag that starts every message. */
  public static int tag(DirectBuffer buffer, int offset) {
    return buffer.getByte(offset) & (VERSION_FOLLOWS - 1);
  }

  /** Returns the tag that messages of {@code type} carry. */
  public int tagOf(Class<?> type) {
    int index = types.indexOf(type);
    if (index < 0) {
      throw new IllegalArgumentException(type + " is not a listed " + family.getSimpleName());
    }
    return firstTag + index;
  }

  /**
   * Returns how far into an encoded message a component starts, for code that must read or write it
   * in place to make no garbage. It holds for messages whose earlier components are as long as the
   * example's.
   */
  public int offsetOf(T example, String component) {
    int version = versions[tagOf(example.getClass()) - firstTag];
    return (version == 1 ? 1 : 2) + Shape.bytesBefore(example, component);
  }

  /** Returns the type of a tag that it {@link #knows}. */
  public Class<? extends T> typeOf(int tag) {
    return types.get(tag - firstTag);
  }

  public boolean knows(int tag) {
    return tag >= firstTag && tag < firstTag + types.size();
  }

  /** Writes a message and returns its length. */
  public int encode(T message, MutableDirectBuffer buffer, int offset) {
    int tag = tagOf(message.getClass());
    int body = putHead(tag, versions[tag - firstTag], buffer, offset);
    return shapes.get(tag - firstTag).write(message, buffer, body) - offset;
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

  /** Encodes a record as an older version did. All that it has gained since must lie at its end. */
  public byte[] toVersion(int version, T message) {
    int tag = tagOf(message.getClass());
    Shape shape =
        olderShapes.computeIfAbsent(
            List.of(tag, version), first -> Shape.upToVersion(typeOf(tag), version));
    ExpandableArrayBuffer scratch = SCRATCH.get();
    int length = shape.write(message, scratch, putHead(tag, version, scratch, 0));
    return Arrays.copyOf(scratch.byteArray(), length);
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
    Shape.Input head = new Shape.Input(buffer, offset, offset + length, 1);
    int tag = tag(buffer, head.take(1));
    if (!knows(tag)) {
      throw new MalformedException("no " + family.getSimpleName() + " has the tag " + tag);
    }
    boolean versioned = (buffer.getByte(offset) & VERSION_FOLLOWS) != 0;
    int version = versioned ? buffer.getByte(head.take(1)) & 0xff : 1;
    if (version > versions[tag - firstTag] || (versioned && version < 2)) {
      throw new MalformedException(
          "this release cannot read version " + version + " of " + typeOf(tag).getSimpleName());
    }
    Shape.Input input = new Shape.Input(buffer, head.take(0), offset + length, version);
    Object message = shapes.get(tag - firstTag).read(input);
    MalformedException.check(input.remaining() == 0, "a message has bytes left over");
    return family.cast(message);
  }

  public T fromBytes(byte[] bytes) {
    return decode(new UnsafeBuffer(bytes), 0, bytes.length);
  }
}
