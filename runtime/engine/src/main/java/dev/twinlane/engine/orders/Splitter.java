package dev.twinlane.engine.orders;

import dev.twinlane.api.Side;
import dev.twinlane.engine.Ledger;
import dev.twinlane.engine.Region;
import dev.twinlane.engine.ReplicaFields;
import dev.twinlane.engine.Rule;
import dev.twinlane.engine.orders.SplitRemainders.Part;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Lineage;
import dev.twinlane.wire.Report;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongFunction;
import java.util.function.LongToDoubleFunction;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Converts all that a replica counts in a symbol's shares or prices, when that is split. */
public final class Splitter {
  public final ShareLimits limits;

  private final Ledger ledger;
  private final List<Region> regions;
  private final ShareSplits positions;
  private final SplitRemainders remainders;
  private final PastSplits past;

  /** {@code memory} hands out {@link #words} in all. */
  public Splitter(Ledger ledger, Deployment deployment, LongFunction<Region> memory) {
    this.ledger = ledger;
    regions = sizes(deployment).mapToObj(memory).toList();
    positions = new ShareSplits(regions.get(0), ledger.positions);
    limits = new ShareLimits(regions.get(1), deployment.limits());
    remainders = new SplitRemainders(regions.get(2));
    past = new PastSplits(regions.get(3));
  }

  public static long words(Deployment deployment) {
    return sizes(deployment).sum();
  }

  private static LongStream sizes(Deployment deployment) {
    int symbols = deployment.symbols().length;
    int openOrders = deployment.limits().openOrders();
    return LongStream.of(
        ShareSplits.words(symbols),
        ShareLimits.words(symbols),
        SplitRemainders.words(openOrders),
        PastSplits.words(openOrders));
  }

  /** Returns those whose sizes depend on the limit on open orders. */
  public Stream<SortedRows> tables() {
    return Stream.of(remainders.rows, past.rows);
  }

  /** Returns one of its {@link #words}, for a change of lanes. */
  public long portableWord(long index) {
    return Region.wordAmong(regions, index);
  }

  /** Goes on from the {@link #portableWord}s of a replica in another lane. */
  public void takeOver(LongUnaryOperator portable) {
    Region.fillAll(regions, portable);
    past.onLaneChanged();
  }

  /** Makes the closing of a symbol's last fraction final. */
  public void forgetFraction(int symbol) {
    positions.forget(symbol);
  }

  public void beginDay() {
    remainders.forget();
  }

  /**
   * Turns a symbol's shares and prices into new ones, between two days.
   *
   * @param corrected the split of the same night that it amends, or none
   * @param position where it stands in the log
   */
  public void split(
      int symbol,
      long newShares,
      long oldShares,
      Lineage.Split corrected,
      long position,
      long timeNs) {
    boolean corrects = !corrected.equals(Lineage.Split.NONE);
    Positions books = ledger.positions;
    if (ledger.fields.get(ReplicaFields.Field.MARKET_OPEN) != 0
        || (books.working(symbol, Side.BUY) + books.working(symbol, Side.SELL) != 0
            && !ledger.fields.follows(Rule.TERMS_ALWAYS_BOOKED))) {
      throw new IllegalStateException("its orders of the day have yet to end; try again shortly");
    }
    if (!corrects) {
      forgetFraction(symbol);
    }

    double factor = (double) newShares / (double) oldShares;
    double priceFactor = (double) oldShares / (double) newShares;
    double price = (double) ledger.prices.last(symbol) * (double) oldShares / (double) newShares;
    OptionalLong byAccount = OptionalLong.empty();
    ledger.prices.split(symbol, scale(symbol, Part.PRICES, priceFactor));
    if (ledger.fields.follows(Rule.SPLITS_CONVERT_ALL)) {
      price = (double) ledger.prices.last(symbol);
      boolean byDay = ledger.fields.follows(Rule.ONE_START_OF_DAY);
      if (!corrects || !past.has(symbol)) {
        long firstId = ledger.fields.firstIdAt(position);
        long closeId = byDay ? ledger.fields.get(ReplicaFields.Field.CLOSED_BELOW_ID) : firstId;
        past.begin(symbol, closeId, firstId, timeNs, books.held(symbol));
      }
      past.multiply(symbol, newShares, oldShares, ledger.prices.last(symbol));
      if (byDay ? corrected.changesShares() : corrects) {
        limits.correct(symbol, factor);
      } else {
        limits.split(symbol, factor);
      }
      if (byDay) {
        if (!books.early.has(symbol)) {
          ledger.accounts.foldFills(symbol);
        }
        if (ledger.fields.follows(Rule.SPLITS_ROUND_BY_ACCOUNT)) {
          byAccount =
              ledger.accounts.sumAfterSplit(symbol, positions.unrounded(symbol), factor, corrects);
        }
        ledger.accounts.split(symbol, factor, corrects);
        ledger.lastSetting.onSplit(symbol);
        if (newShares != oldShares) {
          ledger.excuseWrites(ledger.orders.size());
          ledger.orders.outdate(symbol);
        }
      } else {
        ledger.accounts.splitAll(symbol, scale(symbol, Part.ACCOUNTS, factor));
      }
      ledger.excuseWrites(ledger.missed.rows.size() * MissedReports.WRITES_TO_SPLIT);
      ledger.missed.split(
          symbol,
          books.held(symbol),
          scale(symbol, Part.MISSED_SHARES, factor),
          scale(symbol, Part.MISSED_PRICES, priceFactor));
    }
    positions.split(symbol, newShares, oldShares, price, byAccount);
    books.foldFills(symbol, ledger.prices.last(symbol));
    ledger.groupTable.split(symbol, scale(symbol, Part.LEGS, factor));
    ledger.shareCheck.forgetSums();
  }

  /**
   * Returns a trade in today's shares, of which there may be none. The money that their price
   * leaves out is booked here.
   */
  Report inTodaysShares(Report report, int symbol) {
    PastSplits.Trade trade = past.convert(report, symbol);
    if (trade == null) {
      return report;
    }
    positions.amend(symbol, trade);
    Report converted = Report.fromBytes(report.toBytes());
    converted.fillQuantity = Math.abs(trade.shares());
    converted.fillPrice = trade.price();
    return converted;
  }

  private LongToDoubleFunction scale(int symbol, Part part, double factor) {
    return ledger.fields.follows(Rule.SPLITS_CONVERT_ALL)
        ? remainders.scale(symbol, part, factor)
        : value -> (double) value * factor;
  }
}
