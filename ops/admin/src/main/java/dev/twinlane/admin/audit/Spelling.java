package dev.twinlane.admin.audit;

import java.math.BigDecimal;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** How the audit trail writes its values. */
final class Spelling {
  private static final int PRICE_DECIMALS = 4;
  private static final DateTimeFormatter TIME =
      new DateTimeFormatterBuilder().appendInstant(9).toFormatter(Locale.ROOT);

  private Spelling() {}

  /** Spells {@code CANCELLED_UNSENT} as {@code cancelled-unsent}. */
  static String word(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  static BigDecimal price(long fixed) {
    return BigDecimal.valueOf(fixed, PRICE_DECIMALS);
  }

  /** Returns null for 0, which stands for an unknown time. */
  static @Nullable String time(long timeNs) {
    return timeNs == 0 ? null : TIME.format(Instant.EPOCH.plusNanos(timeNs));
  }
}
