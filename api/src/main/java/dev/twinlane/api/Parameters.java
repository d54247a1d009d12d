package dev.twinlane.api;

import java.util.Map;
import java.util.function.Function;

/** A deployment's named settings. A malformed value throws {@link IllegalArgumentException}. */
public final class Parameters {
  private final Map<String, String> values;

  public Parameters(Map<String, String> values) {
    this.values = Map.copyOf(values);
  }

  public String text(String name, String otherwise) {
    return values.getOrDefault(name, otherwise);
  }

  public long whole(String name, long otherwise) {
    return parse(name, otherwise, Long::valueOf, "a whole number");
  }

  public double decimal(String name, double otherwise) {
    return parse(name, otherwise, Double::valueOf, "a number");
  }

  private <T> T parse(String name, T otherwise, Function<String, T> parser, String expected) {
    String value = values.get(name);
    try {
      return value == null ? otherwise : parser.apply(value.strip());
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException(
          "parameter " + name + " must be " + expected + ", not '" + value + "'", e);
    }
  }
}
