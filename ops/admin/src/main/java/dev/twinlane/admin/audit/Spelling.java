package dev.twinlane.admin.audit;

import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** How the audit trail writes its values. */
final class Spelling {

  private static final long SECOND_NS = 1_000_000_000L;
  private static final DateTimeFormatter SECOND =
      DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss", Locale.ROOT).withZone(ZoneOffset.UTC);
  private static final Map<Enum<?>, String> WORDS = new ConcurrentHashMap<>();

  /** Rows come in order of time, and formatting a date costs as much as all else in one. */
  private static final @Nullable Second[] RECENT = new Second[64];

  private record Second(long sinceEpoch, String text) {}

  private Spelling() {}

  /** Spells {@code CANCELLED_UNSENT} as {@code cancelled-unsent}. */
  static String word(Enum<?> value) {
    return WORDS.computeIfAbsent(
        value, one -> one.name().toLowerCase(Locale.ROOT).replace('_', '-'));
  }

  /** Returns null for 0, which stands for an unknown time. */
  static @Nullable String time(long timeNs) {
    if (timeNs == 0) {
      return null;
    }
    long sinceEpoch = Math.floorDiv(timeNs, SECOND_NS);
    int slot = Math.floorMod(sinceEpoch, RECENT.length);
    Second second = RECENT[slot];
    if (second == null || second.sinceEpoch != sinceEpoch) {
      second = new Second(sinceEpoch, SECOND.format(Instant.ofEpochSecond(sinceEpoch)));
      RECENT[slot] = second;
    }
    String fraction = Long.toString(SECOND_NS + Math.floorMod(timeNs, SECOND_NS)).substring(1);
    return second.text + "." + fraction + "Z";
  }
}
