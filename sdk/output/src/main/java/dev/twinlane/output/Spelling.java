package dev.twinlane.output;

import java.math.BigDecimal;
import java.nio.CharBuffer;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** How tables and reports spell their values. */
public final class Spelling {
  private static final long SECOND_NS = 1_000_000_000L;
  private static final DateTimeFormatter SECOND =
      DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss", Locale.ROOT).withZone(ZoneOffset.UTC);
  private static final Map<Enum<?>, String> WORDS = new ConcurrentHashMap<>();

  /** Rows come in order of time, and formatting a date costs as much as all else in one. */
  private static final @Nullable Second[] RECENT = new Second[64];

  private record Second(long sinceEpoch, String text) {}

  private Spelling() {}

  /** Spells {@code CANCELLED_UNSENT} as {@code cancelled-unsent}. */
  public static String of(Enum<?> value) {
    return WORDS.computeIfAbsent(
        value, one -> one.name().toLowerCase(Locale.ROOT).replace('_', '-'));
  }

  /** Gives all nine decimals. Returns null for 0, which stands for an unknown time. */
  public static @Nullable String time(long timeNs) {
    return timeNs == 0 ? null : withDecimals(timeNs, 9);
  }

  /** Spells a time as {@link Instant} does, with as few groups of three decimals as it needs. */
  public static String shortTime(long timeNs) {
    int decimals = 9;
    for (long rest = timeNs; decimals > 0 && rest % 1000 == 0; rest /= 1000) {
      decimals -= 3;
    }
    return withDecimals(timeNs, decimals);
  }

  private static String withDecimals(long timeNs, int decimals) {
    long sinceEpoch = Math.floorDiv(timeNs, SECOND_NS);
    int slot = Math.floorMod(sinceEpoch, RECENT.length);
    Second second = RECENT[slot];
    if (second == null || second.sinceEpoch != sinceEpoch) {
      second = new Second(sinceEpoch, SECOND.format(Instant.ofEpochSecond(sinceEpoch)));
      RECENT[slot] = second;
    }
    String fraction = Long.toString(SECOND_NS + Math.floorMod(timeNs, SECOND_NS));
    return second.text + (decimals == 0 ? "" : ".") + fraction.substring(1, 1 + decimals) + "Z";
  }

  public static String count(long count) {
    return String.format(Locale.ROOT, "%,d", count);
  }

  /** It is no string, which a table would guard as text if it began with a minus. */
  public static CharSequence number(BigDecimal number) {
    return CharBuffer.wrap(number.stripTrailingZeros().toPlainString());
  }
}
