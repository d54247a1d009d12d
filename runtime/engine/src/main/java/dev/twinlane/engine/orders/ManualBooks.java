package dev.twinlane.engine.orders;

import dev.twinlane.api.Denial;
import dev.twinlane.api.OrderEvent;
import dev.twinlane.engine.Callback;
import dev.twinlane.engine.Ledger;
import dev.twinlane.engine.Region;
import dev.twinlane.engine.Rule;
import dev.twinlane.engine.orders.Verdict.Fate;
import dev.twinlane.wire.Order;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;

/**
 * What a replica keeps of operators' requests. Their orders count in its positions and limits, but
 * lie in a table of their own: the strategy does not see them, and cannot use up their room.
 */
public final class ManualBooks {
  public static final int PORTABLE_WORDS = 1;
  private static final int MAX_OPEN_ORDERS = 100;

  /** The manual orders whose IDs are below this are to be cancelled. */
  private static final int CANCEL_BELOW_ID = 0;

  /** 1 until the strategy has heard that an operator moved its positions. */
  private static final int UNTOLD = 1;

  private static final int WORDS = 2;

  public final OpenOrders orders;
  final ManualRequests requests;
  final FlattenState flatten;
  private final Region words;
  private final Ledger ledger;

  /** {@code memory} hands out {@link #words} in all. */
  public ManualBooks(Ledger ledger, int symbols, int openOrders, LongFunction<Region> memory) {
    this.ledger = ledger;
    words = memory.apply(WORDS);
    orders =
        new OpenOrders(
            memory.apply(OpenOrders.words(room(openOrders))),
            room(openOrders),
            ledger.positions,
            ledger.subscription.values,
            ledger.fields);
    requests = new ManualRequests(memory.apply(ManualRequests.WORDS));
    flatten = new FlattenState(memory.apply(FlattenState.words(symbols)), ledger);
  }

  private static int room(int openOrders) {
    return Math.min(MAX_OPEN_ORDERS, openOrders);
  }

  public static long words(int symbols, int openOrders) {
    return WORDS
        + OpenOrders.words(room(openOrders))
        + ManualRequests.WORDS
        + FlattenState.words(symbols);
  }

  public long portableWord(long index) {
    return words.get(UNTOLD + index);
  }

  /** Goes on from the {@link #portableWord}s of a replica in another lane. */
  public void takeOver(LongUnaryOperator portable) {
    words.set(UNTOLD, portable.applyAsLong(0));
  }

  public boolean isFlattening() {
    return flatten.isUnderWay();
  }

  public void cancelBelow(long id) {
    if (orders.size() > 0) {
      words.set(CANCEL_BELOW_ID, id);
    }
  }

  /** Returns whether an order is known as a manual one by its ID, whatever its cancel's cause. */
  boolean wasAskedFor(long orderId) {
    return ledger.fields.follows(Rule.CHORES_ARE_NOT_MANUAL) && requests.has(orderId);
  }

  long cancelledBelowId() {
    return words.get(CANCEL_BELOW_ID);
  }

  public boolean hasUntoldTrades() {
    return words.get(UNTOLD) != 0;
  }

  public void onTradesTold() {
    words.set(UNTOLD, 0);
  }

  void onTrade(int symbol, long shares) {
    words.update(UNTOLD, 1);
    ledger.groupTable.onCorrection(symbol, shares);
  }

  /** Follows a manual intent, or an event of a manual order. */
  void onEvent(Callback<OrderEvent> event, OrderUpdate update) {
    Order order = update.order;
    long filled =
        event.equals(Callback.FILL)
            ? order.quantity
            : event.equals(Callback.BUST) ? -order.quantity : 0;
    Verdict verdict = new Verdict(fate(event, update), Denial.NONE, update.reason);
    if (filled != 0) {
      onTrade(update.symbol, order.side.sign() * filled);
      flatten.setEmptyHanded(update.symbol, false);
    }
    if (requests.isOpen(order.id)
        || (filled != 0 && ledger.fields.follows(Rule.ENDED_MANUAL_ORDERS_FOLLOWED))) {
      requests.addShares(order.id, filled);
    }
    if (requests.isOpen(order.id)) {
      requests.judge(order.id, verdict);
    } else if (order.kind == Order.Kind.NEW && order.id >= flatten.id()) {
      flatten.onAnswer(update.symbol, verdict);
    }
    if (verdict.fate() == Fate.CANCELLED && requests.isOpen(order.rootId)) {
      requests.judge(order.rootId, verdict);
    }
  }

  private static Fate fate(Callback<OrderEvent> event, OrderUpdate update) {
    if (event.equals(Callback.REJECTED)) {
      return Fate.REJECTED;
    } else if (event.equals(Callback.CANCELLED)) {
      return Fate.CANCELLED;
    } else if (event.equals(Callback.CANCELLED_UNSENT)) {
      return Fate.CANCELLED_UNSENT;
    }
    return update.leavesQuantity == 0 ? Fate.FILLED : Fate.RESTING;
  }

  /** Returns how the request with a key stands, if the replica has had it. */
  public Optional<ManualResult> result(long key) {
    long id = requests.find(key);
    if (id == 0) {
      return Optional.empty();
    }

    return Optional.of(
        requests.result(
            id,
            requests.verdict(id),
            orders.size() + ledger.orders.size(),
            id <= flatten.id() || requests.has(id, Fate.TOO_LATE) ? flatten.left() : List.of()));
  }
}
