package dev.twinlane.output;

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
}
