package dev.twinlane.feed;

import dev.twinlane.api.TradingStatus;
import dev.twinlane.feed.book.ItchDecoder;
import dev.twinlane.feed.book.ItchWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * A list of orders that trade by price and time. It tells each event in ITCH, at a time of its own,
 * and keeps what was true after each.
 */
final class PlainMarket {
  /** The last is not the cluster's. */
  static final List<String> SYMBOLS = List.of("AAA", "BBB", "OTHER");

  private static final int MIDDLE = 1_000_000;

  /** {@code sides} holds each symbol's bids and then its asks, as sizes by price from the best. */
  record Truth(
      long sessionNs, List<NavigableMap<Long, Long>> sides, List<TradingStatus> statuses) {}

  /**
   * {@code orderNs} is the time from which a reader needs every message to tell this trade. A
   * replace has only a locate code, so its order also needs the last message that named the symbol.
   */
  record Trade(int symbol, long price, long size, long orderNs) {}

  private record Order(long id, int side, int price, int size, long sinceNs) {}

  final NavigableMap<Long, Truth> truths = new TreeMap<>();
  final NavigableMap<Long, Trade> trades = new TreeMap<>();
  private final SplittableRandom random;
  private final ItchWriter writer;
  private final List<Order> orders = new ArrayList<>();
  private final TradingStatus[] statuses = new TradingStatus[SYMBOLS.size()];
  private final long[] namedNs = new long[SYMBOLS.size()];
  private long lastId;
  private long timeNs;
  private long sessionNs;

  PlainMarket(long seed, ItchWriter writer) {
    random = new SplittableRandom(seed);
    this.writer = writer;
    startSession();
  }

  /** A session uses the IDs of the last again. */
  void startSession() {
    orders.clear();
    Arrays.fill(statuses, TradingStatus.UNKNOWN);
    lastId = 0;
    sessionNs = timeNs + 1;
  }

  void writeOne(long nowNs) {
    timeNs = Math.max(timeNs + 1000, nowNs);
    writer.timeNs = timeNs % ItchDecoder.DAY_NS;
    int side = random.nextInt(2 * SYMBOLS.size());
    int symbol = side / 2;
    writer.locate = 1 + symbol;
    List<Order> resting = orders.stream().filter(order -> order.side == side).toList();
    boolean trading = statuses[symbol] == TradingStatus.TRADING;
    int kind = random.nextInt(100);
    if (kind < (trading ? 1 : 15)) {
      int state = trading ? 1 + random.nextInt(3) : 0;
      writer.tradingAction(SYMBOLS.get(symbol), "THPQ".charAt(state));
      statuses[symbol] = TradingStatus.values()[1 + state];
    } else if (resting.size() <= random.nextInt(30)) {
      namedNs[symbol] = timeNs;
      Order order = newOrder(side);
      writer.add(order.id, "BS".charAt(side % 2), order.size, SYMBOLS.get(symbol), order.price);
    } else if (kind < 5 && trading) {
      // Orders at the midpoint of all markets may trade while this book shows a better price.
      int price = MIDDLE + 500 * (kind - 3);
      namedNs[symbol] = timeNs;
      writer.hiddenTrade(7, SYMBOLS.get(symbol), price);
      trades.put(timeNs, new Trade(symbol, price, 7, timeNs));
    } else if (kind < 35 && trading) {
      Order first =
          resting.stream()
              .min(Comparator.comparingInt(one -> Math.abs(one.price - MIDDLE)))
              .orElseThrow();
      int size = take(first);
      writer.execute(first.id, size);
      trades.put(timeNs, new Trade(symbol, first.price, size, first.sinceNs));
    } else {
      change(resting.get(random.nextInt(resting.size())), kind);
    }
    List<NavigableMap<Long, Long>> sides = IntStream.range(0, 4).mapToObj(this::levels).toList();
    truths.put(timeNs, new Truth(sessionNs, sides, List.of(statuses)));
  }

  /** Writes the messages of a snapshot. */
  void writeAll(ItchWriter out) {
    for (int symbol = 0; symbol < statuses.length; symbol++) {
      if (statuses[symbol] != TradingStatus.UNKNOWN) {
        out.tradingAction(SYMBOLS.get(symbol), "THPQ".charAt(statuses[symbol].ordinal() - 1));
      }
    }
    for (Order one : orders) {
      out.add(one.id, "BS".charAt(one.side % 2), one.size, SYMBOLS.get(one.side / 2), one.price);
    }
  }

  private void change(Order order, int kind) {
    if (kind < 50) {
      writer.cancel(order.id, take(order));
      return;
    }
    orders.remove(order);
    if (kind < 75) {
      writer.delete(order.id);
    } else {
      Order next = newOrder(order.side);
      writer.replace(order.id, next.id, next.size, next.price);
    }
  }

  private Order newOrder(int side) {
    int price = MIDDLE + (side % 2 == 0 ? -100 : 100) * (1 + random.nextInt(15));
    Order order = new Order(++lastId, side, price, 1 + random.nextInt(500), namedNs[side / 2]);
    orders.add(order);
    return order;
  }

  /** Takes some or all of an order's shares, which leaves it its place. */
  private int take(Order order) {
    int size = random.nextBoolean() ? order.size : 1 + random.nextInt(order.size);
    orders.set(
        orders.indexOf(order),
        new Order(order.id, order.side, order.price, order.size - size, order.sinceNs));
    orders.removeIf(one -> one.size == 0);
    return size;
  }

  private NavigableMap<Long, Long> levels(int side) {
    NavigableMap<Long, Long> levels = new TreeMap<>();
    for (Order order : orders) {
      if (order.side == side) {
        levels.merge((long) order.price, (long) order.size, Long::sum);
      }
    }
    return side % 2 == 0 ? levels.descendingMap() : levels;
  }
}
