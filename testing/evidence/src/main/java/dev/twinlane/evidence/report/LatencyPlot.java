package dev.twinlane.evidence.report;

import dev.twinlane.evidence.Latencies;
import dev.twinlane.evidence.Measurements;
import dev.twinlane.evidence.Span;
import dev.twinlane.evidence.Words;
import dev.twinlane.output.markup.Outline;
import dev.twinlane.output.markup.Plot;
import java.util.List;
import java.util.stream.LongStream;

/** Plots tick-to-order against the time of the cause. */
final class LatencyPlot {
  private static final int TOP = Plot.TOP + TimeAxis.LABELS_PX;
  private static final int BOTTOM = 350;
  private static final String WINDOW = "green level2";

  private record Series(String style, String label, int thousandths) {}

  private record Bucket(Span span, Latencies sent, boolean anyEndless) {}

  private static final List<Series> SERIES =
      List.of(
          new Series("line thin purple", "max", 1000),
          new Series("line orange", "p99", 990),
          new Series("line blue", "p50", 500));

  private LatencyPlot() {}

  static Plot of(Measurements measured, TimeAxis time) {
    List<Bucket> buckets =
        time.buckets().stream()
            .map(
                span -> {
                  Latencies all = measured.waits().causedIn(span);
                  return new Bucket(span, all.sent(), all.endless() > 0);
                })
            .toList();
    WaitAxis y =
        new WaitAxis(
            measured, buckets.stream().flatMapToLong(LatencyPlot::drawn).toArray(), TOP, BOTTOM);
    Plot plot =
        new Plot(
            "%s: tick to order, for each %s"
                .formatted(measured.run().name(), Words.round((double) time.bucketNs)),
            BOTTOM + 30);
    Span window = measured.run().window();
    plot.box(WINDOW, time.px(window.fromNs()), BOTTOM - 6, time.px(window.toNs()), BOTTOM);
    time.draw(plot, TOP, BOTTOM);
    for (Series series : SERIES) {
      Outline line = new Outline();
      for (Bucket bucket : buckets) {
        if (bucket.sent.count() == 0) {
          line.lift();
        } else {
          line.to(middle(bucket, time), y.px(bucket.sent.nanos(series.thousandths)));
        }
      }
      plot.draw(series.style, line);
      plot.legend(series.style, series.label);
    }
    y.draw(plot, time.x);
    plot.legend(WINDOW, "measure window");
    Outline marks = new Outline();
    double row = y.px(Latencies.ENDLESS_NS);
    buckets.stream()
        .filter(Bucket::anyEndless)
        .forEach(b -> marks.box(middle(b, time) - 2, row - 5, middle(b, time) + 2, row + 5));
    plot.draw("red", marks);
    return plot;
  }

  private static LongStream drawn(Bucket bucket) {
    LongStream sent =
        SERIES.stream()
            .filter(series -> bucket.sent.count() > 0)
            .mapToLong(series -> bucket.sent.nanos(series.thousandths));
    return bucket.anyEndless ? LongStream.concat(sent, LongStream.of(Latencies.ENDLESS_NS)) : sent;
  }

  private static double middle(Bucket bucket, TimeAxis time) {
    return time.px(bucket.span.fromNs() + time.bucketNs / 2);
  }
}
