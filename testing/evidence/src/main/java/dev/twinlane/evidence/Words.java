package dev.twinlane.evidence;

import com.fasterxml.jackson.databind.JsonNode;
import dev.twinlane.io.Site;
import dev.twinlane.output.Spelling;
import dev.twinlane.wire.Order;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** How the evidence spells its values, and how verdicts spell numbers. */
public final class Words {
  public static final String ACCEPTED = "accepted";
  public static final String REJECTED = "rejected";
  public static final String DUPLICATE = "duplicate";
  static final String STALE_EPOCH = "stale-epoch";
  public static final String TOO_LATE = "too-late";
  public static final String CANCELLED_UNSENT = "cancelled-unsent";
  public static final String NEW = Spelling.of(Order.Kind.NEW);
  public static final String REPLACE = Spelling.of(Order.Kind.REPLACE);
  public static final String CANCEL = Spelling.of(Order.Kind.CANCEL);
  public static final String NONE = "none";
  public static final String NEVER_SENT = "never sent";

  static final List<String> RESULTS = List.of(ACCEPTED, REJECTED, DUPLICATE, STALE_EPOCH, TOO_LATE);
  static final List<String> OUTCOMES = List.of(ACCEPTED, REJECTED, CANCELLED_UNSENT, NONE);
  public static final List<String> SITES = Stream.of(Site.values()).map(Site::label).toList();
  static final List<String> KINDS = Stream.of(Order.Kind.values()).map(Spelling::of).toList();
  static final List<String> CAUSES = Stream.of(Order.Cause.values()).map(Spelling::of).toList();

  private Words() {}

  /** Returns whether a result or an outcome says that the exchange took the order. */
  public static boolean taken(String word) {
    return word.equals(ACCEPTED) || word.equals(REJECTED);
  }

  /** Spells a wait that the report gives in microseconds. */
  public static String waited(JsonNode micros) {
    if (!micros.isNumber()) {
      return NONE;
    }
    return micros.asDouble() < Latencies.ENDLESS_US
        ? millis(Math.round(micros.asDouble() * 1e3))
        : NEVER_SENT;
  }

  /** Spells a round duration in the unit that suits it, as for an axis. */
  public static String round(double nanos) {
    int power = nanos >= 1e9 ? 3 : nanos >= 1e6 ? 2 : 1;
    BigDecimal amount = BigDecimal.valueOf(Math.round(nanos), 3 * power).stripTrailingZeros();
    return amount.toPlainString() + List.of(" µs", " ms", " s").get(power - 1);
  }

  public static String seconds(long nanos) {
    return String.format(Locale.ROOT, "%,.2f s", nanos / 1e9);
  }

  public static String millis(long nanos) {
    return String.format(Locale.ROOT, "%,.2f ms", nanos / 1e6);
  }
}
