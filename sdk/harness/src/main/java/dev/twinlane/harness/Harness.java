package dev.twinlane.harness;

import dev.twinlane.api.DataSet;
import dev.twinlane.api.Reason;
import dev.twinlane.api.Setup;
import dev.twinlane.api.Side;
import dev.twinlane.api.Strategy;
import dev.twinlane.api.TickKind;
import dev.twinlane.api.TradingStatus;
import dev.twinlane.engine.LocalLane;
import dev.twinlane.engine.Replayer;
import dev.twinlane.engine.Replica;
import dev.twinlane.engine.insight.StrategyLog;
import dev.twinlane.engine.orders.Denials;
import dev.twinlane.state.Memory;
import dev.twinlane.wire.BookNews;
import dev.twinlane.wire.CancelScope;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.FeedSilence;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Pricing;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.Sequences;
import dev.twinlane.wire.Staleness;
import dev.twinlane.wire.Ticks;
import dev.twinlane.wire.TradingHours;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Runs one strategy on the real engine, with the checks and budgets of a cluster, while a test
 * plays the market and the exchange.
 *
 * <pre>{@code
 * try (Harness market = Harness.of(BuyTheDip.class).symbols("AAPL").start()) {
 *   market.trade("AAPL", 100.00, 10).trade("AAPL", 99.00, 10);
 *   market.fill(market.expectOrder("BUY 100 AAPL at 99"));
 * }
 * }</pre>
 *
 * <p>The exchange accepts each request at once, and fills only when it is told to. Time stands
 * still unless it is advanced. If the strategy faults, the call that caused it throws an {@link
 * AssertionError} with the strategy's exception as its cause.
 */
public final class Harness implements AutoCloseable {
  private static final int MAX_REQUESTS_AT_ONCE = 100_000;

  /** Larger fields are searched for hidden state only every few steps, so that tests stay quick. */
  private static final long SET_UP_BYTES_A_STEP = 256 << 10;

  private final Class<? extends Strategy> type;
  private final List<String> symbols;
  private final Map<String, DataSet> data;
  private final Counterparty exchange = new Counterparty(this::report, this::isDawn);
  private final List<SentOrder> unread = new ArrayList<>();
  private final GroupLimits group = new GroupLimits(this::number, this::limit);
  private Replica replica;
  private LocalLane lane;
  private final long stepsBetweenSearches;
  private long steps;
  private int day;
  private boolean open;
  private long nowNs;
  private long signals;
  private long dayEndedNs;
  private TradingHours.Span session = TradingHours.Span.UNKNOWN;
  private boolean siteLost;

  private Harness(Builder setup) {
    type = setup.type;
    symbols = setup.symbolNames();
    data = Map.copyOf(setup.data);
    nowNs = nanos(setup.time);
    replica = Replica.start(setup.deployment(), 1, ClassPath.load(type), data);
    if (replica.fault().isEmpty()) {
      replica.checkParameters();
    }
    stepsBetweenSearches = 1 + replica.heapBytes() / SET_UP_BYTES_A_STEP;
    lane = new LocalLane(replica, new Replayer.Listener() {}, nowNs);
  }

  /** Begins to describe a deployment of a strategy. */
  public static Builder of(Class<? extends Strategy> type) {
    return new Builder(type);
  }

  /** Publishes a trade in the market. It fills none of the strategy's orders. */
  public Harness trade(String symbol, double price, long size) {
    return tick(TickKind.TRADE, symbol, price, size);
  }

  /**
   * Sets the total size at a price of the symbol's depth, or with 0 removes it. It fills nothing.
   */
  public Harness level(String symbol, Side side, double price, long size) {
    if (pricing(symbol).signed()) {
      throw new IllegalArgumentException(
          "no feed gives the depth of a symbol with negative prices");
    }
    BookNews kind = side == Side.BUY ? BookNews.BID_LEVEL : BookNews.ASK_LEVEL;
    long level = kind.firstWord(number(symbol), carried(symbol, price, size));
    lane.appendTick(nowNs, BookNews.LEVELS_BEGIN.firstWord(number(symbol), 0), 0);
    lane.appendTick(nowNs, level, size);
    lane.appendTick(nowNs, BookNews.LEVELS_END.firstWord(number(symbol), 0), 0);
    return settle();
  }

