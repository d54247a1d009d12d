package dev.twinlane.evidence.check;

import dev.twinlane.evidence.Arrival;
import dev.twinlane.evidence.Arrivals;
import dev.twinlane.output.Spelling;

/** Judges one promise. */
public abstract class Check implements Arrivals.Listener {
  private final Promise promise;
  private String firstBreach = "";
  private long breaches;

  Check(Promise promise) {
    this.promise = promise;
  }

  /** Makes the last checks, once all arrivals are heard, and says what was checked. */
  abstract String conclude();

  final void breach(String place, String what) {
    if (breaches++ == 0) {
      firstBreach = place + ": " + what;
    }
  }

  /** Notes a breach in a row of {@code exchange.csv}. */
  final void breach(Arrival at, String what) {
    breach(at.place(), at.strategy().name() + " " + what);
  }

  public final Verdict verdict() {
    String checked = conclude();
    if (breaches == 0) {
      return promise.verdict(true, checked);
    }
    String more = breaches == 1 ? "" : " (the first of " + Spelling.count(breaches) + " breaches)";
    return promise.verdict(false, firstBreach + more);
  }
}
