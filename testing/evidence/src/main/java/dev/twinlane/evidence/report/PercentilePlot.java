package dev.twinlane.evidence.report;

import dev.twinlane.evidence.Latencies;
import dev.twinlane.evidence.Measurements;
import dev.twinlane.evidence.WaitFigures;
import dev.twinlane.output.Spelling;
import dev.twinlane.output.markup.Outline;
import dev.twinlane.output.markup.Plot;
import dev.twinlane.output.markup.Scale;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Plots tick-to-order by percentile. Across it, each further nine takes the same width. */
final class PercentilePlot {
  private static final int TOP = Plot.TOP + 6;
  private static final int BOTTOM = 330;
  private static final int STEPS_PER_NINE = 30;

  private record Curve(String style, String label, Latencies waits) {
    /** Returns the steps along the axis, up to the first that reaches the longest wait. */
    IntStream steps() {
      return IntStream.rangeClosed(0, (int) (Math.log10(waits.count()) * STEPS_PER_NINE) + 1);
    }

    long waitNs(int step) {
      return waits.nanosAtMillionths(Latencies.millionths((double) step / STEPS_PER_NINE));
    }
  }

  private PercentilePlot() {}

  static Plot of(Measurements measured) {
    WaitFigures figures = measured.figures();
    List<Curve> curves = new ArrayList<>();
    curves.add(new Curve("line blue", "all", figures.inWindow));
    curves.add(new Curve("line green", "first second", figures.firstSecond));
    figures
        .worstStrategy()
        .ifPresent(
            worst -> curves.add(new Curve("line purple", "worst strategy", worst.getValue())));
    curves.add(new Curve("line orange", "2 s into a fault", figures.duringFaults));
    curves.removeIf(curve -> curve.waits.count() == 0);

    int count = figures.inWindow.count();
    double nines = Math.log10(Math.max(100, count)) + 1.0 / STEPS_PER_NINE;
    Scale x = Scale.linear(nines, TimeAxis.LEFT, Plot.WIDTH - 40);
    long[] drawnNs =
        curves.stream().flatMapToLong(curve -> curve.steps().mapToLong(curve::waitNs)).toArray();
    WaitAxis y = new WaitAxis(measured, drawnNs, TOP, BOTTOM);
    Plot plot =
        new Plot(
            "%s: tick to order by percentile, over the %s intents in the window"
                .formatted(measured.run().name(), Spelling.count(count)),
            BOTTOM + 30);
    List<Double> ticks = new ArrayList<>(List.of(Math.log10(2)));
    IntStream.rangeClosed(0, (int) nines).forEach(nine -> ticks.add((double) nine));
    plot.xAxis(x, ticks, PercentilePlot::label, TOP, BOTTOM);
    for (Curve curve : curves) {
      Outline line = new Outline();
      curve.steps().forEach(i -> line.to(x.px((double) i / STEPS_PER_NINE), y.px(curve.waitNs(i))));
      plot.draw(curve.style, line);
      plot.legend(curve.style, curve.label);
    }
    y.draw(plot, x);
    return plot;
  }

  private static String label(double nines) {
    long oneIn = Math.round(Math.pow(10, nines));
    BigDecimal percent = BigDecimal.valueOf(100 * (oneIn - 1)).divide(BigDecimal.valueOf(oneIn));
    return oneIn == 1 ? "min" : "p" + percent.toPlainString();
  }
}
