package dev.twinlane.backtest;

import dev.twinlane.api.Side;
import java.math.BigDecimal;
import java.util.Set;

/**
 * One charge on the fills that fit it. A negative rate is a rebate.
 *
 * @param symbols those that it is for, or none for all
 * @param perUnit for each share or contract, as the data file counts them
 * @param bps in hundredths of a percent of a fill's value
 * @param minimum the least that it takes of one order's fills together, or 0
 */
public record Fee(
    Set<String> symbols,
    Set<Side> sides,
    Set<Liquidity> liquidities,
    BigDecimal perUnit,
    BigDecimal bps,
    BigDecimal minimum) {

  /** How an order came to trade. */
  public enum Liquidity {
    /** It rested, and a tick reached it. */
    MAKER,
    /** It met a quote on arrival. */
    TAKER,
    /** It was for the open or the close. */
    AUCTION
  }

  boolean covers(String symbol, Side side, Liquidity liquidity) {
    return (symbols.isEmpty() || symbols.contains(symbol))
        && sides.contains(side)
        && liquidities.contains(liquidity);
  }

  BigDecimal of(BigDecimal quantity, BigDecimal value) {
    return perUnit.multiply(quantity).add(bps.multiply(value).movePointLeft(4));
  }
}
