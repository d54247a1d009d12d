package dev.twinlane.fixvenue;

import dev.twinlane.wire.Pricing;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** The venue's clock, and the numbers in a request's fields. */
final class Wire {

  private Wire() {}

  static long nowNs() {
    return ChronoUnit.NANOS.between(Instant.EPOCH, Instant.now());
  }

  /** Returns a price as it is stored, or -1 if it is none. */
  static long price(BigDecimal price, Pricing pricing) {
    return whole(price.movePointRight(pricing.decimals()).add(BigDecimal.valueOf(pricing.zero())));
  }

  /** Returns a number, or -1 if it is not whole or too large. */
  static long whole(BigDecimal number) {
    try {
      return number.longValueExact();
    } catch (ArithmeticException notWhole) {
      return -1;
    }
  }
}
