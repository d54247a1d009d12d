package dev.twinlane.engine.orders;

import dev.twinlane.api.OrderEvent;
import dev.twinlane.api.Reason;
import dev.twinlane.api.Side;
import dev.twinlane.engine.Callback;
import dev.twinlane.engine.Region;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Order;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongToDoubleFunction;
import java.util.stream.IntStream;
import org.agrona.collections.Long2LongHashMap;

/**
 * The order events that a faulted strategy has yet to hear, oldest first. There is room for every
 * request's outcome, and for one fill and the end of every order. Beyond that an order's fills are
 * joined, at their average price.
 */
public final class MissedReports {
  static final int WRITES_TO_SPLIT = 8;
  private static final int TAG = 1;
  private static final int QUANTITY = 2;
  private static final int PRICE = 3;
  private static final int LEAVES = 4;
  private static final int CODES = 5;
  private static final int WIDTH = 6;

  // CODES holds the symbol in its low half, and then these.
  private static final int KIND_SHIFT = 32;
  private static final int SIDE_SHIFT = 40;
  private static final int REASON_SHIFT = 44;
  private static final int CALLBACK_SHIFT = 48;
  private static final int THROWS_SHIFT = 56;

  /** Replicas store the index, so new ones go last. */
  private static final List<Callback<OrderEvent>> CALLBACKS =
      List.of(
          Callback.FILL,
          Callback.ACCEPTED,
          Callback.REJECTED,
          Callback.CANCELLED,
          Callback.CANCELLED_UNSENT,
          Callback.BUST,
          Callback.RESTATED);

  public final SortedRows rows;
  private final OrderUpdate oldest;

  public MissedReports(Region words, PriceValues values) {
    oldest = new OrderUpdate(values);
    rows = new SortedRows(words, WIDTH);
  }

  public static long words(Deployment.Limits limits) {
    return SortedRows.words(limits.outboxIntents() + 2 * limits.openOrders(), WIDTH);
  }

  public boolean isEmpty() {
    return rows.size() == 0;
  }

  /** {@code threw} says that the strategy got this one, and faulted on it. */
  void add(Callback<OrderEvent> callback, OrderUpdate event, boolean threw) {
    if (rows.isFull()) {
      makeRoom();
    }
    int row = rows.append(event.orderId());
    rows.set(row, TAG, event.tag);
    rows.set(row, QUANTITY, event.quantity());
    rows.set(row, PRICE, event.order.price);
    rows.set(row, LEAVES, event.leavesQuantity);
    rows.set(
        row,
        CODES,
        Integer.toUnsignedLong(event.symbol)
            | (long) event.order.kind.ordinal() << KIND_SHIFT
            | (long) event.side().ordinal() << SIDE_SHIFT
            | (long) event.reason.ordinal() << REASON_SHIFT
            | (long) CALLBACKS.indexOf(callback) << CALLBACK_SHIFT
            | (threw ? 1L << THROWS_SHIFT : 0));
  }

  public Callback<OrderEvent> oldestCallback() {
    return callback(0);
  }

  /** The next call reuses the object. */
  public OrderEvent oldest() {
    long codes = rows.get(0, CODES);
    oldest.order.rootId = rows.get(0, SortedRows.ID);
    oldest.order.quantity = rows.get(0, QUANTITY);
    oldest.order.price = rows.get(0, PRICE);
    oldest.order.kind = Order.Kind.values()[(byte) (codes >>> KIND_SHIFT)];
    oldest.order.side = side(0);
    oldest.reason = Reason.values()[(int) (codes >>> REASON_SHIFT) & 0xf];
    oldest.symbol = (int) codes;
    oldest.tag = rows.get(0, TAG);
    oldest.leavesQuantity = rows.get(0, LEAVES);
    return oldest;
  }

  /**
   * Notes that the strategy got the oldest. One that it threw on stays, for code that is mended.
   */
  public void onOldestTold(boolean threw) {
    if (!threw) {
      rows.remove(0);
    } else if (!isOldestStubborn()) {
      rows.set(0, CODES, rows.get(0, CODES) + (1L << THROWS_SHIFT));
    }
  }

