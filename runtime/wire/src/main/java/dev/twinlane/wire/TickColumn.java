package dev.twinlane.wire;

import dev.twinlane.io.VarintReader;
import dev.twinlane.io.VarintWriter;
import java.util.Arrays;

/**
 * One field of a run's ticks. It is stored as its lowest value, the step that all values share, and
 * for each value the number of steps, in as many bits as the highest needs.
 *
 * <p>Its loops take their arrays from local variables. With a node's compiler options and
 * collector, a field would be loaded and checked again for every value.
 */
final class TickColumn {
  /** The widest is the difference of two prices. */
  private static final int MOST_BITS = 42;

  /** How many bits of a word are left, wherever in its first byte they start. */
  private static final int BITS_A_WORD = Long.SIZE - (Byte.SIZE - 1);

  final long[] values = new long[Ticks.MAX_COUNT];

  /** The bits being read, with room for a whole word from any of them on. */
  private final byte[] packed = new byte[bytes(Ticks.MAX_COUNT, MOST_BITS) + Long.BYTES];

  /** Writes the first so many values. */
  void write(int count, VarintWriter out) {
    if (count == 0) {
      return;
    }
    long[] column = values;
    long lowest = column[0];
    long highest = column[0];
    for (int i = 1; i < count; i++) {
      lowest = Math.min(lowest, column[i]);
      highest = Math.max(highest, column[i]);
    }
    long step = commonStep(column, count, lowest, highest - lowest);
    int width = Long.SIZE - Long.numberOfLeadingZeros((highest - lowest) / step);
    out.putSigned(lowest).put(step).put(width);
    int at = out.skip(bytes(count, width));
    if (width > 0) {
      byte[] bytes = Words.arrayOf(out.buffer(), out.length() + Long.BYTES);
      putSteps(count, lowest, step, width, bytes, at);
    }
  }

  /** Division is slow. To multiply by the step's inverse is exact for a multiple of the step. */
  private void putSteps(int count, long lowest, long step, int width, byte[] out, int start) {
    long[] column = values;
    long inverse = inverseOfOddPart(step);
    int shift = Long.numberOfTrailingZeros(step);
    int at = start;
    long pending = 0;
    int pendingBits = 0;
    for (int i = 0; i < count; i++) {
      long steps = ((column[i] - lowest) >>> shift) * inverse;
      pending |= steps << pendingBits;
      pendingBits += width;
      if (pendingBits >= Long.SIZE) {
        Words.put(out, at, pending);
        at += Long.BYTES;
        pendingBits -= Long.SIZE;
        pending = steps >>> (width - pendingBits);
      }
    }
    Words.put(out, at, pending);
  }

  /** Returns the greatest divisor of all the values' distances from the lowest. */
  private static long commonStep(long[] column, int count, long lowest, long range) {
    long step = Math.max(1, range);
    int i = 0;
    while (step > 1 && (i = firstOffStep(column, i, count, lowest, step)) < count) {
      step = greatestCommonDivisor(column[i] - lowest, step);
    }
    return step;
  }

  /**
   * The inverse turns the step's multiples into small numbers, and so all others into large ones.
   */
  private static int firstOffStep(long[] column, int from, int count, long lowest, long step) {
    long inverse = inverseOfOddPart(step);
    int shift = Long.numberOfTrailingZeros(step);
    long mostSteps = Long.MAX_VALUE / step;
    for (int i = from; i < count; i++) {
      long steps = Long.rotateRight((column[i] - lowest) * inverse, shift);
      if ((steps | (mostSteps - steps)) < 0) {
        return i;
      }
    }
    return count;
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
    if (width == 0) {
      Arrays.fill(values, 0, count, lowest);
      return;
    }
    long[] column = values;
    byte[] bits = packed;
    in.buffer().getBytes(in.skip(bytes(count, width)), bits, 0, bytes(count, width));
    long mask = (1L << width) - 1;
    // Each word serves several values. Any past the count are of no use and do no harm.
    if (4 * width <= BITS_A_WORD) {
      for (int i = 0; i < count; i += 4) {
        long word = wordAt(bits, i * width);
        column[i] = lowest + step * (word & mask);
        column[i + 1] = lowest + step * ((word >>>= width) & mask);
        column[i + 2] = lowest + step * ((word >>>= width) & mask);
        column[i + 3] = lowest + step * ((word >>> width) & mask);
      }
    } else if (2 * width <= BITS_A_WORD) {
      for (int i = 0; i < count; i += 2) {
        long word = wordAt(bits, i * width);
        column[i] = lowest + step * (word & mask);
        column[i + 1] = lowest + step * ((word >>> width) & mask);
      }
    } else {
      for (int i = 0; i < count; i++) {
        column[i] = lowest + step * (wordAt(bits, i * width) & mask);
      }
    }
  }

  private static long wordAt(byte[] bits, int bit) {
    return Words.get(bits, bit >>> 3) >>> (bit & 7);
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
