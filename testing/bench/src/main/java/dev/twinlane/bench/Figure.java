package dev.twinlane.bench;

import dev.twinlane.evidence.Latencies;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** One column of the results, and where a {@code report.json} has it. */
enum Figure {
  P50("p50", "/tick_to_order_us/p50"),
  P99("p99", "/tick_to_order_us/p99"),
  P999("p99.9", "/tick_to_order_us/p999"),
  MAX("max", "/tick_to_order_us/max"),
  FIRST_SECOND_P99("first", "/tick_to_order_us/first_second_p99"),
  WORST_STRATEGY_P99("strat", "/tick_to_order_us/worst_strategy_p99"),
  FLOOR("floor", "/floor_us"),
  FAILOVER_WAIT("failover", "/failover_wait_us"),
  CANCELLED("cancel", "/cancelled_unsent"),
  LOST("lost", "/lost_replies"),
  NEW_LEADERS("elect", "/new_leaders");

  final String heading;
  final String pointer;

  Figure(String heading, String pointer) {
    this.heading = heading;
    this.pointer = pointer;
  }

  /** Returns its name in {@code summary.json}. */
  String key() {
    return name().toLowerCase(Locale.ROOT) + (isTime() ? "_us" : "");
  }

  /** Prints a count as it is, and a time in milliseconds with at least three digits. */
  String format(@Nullable Double value) {
    if (value == null) {
      return "-";
    }
    if (value >= Latencies.ENDLESS_US) {
      return "never";
    }
    double shown = isTime() ? value / 1000 : value;
    int decimals = !isTime() || shown >= 100 ? 0 : shown >= 10 ? 1 : 2;
    return String.format(Locale.ROOT, "%." + decimals + "f", shown);
  }

  private boolean isTime() {
    return pointer.contains("_us");
  }
}
