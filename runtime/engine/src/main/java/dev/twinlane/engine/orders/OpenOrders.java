package dev.twinlane.engine.orders;

import dev.twinlane.api.OpenOrder;
import dev.twinlane.api.Side;
import dev.twinlane.engine.Region;
import dev.twinlane.engine.ReplicaFields;
import dev.twinlane.engine.Rule;
import dev.twinlane.wire.AccountCode;
import dev.twinlane.wire.Order;
import java.util.Objects;

/**
 * The orders that are saved or resting, oldest first. It keeps their share of the working
 * quantities in {@link Positions} up to date.
 */
public final class OpenOrders {
  /** Its upper half holds the busted shares that may rest again. */
  private static final int SYMBOL = 1;

  private static final int SIDE = 2;
  private static final int PRICE = 3;
  private static final int LEAVES = 4;
  private static final int TAG = 5;
  private static final int CREATED_NS = 6;

  /** Each of the order's intents in the outbox adds 1, and a cancel adds CANCELLING instead. */
  private static final int PENDING = 7;

  private static final int WIDTH = 8;
  private static final long CANCELLING = 1L << 32;

  /** In the word of the side. */
  private static final long MUST_SEND = 1L << 32;

  private static final int ACCOUNT_SHIFT = Integer.SIZE - AccountCode.BITS;
  private static final long FOR_OPEN = 1L << 33;
  private static final long FOR_CLOSE = 1L << 34;
  private static final long POST_ONLY = 1L << 35;
  private static final int SELF_TRADE_GROUP_SHIFT = 36;
  private static final long OUTDATED = 1L << 62;

  /** One ring is quicker to scan. Stored snapshots of this size have one, so it cannot be less. */
  private static final int MOST_IN_ONE_RING = 1024;

  private static final Side[] SIDES = Side.values();

  public final SortedRows rows;
  final Positions positions;
  private final PriceValues values;
  private final ReplicaFields fields;

  /** Every order with a lower ID is being cancelled. It only spares a scan, and is no state. */
  private long cancellingBelowId;

  /** Whether any order may be {@linkplain #outdate outdated}. It too only spares a scan. */
  boolean mayHaveOutdated = true;

  public OpenOrders(
      Region words, int capacity, Positions positions, PriceValues values, ReplicaFields fields) {
    this.fields = fields;
    this.values = values;
    this.rows =
        capacity > MOST_IN_ONE_RING
            ? new TieredRows(words, WIDTH, capacity)
            : new SortedRows(words, WIDTH);
    rows.expectScans();
    this.positions = positions;
  }

  public static long words(int capacity) {
    return capacity > MOST_IN_ONE_RING
        ? TieredRows.words(capacity, WIDTH)
        : SortedRows.words(capacity, WIDTH);
  }

  public int size() {
    return rows.size();
  }

  /** Returns an order's row, or -1. */
  public int find(long orderId) {
    return rows.find(orderId);
  }

  /** Returns the first row that may not be being cancelled. */
  int firstUncancelled() {
    return rows.firstAbove(cancellingBelowId - 1);
  }

  /** Notes that an order and all before it are being cancelled. No rollback may follow. */
  void noteCancellingUpTo(long orderId) {
    cancellingBelowId = orderId + 1;
  }

  void noteNotCancelling(long orderId) {
    cancellingBelowId = Math.min(cancellingBelowId, orderId);
  }

  /**
   * Has a symbol's orders cancelled, since their terms were meant for the shares before a split.
   */
  void outdate(int symbol) {
    boolean any = positions.working(symbol, Side.BUY) + positions.working(symbol, Side.SELL) != 0;
    for (int row = 0; any && row < size(); row++) {
      if ((int) rows.get(row, SYMBOL) == symbol) {
        rows.set(row, SIDE, rows.get(row, SIDE) | OUTDATED);
        mayHaveOutdated = true;
      }
    }
  }

  void add(Order order, int symbol, long tag, long nowNs, boolean mustSend) {
    int row = rows.append(order.id);
    fill(row, order, symbol, tag, nowNs);
    if (mustSend) {
      rows.set(row, SIDE, rows.get(row, SIDE) | MUST_SEND);
    }
  }

  /** Adds an order that rests already, unless it is here or there is no room. */
  void adopt(Order order, int symbol, long tag, long nowNs) {
    if (!rows.isFull() && find(order.id) < 0) {
      int row = rows.insert(order.id);
      fill(row, order, symbol, tag, nowNs);
      rows.set(row, PENDING, 0);
      noteNotCancelling(order.id);
    }
  }

