package dev.twinlane.examples;

/** An order rate that changes in steps, written {@code ms:rate,ms:rate} or as one plain rate. */
final class Schedule {
  private static final double NS_PER_SECOND = 1e9;

  private final long[] fromNs;
  private final double[] perSecond;

  Schedule(String text) {
    String[] steps = text.split(",", -1);
    fromNs = new long[steps.length];
    perSecond = new double[steps.length];
    for (int i = 0; i < steps.length; i++) {
      int colon = steps[i].indexOf(':');
      double fromMs = colon < 0 ? 0 : number(steps[i].substring(0, colon), text);
      fromNs[i] = (long) (fromMs * 1e6);
      perSecond[i] = number(steps[i].substring(colon + 1), text);
      if (i > 0 && fromNs[i] < fromNs[i - 1]) {
        throw malformed(text);
      }
    }
  }

  double ratePerNs(long elapsedNs) {
    int step = stepAt(elapsedNs);
    return step < 0 ? 0 : perSecond[step] / NS_PER_SECOND;
  }

  /** Returns when the step after the one in force begins. */
  long nextChangeNs(long elapsedNs) {
    int next = stepAt(elapsedNs) + 1;
    return next < fromNs.length ? fromNs[next] : Long.MAX_VALUE;
  }

  /** Returns how many orders are due from the start until {@code elapsedNs}. */
  double total(long elapsedNs) {
    double total = 0;
    long untilNs = elapsedNs;
    for (int step = stepAt(elapsedNs); step >= 0; step--) {
      total += (untilNs - fromNs[step]) * perSecond[step] / NS_PER_SECOND;
      untilNs = fromNs[step];
    }
    return total;
  }

  private int stepAt(long elapsedNs) {
    int step = fromNs.length - 1;
    while (step >= 0 && fromNs[step] > elapsedNs) {
      step--;
    }
    return step;
  }

  private static double number(String part, String text) {
    double value;
    try {
      value = Double.parseDouble(part);
    } catch (NumberFormatException e) {
      throw malformed(text);
    }
    if (value < 0 || !Double.isFinite(value)) {
      throw malformed(text);
    }
    return value;
  }

  private static IllegalArgumentException malformed(String text) {
    return new IllegalArgumentException(
        "parameter orders_per_second must be a rate, or ms:rate,ms:rate with rising times, not '"
            + text
            + "'");
  }
}
