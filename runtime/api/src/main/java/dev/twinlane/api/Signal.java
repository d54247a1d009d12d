package dev.twinlane.api;

import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * Named values that a program outside the cluster has published to this strategy.
 *
 * <p>Reading a value as what it is not throws {@link IllegalArgumentException}, which faults the
 * strategy. To outlast a publisher's mistake, ask {@link #isWhole} or {@link #isDecimal} first.
 */
public final class Signal {
  private final long number;
  private final String publisher;
  private final Map<String, String> values;
  private final List<String> keys;

  public Signal(long number, String publisher, Map<String, String> values) {
    this.number = number;
    this.publisher = publisher;
    this.values = new TreeMap<>(values);
    keys = List.copyOf(this.values.keySet());
  }

  /** Counts this strategy's signals from 1. A jump shows how many it missed while faulted. */
  public long number() {
    return number;
  }

  /** Returns the name of the user who published it. */
  public String publisher() {
    return publisher;
  }

  public int keyCount() {
    return keys.size();
  }

  /** Returns one of the keys, which are sorted. */
  public String key(int index) {
    return keys.get(index);
  }

  public boolean has(String key) {
    return values.containsKey(key);
  }

  public String text(String key, String otherwise) {
    return values.getOrDefault(key, otherwise);
  }

  public boolean isWhole(String key) {
    return reads(key, Signal::toWhole);
  }

  public boolean isDecimal(String key) {
    return reads(key, Signal::toDecimal);
  }

  /** Reads a whole number, which may be written as {@code 100}, {@code 100.0} or {@code 1e2}. */
  public long whole(String key, long otherwise) {
    return read(key, otherwise, Signal::toWhole, "a whole number");
  }

  /** Reads a finite number. {@link Prices#of} makes a price of it. */
  public double decimal(String key, double otherwise) {
    return read(key, otherwise, Signal::toDecimal, "a number");
  }

  private boolean reads(String key, Function<String, ?> parser) {
    try {
      return parser.apply(text(key, "")) != null;
    } catch (NumberFormatException | ArithmeticException malformed) {
      return false;
    }
  }

  private <T> T read(String key, T otherwise, Function<String, T> parser, String expected) {
    String text = values.get(key);
    try {
      return text == null ? otherwise : parser.apply(text);
    } catch (NumberFormatException | ArithmeticException e) {
      throw new IllegalArgumentException(
          key + " of signal " + number + " must be " + expected + ", not '" + text + "'", e);
    }
  }

  private static long toWhole(String text) {
    return new BigDecimal(text.strip()).longValueExact();
  }

  private static double toDecimal(String text) {
    // BigDecimal refuses such forms as 5d, but its own rounding differs between JDKs.
    double value = Double.parseDouble(new BigDecimal(text.strip()).toString());
    if (!Double.isFinite(value)) {
      throw new NumberFormatException();
    }
    return value;
  }
}
