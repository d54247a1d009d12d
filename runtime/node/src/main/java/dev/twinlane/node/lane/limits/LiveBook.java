package dev.twinlane.node.lane.limits;

import dev.twinlane.api.Reason;
import dev.twinlane.api.Side;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.LimitEntry;
import dev.twinlane.wire.Measures;
import dev.twinlane.wire.Pricing;
import dev.twinlane.wire.Report;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One strategy's last logged usage, and the fills that the log has had since. */
final class LiveBook {
  /** Gives a symbol's present price, or 0, to one who knows an earlier price, or 0. */
  interface Pricer {
    long price(int symbolId, long earlier);
  }

  private record Fill(long position, int symbolId, long bought, long price) {}

  private final ArrayDeque<Fill> fills = new ArrayDeque<>();

  /** Those of {@link #terms} that are not the usual one. */
  private final Map<Integer, Pricing> pricings = new HashMap<>();

  private @Nullable Deployment terms;
  private LimitEntry.@Nullable Usage usage;

  /**
   * A bust or a late fill may be in the shares of an earlier day, so only its replica can value it.
   */
  void onTrade(long position, Report report) {
    boolean todays = report.type == Report.Type.FILL && report.reason == Reason.NONE;
    fills.add(
        new Fill(position, report.order.symbol, todays ? report.bought() : 0, report.fillPrice));
  }

  /** Notes a fill of the coming day's opening auction, which is no part of this day's profit. */
  void onEarlyFill(long position, Report report) {
    fills.add(new Fill(position, report.order.symbol, 0, report.fillPrice));
  }

  void onUsage(LimitEntry.Usage next) {
    if (usage == null || next.position() > usage.position()) {
      usage = next;
      while (!fills.isEmpty() && fills.getFirst().position <= next.position()) {
        fills.removeFirst();
      }
    }
  }

  boolean hasFills() {
    return !fills.isEmpty();
  }

  /**
   * Returns whether its usage is of a day. A replica that is past the close and knows no day was
   * deployed since, so all that it has gained is of the day that has closed.
   */
  boolean isOf(int day, long closedAt) {
    return usage != null
        && (usage.day() == day || (usage.day() == 0 && usage.position() >= closedAt));
  }

  /** Returns whether a usage would tell it anything of what is held. */
  boolean lacks(LimitEntry.Usage next) {
    return usage == null
        || (hasFills() && fills.getFirst().position <= next.position())
        || (next.position() > usage.position() && !next.positions().equals(usage.positions()));
  }

  List<LimitEntry.Position> positions() {
    return usage == null ? List.of() : usage.positions();
  }

  /** Returns the day's profit at some prices. Where one is 0, the usage's own stands. */
  long dayPnl(Deployment deployment, Pricer prices) {
    double gain = 0;
    for (LimitEntry.Position held : positions()) {
      long price = prices.price(held.symbolId(), held.mark());
      if (price != 0 && held.mark() != 0) {
        gain += (double) held.shares() * (double) (price - held.mark()) * held.stepWorth();
      }
    }
    for (Fill fill : fills) {
      long price = prices.price(fill.symbolId, fill.price);
      if (price != 0) {
        gain +=
            (double) fill.bought
                * (double) (price - fill.price)
                * pricing(deployment, fill.symbolId).stepWorth();
      }
    }
    return (long) (gain + (double) (usage == null ? 0 : usage.dayPnl()));
  }

  /** Returns the measures of value that some prices put above the usage's, and by how much. */
  Map<Integer, Long> rise(Deployment deployment, Pricer prices) {
    double gross = 0;
    double net = 0;
    for (LimitEntry.Position held : positions()) {
      long price = prices.price(held.symbolId(), held.mark());
      if (price != 0 && held.mark() != 0 && price != held.mark()) {
        long zero = pricing(deployment, held.symbolId()).zero();
        double each =
            (double) (Math.abs(price - zero) - Math.abs(held.mark() - zero)) * held.stepWorth();
        gross += each * (double) Math.abs(held.shares());
        net += each * (double) held.shares();
      }
    }
    Map<Integer, Long> rise = new HashMap<>();
    rise.put(Measures.GROSS, (long) gross);
    rise.put(Measures.net(net > 0 ? Side.BUY : Side.SELL), (long) Math.abs(net));
    rise.values().removeIf(amount -> amount <= 0);
    return rise;
  }

  @SuppressWarnings("ReferenceEquality") // comparing the symbols would cost as much as reading them
  private Pricing pricing(Deployment deployment, int symbolId) {
    if (terms != deployment) {
      terms = deployment;
      pricings.clear();
      deployment
          .instrumentsBySymbol()
          .forEach(
              (id, instrument) -> {
                if (!instrument.pricing().equals(Pricing.USUAL)) {
                  pricings.put(id, instrument.pricing());
                }
              });
    }
    return pricings.getOrDefault(symbolId, Pricing.USUAL);
  }
}
