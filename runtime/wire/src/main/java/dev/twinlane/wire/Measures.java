package dev.twinlane.wire;

import dev.twinlane.api.Side;

/**
 * Numbers the things that a group's limit bounds, and of which each member has a share. Each takes
 * the working orders of one side as filled. Values are in units of price, and positions in shares.
 */
public final class Measures {
  /** The sum, over the symbols, of the larger of the long and the short position's value. */
  public static final int GROSS = -1;

  private Measures() {}

  /** The value of all positions, counted as positive on one side and negative on the other. */
  public static int net(Side side) {
    return -2 - side.ordinal();
  }

  /** The position in a symbol, by its feed number, on one side. */
  public static int position(int symbolId, Side side) {
    return 2 * symbolId + side.ordinal();
  }

  public static boolean isPosition(int measure) {
    return measure >= 0;
  }

  public static boolean isNet(int measure) {
    return measure < GROSS;
  }

  /** Returns the feed number of a {@link #position}. */
  public static int symbolId(int measure) {
    return measure / 2;
  }

  /** Returns the side of a {@link #position} or a {@link #net} value. */
  public static Side side(int measure) {
    return measure % 2 == 0 ? Side.BUY : Side.SELL;
  }
}
