package dev.twinlane.engine.orders;

/**
 * A replica's position in one symbol. Money is in units of price.
 *
 * @param symbolId the feed's number for the symbol
 * @param cost what the shares were bought for, or minus what a short position was sold for
 */
public record Holding(int symbolId, long quantity, long cost, long realizedPnl) {
  /** Returns the whole profit, with the open position valued at {@code markPrice}. */
  public long pnl(long markPrice) {
    return realizedPnl + quantity * markPrice - cost;
  }
}
