package dev.twinlane.bench;

import dev.twinlane.evidence.Latencies;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** The medians of one figure on both sides. */
record Ratio(Figure figure, double oursUs, double theirsUs) {
  /** Returns the ratios for which both sides have a figure. A failover wait is taken whole. */
  static List<Ratio> between(Series ours, Series theirs) {
    List<Ratio> ratios = new ArrayList<>();
    for (Figure figure : List.of(Figure.P50, Figure.P99, Figure.FAILOVER_WAIT)) {
      Double oursUs = ours.median(figure);
      Double theirsUs = theirs.median(figure);
      if (oursUs != null && theirsUs != null) {
        double offsetUs = figure == Figure.FAILOVER_WAIT ? 0 : ours.offsetUs();
        ratios.add(new Ratio(figure, oursUs - offsetUs, theirsUs));
      }
    }
    return ratios;
  }

  double value() {
    return oursUs >= Latencies.ENDLESS_US ? Double.POSITIVE_INFINITY : oursUs / theirsUs;
  }

  String line() {
    return String.format(
        Locale.ROOT,
        "%s %s / %s = %.2f",
        figure.heading,
        figure.format(oursUs),
        figure.format(theirsUs),
        value());
  }
}
