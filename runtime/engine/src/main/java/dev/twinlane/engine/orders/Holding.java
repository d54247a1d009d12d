package dev.twinlane.engine.orders;

import java.math.BigInteger;

/**
 * A replica's position in one symbol. Money is in units of price.
 *
 * @param symbolId the feed's number for the symbol
 * @param cost what the shares were bought for, or minus what a short position was sold for
 */
public record Holding(int symbolId, long quantity, long cost, long realizedPnl) {
  /** Returns the whole profit, with the open position valued at {@code markPrice}. */
  public BigInteger pnl(long markPrice) {
    return unrealizedPnl(markPrice).add(BigInteger.valueOf(realizedPnl));
  }

  /** Returns what closing the position at {@code markPrice} would gain, which may pass a long. */
  public BigInteger unrealizedPnl(long markPrice) {
    return BigInteger.valueOf(quantity)
        .multiply(BigInteger.valueOf(markPrice))
        .subtract(BigInteger.valueOf(cost));
  }
}
