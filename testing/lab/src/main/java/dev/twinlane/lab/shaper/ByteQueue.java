package dev.twinlane.lab.shaper;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.WritableByteChannel;
import java.util.ArrayDeque;

/** Bytes in flight, in pooled chunks, so that growing never copies or pauses the relay. */
final class ByteQueue {
  static final int CHUNK_BYTES = 64 << 10;

  /** Two views of the same memory: one is filled while the other is drained. */
  static final class Chunk {
    private final ByteBuffer in = ByteBuffer.allocateDirect(CHUNK_BYTES);
    private final ByteBuffer out = in.duplicate();
  }

  private final ArrayDeque<Chunk> pool;
  private final ArrayDeque<Chunk> chunks = new ArrayDeque<>();
  private long added;
  private long removed;

  ByteQueue(ArrayDeque<Chunk> pool) {
    this.pool = pool;
  }

  /** Returns how many bytes have ever been added. */
  long added() {
    return added;
  }

  long size() {
    return added - removed;
  }

  /** Reads once, at most {@code maxBytes}. Returns the count, or -1 at the end of the stream. */
  int fill(ReadableByteChannel source, int maxBytes) throws IOException {
    if (chunks.isEmpty() || chunks.getLast().in.position() == CHUNK_BYTES) {
      Chunk fresh = pool.isEmpty() ? new Chunk() : pool.pop();
      fresh.in.clear();
      fresh.out.clear();
      chunks.addLast(fresh);
    }
    ByteBuffer in = chunks.getLast().in;
    int count = source.read(in.limit(Math.min(CHUNK_BYTES, in.position() + maxBytes)));
    added += Math.max(count, 0);
    return count;
  }

  /** Returns a view of what the last {@link #fill} read, given its count. */
  ByteBuffer lastRead(int count) {
    ByteBuffer in = chunks.getLast().in;
    return in.slice(in.position() - count, count);
  }

  /** Writes up to the {@code end}th byte ever added. Returns whether the sink took it all. */
  boolean drain(WritableByteChannel sink, long end) throws IOException {
    while (removed < end) {
      ByteBuffer out = chunks.getFirst().out;
      removed += sink.write(out.limit((int) Math.min(CHUNK_BYTES, out.position() + end - removed)));
      if (out.hasRemaining()) {
        return false;
      }
      if (out.position() == CHUNK_BYTES) {
        pool.push(chunks.removeFirst());
      }
    }
    if (size() == 0) {
      clear();
    }
    return true;
  }

  /** Drops everything. */
  void clear() {
    while (!chunks.isEmpty()) {
      pool.push(chunks.removeFirst());
    }
    removed = added;
  }
}
