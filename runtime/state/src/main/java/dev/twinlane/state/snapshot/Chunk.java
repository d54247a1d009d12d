package dev.twinlane.state.snapshot;

import dev.twinlane.io.Disk;
import dev.twinlane.io.DiskFile;
import dev.twinlane.state.Memory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.agrona.concurrent.UnsafeBuffer;

/** The one buffer through which the background thread reads and writes. It grows on demand. */
final class Chunk {
  private final UnsafeBuffer content = new UnsafeBuffer();
  private ByteBuffer buffer = ByteBuffer.allocate(0);

  /** Returns the length of the step that starts at {@code offset} of a memory's image. */
  static int lengthAt(long offset, long memoryBytes, int stepBytes) {
    return (int) Math.min(stepBytes, Memory.padded(memoryBytes) - offset);
  }

  /** Returns the content, with room for {@code bytes}. Growing discards what it held. */
  UnsafeBuffer content(int bytes) {
    if (bytes > buffer.capacity()) {
      buffer = Disk.alignedBuffer(bytes);
      content.wrap(buffer);
    }
    return content;
  }

  ByteBuffer slice(int index, int bytes) {
    return buffer.slice(index, bytes).order(ByteOrder.LITTLE_ENDIAN);
  }

  /** Returns the first block, zeroed. */
  ByteBuffer blankBlock() {
    content(Disk.BLOCK_BYTES).setMemory(0, Disk.BLOCK_BYTES, (byte) 0);
    return slice(0, Disk.BLOCK_BYTES);
  }

  /** Reads a range of a file. What lies past the end reads as zeros. */
  UnsafeBuffer read(DiskFile file, long position, int bytes) throws IOException {
    UnsafeBuffer into = content(bytes);
    int count = Math.max(0, file.read(position, slice(0, bytes)));
    into.setMemory(count, bytes - count, (byte) 0);
    return into;
  }

  /** Lets a strategy's thread that waits for this core have it, about every 0.1 ms of a walk. */
  @SuppressWarnings("ThreadPriorityCheck") // a hint that no result depends on
  static void giveWayAt(int offset) {
    if (offset % (128 << 10) == (64 << 10)) {
      Thread.yield();
    }
  }
}
