package dev.twinlane.fixvenue;

import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;

/** Prices and times as the engine's fields take them. */
final class Wire {
  private static final int PRICE_DIGITS = 4;

  private Wire() {}

  static long nowNs() {
    return ChronoUnit.NANOS.between(Instant.EPOCH, Instant.now());
  }

  static LocalDateTime time(long timeNs) {
    return LocalDateTime.ofInstant(Instant.ofEpochSecond(0, timeNs), ZoneOffset.UTC);
  }

  static String price(long price) {
    return BigDecimal.valueOf(price, PRICE_DIGITS).stripTrailingZeros().toPlainString();
  }

  /** Returns a price in units of 1/10,000, or -1 if it is none. */
  static long price(BigDecimal price) {
    return whole(price.movePointRight(PRICE_DIGITS));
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
