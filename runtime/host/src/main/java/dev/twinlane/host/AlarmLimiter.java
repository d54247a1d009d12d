package dev.twinlane.host;

import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/** Passes on each alarm once in a period, and only so many alarms in all: dialers retry fast. */
final class AlarmLimiter {
  static final long PERIOD_NS = 10_000_000_000L;
  static final int MAX_ALARMS = 32;

  private final Consumer<String> output;
  private final Set<String> raised = new HashSet<>();
  private long periodEndNs;
  private long withheld;

  AlarmLimiter(Consumer<String> output) {
    this.output = output;
  }

  void raise(long nowNs, String message) {
    String suffix = "";
    if (nowNs >= periodEndNs) {
      suffix = withheld == 0 ? "" : " (" + withheld + " more alarms about links were not shown)";
      periodEndNs = nowNs + PERIOD_NS;
      raised.clear();
      withheld = 0;
    }
    if (raised.size() < MAX_ALARMS && raised.add(message)) {
      output.accept(message + suffix);
    } else {
      withheld++;
    }
  }
}
