package dev.twinlane.exchange;

import dev.twinlane.api.Reason;
import dev.twinlane.api.Side;
import dev.twinlane.api.TickKind;
import dev.twinlane.exchange.journal.Event;
import dev.twinlane.io.Background;
import dev.twinlane.market.Dice;
import dev.twinlane.wire.CancelScope;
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

  private static final int FETCHED_TICKS = 128;

  private final ExchangeConfig config;
  private int symbols;
  private final Ledger ledger;
  private final EventSink recorder;

  /** A restart forgets the quotes until the next ticks. */
  private final Tops tops;

  /** The symbols that have had a quote. */
  private final BitSet quoted = new BitSet();

  /**
   * By slot, what orders have taken of the quote since its price was set. The feed still shows it.
   */
  private long[] takenSizes = {};

  /** Null unless the matcher is {@linkplain #beStrict strict}. */
  private @Nullable Predicate<Order> listed;

  /** Null unless orders {@linkplain #keepQueues wait their turn}. */
  private @Nullable Queues queues;

  private final AuctionPrices auctions;
  private final VenueCorrections surprises;
  private final VenueCorrections.Amendments amendments = this::amend;
  private final Event unasked = new Event();
  private boolean closed;
  private long dayEndedNs = Long.MIN_VALUE;
  private boolean awaitsOpen;

  Matcher(ExchangeConfig config, int symbols, Ledger ledger, EventSink recorder) {
    this.config = config;
    this.symbols = symbols;
    this.ledger = ledger;
    this.recorder = recorder;
    tops = ledger.tops;
    auctions = new AuctionPrices(symbols, tops);
    surprises = new VenueCorrections(config);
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

  /** Has a trade at a resting order's price fill first what the market had there before it. */
  void keepQueues() {
    queues = new Queues(ledger);
  }

  /** Takes the symbols below a number from now on. A strict matcher's are fixed. */
  void makeRoom(int symbolsEnd) {
    if (symbolsEnd > symbols) {
      symbols = symbolsEnd;
      auctions.makeRoom(symbols);
      ledger.makeRoom(symbols);
    }
  }

  /** Answers a fence. A repeat of the current epoch is answered again. */
  void onFence(Event fence) {
    if (fence.report.epoch < ledger.account(fence.report.order.strategy).epoch) {
      recorder.record(Event.Kind.STALE_FENCE, fence);
    } else {
      report(fence, Report.Type.FENCED, Reason.NONE, 0);
    }
  }

  /** Answers an intent that has the right epoch and an unused ID. */
  void onIntent(Event intent) {
    Order order = intent.report.order;
    Account account = ledger.account(order.strategy);
    RestingOrder root = account.resting.get(order.rootId);
    long luck = Dice.roll(Dice.roll(config.seed(), order.strategy), order.id);
    boolean bygone = isBygone(order);
    boolean valid = !bygone && isValid(order, account, root);
    Reason objection = valid ? objection(order, root == null ? order : root.root) : Reason.NONE;
    if (!valid || objection != Reason.NONE || Dice.fraction(luck) < config.rejectRatio()) {
      long leaves = root == null || order.kind == Order.Kind.NEW ? 0 : root.leavesQuantity;
      report(intent, Report.Type.REJECTED, objection, leaves);
      return;
    }
    boolean keepsPlace =
        root != null && order.price == root.price && order.quantity <= root.leavesQuantity;
    report(
        intent,
        Report.Type.ACCEPTED,
        Reason.NONE,
        order.kind == Order.Kind.CANCEL ? 0 : order.quantity);
    RestingOrder placed = account.resting.get(order.rootId);
    if (placed != null) {
      if (queues != null && !keepsPlace) {
        queues.join(placed, isTaken(Ledger.slot(order.symbol, order.side)));
      }
      onPlaced(placed);
      if (placed.leavesQuantity > 1 && surprises.hits(intent.report)) {
        describe(placed.root, 0, 0);
        report(unasked, Report.Type.RESTATED, Reason.NONE, placed.leavesQuantity / 2);
      }
    }
    if (order.kind == Order.Kind.NEW && Dice.fraction(Dice.roll(luck, 0)) < config.cancelRatio()) {
      RestingOrder victim = ledger.best(order.symbol, order.side);
      if (victim != null) {
        cancel(victim);
      }
    }
  }

  /** Cancels a strategy's resting orders, oldest first. */
  void onCancelAll(Account account, CancelScope scope, long untilNs) {
    account.resting.values().stream()
        .filter(order -> scope.takes(order.root, order.leadsLegs, untilNs))
        .sorted(Comparator.comparingLong(order -> order.root.id))
        .toList()
        .forEach(this::cancel);
  }

  /** Follows one encoded run of {@link Ticks}. */
  void onTicks(DirectBuffer run, int length) {
    long baseTimeNs = Ticks.baseTimeNs(run, 0);
    onTime(baseTimeNs);
    for (int i = 0, count = Ticks.count(length); i < count; i++) {
      if (i % FETCHED_TICKS == 0) {
        tops.fetch(run, i, Math.min(count, i + FETCHED_TICKS));
      }
      long first = run.getLong(Ticks.at(0, i));
      long second = run.getLong(Ticks.at(0, i) + Long.BYTES);
      TickKind kind = Ticks.kind(first);
      int symbol = Ticks.symbol(first);
      long price = Ticks.price(first);
      long size = Ticks.size(second);
      long timeNs = baseTimeNs + Ticks.timeOffsetNs(second);
      if (kind != TickKind.TRADE) {
        Side side = kind == TickKind.BID ? Side.BUY : Side.SELL;
        int slot = Ledger.slot(symbol, side);
        if (listed != null) {
          quoted.set(symbol);
          takenSizes[slot] = price == tops.quotePrice(slot) ? Math.min(size, takenSizes[slot]) : 0;
          size -= takenSizes[slot];
        }
        tops.setQuote(slot, price, size);
        if (queues != null) {
          queues.onQuote(symbol, side, price, size, isTaken(slot));
        }
      }
      onFollowed(first, size, timeNs, kind == TickKind.TRADE && tops.trade(symbol, price));
    }
  }

  /** Makes the corrections that are due. */
  void onTime(long timeNs) {
    surprises.onTime(timeNs, amendments);
  }

  /** Trades with a tick whose price has been noted. It {@code opens} if it is a first trade. */
  void onFollowed(long first, long size, long timeNs, boolean opens) {
    TickKind kind = Ticks.kind(first);
    int symbol = Ticks.symbol(first);
    long price = Ticks.price(first);
    if (opens) {
      auctions.onFirstTrade(symbol, price, timeNs);
      holdAuction(order -> order.auction == Order.Auction.OPEN && order.symbol == symbol);
    }
    if (kind != TickKind.BID && ledger.reaches(symbol, Side.BUY, price, timeNs)) {
      sweep(symbol, Side.BUY, kind, price, size, timeNs);
    }
    if (kind != TickKind.ASK && ledger.reaches(symbol, Side.SELL, price, timeNs)) {
      sweep(symbol, Side.SELL, kind, price, size, timeNs);
    }
  }

  /** Returns what follows ticks for this matcher on another thread. It must not be strict. */
  TickScreen screen(Background thread) {
    return new TickScreen(thread, this, tops);
  }

  /**
   * Holds the closing auction, and cancels all that rests. From now on an order gets what it can at
   * once, and never rests.
   */
  void close() {
    closed = true;
    holdAuction(order -> true);
    onTime(Long.MAX_VALUE);
    cancelAll(order -> true);
  }

  /** Takes orders for the next opening auction, although the market is still closed. */
  void awaitOpen() {
    awaitsOpen = true;
    auctions.beginDay();
  }

  /**
   * Begins a day, with no quotes. An intent decided before {@code lastEndedNs} was for a day that
   * is over, and is rejected.
   */
  void open(long lastEndedNs) {
    forgetQuotes();
    openKeepingQuotes(lastEndedNs);
  }

  void openKeepingQuotes(long lastEndedNs) {
    closed = false;
    awaitsOpen = false;
    dayEndedNs = lastEndedNs;
    auctions.beginDay();
  }

  void forgetQuotes() {
    tops.emptyQuotes();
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

  /** Returns why a valid request cannot be granted under the terms of its {@code root} order. */
  private Reason objection(Order request, Order root) {
    int facing = Ledger.slot(root.symbol, root.side.opposite());
    if (request.kind == Order.Kind.CANCEL) {
      return Reason.NONE;
    } else if (root.auction != Order.Auction.NONE) {
      boolean taken = !closed || (awaitsOpen && root.auction == Order.Auction.OPEN);
      return !taken || auctions.missedTheOpening(root) ? Reason.AUCTION_OVER : Reason.NONE;
    } else if (root.postOnly
        && tops.quoteSize(facing) > 0
        && root.side.sign() * (request.price - tops.quotePrice(facing)) >= 0) {
      return Reason.WOULD_TAKE;
    }
    return request.kind == Order.Kind.REPLACE && ledger.ownFacing(root, request.price) != null
        ? Reason.SELF_TRADE
        : Reason.NONE;
  }

  private void holdAuction(Predicate<Order> takesPart) {
    if (!ledger.forAuction.isEmpty()) {
      ledger.forAuction.stream()
          .filter(order -> takesPart.test(order.root))
          .toList()
          .forEach(this::cross);
    }
  }

  private void cross(RestingOrder order) {
    long price = auctions.of(order.root);
    if (price != 0 && order.accepts(price)) {
      fill(order, price, order.leavesQuantity);
    } else {
      cancel(order);
    }
  }

  private void onPlaced(RestingOrder placed) {
    if (placed.root.auction != Order.Auction.NONE) {
      if (placed.root.auction == Order.Auction.OPEN && auctions.of(placed.root) != 0) {
        cross(placed);
      }
      return;
    }
    RestingOrder own = ledger.ownFacing(placed.root, placed.price);
    int facing = Ledger.slot(placed.root.symbol, placed.root.side.opposite());
    long least = placed.root.fillOrKill ? placed.leavesQuantity : 1;
    boolean ownIsBetter =
        own != null && placed.root.side.sign() * (tops.quotePrice(facing) - own.price) > 0;
    if (tops.quoteSize(facing) >= least
        && placed.accepts(tops.quotePrice(facing))
        && !ownIsBetter) {
      take(facing, fill(placed, tops.quotePrice(facing), tops.quoteSize(facing)));
    }
    if ((own != null || closed || placed.root.immediate) && placed.leavesQuantity > 0) {
      cancel(placed, own == null ? Reason.NONE : Reason.SELF_TRADE);
    }
  }

  /** Shares a tick's size among the orders that it reaches, best first, each at its own price. */
  private void sweep(int symbol, Side side, TickKind kind, long price, long size, long timeNs) {
    int facing = Ledger.slot(symbol, side.opposite());
    boolean auction =
        kind == TickKind.TRADE
            && quoted.get(symbol)
            && tops.quotePrice(facing) == 0
            && tops.quotePrice(Ledger.slot(symbol, side)) == 0;
    long left = size;
    RestingOrder order = ledger.best(symbol, side);
    while (order != null && left > 0 && order.accepts(price)) {
      RestingOrder next = order.worse;
      if (order.changedNs <= timeNs) {
        boolean queued = kind == TickKind.TRADE && !auction;
        long share = queues != null && queued ? queues.onTrade(order, price, left) : left;
        left -= share == 0 ? 0 : fill(order, auction ? price : order.price, share);
      }
      order = next;
    }
    if (kind != TickKind.TRADE) {
      take(facing, size - left);
    }
  }

  private boolean isTaken(int slot) {
    return listed != null && takenSizes[slot] > 0;
  }

  private void take(int slot, long quantity) {
    if (listed != null) {
      tops.setQuote(slot, tops.quotePrice(slot), tops.quoteSize(slot) - quantity);
      takenSizes[slot] += quantity;
    }
  }

  private long fill(RestingOrder order, long price, long available) {
    long quantity = Math.min(available, order.leavesQuantity);
    describe(order.root, quantity, price);
    report(unasked, Report.Type.FILL, Reason.NONE, order.leavesQuantity - quantity);
    surprises.onFill(unasked.report);
    return quantity;
  }

  private void amend(Report.Type type, Reason reason, Order root, long quantity, long price) {
    RestingOrder resting = ledger.account(root.strategy).resting.get(root.id);
    describe(root, quantity, price);
    report(unasked, type, reason, resting == null ? 0 : resting.leavesQuantity);
  }

  private void cancel(RestingOrder order) {
    cancel(order, Reason.NONE);
  }

  private void cancel(RestingOrder order, Reason reason) {
    describe(order.root, 0, 0);
    report(unasked, Report.Type.CANCELLED, reason, 0);
  }

  private void describe(Order root, long fillQuantity, long fillPrice) {
    unasked.report.order.copyFrom(root);
    unasked.report.epoch = ledger.account(root.strategy).epoch;
    unasked.report.fillQuantity = fillQuantity;
    unasked.report.fillPrice = fillPrice;
  }

  private void report(Event event, Report.Type type, Reason reason, long leavesQuantity) {
    event.report.reason = reason;
    event.report.type = type;
    event.report.leavesQuantity = leavesQuantity;
    recorder.record(Event.Kind.REPORT, event);
    ledger.apply(event.report);
  }
}
