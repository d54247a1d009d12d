package dev.twinlane.output;

import java.math.BigDecimal;
import java.nio.CharBuffer;
import java.util.Locale;

/** How tables and reports spell their values. */
public final class Spelling {
  private Spelling() {}

  /** Spells {@code CANCELLED_UNSENT} as {@code cancelled-unsent}. */
  public static String of(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  public static String count(long count) {
    return String.format(Locale.ROOT, "%,d", count);
  }

  /** It is no string, which a table would guard as text if it began with a minus. */
  public static CharSequence number(BigDecimal number) {
    return CharBuffer.wrap(number.stripTrailingZeros().toPlainString());
  }
}
