package dev.twinlane.exchange;

import dev.twinlane.io.Link;
import dev.twinlane.wire.PackedRun;
import java.nio.ByteBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Recent runs that a {@link TickMaker} has packed, so that the exchange's thread only copies them.
 * Each starts at a multiple of its length.
 */
final class PackedFrames {
  static final int RUN_TICKS = 512;

  /** A generated tick takes under 4 bytes. A run that takes more than this is not kept. */
  private static final int SLOT_BYTES = 5 * RUN_TICKS;

  private static final long RESERVED = -1;

  private final UnsafeBuffer frames;

  /** By slot, the sequence number after the run, 0 if there is none, or {@link #RESERVED}. */
  private final long[] ends;

  private final int[] lengths;

  PackedFrames(int ticks) {
    ends = new long[ticks / RUN_TICKS];
    lengths = new int[ends.length];
    frames = new UnsafeBuffer(ByteBuffer.allocateDirect(ends.length * SLOT_BYTES));
  }

  /** Returns where the next run after a tick's own starts. */
  static long startAfter(long sequence) {
    return sequence - sequence % RUN_TICKS + RUN_TICKS;
  }

  /** Returns false if a thread that was held up for a whole lap still has one of the slots. */
  boolean areFree(long first, long end) {
    for (long run = first; run < end; run += RUN_TICKS) {
      if (ends[slot(run)] == RESERVED) {
        return false;
      }
    }
    return true;
  }

  /** Leaves a run's slot to another thread, until it is {@linkplain #publish published}. */
  void reserve(long first) {
    ends[slot(first)] = RESERVED;
    lengths[slot(first)] = 0;
  }

  /** For the thread that has the slot. */
  void fill(long first, PackedRun run) {
    if (run.length() <= SLOT_BYTES) {
      frames.putBytes(slot(first) * SLOT_BYTES, run.buffer(), 0, run.length());
      lengths[slot(first)] = run.length();
    }
  }

  void publish(long first) {
    ends[slot(first)] = lengths[slot(first)] == 0 ? 0 : first + RUN_TICKS;
  }

  /** Returns whether it has a run that starts just there, and ends by {@code until}. */
  boolean has(long first, long until) {
    return first + RUN_TICKS <= until && ends[slot(first)] == first + RUN_TICKS;
  }

  void send(long first, Link link) {
    link.send(frames, slot(first) * SLOT_BYTES, lengths[slot(first)]);
  }

  private int slot(long sequence) {
    return (int) (sequence / RUN_TICKS % ends.length);
  }
}
