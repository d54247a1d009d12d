package dev.twinlane.evidence;

import java.util.Arrays;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/** Exact percentiles of waits, some of which may be endless. */
final class Latencies {
  /** The wait of an intent that the exchange never took. */
  static final long ENDLESS_NS = Long.MAX_VALUE;

  /** JSON has no infinity. This number compares as one, so a reader cannot take it for fast. */
  static final double ENDLESS_US = 1e300;

  private final LongArrayList waitsNs = new LongArrayList();
  private long[] sortedNs = {};

  void add(long waitNs) {
    waitsNs.addLong(waitNs);
  }

  int count() {
    return waitsNs.size();
  }

  /** Returns the least wait that so many thousandths do not exceed, or null if there are none. */
  @Nullable Double micros(int thousandths) {
    if (sortedNs.length != count()) {
      sortedNs = waitsNs.toLongArray();
      Arrays.sort(sortedNs);
    }
    int rank = (int) (((long) count() * thousandths + 999) / 1000);
    return rank == 0 ? null : toMicros(sortedNs[rank - 1]);
  }

  static double toMicros(long nanos) {
    return nanos == ENDLESS_NS ? ENDLESS_US : nanos / 1e3;
  }
}