  private void fill(int row, Order order, int symbol, long tag, long nowNs) {
    rows.set(row, SYMBOL, symbol);
    rows.set(row, SIDE, sideWord(order));
    rows.set(row, PRICE, order.price);
    rows.set(row, LEAVES, order.quantity);
    rows.set(row, TAG, tag);
    rows.set(row, CREATED_NS, nowNs);
    rows.set(row, PENDING, 1);
    positions.addWorking(symbol, order.side, order.quantity);
  }

  private long sideWord(Order order) {
    long word = order.side.ordinal() | (order.auction == Order.Auction.OPEN ? FOR_OPEN : 0);
    long terms =
        (order.auction == Order.Auction.CLOSE ? FOR_CLOSE : 0)
            | (order.postOnly ? POST_ONLY : 0)
            | (long) order.selfTradeGroup << SELF_TRADE_GROUP_SHIFT;
    return terms != 0 && fields.follows(Rule.ORDER_TERMS_KEPT) ? word | terms : word;
  }

  /** Makes a view that {@link Row#at} points at one row after another. */
  public Row view() {
    return new Row();
  }

  /** One order. It is valid until an order is removed. */
  public final class Row implements OpenOrder {
    private int row;

    public Row at(int index) {
      row = Objects.checkIndex(index, size());
      return this;
    }

    @Override
    public long orderId() {
      return rows.get(row, SortedRows.ID);
    }

    @Override
    public int symbol() {
      return (int) rows.get(row, SYMBOL);
    }

    @Override
    public Side side() {
      return SIDES[(byte) rows.get(row, SIDE)];
    }

    @Override
    public long price() {
      return values.shown(symbol(), storedPrice());
    }

    public long storedPrice() {
      return rows.get(row, PRICE);
    }

    @Override
    public long leavesQuantity() {
      return rows.get(row, LEAVES);
    }

    @Override
    public long tag() {
      return rows.get(row, TAG);
    }

    @Override
    public long createdNs() {
      return rows.get(row, CREATED_NS);
    }

    @Override
    public boolean isPending() {
      return rows.get(row, PENDING) != 0;
    }

    @Override
    public boolean isCancelling() {
      return rows.get(row, PENDING) >= CANCELLING;
    }

    /**
     * Gives an order those of its terms that decide with what it trades, as far as they were kept.
     */
    public void copyTermsTo(Order order) {
      long word = rows.get(row, SIDE);
      order.auction =
          isForOpen()
              ? Order.Auction.OPEN
              : (word & FOR_CLOSE) != 0 ? Order.Auction.CLOSE : Order.Auction.NONE;
      order.postOnly = (word & POST_ONLY) != 0;
      order.selfTradeGroup = (int) (word >>> SELF_TRADE_GROUP_SHIFT) & Order.MAX_SELF_TRADE_GROUP;
    }

    /** Returns the {@link AccountCode} that it was sent with, once that is known. */
    int account() {
      return (int) rows.get(row, SIDE) >>> ACCOUNT_SHIFT;
    }

    void setAccount(int code) {
      rows.set(row, SIDE, rows.get(row, SIDE) | (long) code << ACCOUNT_SHIFT);
    }

    boolean isForOpen() {
      return (rows.get(row, SIDE) & FOR_OPEN) != 0;
    }

    boolean isOutdated() {
      return (rows.get(row, SIDE) & OUTDATED) != 0;
    }

    boolean isMustSend() {
      return (rows.get(row, SIDE) & MUST_SEND) != 0;
    }

    /** Counts an intent into the outbox (+1) or out of it (-1). */
    void countPending(Order.Kind kind, int change) {
      long weight = kind == Order.Kind.CANCEL ? CANCELLING : 1;
      rows.set(row, PENDING, rows.get(row, PENDING) + change * weight);
      if (!isReplacing()) {
        setBusted(0);
      }
    }

    private boolean isReplacing() {
      return rows.get(row, PENDING) % CANCELLING != 0;
    }

    /** A replace that is on its way may name a total that still counts these shares. */
    void onBust(long quantity) {
      if (isReplacing()) {
        setBusted(Math.min(Integer.MAX_VALUE, busted() + quantity));
      }
    }

    private long busted() {
      return rows.get(row, SYMBOL) >>> Integer.SIZE;
    }

    private void setBusted(long quantity) {
      if (quantity != busted()) {
        positions.addWorking(symbol(), side(), quantity - busted());
        rows.set(row, SYMBOL, (quantity << Integer.SIZE) + symbol());
      }
    }

    void setPrice(long price) {
      rows.set(row, PRICE, price);
    }

    /** Sets how much is open. At zero the order is removed. */
    void setLeaves(long leaves) {
      positions.addWorking(symbol(), side(), leaves - leavesQuantity());
      if (leaves == 0) {
        setBusted(0);
        rows.remove(row);
      } else {
        rows.set(row, LEAVES, leaves);
      }
    }
  }
}
