package dev.twinlane.engine.orders;

import dev.twinlane.api.Denial;
import dev.twinlane.api.Reason;
import dev.twinlane.api.Side;
import dev.twinlane.engine.Ledger;
import dev.twinlane.engine.Region;
import dev.twinlane.engine.Rule;
import dev.twinlane.wire.Measures;
import dev.twinlane.wire.Report;

/**
 * Keeps a strategy's orders within its {@link Shares}. Linked legs are judged as a whole, and an
 * order that does not raise a measure passes it however far over its share the strategy is.
 *
 * <p>A narrow strategy's positions are valued for each order. A wide one's are valued once in as
 * many microseconds as it has symbols, and its orders are added to that sum in between. So ticks
 * cost nothing, and valuing takes about a hundredth of the time at most.
 */
public final class ShareCheck {
  private static final int MOST_NARROW_SYMBOLS = 64;
  private static final long KEPT_NS_PER_SYMBOL = 1_000;

  // The memory starts with the kept sum of each measure of value.
  /** The feed's time up to which those sums hold. */
  private static final int KEPT_UNTIL_NS = 3;

  /** 1 if a report may have made them too high. */
  private static final int OVERSTATED = 4;

  public static final int WORDS = 5;

  private final Ledger ledger;
  private final Shares shares;
  private final Region kept;
  private final PotentialExposure present;
  private final PotentialExposure added;
  private boolean boundsValue;

  public ShareCheck(Ledger ledger, Region kept) {
    this.ledger = ledger;
    this.kept = kept;
    shares = ledger.shares;
    present = new PotentialExposure(ledger);
    added = new PotentialExposure(ledger);
  }

  /** Begins to judge a request. */
  void begin() {
    added.clear();
    boundsValue =
        shares.of(Measures.GROSS) != Shares.UNBOUND
            || shares.of(Measures.net(Side.BUY)) != Shares.UNBOUND;
  }

  /**
   * Judges one leg by all but its value.
   *
   * @param alongside the shares that earlier legs have in its symbol on its side
   * @param against likewise on the other side
   */
  Denial leg(int symbol, Side side, long quantity, long alongside, long against) {
    long before = present.shares(symbol, side) + alongside;
    long after = before + quantity;
    if (after > 0) {
      if (shares.isStopped()) {
        return Denial.GROUP_LOSS;
      } else if (shares.restrictedFromId(symbol) != 0) {
        return Denial.RESTRICTED;
      } else if (boundsValue && !hasPrice(symbol)) {
        return Denial.NO_MARKET_PRICE;
      } else if (!fits(Measures.position(ledger.subscription.symbolId(symbol), side), after)) {
        return Denial.GROUP_POSITION;
      }
    }
    added.addOrder(
        symbol, side, quantity, before, present.shares(symbol, side.opposite()) + against);
    return Denial.NONE;
  }

  /** Judges the value of all legs, at the feed's time. */
  Denial value(long marketNs) {
    if (!boundsValue) {
      return Denial.NONE;
    }
    if (isWide() && marketNs < kept.get(KEPT_UNTIL_NS)) {
      for (int i = 0; i < present.values.length; i++) {
        present.values[i] = kept.getDouble(i);
      }
      if (kept.get(OVERSTATED) == 0 || hasRoom()) {
        return verdict();
      }
    }
    present.sumAll();
    if (isWide()) {
      kept.set(KEPT_UNTIL_NS, marketNs + KEPT_NS_PER_SYMBOL * ledger.subscription.symbolCount());
      kept.update(OVERSTATED, 0);
      for (int i = 0; i < present.values.length; i++) {
        kept.setDouble(i, present.values[i]);
      }
    }
    return verdict();
  }

  /** The request that was judged last has been saved. */
  void onSaved() {
    if (isWide() && shares.isLimited() && boundsValue) {
      for (int i = 0; i < present.values.length; i++) {
        kept.setDouble(i, present.values[i] + added.values[i]);
      }
    }
  }

  /** Answers and the fills of open orders raise no measure, but other news of the venue can. */
  public void onReport(Report report) {
    if (!isWide() || !shares.isLimited()) {
      return;
    }
    boolean mayRaise =
        report.type == Report.Type.BUSTED
            || report.type == Report.Type.RESTATED
            || (report.type == Report.Type.FILL && report.reason != Reason.NONE);
    if (mayRaise) {
      forgetSums();
    } else {
      kept.update(OVERSTATED, 1);
    }
  }

  /** Has the next order value all positions anew. */
  public void forgetSums() {
    kept.update(KEPT_UNTIL_NS, 0);
  }

  private boolean hasPrice(int symbol) {
    boolean old = !ledger.subscription.isSubscribed(symbol) || ledger.prices.isOld(symbol);
    return ledger.prices.last(symbol) != 0
        && !(old && ledger.fields.follows(Rule.GROUPS_VALUE_BOTH_SIDES));
  }

  private boolean isWide() {
    return ledger.subscription.symbolCount() > MOST_NARROW_SYMBOLS;
  }

  private boolean hasRoom() {
    for (int i = 0; i < added.values.length; i++) {
      if (added.values[i] > 0 && level(i) > shares.of(PotentialExposure.MEASURES.get(i))) {
        return false;
      }
    }
    return true;
  }

  /** It tries every measure, so that all that the request lacks is asked for at once. */
  private Denial verdict() {
    Denial verdict = Denial.NONE;
    for (int i = added.values.length - 1; i >= 0; i--) {
      int measure = PotentialExposure.MEASURES.get(i);
      if (added.values[i] > 0 && !fits(measure, level(i))) {
        verdict = measure == Measures.GROSS ? Denial.GROUP_GROSS : Denial.GROUP_NET;
      }
    }
    return verdict;
  }

  private long level(int index) {
    return (long) (present.values[index] + added.values[index]);
  }

  private boolean fits(int measure, long level) {
    long share = shares.of(measure);
    if (share != Shares.UNBOUND) {
      ledger.usageReporter.onAttempt(measure, level, share);
    }
    return level <= share;
  }
}
