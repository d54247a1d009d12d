package dev.twinlane.market;

import dev.twinlane.api.Side;
import dev.twinlane.api.TickKind;
import dev.twinlane.io.MalformedException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Rebuilds each symbol's order book from a file's events, and turns changes at the top to ticks.
 */
final class Books {
  /** One symbol's two sides. */
  record Book(TopOfBook top, Ladder bids, Ladder asks) {
    int symbol() {
      return top.symbol;
    }

    Ladder ladder(Side side) {
      return side == Side.BUY ? bids : asks;
    }
  }

  private final TickSink sink;
  private final Map<String, Book> books = new HashMap<>();
  private final List<Ladder> ladders = new ArrayList<>();

  /** By the ladders' numbers. */
  private final List<TopOfBook> tops = new ArrayList<>();

  private final LiveOrders orders = new LiveOrders();
  private long timeNs;

  Books(TickSink sink) {
    this.sink = sink;
  }

  TickSink sink() {
    return sink;
  }

  /** Returns whether the file was one of orders, as ITCH and LOBSTER are. */
  boolean isUsed() {
    return !books.isEmpty();
  }

  /** Sets the time of the events that follow. */
  void advanceTo(long newTimeNs) {
    MalformedException.check(newTimeNs >= timeNs, "the time goes backwards");
    timeNs = newTimeNs;
  }

  Book book(String symbol) {
    return books.computeIfAbsent(symbol, name -> newBook(sink.number(name)));
  }

  private Book newBook(int symbol) {
    TopOfBook top = new TopOfBook(symbol, sink);
    return new Book(top, newLadder(top, TickKind.BID), newLadder(top, TickKind.ASK));
  }

  private Ladder newLadder(TopOfBook top, TickKind kind) {
    Ladder ladder = new Ladder(top.symbol, kind, ladders.size());
    tops.add(top);
    ladders.add(ladder);
    return ladder;
  }

  void add(long id, Ladder ladder, long price, long size) {
    MalformedException.check(price > 0 && size > 0, "an order has no price or no size");
    if (!orders.add(id, ladder.number, price, size)) {
      throw new MalformedException("order " + id + " is added twice");
    }
    ladder.change(price, size);
    publish(ladder);
  }

  /** Takes shares off an order. Here and below, an order from before the file began is ignored. */
  void cancel(long id, long size) {
    int slot = orders.find(id);
    if (slot != LiveOrders.NONE) {
      cancel(id, slot, size);
    }
  }

  void delete(long id) {
    int slot = orders.find(id);
    if (slot != LiveOrders.NONE) {
      cancel(id, slot, orders.size(slot));
    }
  }

  /** Swaps an order for a new one on the same side, with no tick for the moment in between. */
  void replace(long id, long newId, long price, long size) {
    int slot = orders.find(id);
    if (slot != LiveOrders.NONE) {
      Ladder ladder = ladders.get(orders.ladder(slot));
      ladder.change(orders.price(slot), -orders.size(slot));
      orders.reduce(slot, orders.size(slot));
      add(newId, ladder, price, size);
    }
  }

  /** Trades shares of an order at {@code price}, or at its own price if that is 0. */
  void execute(long id, long price, long size) {
    int slot = orders.find(id);
    if (slot != LiveOrders.NONE) {
      trade(ladders.get(orders.ladder(slot)).symbol, price == 0 ? orders.price(slot) : price, size);
      cancel(id, slot, size);
    }
  }

  void trade(int symbol, long price, long size) {
    MalformedException.check(price > 0 && size > 0, "a trade has no price or no size");
    sink.onTick(timeNs, symbol, TickKind.TRADE, price, (double) size);
  }

  /**
   * Forgets the orders better than {@code price}, and those at it too if {@code inclusive}. Returns
   * how many levels they made.
   */
  int dropThrough(Ladder ladder, long price, boolean inclusive) {
    int levels = 0;
    for (; ladder.reaches(price, inclusive); levels++) {
      long best = ladder.bestPrice();
      orders.removeAll(ladder.number, best);
      ladder.change(best, -ladder.bestSize());
    }
    publish(ladder);
    return levels;
  }

  int liveOrders() {
    return orders.count();
  }

  private void cancel(long id, int slot, long size) {
    if (size > orders.size(slot)) {
      throw new MalformedException(
          "order " + id + " has " + orders.size(slot) + " shares, not " + size);
    }
    if (size > 0) {
      Ladder ladder = ladders.get(orders.ladder(slot));
      ladder.change(orders.price(slot), -size);
      orders.reduce(slot, size);
      publish(ladder);
    }
  }

  private void publish(Ladder ladder) {
    tops.get(ladder.number)
        .set(timeNs, ladder.kind, ladder.bestPrice(), (double) ladder.bestSize());
  }
}