  /** Returns whether the strategy has thrown twice on the oldest. */
  public boolean isOldestStubborn() {
    return !isEmpty() && rows.get(0, CODES) >>> THROWS_SHIFT >= 2;
  }

  /** Without this, code that cannot take a report could never be resumed. */
  public void giveUpStubborn() {
    if (isOldestStubborn()) {
      rows.remove(0);
    }
  }

  /**
   * Converts a symbol's events. A trade becomes the step that it makes in the split position, so
   * that the trades add up to {@code held} as the books convert it.
   */
  void split(int symbol, long held, LongToDoubleFunction shares, LongToDoubleFunction prices) {
    int[] own =
        IntStream.range(0, rows.size())
            .filter(row -> (int) rows.get(row, CODES) == symbol)
            .toArray();
    long position = held - Arrays.stream(own).mapToLong(this::bought).sum();
    long heard = ShareSplits.whole(shares.applyAsDouble(position));
    for (int row : own) {
      if (isTrade(row)) {
        position += bought(row);
        long next = ShareSplits.whole(shares.applyAsDouble(position));
        rows.set(row, QUANTITY, Math.abs(next - heard));
        heard = next;
      } else {
        scale(row, QUANTITY, shares);
      }
      scale(row, LEAVES, shares);
      scale(row, PRICE, prices);
    }
  }

  /**
   * Drops the oldest events while they are trades of which a split has left no whole share. One
   * that ended its order becomes a cancellation.
   */
  public void skipEmptyTrades() {
    while (!isEmpty() && isTrade(0) && rows.get(0, QUANTITY) == 0) {
      if (callback(0).equals(Callback.FILL)
          && rows.get(0, LEAVES) == 0
          && oldest().reason() == Reason.NONE) {
        rows.set(
            0,
            CODES,
            rows.get(0, CODES) | (long) CALLBACKS.indexOf(Callback.CANCELLED) << CALLBACK_SHIFT);
      } else {
        rows.remove(0);
      }
    }
  }

  private void scale(int row, int field, LongToDoubleFunction scale) {
    long value = rows.get(row, field);
    rows.set(row, field, Math.max(Long.signum(value), Math.round(scale.applyAsDouble(value))));
  }

  private boolean isTrade(int row) {
    return callback(row).equals(Callback.FILL) || callback(row).equals(Callback.BUST);
  }

  private long bought(int row) {
    long shares = isTrade(row) ? side(row).sign() * rows.get(row, QUANTITY) : 0;
    return callback(row).equals(Callback.BUST) ? -shares : shares;
  }

  private Side side(int row) {
    return Side.values()[(int) (rows.get(row, CODES) >>> SIDE_SHIFT) & 0xf];
  }

  private Callback<OrderEvent> callback(int row) {
    return CALLBACKS.get((byte) (rows.get(row, CODES) >>> CALLBACK_SHIFT));
  }

  /**
   * Only a venue that refuses cancels or busts fills over and over, or repeated faults, can cost an
   * event.
   */
  private void makeRoom() {
    Long2LongHashMap laterFills = new Long2LongHashMap(-1);
    int leastMissed = 0;
    for (int row = rows.size() - 1; row >= 0; row--) {
      Callback<OrderEvent> callback = callback(row);
      if (callback.equals(Callback.FILL)) {
        long later = laterFills.put(rows.get(row, SortedRows.ID), row);
        if (later >= 0) {
          joinFills(row, (int) later);
          return;
        }
      } else if (leastMissed == 0 && rows.get(row, LEAVES) > 0 && !callback.equals(Callback.BUST)) {
        leastMissed = row;
      }
    }
    rows.remove(leastMissed);
  }

  private void joinFills(int earlier, int later) {
    long quantity = rows.get(earlier, QUANTITY) + rows.get(later, QUANTITY);
    BigInteger cost = cost(earlier).add(cost(later));
    rows.set(later, PRICE, cost.divide(BigInteger.valueOf(Math.max(1, quantity))).longValue());
    rows.set(later, QUANTITY, quantity);
    rows.remove(earlier);
  }

  private BigInteger cost(int row) {
    return BigInteger.valueOf(rows.get(row, QUANTITY))
        .multiply(BigInteger.valueOf(rows.get(row, PRICE)));
  }
}
