package dev.twinlane.evidence.report;

import com.fasterxml.jackson.databind.JsonNode;
import dev.twinlane.evidence.Words;
import dev.twinlane.output.Spelling;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** Finds, in a report's figures, the signs that the lab and not the cluster held a run back. */
public final class LabLag {
  private static final double FULL_SHARE = 0.85;
  private static final double SHAPER_LATE_US = 500;

  /** A quarter of the orders that decide p99. */
  private static final double DELAYED_SHARE = 0.0025;

  private LabLag() {}

  public static List<String> signs(JsonNode report) {
    List<String> signs = new ArrayList<>();
    for (String process : List.of("exchange", "shaper")) {
      report
          .at("/processes/" + process + "/busy_threads")
          .propertyStream()
          // These are the compilers and the collector together.
          .filter(thread -> !thread.getKey().equals("others"))
          .map(Map.Entry::getValue)
          .max(Comparator.comparingDouble(JsonNode::asDouble))
          .filter(busy -> busy.asDouble() > FULL_SHARE)
          .ifPresent(
              busy ->
                  signs.add(
                      "a thread of its " + process + " was " + Summary.percent(busy) + "% busy"));
    }
    JsonNode late = report.at("/shaper_error_us/p99");
    if (late.asDouble() > SHAPER_LATE_US) {
      signs.add("its shaper was " + Words.waited(late) + " late at p99");
    }
    FeedSummary.lateness(report).ifPresent(signs::add);
    addVenues(report.path("fix_venues"), signs);
    JsonNode delayed = report.at("/slow_orders/0/by_cause/lab");
    if (delayed.asDouble() > DELAYED_SHARE) {
      signs.add("its stalls met " + Summary.percent(delayed) + "% of the orders");
    }
    return signs;
  }

  private static void addVenues(JsonNode venues, List<String> signs) {
    if (venues.path("stopped_by_a_fault").asBoolean()) {
      return;
    }
    if (venues.path("read_late_share").asDouble() > DELAYED_SHARE) {
      signs.add(
          "its venue may have read %s%% of the messages over 1 ms late, and some %s late"
              .formatted(
                  Summary.percent(venues.path("read_late_share")),
                  Words.waited(venues.path("read_late_max_us"))));
    }
    long leftOut = venues.path("ticks_left_out").asLong();
    if (leftOut > 0) {
      signs.add("its venue left out " + Spelling.count(leftOut) + " ticks");
    }
  }
}
