package dev.twinlane.host;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.WriteBufferWaterMark;
import java.nio.ByteBuffer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Packs frames, each after its length, into large chunks: few TLS records, few system calls. */
final class FrameWriter {
  /** Two full TLS records, and the most that the pool keeps in a thread's own cache. */
  private static final int CHUNK_BYTES = 32 << 10;

  private static final int NEVER_FULL_BYTES = 1 << 30;

  private final Channel channel;
  private final UnsafeBuffer view = new UnsafeBuffer(0, 0);
  private @Nullable ByteBuf chunk;
  private int usedBytes;

  FrameWriter(Channel channel) {
    this.channel = channel;
    channel.config().setWriteBufferWaterMark(new WriteBufferWaterMark(0, NEVER_FULL_BYTES));
  }

  void append(DirectBuffer buffer, int offset, int length) {
    appendLength(length);
    for (int copied = 0; copied < length; ) {
      makeRoom(1);
      int count = Math.min(length - copied, CHUNK_BYTES - usedBytes);
      view.putBytes(usedBytes, buffer, offset + copied, count);
      usedBytes += count;
      copied += count;
    }
  }

  /** Says that the link's further frames come on its next connection. */
  void end() {
    appendLength(FrameReader.END);
    flush();
  }

  void flush() {
    writeChunk();
    channel.flush();
  }

  long backlogBytes() {
    return usedBytes + Math.max(0, NEVER_FULL_BYTES + 1 - channel.bytesBeforeUnwritable());
  }

  /** Drops what was not flushed. */
  void discard() {
    if (chunk != null) {
      chunk.release();
      chunk = null;
    }
  }

  private void appendLength(int length) {
    makeRoom(Integer.BYTES);
    view.putInt(usedBytes, length);
    usedBytes += Integer.BYTES;
  }

  private void makeRoom(int bytes) {
    if (CHUNK_BYTES - usedBytes < bytes) {
      writeChunk();
    }
    if (chunk == null) {
      chunk = channel.alloc().directBuffer(CHUNK_BYTES);
      ByteBuffer memory = chunk.internalNioBuffer(0, CHUNK_BYTES);
      view.wrap(memory, memory.position(), CHUNK_BYTES);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // a void promise reports through the pipeline
  private void writeChunk() {
    if (chunk != null) {
      ByteBuf full = chunk.writerIndex(usedBytes);
      chunk = null;
      usedBytes = 0;
      channel.write(full, channel.voidPromise());
    }
  }
}