  /** Publishes a trading status. It leaves the quotes as they are. */
  public Harness status(String symbol, TradingStatus status) {
    lane.appendTick(nowNs, BookNews.STATUS.firstWord(number(symbol), status.ordinal()), 0);
    return settle();
  }

  public Harness bid(String symbol, double price, long size) {
    return tick(TickKind.BID, symbol, price, size);
  }

  public Harness ask(String symbol, double price, long size) {
    return tick(TickKind.ASK, symbol, price, size);
  }

  /** Tells the strategy that the feed lost items. */
  public Harness feedGap(long missedItems) {
    lane.append(new Entry.FeedGap(0, missedItems));
    return settle();
  }

  /**
   * Loses the feed: time moves on by the half second after which a cluster calls it silent. It
   * stays so until {@link #restoreFeed}, and ticks that come meanwhile stand for its backlog.
   */
  public Harness loseFeed() {
    advance(Duration.ofNanos(FeedSilence.AFTER_NS));
    lane.setFeedSilent(true, nowNs);
    return settle();
  }

  /**
   * Makes a strategy late that has declared {@link Setup#skipTicksWhenLate}. It gets no tick until
   * {@link #catchUp}, and every other event as usual.
   */
  public Harness fallBehind() {
    if (!replica.ration().isAccepted()) {
      throw new IllegalStateException(
          "it gets every tick, since it does not declare skipTicksWhenLate");
    }
    lane.setLate(true);
    return settle();
  }

  /**
   * Gives it the latest tick of each symbol and kind since {@link #fallBehind}, and then all again.
   */
  public Harness catchUp() {
    lane.setLate(false);
    return settle();
  }

  /** Has the exchange cancel what a cluster pulls for a strategy that is too late to trade. */
  public Harness pullQuotes() {
    exchange.cancelAll(resting -> CancelScope.QUOTES.takes(resting.order, resting.leadsLegs, 0));
    return settle();
  }

  /** Publishes one signal. Each value is sent as its text. */
  public Harness signal(Map<String, ?> values) {
    Map<String, String> texts = new TreeMap<>();
    values.forEach((key, value) -> texts.put(key, value.toString()));
    lane.appendSignal(signals + 1, "harness", texts);
    signals++;
    return settle();
  }

  public Harness restoreFeed() {
    lane.setFeedSilent(false, nowNs);
    return settle();
  }

  /**
   * Moves time on and fires the timers that come due, each at the next multiple of 5 ms. Whenever
   * time moves, the exchange cancels what is left of market and immediate-or-cancel orders, and of
   * those sent since the close.
   */
  public Harness advance(Duration duration) {
    if (duration.isNegative()) {
      throw new IllegalArgumentException("time cannot go back");
    }
    long endNs = Math.addExact(nowNs, duration.toNanos());
    do {
      exchange.cancelAll(exchange::mayNotRest);
      settle();
      if (nowNs < endNs) {
        nowNs = Math.min(endNs, lane.nextTimerNs(endNs));
        lane.advanceTo(nowNs);
        settle();
      }
    } while (nowNs < endNs);
    return this;
  }

  /**
   * Closes the market. The exchange cancels all that rests. Later orders can be filled until time
   * moves.
   */
  public Harness closeMarket() {
    lane.append(new Entry.Session(Sequences.first(day), nowNs, false));
    open = false;
    session = session.openNs() > nowNs ? session : TradingHours.Span.UNKNOWN;
    exchange.setOpen(false);
    exchange.cancelAll(resting -> true);
    return settle();
  }

  /** Begins a trading day, on which no earlier request is sent. The first begins at the start. */
  public Harness openMarket() {
    if (!open && day > 0) {
      endDay();
    }
    day += open ? 0 : 1;
    open = true;
    exchange.setOpen(true);
    lane.append(new Entry.Session(Sequences.first(day), nowNs, true));
    return settle();
  }

  /**
   * Sets the hours of the session that is under way, or else of the next. It opens and closes
   * nothing. An order for the opening auction can rest from 30 minutes before {@code open}.
   */
  public Harness hours(Instant open, Instant close) {
    session = new TradingHours.Span(nanos(open), nanos(close));
    lane.append(new TradingHours(List.of(session)));
    return this;
  }

  private boolean isDawn() {
    return session.isDawn(nowNs);
  }

  private static long nanos(Instant time) {
    return Duration.between(Instant.EPOCH, time).toNanos();
  }

