package dev.twinlane.lab.feed;

import dev.twinlane.api.Prices;
import dev.twinlane.feed.book.ItchWriter;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/**
 * One feed's order books, which write a message for each change. A side has one order at its best
 * price, and a fixed number of places for <em>deep</em> orders behind that. No deep order ever
 * becomes the best, so the books show the market's quotes and nothing else.
 */
final class ItchBooks {
  private static final long MOST_PRICE = 0xffff_ffffL;
  private static final int LEAST_LEVELS = 10;
  private static final int MOST_LEVELS = 500;
  private static final int DEEP_SIZE = 100;

  // Of a hundred changes, so many are a delete with an add, and so many a replace. The rest take
  // shares off an order.
  private static final int DELETES = 80;
  private static final int REPLACES = 17;

  private final ItchWriter writer;
  private final String[] symbols;
  private final SplittableRandom random;
  private final Side[] sides;
  private long lastId;

  /** A <em>rank</em> is a price, negated for an ask, so that the higher one is the better. */
  private static final class Side {
    final int symbol;
    final int sign;

    /** For each place, its order's ID or 0, and then its price above its size. */
    final long[] deep;

    long bestId;
    long bestRank;
    int bestSize;

    /** No deep order has a higher rank. */
    long deepRank = Long.MIN_VALUE;

    /** The place that changes next. Taking them in turn spares the lab's cache. */
    int turn;

    Side(int number, int places) {
      symbol = number / 2;
      sign = number % 2 == 0 ? 1 : -1;
      deep = new long[2 * places];
    }
  }

  /** The orders that rested at one moment. Any thread may write them. */
  final class Resting {
    /** For each side, its places as {@link Side#deep} has them, and then its best order. */
    private final long[][] places = new long[sides.length][];

    private int side;
    private int at;

    Resting() {
      for (int number = 0; number < sides.length; number++) {
        Side one = sides[number];
        places[number] = Arrays.copyOf(one.deep, one.deep.length + 2);
        places[number][one.deep.length] = one.bestId;
        places[number][one.deep.length + 1] =
            (one.sign * one.bestRank) << Integer.SIZE | Integer.toUnsignedLong(one.bestSize);
      }
    }

    /**
     * Writes the message that adds the next place's order, if any. Returns false after the last.
     */
    boolean writeNext(ItchWriter out) {
      if (side == places.length) {
        return false;
      }
      long terms = places[side][at + 1];
      if (places[side][at] != 0) {
        out.locate = side / 2 + 1;
        out.add(
            places[side][at],
            side % 2 == 0 ? 'B' : 'S',
            (int) terms,
            symbols[side / 2],
            (int) (terms >>> Integer.SIZE));
      }
      at = at + 2 == places[side].length ? 0 : at + 2;
      side += at == 0 ? 1 : 0;
      return true;
    }
  }

  /** {@code orders} says for each side, as {@link BookPlan} numbers them, how many it can hold. */
  ItchBooks(ItchWriter writer, List<String> symbols, int[] orders, long seed) {
    this.writer = writer;
    this.symbols = symbols.toArray(String[]::new);
    random = new SplittableRandom(seed);
    sides = new Side[orders.length];
    Arrays.setAll(sides, side -> new Side(side, Math.max(0, orders[side] - 1)));
  }

  static boolean canHold(long price) {
    return price <= MOST_PRICE;
  }

  void trade(int symbol, long price, int size) {
    locate(symbol).hiddenTrade(size, symbols[symbol], (int) price);
  }

  /**
   * Sets a side's best order, or with no price or size empties the side. Returns how many deep
   * orders had to get out of the way first.
   */
  int quote(int number, long price, int size) {
    Side side = sides[number];
    locate(side.symbol);
    long formerId = side.bestId;
    boolean empty = price == 0 || size == 0;
    side.bestRank = empty ? Long.MIN_VALUE : side.sign * price;
    int moved = side.deepRank >= side.bestRank ? clearWay(side) : 0;
    side.bestSize = size;
    side.bestId = write(side, formerId, empty ? 0 : price, size);
    return moved;
  }

  /**
   * Changes the next deep order of a side, or fills its place if that is free. Returns how many
   * messages that took, which is 0 if the side has no room behind its best order.
   */
  int changeDeep(int number) {
    Side side = sides[number];
    if (side.deep.length == 0 || side.bestId == 0) {
      return 0;
    }
    locate(side.symbol);
    int at = side.turn;
    side.turn = at + 2 == side.deep.length ? 0 : at + 2;
    long id = side.deep[at];
    int roll = random.nextInt(100);
    if (id != 0 && roll < DELETES) {
      side.deep[at] = write(side, id, 0, 0);
      return 1 + move(side, at);
    } else if (id == 0 || roll < DELETES + REPLACES || (int) side.deep[at + 1] == 1) {
      return move(side, at);
    }
    writer.cancel(id, 1);
    side.deep[at + 1]--;
    return 1;
  }

  private int clearWay(Side side) {
    int moved = 0;
    side.deepRank = Long.MIN_VALUE;
    for (int at = 0; at < side.deep.length; at += 2) {
      long rank = side.sign * (side.deep[at + 1] >>> Integer.SIZE);
      if (side.deep[at] != 0 && rank >= side.bestRank) {
        moved += move(side, at);
      } else if (side.deep[at] != 0) {
        side.deepRank = Math.max(side.deepRank, rank);
      }
    }
    return moved;
  }

  /** Puts a place's order at a new price, or ends it if there is none. Returns the messages. */
  private int move(Side side, int at) {
    long formerId = side.deep[at];
    long price = side.bestRank == Long.MIN_VALUE ? 0 : priceBehind(side);
    side.deep[at] = write(side, formerId, price, DEEP_SIZE);
    side.deep[at + 1] = price << Integer.SIZE | DEEP_SIZE;
    if (price != 0) {
      side.deepRank = Math.max(side.deepRank, side.sign * price);
    }
    return formerId != 0 || price != 0 ? 1 : 0;
  }

  /** Draws a price behind the best, more often near it. Returns 0 if ITCH has none there. */
  private long priceBehind(Side side) {
    long best = side.sign * side.bestRank;
    long step = best > Prices.UNIT ? Prices.CENT : 1;
    long room = (side.sign > 0 ? best - 1 : MOST_PRICE - best) / step;
    long levels =
        Math.min(room, Math.max(LEAST_LEVELS, Math.min(MOST_LEVELS, side.deep.length / 2)));
    double draw = random.nextDouble();
    return levels == 0 ? 0 : best - side.sign * step * (1 + (long) (draw * draw * levels));
  }

  /** Swaps an order, if there is one, for another, if that has a price. Returns its ID or 0. */
  private long write(Side side, long formerId, long price, int size) {
    long id = price == 0 ? 0 : ++lastId;
    if (formerId != 0 && id != 0) {
      writer.replace(formerId, id, size, (int) price);
    } else if (formerId != 0) {
      writer.delete(formerId);
    } else if (id != 0) {
      writer.add(id, side.sign > 0 ? 'B' : 'S', size, symbols[side.symbol], (int) price);
    }
    return id;
  }

  private ItchWriter locate(int symbol) {
    writer.locate = symbol + 1;
    return writer;
  }
}
