package dev.twinlane.backtest;

import dev.twinlane.output.markup.Outline;
import dev.twinlane.output.markup.Plot;
import dev.twinlane.output.markup.Scale;
import java.math.BigDecimal;
import java.math.MathContext;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.stream.DoubleStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Profit over time. It keeps each column of pixels' extremes, so no spike is lost. */
final class ProfitPlot {
  private static final int HEIGHT = 380;
  private static final int LEFT = 100;
  private static final int BOTTOM = HEIGHT - 52;
  private static final int COLUMNS = Plot.WIDTH - LEFT - 30;

  private final long openNs;
  private final long spanNs;
  private final double[] lows = new double[COLUMNS + 1];
  private final double[] highs = new double[COLUMNS + 1];
  private final double[] lasts = new double[COLUMNS + 1];
  private int column;

  ProfitPlot(long openNs, long spanNs) {
    this.openNs = openNs;
    this.spanNs = Math.max(1, spanNs);
  }

  void add(long timeNs, double value) {
    moveTo((int) Math.min(COLUMNS, (double) (timeNs - openNs) / (double) spanNs * COLUMNS));
    lows[column] = Math.min(lows[column], value);
    highs[column] = Math.max(highs[column], value);
    lasts[column] = value;
  }

  private void moveTo(int target) {
    for (; column < target; column++) {
      lows[column + 1] = lasts[column];
      highs[column + 1] = lasts[column];
      lasts[column + 1] = lasts[column];
    }
  }

  /** {@code money} is what a value of 1 is worth. */
  Plot draw(String title, double money, boolean afterFees) {
    moveTo(COLUMNS);
    double low = money * DoubleStream.of(lows).min().orElseThrow();
    double high = money * DoubleStream.of(highs).max().orElseThrow();
    double step = Scale.roundUp(high > low ? (high - low) / 8 : 1);
    long first = (long) Math.floor(low / step);
    long last = Math.max(first + 1, (long) Math.ceil(high / step));
    List<Double> levels =
        LongStream.rangeClosed(first, last).mapToObj(i -> (double) i * step).toList();
    Scale y = new Scale(false, levels.get(0), levels.get(levels.size() - 1), BOTTOM, Plot.TOP);
    ChronoUnit unit =
        Stream.of(ChronoUnit.DAYS, ChronoUnit.HOURS, ChronoUnit.MINUTES)
            .filter(large -> Duration.ofNanos(spanNs).dividedBy(large.getDuration()) >= 3)
            .findFirst()
            .orElse(ChronoUnit.SECONDS);
    Scale x =
        Scale.linear((double) spanNs / (double) unit.getDuration().toNanos(), LEFT, LEFT + COLUMNS);

    Plot plot = new Plot(title, HEIGHT);
    plot.legend(
        "line blue", "realized and unrealized, " + (afterFees ? "after" : "before") + " fees");
    plot.xAxis(x, x.ticks(), ProfitPlot::spell, Plot.TOP, BOTTOM);
    plot.yAxis(y, levels, ProfitPlot::spell, x);
    plot.line("line thin gray", LEFT, y.px(0), LEFT + COLUMNS, y.px(0));
    plot.text(
        "label middle",
        LEFT + COLUMNS / 2.0,
        HEIGHT - 16,
        unit.name().toLowerCase(Locale.ROOT) + " since " + open());
    Outline line = new Outline();
    for (int i = 0; i <= COLUMNS; i++) {
      for (double value : DoubleStream.of(highs[i], lows[i], lasts[i]).toArray()) {
        line.to(LEFT + i, y.px(money * value));
      }
    }
    plot.draw("line blue", line);
    return plot;
  }

  /** A file with no dates is taken to be of the first day of 1970. */
  private String open() {
    Instant open = Instant.EPOCH.plusNanos(openNs).truncatedTo(ChronoUnit.SECONDS);
    return open.toString().replaceFirst("1970-01-01T(.*)Z", "$1");
  }

  private static String spell(double value) {
    return new BigDecimal(value, new MathContext(6)).stripTrailingZeros().toPlainString();
  }
}
