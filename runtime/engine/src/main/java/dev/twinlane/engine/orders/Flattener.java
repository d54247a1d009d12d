package dev.twinlane.engine.orders;

import dev.twinlane.api.Denial;
import dev.twinlane.api.Side;
import dev.twinlane.engine.Ledger;
import dev.twinlane.engine.ReplicaFields;
import dev.twinlane.engine.Rule;
import dev.twinlane.engine.Runner;
import dev.twinlane.engine.orders.Verdict.Fate;
import dev.twinlane.wire.ManualEntry;
import dev.twinlane.wire.Ticks;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Closes a paused strategy's positions, in rounds. It sends an order only in a symbol in which
 * nothing is open or unanswered, and for no more than an account holds. So no fill can overshoot,
 * not even one that races a cancel.
 */
final class Flattener {
  /** The book needs a moment to fill up again, and a venue's patience with misses has an end. */
  private static final long ROUND_NS = 50_000_000;

  /** How far one order reaches into the book. */
  private static final long REACH_BPS = 100;

  /** How long an order waits at its own side of the book, if the firm itself holds the other. */
  private static final long REST_NS = 500_000_000;

  /** A quote this near the last price is no stub, however cheap the symbol is. */
  private static final long USUAL_SPREAD_TICKS = 10;

  private static final long BPS = 10_000;

  private final Runner runner;
  private final Ledger ledger;
  private final OrderDesk desk;
  private final ManualBooks books;
  private final FlattenState state;

  Flattener(Runner runner, Ledger ledger, OrderDesk desk) {
    this.runner = runner;
    this.ledger = ledger;
    this.desk = desk;
    books = ledger.manual;
    state = books.flatten;
  }

  void begin(long id, ManualEntry.Flatten order) {
    if (state.isUnderWay()) {
      end(Verdict.of(Fate.SUPERSEDED));
    }
    state.begin(
        id, order.slippageBps(), runner.timeNs() + TimeUnit.SECONDS.toNanos(order.seconds()));
    ledger.accounts.setClosers(order.accounts(), order.codes());
    // At night, a correction of the split still needs the fractions.
    if (ledger.fields.get(ReplicaFields.Field.MARKET_OPEN) != 0) {
      IntStream.range(0, ledger.subscription.symbolCount())
          .forEach(ledger.accounts::roundByAccount);
    }
    ledger.accounts.state(order.held());
    if (ledger.fields.follows(Rule.SLIPPAGE_FROM_THE_START)) {
      noteStartPrices();
    }
    runner.cancelOrders();
    desk.cancelBelow(id);
  }

  /** A symbol's first order may have to wait for cancels, or for its turn. */
  private void noteStartPrices() {
    for (int symbol = 0; symbol < ledger.subscription.symbolCount(); symbol++) {
      long held = ledger.accounts.next(symbol).shares();
      if ((held != 0 || isWorking(symbol)) && !ledger.prices.isOld(symbol)) {
        long unused =
            state.startPrice(
                symbol,
                held == 0 ? ledger.prices.last(symbol) : soundPrice(symbol, closingSide(held)));
      }
    }
  }

  private static Side closingSide(long held) {
    return held > 0 ? Side.SELL : Side.BUY;
  }

  /** Returns the price that an order on a side would meet, or 0. */
  private long market(int symbol, Side side) {
    long facing = ledger.prices.facing(symbol, side);
    return facing != 0 ? facing : ledger.prices.last(symbol);
  }

  /** Likewise, but the position's own price in place of a stub quote. */
  private long soundPrice(int symbol, Side side) {
    long market = market(symbol, side);
    long sound = market;
    if (ledger.fields.follows(Rule.PRICES_GO_BY_THE_BOOK)) {
      sound = ledger.prices.soundFacing(symbol, side);
    } else if (ledger.fields.follows(Rule.SLIPPAGE_FROM_THE_START)) {
      long mark = ledger.prices.last(symbol);
      sound = (side == Side.SELL ? mark > 2 * market : market > 2 * mark) ? mark : market;
    }
    long usualSpread = USUAL_SPREAD_TICKS * ledger.subscription.tickSize(symbol);
    return Math.abs(market - sound) > usualSpread ? sound : market;
  }

  /** Ends it, as flat if it is. */
  void end(Verdict otherwise) {
    boolean flat =
        otherwise.fate() != Fate.BOOKS_IN_DOUBT
            && ledger.orders.size() + books.orders.size() == 0
            && state.left().isEmpty();
    books.requests.judge(state.id(), flat ? Verdict.of(Fate.FLAT) : otherwise);
    state.end();
    books.cancelBelow(ledger.fields.firstIdAt(runner.cursor().position));
    runner.expectNews();
  }