  /** Fills all that is left of a limit order, at its price. */
  public Harness fill(SentOrder order) {
    Counterparty.Resting resting = exchange.resting(order);
    if (order.atMarket()) {
      throw new IllegalArgumentException(
          order + " has no price of its own; use fill(order, quantity, price)");
    }
    exchange.fill(resting, resting.leaves, resting.price);
    return settle();
  }

  public Harness fill(SentOrder order, long quantity, double price) {
    exchange.fill(exchange.resting(order), quantity, pricing(order.symbol()).storeNearest(price));
    return settle();
  }

  /** Has the exchange take back an order's latest fill. */
  public Harness bust(SentOrder order) {
    exchange.bust(order, Reason.NONE);
    return settle();
  }

  /** Has the exchange give an order's latest fill another quantity and price. */
  public Harness correct(SentOrder order, long quantity, double price) {
    exchange.correct(order, quantity, pricing(order.symbol()).storeNearest(price));
    return settle();
  }

  /** Has the exchange change what rests of an order, and its price, unasked. */
  public Harness restate(SentOrder order, long quantity, double price) {
    exchange.restate(
        exchange.resting(order), quantity, pricing(order.symbol()).storeNearest(price));
    return settle();
  }

  /** Has the exchange cancel an order unasked. */
  public Harness cancel(SentOrder order) {
    exchange.cancelAll(exchange.resting(order)::equals);
    return settle();
  }

  /** Lets only must-send hedges and orders that shrink a position pass, or ends that. */
  public Harness reduceOnly(boolean on) {
    lane.append(new Entry.ReduceOnly(Entry.Halt.ALL, on, false, ""));
    return settle();
  }

  /** Returns the limits of the strategy's group, of which there are none at first. */
  public GroupLimits group() {
    return group;
  }

  private void limit(List<Entry> entries) {
    entries.forEach(lane::append);
    lane.append(new Entry.Clock(nowNs, 0, 0));
    settle();
  }

  /** Has the exchange reject the next request that it gets. */
  public Harness rejectNext() {
    exchange.rejectNext();
    return this;
  }

  /** Loses the emitting site. Events still come, but nothing is sent until {@link #failover}. */
  public Harness loseSite() {
    siteLost = true;
    return this;
  }

  /**
   * Goes on with a new instance of the strategy, resumed from a snapshot, under a new epoch. Of the
   * requests made since {@link #loseSite}, it sends the fresh and cancels the stale unsent.
   */
  public Harness failover() {
    Memory old = replica.memory();
    Memory copy = new Memory(old.bytes());
    for (long offset = 0; offset < old.bytes(); offset += Long.BYTES) {
      copy.putLong(offset, old.getLong(offset));
    }
    replica =
        Replica.resume(replica.deployment(), replica.position(), ClassPath.load(type), data, copy);
    old.free();
    lane = new LocalLane(replica, new Replayer.Listener() {}, nowNs);
    siteLost = false;
    return settle();
  }

  /** Returns the requests that have reached the exchange since the last look. */
  public List<SentOrder> takeOrders() {
    List<SentOrder> taken = List.copyOf(unread);
    unread.clear();
    return taken;
  }

  /**
   * Asserts that exactly these requests have reached the exchange since the last look, each in the
   * form of {@link SentOrder#toString}, and returns them.
   */
  public List<SentOrder> expectOrders(String... expected) {
    List<SentOrder> taken = takeOrders();
    if (!taken.stream().map(SentOrder::toString).toList().equals(List.of(expected))) {
      throw new AssertionError("expected the orders " + List.of(expected) + " but got " + taken);
    }
    return taken;
  }

  public SentOrder expectOrder(String expected) {
    return expectOrders(expected).get(0);
  }

  public Harness expectNoOrders() {
    expectOrders();
    return this;
  }

  public long position(String symbol) {
    return replica.holdings().get(number(symbol)).quantity();
  }

  /** Returns the profit on closed shares, in the currency. */
  public double realizedPnl(String symbol) {
    return replica.holdings().get(number(symbol)).realized().doubleValue();
  }

  /** Returns how many requests its limits have denied, and whether they have latched it off. */
  public Denials denials() {
    return replica.denials();
  }

  public int openOrderCount() {
    return replica.openOrderCount();
  }

