package dev.twinlane.engine.insight;

import dev.twinlane.api.Gauge;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** The gauges that one strategy has declared. */
public final class Gauges {
  private static final Pattern NAME = Pattern.compile("[\\w.-]{1,64}");

  /** A gauge's last value, which is NaN if it has had none. */
  public record Reading(String name, double value) {}

  private static final class Value implements Gauge {
    double last = Double.NaN;

    @Override
    public void set(double value) {
      last = value;
    }
  }

  private final Map<String, Value> byName = new LinkedHashMap<>();

  public Gauge declare(String name) {
    if (!NAME.matcher(name).matches() || byName.containsKey(name) || byName.size() == Gauge.MOST) {
      throw new IllegalArgumentException(
          "a strategy has up to "
              + Gauge.MOST
              + " gauges, each with its own name of 1 to 64 letters, digits, '.', '_' or '-'");
    }
    return byName.computeIfAbsent(name, unused -> new Value());
  }

  /** Returns them in the order in which they were declared. */
  public List<Reading> readings() {
    return byName.entrySet().stream()
        .map(one -> new Reading(one.getKey(), one.getValue().last))
        .toList();
  }
}
