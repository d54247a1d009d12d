package dev.twinlane.evidence.report;

import dev.twinlane.evidence.Latencies;
import dev.twinlane.evidence.Measurements;
import dev.twinlane.evidence.Words;
import dev.twinlane.output.markup.Plot;
import dev.twinlane.output.markup.Scale;
import java.util.LongSummaryStatistics;
import java.util.stream.LongStream;

/** Waits up a plot on a logarithmic scale, with the floors, below a row for endless waits. */
final class WaitAxis {
  private static final int ENDLESS_ROW_PX = 24;
  private static final long SHORTEST_NS = 1_000;

  private final Scale y;
  private final double top;
  private final boolean anyEndless;
  private final long floorNs;
  private final long witnessFloorNs;

  /** Makes room between two heights for all the waits that will be drawn. */
  WaitAxis(Measurements measured, long[] waitsNs, double top, double bottom) {
    this.top = top;
    floorNs = measured.figures().floorNs();
    witnessFloorNs = measured.run().faults().isEmpty() ? 0 : measured.figures().witnessFloorNs();
    anyEndless = LongStream.of(waitsNs).anyMatch(ns -> ns == Latencies.ENDLESS_NS);
    LongSummaryStatistics range =
        LongStream.concat(LongStream.of(waitsNs), LongStream.of(floorNs, witnessFloorNs))
            .filter(ns -> ns >= SHORTEST_NS && ns != Latencies.ENDLESS_NS)
            .summaryStatistics();
    long mostNs = Math.max(SHORTEST_NS, range.getMax());
    y =
        Scale.logarithmic(
            (double) Math.min(mostNs, range.getMin()),
            (double) mostNs,
            bottom,
            top + (anyEndless ? ENDLESS_ROW_PX : 0));
  }

  double px(long waitNs) {
    return waitNs == Latencies.ENDLESS_NS ? top + 7 : y.px((double) waitNs);
  }

  void draw(Plot plot, Scale x) {
    plot.yAxis(y, y.ticks(), Words::round, x);
    if (anyEndless) {
      plot.text("red end", x.lowPx() - 8, px(Latencies.ENDLESS_NS), Words.NEVER_SENT);
    }
    drawFloor(plot, x, "line thin dashed", "floor", floorNs);
    drawFloor(plot, x, "line thin dotted", "with a site down", witnessFloorNs);
  }

  /** An audit does not know its links, and so has no floor. */
  private void drawFloor(Plot plot, Scale x, String style, String name, long nanos) {
    if (nanos > 0) {
      plot.line(style, x.lowPx(), px(nanos), x.highPx(), px(nanos));
      plot.legend(style, name + " " + Words.millis(nanos));
    }
  }
}
