package dev.twinlane.engine.orders;

import dev.twinlane.wire.Pricing;
import java.math.BigDecimal;
import java.math.BigInteger;

/**
 * A replica's position in one symbol. Its components are as the books keep them, in contracts times
 * {@linkplain Pricing stored} prices. Money is in the currency.
 *
 * @param symbolId the feed's number for the symbol
 * @param cost what the shares were bought for, or minus what a short position was sold for
 */
public record Holding(int symbolId, long quantity, long cost, long realizedPnl, Pricing pricing) {
  /** Makes one of shares. */
  public Holding(int symbolId, long quantity, long cost, long realizedPnl) {
    this(symbolId, quantity, cost, realizedPnl, Pricing.USUAL);
  }

  /** Returns the whole profit at a stored price, as the books would keep it. */
  public BigInteger pnl(long mark) {
    return gainAt(mark).add(BigInteger.valueOf(realizedPnl));
  }

  public BigDecimal paid() {
    return unrealized(pricing.zero()).negate();
  }

  public BigDecimal realized() {
    return pricing.money(BigInteger.valueOf(realizedPnl));
  }

  /** Returns what closing the position at a stored price would gain. */
  public BigDecimal unrealized(long mark) {
    return pricing.money(gainAt(mark));
  }

  private BigInteger gainAt(long mark) {
    return BigInteger.valueOf(quantity)
        .multiply(BigInteger.valueOf(mark))
        .subtract(BigInteger.valueOf(cost));
  }
}