  void step() {
    long nowNs = runner.timeNs();
    if (nowNs >= state.untilNs()) {
      end(Verdict.of(Fate.TIME_UP));
    } else if (nowNs >= state.nextRoundNs() && !hasWork()) {
      boolean givenUp =
          state.left().stream().anyMatch(left -> left.why().fate() != Fate.ACCOUNT_UNKNOWN);
      end(Verdict.of(givenUp || state.left().isEmpty() ? Fate.REJECTED : Fate.ACCOUNT_UNKNOWN));
    } else if (nowNs >= state.nextRoundNs()) {
      cancelRested(nowNs);
      int symbol = state.nextSymbol();
      int symbols = ledger.subscription.symbolCount();
      while (symbol < symbols && tryToClose(symbol)) {
        symbol++;
      }
      state.goOnAt(symbol == symbols ? nowNs + ROUND_NS : 0, symbol % symbols);
    }
  }

  private void cancelRested(long nowNs) {
    OpenOrders.Row order = books.orders.view();
    for (int row = 0;
        row < books.orders.size() && order.at(row).createdNs() + REST_NS <= nowNs;
        row++) {
      if (!order.isPending()) {
        desk.cancelByHand(order.orderId());
      }
    }
  }

  private boolean hasWork() {
    // The symbols before the round's place are mostly closed.
    int symbols = ledger.subscription.symbolCount();
    for (int passed = 0; passed < symbols; passed++) {
      int symbol = (state.nextSymbol() + passed) % symbols;
      if (isWorking(symbol) || isWanted(symbol)) {
        return true;
      }
    }
    return false;
  }

  private boolean isWanted(int symbol) {
    return ledger.accounts.next(symbol).shares() != 0 && !state.hasGivenUp(symbol);
  }

  private boolean isWorking(int symbol) {
    return ledger.positions.working(symbol, Side.BUY) + ledger.positions.working(symbol, Side.SELL)
        != 0;
  }

  /** Returns false if the round must wait here for room or rate, so that no symbol is starved. */
  private boolean tryToClose(int symbol) {
    if (!isWanted(symbol) || isWorking(symbol)) {
      return true;
    }
    Denial room = desk.risk.roomForManualOrder();
    state.note(symbol, room == Denial.NONE ? close(symbol) : Verdict.of(room));
    return room == Denial.NONE;
  }

  private Verdict close(int symbol) {
    Accounts.Lot next = ledger.accounts.next(symbol);
    long held = next.shares();
    Side side = closingSide(held);
    long market = market(symbol, side);
    if (market == 0) {
      return Verdict.of(Denial.NO_MARKET_PRICE);
    }
    long worst =
        worse(
            symbol, side, state.startPrice(symbol, soundPrice(symbol, side)), state.slippageBps());
    if (side.sign() * (market - worst) >= ledger.subscription.tickSize(symbol)) {
      return Verdict.of(Fate.PRICE_TOO_FAR);
    }
    long ownSide = state.isBlocked(symbol) ? ledger.prices.facing(symbol, side.opposite()) : 0;
    long reach =
        ownSide != 0
            ? worse(symbol, side, ownSide, 0)
            : worse(symbol, side, market, Math.min(REACH_BPS, desk.risk.priceBandBps()));
    long price = side == Side.BUY ? Math.min(reach, worst) : Math.max(reach, worst);
    long most = Math.min(Math.abs(held), desk.risk.largestOrder(symbol, price, market));
    state.setEmptyHanded(symbol, ownSide == 0);
    while (true) {
      long lot = ledger.subscription.lotSize(symbol);
      long quantity = most < lot ? most : most / lot * lot;
      Denial denial =
          desk.sendByHand(symbol, side, quantity, price, ownSide == 0, false, next.profile());
      // Closing one side of a hedged book raises its net value, so the sides go down in turns.
      if (denial != Denial.GROUP_NET || quantity <= lot) {
        return Verdict.of(denial);
      }
      most = quantity / 2;
    }
  }

  /** Returns the price on the symbol's grid that is at most so much worse than another. */
  private long worse(int symbol, Side side, long price, long bps) {
    long tick = ledger.subscription.tickSize(symbol);
    PriceValues values = ledger.subscription.values;
    long bound =
        Math.min(Ticks.MAX_PRICE, price + side.sign() * (values.size(symbol, price) * bps / BPS));
    long ticks = side.sign() * Math.floorDiv(side.sign() * values.shown(symbol, bound), tick);
    return Math.max(tick, values.stored(symbol, ticks * tick));
  }
}
