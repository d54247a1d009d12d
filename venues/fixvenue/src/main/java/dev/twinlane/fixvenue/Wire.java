package dev.twinlane.fixvenue;

import dev.twinlane.wire.Pricing;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;

/** Prices and times as the engine's fields take them. */
final class Wire {

  private Wire() {}

  static long nowNs() {
    return ChronoUnit.NANOS.between(Instant.EPOCH, Instant.now());
  }

  static LocalDateTime time(long timeNs) {
    return LocalDateTime.ofInstant(Instant.ofEpochSecond(0, timeNs), ZoneOffset.UTC);
  }

  static String price(long stored, Pricing pricing) {
    return pricing.decimal(stored).stripTrailingZeros().toPlainString();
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
