package dev.twinlane.bench;

import dev.twinlane.evidence.Latencies;
import dev.twinlane.output.markup.Outline;
import dev.twinlane.output.markup.Plot;
import dev.twinlane.output.markup.Scale;
import java.io.IOException;
import java.nio.file.Path;
import java.util.DoubleSummaryStatistics;
import java.util.List;

/** Draws latency against percentile, one line a run. Both axes are logarithmic. */
final class SeriesPlot {
  static final String FILE = "percentiles.svg";

  private static final List<String> COLORS =
      List.of("blue", "orange", "green", "purple", "red", "gray");
  private static final List<String> PERCENTS = List.of("50", "90", "99", "99.9", "99.99");
  private static final int LEFT = 80;
  private static final int TOP = Plot.TOP - 16;
  private static final int BOTTOM = 400;
  private static final int LINE = 20;

  private final Plot plot;
  private final Scale x = Scale.linear(nines(99.99), LEFT, Plot.WIDTH - 40);
  private final Scale y;

  private SeriesPlot(List<Series> all) {
    DoubleSummaryStatistics range = new DoubleSummaryStatistics();
    for (Series series : all) {
      for (Outcome run : series.runs()) {
        finite(run).forEach(point -> range.accept(millis(series, point)));
      }
    }
    y =
        range.getCount() == 0
            ? Scale.logarithmic(1, 10, BOTTOM, TOP)
            : Scale.logarithmic(range.getMin(), range.getMax(), BOTTOM, TOP);
    plot = new Plot("Latency by percentile, one line a run", BOTTOM + LINE * (all.size() + 2));
    List<Double> ticks = PERCENTS.stream().map(p -> nines(Double.parseDouble(p))).toList();
    plot.xAxis(x, ticks, tick -> "p" + PERCENTS.get(ticks.indexOf(tick)), TOP, BOTTOM);
    plot.yAxis(y, y.ticks(), ms -> Figure.P50.format(ms * 1000) + " ms", x);
    for (int i = 0; i < all.size(); i++) {
      draw(all.get(i), "line " + COLORS.get(i % COLORS.size()), BOTTOM + LINE * (i + 2));
    }
  }

  static void write(List<Series> all, Path directory) throws IOException {
    new SeriesPlot(all).plot.write(directory.resolve(FILE));
  }

  /** Names can be long, so each has a line of its own below the plot. */
  private void draw(Series series, String style, double nameY) {
    for (Outcome run : series.runs()) {
      Outline line = new Outline();
      finite(run).forEach(at -> line.to(x.px(nines(at.percent())), y.px(millis(series, at))));
      plot.draw(style, line);
    }
    plot.line(style, LEFT, nameY, LEFT + 24, nameY);
    String less = ", less " + Figure.P50.format(series.offsetUs()) + " ms of exchange links";
    plot.text("label", LEFT + 32, nameY, series.name() + (series.offsetUs() > 0 ? less : ""));
  }

  private static double nines(double percent) {
    return -Math.log10(1 - percent / 100);
  }

  /** A line ends where the intents that were never sent begin. */
  private static List<Outcome.Point> finite(Outcome run) {
    return run.percentiles().stream().filter(at -> at.micros() < Latencies.ENDLESS_US).toList();
  }

  private static double millis(Series series, Outcome.Point point) {
    return Math.max(1, point.micros() - series.offsetUs()) / 1000;
  }
}
