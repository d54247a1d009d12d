package dev.twinlane.wire;

import dev.twinlane.io.BadInputException;
import java.math.BigDecimal;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An instrument's sizes and pricing as a person gives them. A part that is null is not given. */
public record InstrumentTerms(
    @Nullable BigDecimal tickSize,
    @Nullable Long lotSize,
    @Nullable Double multiplier,
    @Nullable Integer decimals,
    @Nullable Boolean negativePrices) {

  /**
   * Returns a new instrument that is otherwise like {@code usual}. Its prices get as many decimals
   * as its tick size needs, unless it is given more or {@code usual} has more.
   */
  public Instrument create(String name, Instrument usual) {
    int needed = tickSize == null ? 0 : tickSize.stripTrailingZeros().scale();
    int fitting = Math.min(Math.max(needed, usual.pricing().decimals()), Pricing.MOST_DECIMALS);
    return over(usual, name, Objects.requireNonNullElse(decimals, fitting));
  }

  /** Returns an instrument with these terms. Throws {@link BadInputException} if it cannot be. */
  public Instrument change(Instrument before) {
    Instrument after =
        over(
            before,
            before.name(),
            Objects.requireNonNullElse(decimals, before.pricing().decimals()));
    after.checkFollows(before);
    return after;
  }

  private Instrument over(Instrument base, String name, int digits) {
    Pricing pricing =
        new Pricing(
            Objects.requireNonNullElse(multiplier, base.pricing().multiplier()),
            digits,
            Objects.requireNonNullElse(negativePrices, base.pricing().signed()));
    BigDecimal step = Objects.requireNonNullElse(tickSize, base.exactTickSize());
    if (step.signum() <= 0 || step.compareTo(BigDecimal.valueOf(1000)) > 0) {
      throw new BadInputException("a tick size is above 0 and at most 1000");
    } else if (step.stripTrailingZeros().scale() > digits) {
      throw new BadInputException("a tick size has at most " + digits + " decimals here");
    }
    return new Instrument(
        name,
        step.movePointRight(digits).longValueExact(),
        Objects.requireNonNullElse(lotSize, base.lotSize()),
        pricing,
        base.lineage());
  }
}
