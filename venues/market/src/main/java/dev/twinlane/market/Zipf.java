package dev.twinlane.market;

import java.util.Arrays;

/** Draws ranks from a Zipf distribution in constant time, with an alias table. */
final class Zipf {
  /**
   * For each column: the chance, in 2^-32, that it yields itself, above the rank it else yields.
   */
  private final long[] columns;

  Zipf(int ranks, double exponent) {
    double[] heights = new double[ranks];
    Arrays.setAll(heights, rank -> StrictMath.pow(rank + 1, -exponent));
    double scale = ranks / Arrays.stream(heights).sum();
    Arrays.setAll(heights, rank -> heights[rank] * scale);
    columns = new long[ranks];
    // Heights fall with rank, so the tall columns are a prefix. Each short one is topped up from
    // the last tall one, which joins the short ones when it has given too much.
    int tall = 0;
    while (tall + 1 < ranks && heights[tall + 1] >= 1) {
      tall++;
    }
    for (int column = ranks - 1; column > tall; column--) {
      columns[column] = (long) (Math.min(heights[column], 1 - 0x1p-32) * 0x1p32) << 32 | tall;
      heights[tall] -= 1 - heights[column];
      if (heights[tall] < 1 && tall > 0) {
        tall--;
      }
    }
    for (int column = 0; column <= tall; column++) {
      columns[column] = column;
    }
  }

  int rank(long roll) {
    int column = Dice.below(roll, columns.length);
    long entry = columns[column];
    // All ones if the column yields itself. A branch here would be mispredicted half the time.
    int itself = (int) (((roll & 0xffff_ffffL) - (entry >>> 32)) >> 63);
    return (column & itself) | ((int) entry & ~itself);
  }
}
