package dev.twinlane.exchange;

import dev.twinlane.exchange.journal.Event;
import dev.twinlane.market.MarketConfig;
import dev.twinlane.wire.CancelScope;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.Ticks;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The exchange's matching alone, with no journal, links or clock, for a backtest or another venue.
 */
public final class LocalExchange {
  private static final ExchangeConfig NO_LUCK =
      new ExchangeConfig(0, MarketConfig.steady(1, 0), 1, 0, 0, 0, 1, 1, 0, List.of(), 1, 0, 0);

  private final UnsafeBuffer run = new UnsafeBuffer(new byte[Ticks.at(0, 1)]);
  private final Event intent = new Event();
  private final Consumer<Report> reports;
  private final Ledger ledger;
  private final Matcher matcher;
  private long nowNs;
  private long nextSequence;

  /**
   * Makes one for a backtest. It uses quotes up, and rejects only what is invalid or off its
   * instrument's steps. {@code reports} takes each report during the call that causes it, and must
   * not call back.
   */
  public LocalExchange(
      int symbols,
      IntFunction<@Nullable Instrument> instruments,
      double surpriseRatio,
      Consumer<Report> reports) {
    this(NO_LUCK.withSurprises(surpriseRatio), symbols, reports);
    matcher.beStrict(order -> fits(order, instruments.apply(order.symbol)));
  }

  /**
   * Makes one that matches as the simulated exchange does, with the random acts of {@code luck}.
   */
  public LocalExchange(ExchangeConfig luck, int symbols, Consumer<Report> reports) {
    this.reports = reports;
    ledger = new Ledger(symbols);
    matcher = new Matcher(luck, symbols, ledger, this::publish);
  }

  public void onOrder(long timeNs, Order order) {
    nowNs = timeNs;
    intent.report.order.copyFrom(order);
    matcher.onIntent(intent);
  }

  public void onTick(long timeNs, long firstWord, long size) {
    nowNs = timeNs;
    matcher.onTicks(run, Ticks.putSingle(run, 0, timeNs, firstWord, size));
  }

  /** Follows a whole run of {@link Ticks}, which is several times cheaper for each. */
  public void onTicks(long timeNs, DirectBuffer ticks) {
    nowNs = timeNs;
    matcher.onTicks(ticks, ticks.capacity());
  }

  /** Cancels a strategy's resting orders. */
  public void cancelAll(long timeNs, int strategy) {
    nowNs = timeNs;
    matcher.onCancelAll(ledger.account(strategy), CancelScope.ALL, 0);
  }

  /** No order fills on the quotes so far. */
  public void forgetQuotes() {
    matcher.forgetQuotes();
  }

  /** Has resting orders wait behind the size that was quoted at their price before them. */
  public void keepQueues() {
    matcher.keepQueues();
  }

  /** Takes orders for the next opening auction, although the market is still closed. */
  public void awaitOpen() {
    matcher.awaitOpen();
  }

  /** Begins another day, with no quotes. An order that was decided before then is rejected. */
  public void open(long timeNs) {
    matcher.open(timeNs);
  }

  public void openKeepingQuotes(long timeNs) {
    matcher.openKeepingQuotes(timeNs);
  }

  /** Cancels all that rests. Later orders get what they can at once. */
  public void close(long timeNs) {
    nowNs = timeNs;
    matcher.close();
  }

  private static boolean fits(Order order, @Nullable Instrument instrument) {
    return instrument == null
        || (instrument.pricing().steps(order.price) % instrument.tickSize() == 0
            && order.quantity % instrument.lotSize() == 0);
  }

  private void publish(Event.Kind kind, Event event) {
    event.kind = kind;
    event.report.timeNs = nowNs;
    event.report.sequence = nextSequence++;
    reports.accept(event.report);
  }
}