  /** Returns a value of the declared state, such as {@code count} or {@code highs[0]}. */
  public Number state(String place) {
    List<Number> found = new ArrayList<>();
    replica.state().stream()
        .filter(piece -> place.startsWith(piece.name()))
        .forEach(
            piece ->
                piece.forEach(
                    (within, value) -> {
                      if (place.equals(piece.name() + within)) {
                        found.add(value);
                      }
                    }));
    if (found.isEmpty()) {
      throw new IllegalArgumentException("the strategy's state has no " + place);
    }
    return found.get(0);
  }

  /**
   * Returns the latest lines that the strategy has logged, since its start or the last failover.
   */
  public List<String> log() {
    return replica.log().lines().stream().map(StrategyLog.Line::text).toList();
  }

  /** Returns a gauge's last value, or NaN if it has had none. */
  public double gauge(String name) {
    return replica.gauges().readings().stream()
        .filter(reading -> reading.name().equals(name))
        .findAny()
        .orElseThrow(() -> new IllegalArgumentException("the strategy has no gauge " + name))
        .value();
  }

  /** Gives the strategy's memory back. */
  @Override
  public void close() {
    replica.memory().free();
  }

  private void endDay() {
    // A strategy may answer a cancellation with another order.
    do {
      advance(Duration.ZERO);
    } while (exchange.hasOrdersToCancel());
    // What an outage holds back must be older than the new day, though time has stood still.
    nowNs += replica.outbox().size() == 0 ? 0 : 1;
    dayEndedNs = nowNs;
  }

  private Pricing pricing(String symbol) {
    return replica.subscription().instrument(number(symbol)).pricing();
  }

  private long carried(String symbol, double price, long size) {
    long fixed = pricing(symbol).storeNearest(price);
    if (fixed < 0 || fixed > Ticks.MAX_PRICE || size < 0 || size > Ticks.MAX_SIZE) {
      throw new IllegalArgumentException("no feed can carry " + size + " at " + price);
    }
    return fixed;
  }

  private Harness tick(TickKind kind, String symbol, double price, long size) {
    long fixed = carried(symbol, price, size);
    exchange.onTick(kind, number(symbol), fixed, size);
    lane.appendTick(nowNs, Ticks.firstWord(kind, number(symbol), fixed), size);
    return settle();
  }

  private int number(String symbol) {
    if (!symbols.contains(symbol)) {
      throw new IllegalArgumentException(symbol + " is not among the symbols " + symbols);
    }
    return symbols.indexOf(symbol);
  }

  /** Empties the outbox, as an emitter and the exchange would between them. */
  private Harness settle() {
    Order order = new Order();
    for (int count = 0; !siteLost && replica.outbox().next(0, order); count++) {
      if (count == MAX_REQUESTS_AT_ONCE) {
        throw new AssertionError("the strategy answers each report with another request");
      }
      if (Staleness.isStale(order, nowNs, dayEndedNs)) {
        report(Counterparty.report(Report.Type.CANCELLED_UNSENT, order, 0));
      } else {
        String symbol = symbols.get(order.symbol);
        unread.add(SentOrder.of(order, symbol, pricing(symbol)));
        exchange.take(order);
      }
    }
    if (!replica.fault().isEmpty()) {
      throw new AssertionError(replica.fault(), replica.faultCause().orElse(null));
    }
    if (++steps % stepsBetweenSearches == 0) {
      replica
          .hiddenState()
          .ifPresent(
              problem -> {
                throw new AssertionError("the strategy " + problem);
              });
    }
    return this;
  }

  private void report(Report report) {
    report.timeNs = nowNs;
    lane.append(report);
  }

  /** Takes the terms of the deployment and the hours of the first day, and starts the harness. */
  public static final class Builder extends DeploymentTerms {
    private Instant time = Instant.parse("2024-01-02T14:30:00Z");
    private @Nullable Instant close;

    private Builder(Class<? extends Strategy> type) {
      super(type);
    }

    /** Sets the time of the open. */
    public Builder time(Instant open) {
      time = open;
      return this;
    }

    /** Gives the first day a calendar, by which it closes at this time. */
    public Builder closesAt(Instant time) {
      close = time;
      return this;
    }

    /** Checks the strategy as a deployment would, starts it, and opens the market. */
    public Harness start() {
      Harness harness = new Harness(this);
      return (close == null ? harness : harness.hours(time, close)).openMarket();
    }

    @Override
    Builder self() {
      return this;
    }
  }
}
