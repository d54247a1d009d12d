package dev.twinlane.engine.orders;

import dev.twinlane.api.Side;
import dev.twinlane.engine.Region;

/**
 * For each symbol, the shares held, the profit on them, and the most that could still fill on each
 * side.
 */
public final class Positions {
  // A row starts with the shares held, and the working quantity of each side.
  private static final int COST = 3;
  private static final int REALIZED = 4;
  private static final int PNL_AT_OPEN = 5;
  private static final int ROW_WORDS = 6;

  private final Region words;

  public Positions(Region words) {
    this.words = words;
  }

  public static long words(int symbols) {
    return (long) symbols * ROW_WORDS;
  }

  public long held(int symbol) {
    return words.get(row(symbol));
  }

  /** Returns what the shares held were bought for, or minus what a short position was sold for. */
  public long cost(int symbol) {
    return words.get(row(symbol) + COST);
  }

  public long realized(int symbol) {
    return words.get(row(symbol) + REALIZED);
  }

  /** Returns the profit since the day opened. With a mark of 0, shares are valued at their cost. */
  public long dayPnl(int symbol, long markPrice) {
    long unrealized = markPrice == 0 ? 0 : held(symbol) * markPrice - cost(symbol);
    return realized(symbol) + unrealized - words.get(row(symbol) + PNL_AT_OPEN);
  }

  public void beginDay(int symbol, long lastPrice) {
    long gained = dayPnl(symbol, lastPrice);
    if (gained != 0) {
      words.add(row(symbol) + PNL_AT_OPEN, gained);
    }
  }

  public long averagePrice(int symbol) {
    return held(symbol) == 0 ? 0 : cost(symbol) / held(symbol);
  }

  /** Books a purchase, or a sale if {@code shares} is negative. */
  public void book(int symbol, long shares, long price) {
    long held = held(symbol);
    long cost = cost(symbol);
    // The part of the position that the trade closes, which has the position's sign.
    long closed = Math.max(Math.min(held, 0), Math.min(Math.max(held, 0), -shares));
    long size = Math.max(1, Math.abs(held));
    long released = cost / size * Math.abs(closed) + cost % size * Math.abs(closed) / size;
    words.set(row(symbol), held + shares);
    words.set(row(symbol) + COST, cost - released + (shares + closed) * price);
    words.add(row(symbol) + REALIZED, closed * price - released);
  }

  public long working(int symbol, Side side) {
    return words.get(row(symbol) + 1 + side.ordinal());
  }

  void addWorking(int symbol, Side side, long quantity) {
    words.add(row(symbol) + 1 + side.ordinal(), quantity);
  }

  private static long row(int symbol) {
    return (long) symbol * ROW_WORDS;
  }
}
