package dev.twinlane.engine.artifact;

import dev.twinlane.api.DataSet;
import dev.twinlane.state.Memory;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.agrona.concurrent.UnsafeBuffer;

/** A data set in memory, off the heap unless it is small. Once filled, any thread may read it. */
public final class LoadedData implements DataSet {
  private static final int PIECE_BYTES = 1 << 20;

  private final Memory memory;
  private final long bytes;
  private long filled;

  /** Allocates room for {@code bytes}, which takes seconds for gigabytes. */
  public LoadedData(long bytes) {
    this.bytes = bytes;
    memory = new Memory((bytes | (Long.BYTES - 1)) + 1);
  }

  public static LoadedData of(byte[] content) {
    LoadedData data = new LoadedData(content.length);
    data.append(ByteBuffer.wrap(content));
    return data;
  }

  public static LoadedData read(Path file) throws IOException {
    LoadedData data = new LoadedData(Files.size(file));
    try (InputStream in = Files.newInputStream(file)) {
      for (long left = data.bytes; left > 0; left -= PIECE_BYTES) {
        data.append(ByteBuffer.wrap(in.readNBytes((int) Math.min(left, PIECE_BYTES))));
      }
    }
    return data;
  }

  /** Takes the next bytes. Each piece but the last must be a whole number of 8-byte words. */
  public void append(ByteBuffer piece) {
    piece.order(ByteOrder.LITTLE_ENDIAN);
    for (; piece.remaining() >= Long.BYTES; filled += Long.BYTES) {
      memory.putLong(filled, piece.getLong());
    }
    long tail = 0;
    for (int shift = 0; piece.hasRemaining(); shift += Byte.SIZE) {
      tail |= Byte.toUnsignedLong(piece.get()) << shift;
    }
    memory.putLong(filled, tail);
  }

  /** Returns whether a read or a {@link #scan} has found that it changed since it was filled. */
  public boolean isDamaged() {
    return !memory.damage().isEmpty();
  }

  /** Checks all of it. Slow. */
  public void scan() {
    memory.scan();
  }

  /** Returns a copy on the heap of one that is small enough. */
  public byte[] toBytes() {
    byte[] content = new byte[Math.toIntExact(bytes)];
    memory.copyTo(0, new UnsafeBuffer(content), content.length);
    return content;
  }

  /** Gives the memory back. Nothing may read it again. */
  public void free() {
    memory.free();
  }

  @Override
  public long bytes() {
    return bytes;
  }

  @Override
  public byte byteAt(long index) {
    return (byte) element(index, Byte.BYTES);
  }

  @Override
  public int intAt(long index) {
    return (int) element(index, Integer.BYTES);
  }

  @Override
  public long longAt(long index) {
    return element(index, Long.BYTES);
  }

  private long element(long index, int width) {
    long offset = Objects.checkIndex(index, bytes / width) * width;
    return memory.getShared(offset & -Long.BYTES) >>> ((offset & (Long.BYTES - 1)) * Byte.SIZE);
  }
}
