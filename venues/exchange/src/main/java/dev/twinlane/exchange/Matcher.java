package dev.twinlane.exchange;

import dev.twinlane.api.Side;
import dev.twinlane.api.TickKind;
import dev.twinlane.exchange.journal.Event;
import dev.twinlane.market.Dice;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.Ticks;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.function.Predicate;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Makes the business decisions: takes or rejects intents, and fills them as the market moves.
 * Orders trade against the feed, never against each other, and do not move it.
 */
final class Matcher {
  static final int MAX_RESTING_ORDERS = 1 << 16;

  private final ExchangeConfig config;
  private final int symbols;
  private final Ledger ledger;
  private final EventSink recorder;

  // The last quotes, by Ledger.slot. A restart forgets them until the next ticks.
  private final long[] quotePrices;
  private final long[] quoteSizes;

  /** The symbols that have had a quote. */
  private final BitSet quoted = new BitSet();

  /**
   * By slot, what orders have taken of the quote since its price was set. The feed still shows it.
   */
  private long[] takenSizes = {};

  /** Null unless the matcher is {@linkplain #beStrict strict}. */
  private @Nullable Predicate<Order> listed;

  private final Event unasked = new Event();
  private boolean closed;
  private long dayEndedNs = Long.MIN_VALUE;

  Matcher(ExchangeConfig config, int symbols, Ledger ledger, EventSink recorder) {
    this.config = config;
    this.symbols = symbols;
    this.ledger = ledger;
    this.recorder = recorder;
    quotePrices = new long[2 * symbols];
    quoteSizes = new long[2 * symbols];
  }

  /**
   * Fills no more than a recorded market could have. A quote is used up by what takes it, a trade
   * in an emptied book is an auction whose price all get, and what is not {@code listed} is
   * rejected. A feed that hundreds of strategies share is not matched so, or a few would take every
   * quote.
   */
  void beStrict(Predicate<Order> listed) {
    this.listed = listed;
    takenSizes = new long[2 * symbols];
  }

  /** Answers a fence. A repeat of the current epoch is answered again. */
  void onFence(Event fence) {
    if (fence.report.epoch < ledger.account(fence.report.order.strategy).epoch) {
      recorder.record(Event.Kind.STALE_FENCE, fence);
    } else {
      report(fence, Report.Type.FENCED, 0);
    }
  }

  /** Answers an intent that has the right epoch and an unused ID. */
  void onIntent(Event intent) {
    Order order = intent.report.order;
    Account account = ledger.account(order.strategy);
    RestingOrder root = account.resting.get(order.rootId);
    long luck = Dice.roll(Dice.roll(config.seed(), order.strategy), order.id);
    boolean bygone = isBygone(order);
    if (bygone || !isValid(order, account, root) || Dice.fraction(luck) < config.rejectRatio()) {
      long leaves = root == null || order.kind == Order.Kind.NEW ? 0 : root.leavesQuantity;
      report(intent, Report.Type.REJECTED, leaves);
      return;
    }
    report(intent, Report.Type.ACCEPTED, order.kind == Order.Kind.CANCEL ? 0 : order.quantity);
    RestingOrder placed = account.resting.get(order.rootId);
    if (placed != null) {
      onPlaced(placed);
    }
    if (order.kind == Order.Kind.NEW && Dice.fraction(Dice.roll(luck, 0)) < config.cancelRatio()) {
      RestingOrder victim = ledger.best(order.symbol, order.side);
      if (victim != null) {
        cancel(victim);
      }
    }
  }

  /** Cancels a strategy's resting orders, oldest first. */
  void onCancelAll(Account account) {
    account.resting.values().stream()
        .sorted(Comparator.comparingLong(order -> order.root.id))
        .toList()
        .forEach(this::cancel);
  }

  /** Follows one encoded run of {@link Ticks}. */
  void onTicks(DirectBuffer run, int length) {
    long baseTimeNs = Ticks.baseTimeNs(run, 0);
    for (int i = 0, count = Ticks.count(length); i < count; i++) {
      long first = run.getLong(Ticks.at(0, i));
      long second = run.getLong(Ticks.at(0, i) + Long.BYTES);
      TickKind kind = Ticks.kind(first);
      int symbol = Ticks.symbol(first);
      long price = Ticks.price(first);
      long size = Ticks.size(second);
      long timeNs = baseTimeNs + Ticks.timeOffsetNs(second);
      if (kind != TickKind.TRADE) {
        int slot = Ledger.slot(symbol, kind == TickKind.BID ? Side.BUY : Side.SELL);
        if (listed != null) {
          quoted.set(symbol);
          takenSizes[slot] = price == quotePrices[slot] ? Math.min(size, takenSizes[slot]) : 0;
          size -= takenSizes[slot];
        }
        quotePrices[slot] = price;
        quoteSizes[slot] = size;
      }
      if (kind != TickKind.BID && ledger.reaches(symbol, Side.BUY, price)) {
        sweep(symbol, Side.BUY, kind, price, size, timeNs);
      }
      if (kind != TickKind.ASK && ledger.reaches(symbol, Side.SELL, price)) {
        sweep(symbol, Side.SELL, kind, price, size, timeNs);
      }
    }
  }

