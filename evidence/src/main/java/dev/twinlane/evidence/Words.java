package dev.twinlane.evidence;

import dev.twinlane.io.Site;
import dev.twinlane.wire.Order;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** How the evidence spells its values, and how verdicts spell numbers. */
final class Words {
  static final String ACCEPTED = "accepted";
  static final String REJECTED = "rejected";
  static final String DUPLICATE = "duplicate";
  static final String STALE_EPOCH = "stale-epoch";
  static final String CANCELLED_UNSENT = "cancelled-unsent";
  static final String NONE = "none";

  static final List<String> RESULTS = List.of(ACCEPTED, REJECTED, DUPLICATE, STALE_EPOCH);
  static final List<String> OUTCOMES = List.of(ACCEPTED, REJECTED, CANCELLED_UNSENT, NONE);
  static final List<String> SITES = Stream.of(Site.values()).map(Site::label).toList();
  static final List<String> KINDS = Stream.of(Order.Kind.values()).map(Words::of).toList();
  static final List<String> CAUSES = Stream.of(Order.Cause.values()).map(Words::of).toList();

  private Words() {}

  /** Spells {@code CANCELLED_UNSENT} as {@code cancelled-unsent}. */
  static String of(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  /** Returns whether a result or an outcome says that the exchange took the order. */
  static boolean taken(String word) {
    return word.equals(ACCEPTED) || word.equals(REJECTED);
  }

  static String count(long count) {
    return String.format(Locale.ROOT, "%,d", count);
  }

  static String millis(long nanos) {
    return String.format(Locale.ROOT, "%,.2f ms", nanos / 1e6);
  }
}
