package dev.twinlane.output.markup;

import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/** Maps the values from {@code low} to {@code high} onto pixels. Others stay at the nearer edge. */
public record Scale(boolean logarithmic, double low, double high, double lowPx, double highPx) {
  /** Returns a scale from 0 to a positive value. */
  public static Scale linear(double high, double lowPx, double highPx) {
    return new Scale(false, 0, high, lowPx, highPx);
  }

  /** Returns a scale between round values that holds two positive ones, with room to spare. */
  public static Scale logarithmic(double least, double most, double lowPx, double highPx) {
    double low = rounds(least).filter(round -> round < least * 0.9).max().orElseThrow();
    return new Scale(true, low, roundUp(most * 1.1), lowPx, highPx);
  }

  /** Returns the least of 1, 2 or 5 times a power of ten that is no less than a positive value. */
  public static double roundUp(double value) {
    return rounds(value).filter(round -> round >= value).min().orElseThrow();
  }

  public double px(double value) {
    double within = Math.max(low, Math.min(high, value));
    double share =
        logarithmic ? Math.log(within / low) / Math.log(high / low) : (within - low) / (high - low);
    return lowPx + share * (highPx - lowPx);
  }

  /** Returns round values to label, about a dozen at most. */
  public List<Double> ticks() {
    if (!logarithmic) {
      double step = roundUp(high / 12);
      return IntStream.rangeClosed(0, (int) (high / step)).mapToObj(i -> i * step).toList();
    }
    double[] leads = high / low > 5_000 ? new double[] {1} : new double[] {1, 2, 5};
    return rounds(decade(low), decade(high), leads)
        .filter(round -> low <= round && round <= high)
        .boxed()
        .toList();
  }

  private static DoubleStream rounds(double near) {
    return rounds(decade(near) - 1, decade(near) + 1, 1, 2, 5);
  }

  private static DoubleStream rounds(int fromDecade, int toDecade, double... leads) {
    return IntStream.rangeClosed(fromDecade, toDecade)
        .asDoubleStream()
        .flatMap(decade -> DoubleStream.of(leads).map(lead -> lead * Math.pow(10, decade)));
  }

  private static int decade(double value) {
    return (int) Math.floor(Math.log10(value));
  }
}