  /** Cancels all that rests. From now on an order gets what it can at once, and never rests. */
  void close() {
    closed = true;
    cancelAll(order -> true);
  }

  /**
   * Begins a day, with no quotes. An intent decided before {@code lastEndedNs} was for a day that
   * is over, and is rejected.
   */
  void open(long lastEndedNs) {
    closed = false;
    dayEndedNs = lastEndedNs;
    forgetQuotes();
  }

  void forgetQuotes() {
    Arrays.fill(quoteSizes, 0);
    Arrays.fill(takenSizes, 0);
  }

  /** Cancels an immediate order that a crash left between its acceptance and its end. */
  void recover() {
    cancelAll(order -> order.root.immediate);
  }

  private void cancelAll(Predicate<RestingOrder> doomed) {
    for (int symbol = 0; symbol < symbols; symbol++) {
      for (Side side : Side.values()) {
        RestingOrder order = ledger.best(symbol, side);
        while (order != null) {
          RestingOrder next = order.worse;
          if (doomed.test(order)) {
            cancel(order);
          }
          order = next;
        }
      }
    }
  }

  /** Returns whether an intent was decided on a day that is over. */
  boolean isBygone(Order order) {
    return order.causeTimeNs < dayEndedNs;
  }

  boolean isClosed() {
    return closed;
  }

  private boolean isValid(Order order, Account account, @Nullable RestingOrder root) {
    boolean sound =
        order.quantity > 0
            && order.quantity <= Ticks.MAX_SIZE
            && (order.price > 0 || (order.isMarket() && order.kind == Order.Kind.NEW))
            && order.price <= Ticks.MAX_PRICE
            && (listed == null || listed.test(order));
    return switch (order.kind) {
      case NEW ->
          sound
              && order.symbol >= 0
              && order.symbol < symbols
              && order.rootId == order.id
              && root == null
              && account.resting.size() < MAX_RESTING_ORDERS;
      case CANCEL -> root != null;
      case REPLACE -> sound && root != null;
    };
  }

  private void onPlaced(RestingOrder placed) {
    int facing = Ledger.slot(placed.root.symbol, placed.root.side.opposite());
    long least = placed.root.fillOrKill ? placed.leavesQuantity : 1;
    if (quoteSizes[facing] >= least
        && (placed.root.isMarket() || placed.accepts(quotePrices[facing]))) {
      take(facing, fill(placed, quotePrices[facing], quoteSizes[facing]));
    }
    if ((closed || placed.root.immediate) && placed.leavesQuantity > 0) {
      cancel(placed);
    }
  }

  /** Shares a tick's size among the orders that it reaches, best first, each at its own price. */
  private void sweep(int symbol, Side side, TickKind kind, long price, long size, long timeNs) {
    int facing = Ledger.slot(symbol, side.opposite());
    boolean auction =
        kind == TickKind.TRADE
            && quoted.get(symbol)
            && quotePrices[facing] == 0
            && quotePrices[Ledger.slot(symbol, side)] == 0;
    long left = size;
    RestingOrder order = ledger.best(symbol, side);
    while (order != null && left > 0 && order.accepts(price)) {
      RestingOrder next = order.worse;
      if (order.changedNs <= timeNs) {
        left -= fill(order, auction ? price : order.price, left);
      }
      order = next;
    }
    if (kind != TickKind.TRADE) {
      take(facing, size - left);
    }
  }

  private void take(int slot, long quantity) {
    if (listed != null) {
      quoteSizes[slot] -= quantity;
      takenSizes[slot] += quantity;
    }
  }

  private long fill(RestingOrder order, long price, long available) {
    long quantity = Math.min(available, order.leavesQuantity);
    describe(order, quantity, price);
    report(unasked, Report.Type.FILL, order.leavesQuantity - quantity);
    return quantity;
  }

  private void cancel(RestingOrder order) {
    describe(order, 0, 0);
    report(unasked, Report.Type.CANCELLED, 0);
  }

  private void describe(RestingOrder order, long fillQuantity, long fillPrice) {
    unasked.report.order.copyFrom(order.root);
    unasked.report.epoch = ledger.account(order.root.strategy).epoch;
    unasked.report.fillQuantity = fillQuantity;
    unasked.report.fillPrice = fillPrice;
  }

  private void report(Event event, Report.Type type, long leavesQuantity) {
    event.report.type = type;
    event.report.leavesQuantity = leavesQuantity;
    recorder.record(Event.Kind.REPORT, event);
    ledger.apply(event.report);
  }
}
