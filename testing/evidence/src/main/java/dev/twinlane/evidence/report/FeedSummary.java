package dev.twinlane.evidence.report;

import com.fasterxml.jackson.databind.JsonNode;
import dev.twinlane.evidence.FeedFigures;
import dev.twinlane.evidence.Words;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** Puts a report's figures of the ITCH feeds into words. */
final class FeedSummary {
  /** More late messages than this can decide the p99 of the orders. */
  private static final double MOST_LATE_SHARE = 0.01;

  private FeedSummary() {}

  static List<String> costs(JsonNode report) {
    return report
        .path("feed_handlers")
        .propertyStream()
        .filter(handler -> handler.getValue().has("cpu_ns_per_message"))
        .map(
            handler ->
                String.format(
                    Locale.ROOT,
                    "The feed handler %s was sent %,d messages a second, and spent %,d ns on each.",
                    handler.getKey(),
                    handler.getValue().path("messages_per_second").asLong(),
                    handler.getValue().path("cpu_ns_per_message").asLong()))
        .toList();
  }

  /** Says how the lab's feed fell behind, if it did. */
  static Optional<String> lateness(JsonNode report) {
    return report
        .path("feed_handlers")
        .valueStream()
        .max(Comparator.comparingDouble(handler -> handler.path("sent_late_share").asDouble()))
        .filter(handler -> handler.path("sent_late_share").asDouble() > MOST_LATE_SHARE)
        .map(
            handler ->
                String.format(
                    Locale.ROOT,
                    "its feed sent %.2f%% of the messages over %d ms late, and some %s late",
                    100 * handler.path("sent_late_share").asDouble(),
                    FeedFigures.LATE_NS / 1_000_000,
                    Words.waited(handler.path("sent_late_max_us"))));
  }
}
