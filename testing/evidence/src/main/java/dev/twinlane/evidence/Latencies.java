package dev.twinlane.evidence;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Arrays;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/** Exact percentiles of waits, some of which may be endless. */
public final class Latencies {
  /** The wait of an intent that the exchange never took. */
  public static final long ENDLESS_NS = Long.MAX_VALUE;

  /** JSON has no infinity. This number compares as one, so a reader cannot take it for fast. */
  public static final double ENDLESS_US = 1e300;

  private static final int CURVE_NINES = 4;
  private static final int STEPS_PER_NINE = 10;

  private final LongArrayList waitsNs = new LongArrayList();
  private long[] sortedNs = {};
  private int endless;

  public void add(long waitNs) {
    waitsNs.addLong(waitNs);
    endless += waitNs == ENDLESS_NS ? 1 : 0;
  }

  public int count() {
    return waitsNs.size();
  }

  public int endless() {
    return endless;
  }

  /** Returns the waits that ended. */
  public Latencies sent() {
    Latencies sent = new Latencies();
    Arrays.stream(sortedNs(), 0, count() - endless).forEach(sent::add);
    return sent;
  }

  /** Returns the least wait that so many thousandths do not exceed, or null if there are none. */
  public @Nullable Double micros(int thousandths) {
    return count() == 0 ? null : toMicros(nanos(thousandths));
  }

  /** Writes the percentile curve and the main figures, and returns the latter for adding to. */
  public ObjectNode writeTo(ObjectNode report) {
    ObjectNode figures = describe(report.putObject("tick_to_order_us"));
    ArrayNode curve = report.putArray("percentiles_us");
    for (int step = 1; count() > 0 && step <= CURVE_NINES * STEPS_PER_NINE; step++) {
      long millionths = millionths((double) step / STEPS_PER_NINE);
      curve.addArray().add((double) millionths / 1e4).add(toMicros(nanosAtMillionths(millionths)));
    }
    return figures;
  }

  ObjectNode describe(ObjectNode into) {
    return into.put("count", count())
        .put("p50", micros(500))
        .put("p99", micros(990))
        .put("p999", micros(999))
        .put("max", micros(1000));
  }

  /** Like {@link #micros}, where there is a wait. */
  public long nanos(int thousandths) {
    return nanosAtMillionths(thousandths * 1000L);
  }

  public long nanosAtMillionths(long millionths) {
    return sortedNs()[(int) Math.max(1, (count() * millionths + 999_999) / 1_000_000) - 1];
  }

  /** Returns the percentile that has so many nines, which need not be whole, in millionths. */
  public static long millionths(double nines) {
    return Math.round(1e6 * (1 - Math.pow(10, -nines)));
  }

  private long[] sortedNs() {
    if (sortedNs.length != count()) {
      sortedNs = waitsNs.toLongArray();
      Arrays.sort(sortedNs);
    }
    return sortedNs;
  }

  public static double toMicros(long nanos) {
    return nanos == ENDLESS_NS ? ENDLESS_US : nanos / 1e3;
  }
}
