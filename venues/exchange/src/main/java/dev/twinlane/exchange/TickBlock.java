package dev.twinlane.exchange;

import dev.twinlane.io.Link;
import dev.twinlane.market.Market;
import dev.twinlane.wire.PackedRun;
import dev.twinlane.wire.Ticks;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Consecutive ticks of one day, which a {@link TickMaker}'s thread makes. Once they are ready, the
 * exchange's thread reads them in place.
 */
final class TickBlock {
  static final int TICKS = 4096;

  /** Each packed run starts at a multiple of its length. */
  static final int RUN_TICKS = 512;

  // A tick is its first word, its time and its size.
  private static final int TIME_AT = Long.BYTES;
  private static final int SIZE_AT = 2 * Long.BYTES;
  private static final int TICK_BYTES = SIZE_AT + Integer.BYTES;

  /** A generated tick takes under 4 bytes. A run that takes more than this is not kept. */
  private static final int PACKED_BYTES = 5 * RUN_TICKS;

  private static final int RUNS = TICKS / RUN_TICKS;
  private static final int PACKED_AT = TICKS * TICK_BYTES;

  private final UnsafeBuffer bytes =
      new UnsafeBuffer(ByteBuffer.allocateDirect(PACKED_AT + RUNS * PACKED_BYTES));
  private final int[] packedLengths = new int[RUNS];

  long first;
  long end;

  /** While this holds, the block belongs to another thread. */
  boolean beingMade;

  /** While this holds, another thread reads it too. */
  boolean beingScreened;

  /** Returns where the next packed run after a tick's own starts. */
  static long runAfter(long sequence) {
    return sequence - sequence % RUN_TICKS + RUN_TICKS;
  }

  void make(Market market, Day day) {
    Arrays.fill(packedLengths, 0);
    long firstTick = first - day.firstTickSequence();
    for (int i = 0, count = (int) (end - first); i < count; i++) {
      long timeNs = market.timeNs(firstTick + i);
      bytes.putLong(i * TICK_BYTES, market.firstWord(firstTick + i, timeNs));
      bytes.putLong(i * TICK_BYTES + TIME_AT, day.openNs + timeNs);
      bytes.putInt(i * TICK_BYTES + SIZE_AT, (int) market.size(firstTick + i));
    }
  }

  void pack(PackedRun packer, MutableDirectBuffer scratch) {
    for (long run = runAfter(first - 1); run + RUN_TICKS <= end; run += RUN_TICKS) {
      if (encode(run, RUN_TICKS, scratch) == RUN_TICKS) {
        packer.pack(scratch, RUN_TICKS);
        if (packer.length() <= PACKED_BYTES) {
          bytes.putBytes(PACKED_AT + slot(run) * PACKED_BYTES, packer.buffer(), 0, packer.length());
          packedLengths[slot(run)] = packer.length();
        }
      }
    }
  }

  /** Writes a run of up to so many ticks, and returns how many it holds. */
  int encode(long from, int most, MutableDirectBuffer run) {
    int limit = (int) Math.min(most, end - from);
    int at = (int) (from - first) * TICK_BYTES;
    long baseNs = bytes.getLong(at + TIME_AT);
    int count = 0;
    for (; count < limit; count++, at += TICK_BYTES) {
      long laterNs = bytes.getLong(at + TIME_AT) - baseNs;
      if (laterNs > Ticks.MAX_SPAN_NS) {
        break;
      }
      long second = Ticks.secondWord(bytes.getInt(at + SIZE_AT), (int) laterNs, count);
      run.putLong(Ticks.at(0, count), bytes.getLong(at));
      run.putLong(Ticks.at(0, count) + Long.BYTES, second);
    }
    Ticks.putHeader(run, 0, baseNs, from, count);
    return count;
  }

  /** Returns whether it has a packed run that starts just there, and ends by {@code until}. */
  boolean hasPacked(long run, long until) {
    return run % RUN_TICKS == 0
        && run + RUN_TICKS <= Math.min(until, end)
        && packedLengths[slot(run)] > 0;
  }

  void sendPacked(long run, Link link) {
    link.send(bytes, PACKED_AT + slot(run) * PACKED_BYTES, packedLengths[slot(run)]);
  }

  private static int slot(long run) {
    return (int) (run % TICKS) / RUN_TICKS;
  }
}
