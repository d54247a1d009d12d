package dev.twinlane.api;

/** The side of an order. */
public enum Side {
  BUY,
  SELL;

  /** Returns +1 for a buy and -1 for a sell: what one filled share adds to a position. */
  public int sign() {
    return this == BUY ? 1 : -1;
  }

  public Side opposite() {
    return this == BUY ? SELL : BUY;
  }
}
