package dev.twinlane.wire;

import dev.twinlane.io.VarintReader;
import dev.twinlane.io.VarintWriter;

/**
 * One field of a run's ticks. It is stored as its lowest value, the step that all values share, and
 * for each value the number of steps, in as many bits as the highest needs.
 */
final class TickColumn {
  /** The widest is the difference of two prices. */
  private static final int MOST_BITS = 42;

  final long[] values = new long[Ticks.MAX_COUNT];

  /** The bits being read, with room for a whole word from any of them on. */
  private final byte[] packed = new byte[bytes(Ticks.MAX_COUNT, MOST_BITS) + Long.BYTES];

  /** Writes the first so many values, and spoils them. */
  void write(int count, VarintWriter out) {
    if (count == 0) {
      return;
    }
    long lowest = values[0];
    long highest = values[0];
    for (int i = 1; i < count; i++) {
      lowest = Math.min(lowest, values[i]);
      highest = Math.max(highest, values[i]);
    }
    long step = divideByCommonStep(count, lowest, highest - lowest);
    int width = Long.SIZE - Long.numberOfLeadingZeros((highest - lowest) / step);
    out.putSigned(lowest).put(step).put(width);
    int at = out.skip(bytes(count, width));
    putBits(count, width, Words.arrayOf(out.buffer(), out.length() + Long.BYTES), at);
  }

  private void putBits(int count, int width, byte[] out, int start) {
    int at = start;
    long pending = 0;
    int pendingBits = 0;
    for (int i = 0; i < count; i++) {
      pending |= values[i] << pendingBits;
      pendingBits += width;
      if (pendingBits >= Long.SIZE) {
        Words.put(out, at, pending);
        at += Long.BYTES;
        pendingBits -= Long.SIZE;
        pending = values[i] >>> (width - pendingBits);
      }
    }
    Words.put(out, at, pending);
  }

  /**
   * Turns each value into its number of steps above the lowest, and returns the step. Division is
   * slow, so it tries multiplying by the step's inverse, which is exact for a multiple of the step.
   */
  private long divideByCommonStep(int count, long lowest, long range) {
    long step = Math.max(1, range);
    long inverse = inverseOfOddPart(step);
    for (int i = 0; i < count && step > 1; i++) {
      long above = values[i] - lowest;
      long steps = (above >>> Long.numberOfTrailingZeros(step)) * inverse;
      if (steps < 0 || Math.multiplyHigh(steps, step) != 0 || steps * step != above) {
        step = greatestCommonDivisor(above, step);
        inverse = inverseOfOddPart(step);
      }
    }
    int shift = Long.numberOfTrailingZeros(step);
    for (int i = 0; i < count; i++) {
      values[i] = ((values[i] - lowest) >>> shift) * inverse;
    }
    return step;
  }

  /** Returns it modulo 2^64. Each of Newton's rounds doubles the bits that are right, from 3. */
  private static long inverseOfOddPart(long positive) {
    long odd = positive >>> Long.numberOfTrailingZeros(positive);
    long inverse = odd;
    for (int round = 0; round < 5; round++) {
      inverse *= 2 - odd * inverse;
    }
    return inverse;
  }

  void read(VarintReader in, int count) {
    if (count == 0) {
      return;
    }
    long lowest = in.getSigned();
    long step = in.get();
    int width = (int) in.get(MOST_BITS);
    in.buffer().getBytes(in.skip(bytes(count, width)), packed, 0, bytes(count, width));
    long mask = (1L << width) - 1;
    for (int i = 0, bit = 0; i < count; i++, bit += width) {
      values[i] = lowest + step * ((Words.get(packed, bit >>> 3) >>> (bit & 7)) & mask);
    }
  }

  private static int bytes(int count, int width) {
    return (count * width + Byte.SIZE - 1) / Byte.SIZE;
  }

  private static long greatestCommonDivisor(long a, long positive) {
    long divisor = positive;
    for (long rest = a % divisor; rest != 0; ) {
      long next = divisor % rest;
      divisor = rest;
      rest = next;
    }
    return divisor;
  }
}
