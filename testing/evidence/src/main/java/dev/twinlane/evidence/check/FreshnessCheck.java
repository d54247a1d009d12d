package dev.twinlane.evidence.check;

import dev.twinlane.evidence.Arrival;
import dev.twinlane.evidence.Conditions;
import dev.twinlane.evidence.HealthLog;
import dev.twinlane.evidence.Replayed;
import dev.twinlane.evidence.Span;
import dev.twinlane.evidence.TradingDays;
import dev.twinlane.evidence.Words;
import dev.twinlane.io.Names;
import dev.twinlane.output.Spelling;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;

/**
 * P7: an order that can expire was no older than its limit when it was sent, nor accepted past it,
 * and no order was accepted after its trading day.
 */
public final class FreshnessCheck extends Check {
  private final long allowanceNs;
  private final TradingDays days;
  private final boolean fix;
  private final Optional<HealthLog> health;
  private long checked;
  private long worstOvershootNs = Long.MIN_VALUE;

  public FreshnessCheck(Conditions run, TradingDays days, Optional<HealthLog> health) {
    super(Promise.P7);
    this.health = health;
    Conditions.RoundTrips links = run.roundTrips();
    fix = run.fix();
    this.days = days;
    // The sender learns the time one way late, and its order takes the other way to arrive.
    allowanceNs =
        Math.max(links.northExchangeNs(), links.southExchangeNs())
            + links.jitterNs()
            + Holds.ALLOWANCE_NS;
  }

  public long allowanceNs() {
    return allowanceNs;
  }

  /** Returns the most by which an order passed its limit; negative if all kept within theirs. */
  public OptionalLong worstOvershootNs() {
    return checked == 0 ? OptionalLong.empty() : OptionalLong.of(worstOvershootNs);
  }

  @Override
  public void onOrder(Arrival.OfOrder order) {
    Replayed.Intent intent = order.intent();
    if (intent != null
        && order.at().result().equals(Spelling.of(Report.Type.ACCEPTED))
        && order.at().timeNs() > days.endNs(intent.causeTimeNs())) {
      breach(order.at(), "had an order accepted after its trading day had ended");
    }
    if (intent != null) {
      checkSending(order, intent);
    }
    if (intent != null && !fix) {
      checkArrival(order.at(), intent);
    }
  }

  private void checkSending(Arrival.OfOrder order, Replayed.Intent intent) {
    if (intent.maxAgeNs() == Order.NEVER_EXPIRES) {
      return;
    }
    checked++;
    long ageNs = order.sentNs() - intent.causeTimeNs();
    if (ageNs > intent.maxAgeNs() && health.isPresent()) {
      ageNs -= starvedNs(health.get(), order, intent);
    }
    worstOvershootNs = Math.max(worstOvershootNs, ageNs - intent.maxAgeNs());
    if (ageNs - intent.maxAgeNs() > allowanceNs) {
      breach(
          order.at(),
          "sent a decision "
              + Words.millis(ageNs)
              + " old, past its limit of "
              + Words.millis(intent.maxAgeNs()));
    }
  }

  /** The venue notes an order when it reads it, and a wait for a core holds that up. */
  private static long starvedNs(HealthLog health, Arrival.OfOrder order, Replayed.Intent intent) {
    Span late = new Span(intent.causeTimeNs() + intent.maxAgeNs(), order.at().timeNs());
    return Stream.of(HealthLog.SHAPER, Names.EXCHANGE)
        .filter(process -> health.starves(process, late))
        .mapToLong(process -> health.starvedNs(process, late))
        .sum();
  }

  /** The exchange has one clock for cause and arrival, so this needs no allowance. */
  private void checkArrival(Arrival at, Replayed.Intent intent) {
    long ageNs = at.timeNs() - intent.causeTimeNs();
    boolean late = ageNs > intent.maxAgeNs();
    if (late && at.result().equals(Words.ACCEPTED)) {
      breach(at, "had an order accepted at the age of " + Words.millis(ageNs) + ", past its limit");
    } else if (!late && at.result().equals(Words.TOO_LATE)) {
      breach(at, "had an order refused as too late, within its limit");
    }
  }

  @Override
  String conclude() {
    if (checked == 0) {
      return "No order that can expire was sent";
    }
    return "Of "
        + Spelling.count(checked)
        + " orders that can expire, the closest to its limit was "
        + (worstOvershootNs <= 0
            ? Words.millis(-worstOvershootNs) + " inside it"
            : Words.millis(worstOvershootNs)
                + " over it, within the "
                + Words.millis(allowanceNs)
                + " allowed for transit");
  }
}
