package dev.twinlane.market;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.function.LongUnaryOperator;
import org.agrona.collections.LongArrayList;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a recording's ticks in a temporary file, of which a few blocks are in memory. The file has
 * no name, so it goes with the process. It is first written, then only read.
 */
final class Spool implements AutoCloseable {
  private static final int TICK_BYTES = 24;
  private static final int BLOCK_BITS = 12;
  private static final int BLOCK_TICKS = 1 << BLOCK_BITS;
  private static final int BLOCK_BYTES = BLOCK_TICKS * TICK_BYTES;
  private static final int CACHED_BLOCKS = 16;

  private final ByteBuffer cache =
      ByteBuffer.allocate(CACHED_BLOCKS * BLOCK_BYTES).order(ByteOrder.nativeOrder());

  /** The block in each part of the cache. */
  private final long[] cached = new long[CACHED_BLOCKS];

  private final LongArrayList blockTimesNs = new LongArrayList();
  private @Nullable FileChannel file;
  private long count;

  Spool() {
    Arrays.fill(cached, -1);
  }

  long count() {
    return count;
  }

  void add(long timeNs, long firstWord, double size) {
    if ((count & (BLOCK_TICKS - 1)) == 0) {
      if (count > 0) {
        transfer(blockTimesNs.size() - 1, true);
      }
      cached[part(blockTimesNs.size())] = blockTimesNs.size();
      blockTimesNs.addLong(timeNs);
    }
    int at = at(count++);
    cache.putLong(at, timeNs).putLong(at + 8, firstWord).putDouble(at + 16, size);
  }

  /** Ends the writing. */
  void finish() {
    if (count > BLOCK_TICKS) {
      transfer(blockTimesNs.size() - 1, true);
    }
  }

  /** Frees its file before the process ends. */
  @Override
  public void close() {
    try {
      IOUtils.close(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  long timeNs(long tick) {
    return cache.getLong(at(tick));
  }

  long firstWord(long tick) {
    return cache.getLong(at(tick) + 8);
  }

  double size(long tick) {
    return cache.getDouble(at(tick) + 16);
  }

  long ticksBefore(long timeNs) {
    long blocks = countBelow(timeNs, 0, blockTimesNs.size(), i -> blockTimesNs.getLong((int) i));
    long end = Math.min(count, blocks * BLOCK_TICKS);
    return countBelow(timeNs, Math.max(0, blocks - 1) * BLOCK_TICKS, end, this::timeNs);
  }

  private static long countBelow(long limit, long from, long to, LongUnaryOperator sorted) {
    long low = from;
    for (long high = to; low < high; ) {
      long middle = (low + high) >>> 1;
      if (sorted.applyAsLong(middle) < limit) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private int at(long tick) {
    long block = tick >>> BLOCK_BITS;
    if (cached[part(block)] != block) {
      transfer(block, false);
      cached[part(block)] = block;
    }
    return part(block) * BLOCK_BYTES + (int) (tick & (BLOCK_TICKS - 1)) * TICK_BYTES;
  }

  private static int part(long block) {
    return (int) (block & (CACHED_BLOCKS - 1));
  }

  private void transfer(long block, boolean write) {
    ByteBuffer bytes = cache.slice(part(block) * BLOCK_BYTES, BLOCK_BYTES);
    try {
      if (file == null) {
        file =
            FileChannel.open(
                Files.createTempFile("twinlane-ticks", ""),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
      }
      while (bytes.hasRemaining()) {
        long offset = block * BLOCK_BYTES + bytes.position();
        if ((write ? file.write(bytes, offset) : file.read(bytes, offset)) < 0) {
          throw new EOFException("it is too short");
        }
      }
    } catch (IOException e) {
      String directory = System.getProperty("java.io.tmpdir");
      throw new UncheckedIOException(
          new IOException("the ticks' temporary file in " + directory + " failed: " + e, e));
    }
  }
}
