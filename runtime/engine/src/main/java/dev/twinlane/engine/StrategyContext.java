package dev.twinlane.engine;

import dev.twinlane.api.Context;
import dev.twinlane.api.OpenOrder;
import dev.twinlane.api.Receipt;
import dev.twinlane.api.Side;
import dev.twinlane.api.Ticket;
import dev.twinlane.engine.insight.StrategyLog;
import dev.twinlane.engine.orders.OpenOrders;
import dev.twinlane.engine.orders.OrderDesk;
import dev.twinlane.engine.orders.PriceValues;
import java.util.Objects;

/** A strategy's view of its replica. */
final class StrategyContext extends Configured implements Context {
  private final Runner runner;
  private final Ledger ledger;
  private final OrderDesk desk;
  private final StrategyLog log;
  private final OpenOrders.Row view;
  private final PriceValues values;

  StrategyContext(Runner runner, Ledger ledger, OrderDesk desk, StrategyLog log) {
    super(ledger.subscription);
    this.runner = runner;
    this.ledger = ledger;
    this.desk = desk;
    this.log = log;
    this.values = ledger.subscription.values;
    this.view = ledger.orders.view();
  }

  @Override
  public long timeNs() {
    return runner.timeNs();
  }

  @Override
  public long openTimeNs() {
    return ledger.fields.get(ReplicaFields.Field.OPENED_NS);
  }

  @Override
  public boolean isMarketOpen() {
    return ledger.fields.get(ReplicaFields.Field.MARKET_OPEN) != 0;
  }

  @Override
  public long sessionOpenNs(int symbol) {
    return ledger.hours.openNs(symbolId(symbol));
  }

  @Override
  public long sessionCloseNs(int symbol) {
    return ledger.hours.closeNs(symbolId(symbol));
  }

  @Override
  public int tradingDay() {
    return (int) ledger.fields.get(ReplicaFields.Field.DAY);
  }

  @Override
  public long position(int symbol) {
    return ledger.positions.held(symbol);
  }

  @Override
  public boolean isPaused() {
    return ledger.restraints.isPaused();
  }

  @Override
  public boolean isReduceOnly() {
    return ledger.restraints.isReduceOnly();
  }

  @Override
  public boolean isFeedSilent() {
    return runner.isFeedSilent();
  }

  @Override
  public long lastPrice(int symbol) {
    return values.shown(symbol, ledger.prices.lastTick(Objects.checkIndex(symbol, symbolCount())));
  }

  @Override
  public long priceAgeNs(int symbol) {
    long pricedNs = ledger.prices.pricedNs(Objects.checkIndex(symbol, symbolCount()));
    return pricedNs == 0 ? Long.MAX_VALUE : runner.timeNs() - pricedNs;
  }

  @Override
  public long averagePrice(int symbol) {
    return values.shown(symbol, ledger.positions.averagePrice(symbol));
  }

  @Override
  public long realizedPnl(int symbol) {
    return values.money(symbol, ledger.positions.realized(symbol));
  }

  @Override
  public long dayPnl(int symbol, long markPrice) {
    return values.money(symbol, ledger.positions.dayPnl(symbol, storedMark(symbol, markPrice)));
  }

  @Override
  public long unrealizedPnl(int symbol, long markPrice) {
    long mark = storedMark(symbol, markPrice);
    return values.money(symbol, position(symbol) * mark - ledger.positions.cost(symbol));
  }

  /**
   * The books are read first, since the class of a wrong index's exception is hashed with the
   * fault.
   */
  private long storedMark(int symbol, long markPrice) {
    long mark = position(symbol) == 0 ? markPrice : values.stored(symbol, markPrice);
    ledger.positions.checkMark(symbol, mark, values.stepWorth(symbol));
    return mark;
  }

  @Override
  public Ticket marketOrder(Side side, int symbol, long quantity) {
    runner.noteRequest();
    return desk.ticket().openAtMarket(side, symbol, quantity);
  }

  @Override
  public long workingQuantity(int symbol, Side side) {
    return ledger.positions.working(symbol, side);
  }

  @Override
  public int openOrderCount() {
    return ledger.orders.size();
  }

  @Override
  public OpenOrder openOrder(int index) {
    return view.at(index);
  }

  @Override
  public int openOrderIndex(long orderId) {
    return ledger.orders.find(orderId);
  }

  @Override
  public Ticket order(Side side, int symbol, long quantity, long price) {
    runner.noteRequest();
    return desk.ticket().open(side, symbol, quantity, price);
  }

  @Override
  public Ticket basket() {
    runner.noteRequest();
    return desk.ticket().openBasket();
  }

  @Override
  public Receipt cancel(long orderId) {
    runner.noteRequest();
    return desk.cancel(orderId);
  }

  @Override
  public Receipt replace(long orderId, long quantity, long price) {
    runner.noteRequest();
    return desk.replace(orderId, quantity, price);
  }

  @Override
  public void setTimer(int timer, long atNs) {
    ledger.timers.set(timer, atNs);
  }

  @Override
  public void cancelTimer(int timer) {
    ledger.timers.cancel(timer);
  }

  @Override
  public void log(String text) {
    log.add(runner.position(), runner.timeNs(), text, 0, 0, 0);
  }

  @Override
  public void log(String text, long value) {
    log.add(runner.position(), runner.timeNs(), text, 1, value, 0);
  }

  @Override
  public void log(String text, long first, long second) {
    log.add(runner.position(), runner.timeNs(), text, 2, first, second);
  }
}
