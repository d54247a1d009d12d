package dev.twinlane.desk.monitor;

import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import java.util.ArrayDeque;
import java.util.List;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Tick to order over all emitters, a point for each round of readings. */
public final class LatencySeries {
  public static final int KEPT = 3600;

  /** The orders sent since the point before. With none, the times are null. */
  public record Point(
      long timeMs,
      long orders,
      @Nullable Long p50Us,
      @Nullable Long p99Us,
      @Nullable Long maxUs,
      long cancelledUnsent,
      long northOrders,
      long southOrders) {}

  private final ArrayDeque<Point> points = new ArrayDeque<>();
  private final Histogram gathered = new Histogram(2);
  private long northOrders;
  private long cancelled;

  /** Counts towards the next point the ages of orders that an endpoint has sent. */
  void addOrders(String endpoint, Histogram agesUs) {
    gathered.add(agesUs);
    if (Names.siteOf(endpoint).orElse(null) == Site.NORTH) {
      northOrders += agesUs.getTotalCount();
    }
  }

  void addCancelled(long count) {
    cancelled += count;
  }

  void endPoint(long timeMs) {
    if (points.size() == KEPT) {
      points.remove();
    }
    long orders = gathered.getTotalCount();
    points.add(
        new Point(
            timeMs, orders, at(50), at(99), at(100), cancelled, northOrders, orders - northOrders));
    gathered.reset();
    northOrders = 0;
    cancelled = 0;
  }

  /** Returns the last {@code count} points, oldest first. */
  List<Point> last(int count) {
    return points.stream().skip(Math.max(0, points.size() - count)).toList();
  }

  private @Nullable Long at(double percentile) {
    return gathered.getTotalCount() == 0 ? null : gathered.getValueAtPercentile(percentile);
  }
}
