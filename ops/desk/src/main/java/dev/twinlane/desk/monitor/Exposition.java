package dev.twinlane.desk.monitor;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import org.HdrHistogram.Histogram;

/** One scrape's families. Each takes rows by their labels, and leaves out those that give NaN. */
final class Exposition {
  private static final String PREFIX = "twinlane_";

  private static final long[] BOUNDS_US = {
    500, 1_000, 2_000, 2_500, 3_000, 4_000, 5_000, 7_500, 10_000, 20_000, 50_000, 100_000, 250_000,
    500_000, 1_000_000, 5_000_000
  };

  private final MetricSnapshots.Builder families = MetricSnapshots.builder();

  <T> void gauge(String name, String help, Map<Labels, T> rows, ToDoubleFunction<T> value) {
    GaugeSnapshot.Builder family = GaugeSnapshot.builder().name(PREFIX + name).help(help);
    rows.forEach(
        (labels, row) -> {
          double number = value.applyAsDouble(row);
          if (!Double.isNaN(number)) {
            family.dataPoint(GaugeDataPointSnapshot.builder().labels(labels).value(number).build());
          }
        });
    families.metricSnapshot(family.build());
  }

  /** The name gets {@code _total} added. */
  <T> void counter(String name, String help, Map<Labels, T> rows, ToDoubleFunction<T> value) {
    CounterSnapshot.Builder family = CounterSnapshot.builder().name(PREFIX + name).help(help);
    rows.forEach(
        (labels, row) ->
            family.dataPoint(
                CounterDataPointSnapshot.builder()
                    .labels(labels)
                    .value(value.applyAsDouble(row))
                    .build()));
    families.metricSnapshot(family.build());
  }

  /** Takes microseconds and gives seconds. */
  <T> void histogram(String name, String help, Map<Labels, T> rows, Function<T, Histogram> value) {
    HistogramSnapshot.Builder family = HistogramSnapshot.builder().name(PREFIX + name).help(help);
    rows.forEach((labels, row) -> family.dataPoint(point(labels, value.apply(row))));
    families.metricSnapshot(family.build());
  }

  byte[] text() throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    PrometheusTextFormatWriter.create().write(out, families.build());
    return out.toByteArray();
  }

  private static HistogramDataPointSnapshot point(Labels labels, Histogram microseconds) {
    ClassicHistogramBuckets.Builder buckets = ClassicHistogramBuckets.builder();
    long counted = 0;
    for (long boundUs : BOUNDS_US) {
      long upToHere = microseconds.getCountBetweenValues(0, boundUs);
      buckets.bucket(boundUs / 1e6, upToHere - counted);
      counted = upToHere;
    }
    buckets.bucket(Double.POSITIVE_INFINITY, microseconds.getTotalCount() - counted);
    // The mean walks an iterator that the histogram owns, and scrapes may overlap.
    double sumUs = microseconds.copy().getMean() * microseconds.getTotalCount();
    return HistogramDataPointSnapshot.builder()
        .labels(labels)
        .classicHistogramBuckets(buckets.build())
        .sum(sumUs / 1e6)
        .build();
  }
}
