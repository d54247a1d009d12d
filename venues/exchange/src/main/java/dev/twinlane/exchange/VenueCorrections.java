package dev.twinlane.exchange;

import dev.twinlane.api.Reason;
import dev.twinlane.market.Dice;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import java.util.ArrayDeque;
import org.agrona.concurrent.UnsafeBuffer;

/** Busts or corrects some fills a second after they were made, and halves some orders. */
final class VenueCorrections {
  private static final long DELAY_NS = 1_000_000_000L;

  private final ExchangeConfig config;
  private final ArrayDeque<Report> doomed = new ArrayDeque<>();

  /** Reports a change to a trade. */
  interface Amendments {
    void amend(Report.Type type, Reason reason, Order root, long quantity, long price);
  }

  VenueCorrections(ExchangeConfig config) {
    this.config = config;
  }

  /** Returns whether a report that has just been made gets a sequel. */
  boolean hits(Report report) {
    return config.surpriseRatio() > 0 && Dice.fraction(luck(report)) < config.surpriseRatio();
  }

  void onFill(Report fill) {
    if (hits(fill)) {
      Report copy = new Report();
      copy.read(new UnsafeBuffer(fill.toBytes()), 0, Report.BYTES);
      doomed.add(copy);
    }
  }

  void onTime(long timeNs, Amendments out) {
    while (!doomed.isEmpty() && doomed.element().timeNs + DELAY_NS <= timeNs) {
      Report fill = doomed.remove();
      Reason reason = luck(fill) % 2 == 0 ? Reason.CORRECTION : Reason.NONE;
      out.amend(Report.Type.BUSTED, reason, fill.order, fill.fillQuantity, fill.fillPrice);
      if (reason == Reason.CORRECTION) {
        out.amend(
            Report.Type.FILL, reason, fill.order, (fill.fillQuantity + 1) / 2, fill.fillPrice);
      }
    }
  }

  private long luck(Report report) {
    return Dice.roll(config.seed(), report.sequence);
  }
}
