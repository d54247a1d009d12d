package dev.twinlane.api;

import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A deployment's named settings. A malformed value throws {@link IllegalArgumentException}. */
public final class Parameters {
  /** Lets a computed amount such as 0.30000000000000004 count as exact. */
  private static final double FLOATING_POINT_NOISE = 1e-12;

  private static final Pattern DECIMAL = Pattern.compile("[-+]?[0-9.]+([eE][-+]?[0-9]+)?");
  private static final Pattern DURATION = Pattern.compile("([0-9]+) ?(ns|us|ms|s|m|h)");
  private static final Map<String, Long> UNIT_NS =
      Map.of(
          "ns",
          1L,
          "us",
          1_000L,
          "ms",
          1_000_000L,
          "s",
          1_000_000_000L,
          "m",
          60_000_000_000L,
          "h",
          3_600_000_000_000L);

  private final Map<String, String> values;
  private final Consumer<String> onRead;
  private final BiConsumer<String, String> onInexact;

  public Parameters(Map<String, String> values) {
    this(values, name -> {});
  }

  public Parameters(Map<String, String> values, Consumer<String> onRead) {
    this(
        values,
        onRead,
        (name, problem) -> {
          throw new IllegalArgumentException(problem);
        });
  }

  /**
   * {@code onRead} hears each name that is asked for, by which the runtime finds misspelt ones.
   * {@code onInexact} hears the name and the problem of a value that can be read only by dropping a
   * part of it, such as {@code 5d} or a fifth decimal.
   */
  public Parameters(
      Map<String, String> values, Consumer<String> onRead, BiConsumer<String, String> onInexact) {
    this.values = Map.copyOf(values);
    this.onRead = onRead;
    this.onInexact = onInexact;
  }

  public boolean has(String name) {
    onRead.accept(name);
    return values.containsKey(name);
  }

  public String text(String name, String otherwise) {
    onRead.accept(name);
    return values.getOrDefault(name, otherwise);
  }

  public long whole(String name, long otherwise) {
    return parse(name, otherwise, Long::valueOf, "a whole number");
  }

  public double decimal(String name, double otherwise) {
    double value = parse(name, otherwise, Parameters::finite, "a number");
    String text = values.get(name);
    if (text != null && !DECIMAL.matcher(text.strip()).matches()) {
      onInexact.accept(name, problem(name, "a number"));
    }
    return value;
  }

  /** Reads an amount such as {@code 0.25} as a fixed-point price. See {@link Prices}. */
  public long price(String name, double otherwise) {
    double amount = decimal(name, otherwise);
    long price = Prices.of(amount);
    if (values.containsKey(name)
        && Math.abs(Prices.toDouble(price) - amount) > FLOATING_POINT_NOISE) {
      onInexact.accept(name, problem(name, "a price, with at most 4 decimals"));
    }
    return price;
  }

  /** Reads {@code true} or {@code false}. */
  public boolean flag(String name, boolean otherwise) {
    return parse(name, otherwise, text -> pick(text, false, true), "true or false");
  }

  /** Reads the name of one of an enum's constants, in any case. */
  public <E extends Enum<E>> E choice(String name, E otherwise) {
    E[] constants = otherwise.getDeclaringClass().getEnumConstants();
    return parse(
        name, otherwise, text -> pick(text, constants), "one of " + Arrays.toString(constants));
  }

  /** Reads a whole number with a unit ({@code ns, us, ms, s, m, h}), and returns nanoseconds. */
  public long durationNs(String name, long otherwiseNs) {
    return parse(name, otherwiseNs, Parameters::nanoseconds, "a duration such as 250ms or 5s");
  }

  private static long nanoseconds(String text) {
    Matcher parts = DURATION.matcher(text);
    if (!parts.matches()) {
      throw new NumberFormatException();
    }
    return Math.multiplyExact(
        Long.parseLong(parts.group(1)), Objects.requireNonNull(UNIT_NS.get(parts.group(2))));
  }

  private static double finite(String text) {
    double value = Double.parseDouble(text);
    if (!Double.isFinite(value)) {
      throw new NumberFormatException();
    }
    return value;
  }

  @SafeVarargs
  private static <T> T pick(String text, T... choices) {
    for (T choice : choices) {
      if (choice.toString().equalsIgnoreCase(text)) {
        return choice;
      }
    }
    throw new NumberFormatException();
  }

  private <T> T parse(String name, T otherwise, Function<String, T> parser, String expected) {
    onRead.accept(name);
    String value = values.get(name);
    try {
      return value == null ? otherwise : parser.apply(value.strip());
    } catch (NumberFormatException | ArithmeticException e) {
      throw new IllegalArgumentException(problem(name, expected), e);
    }
  }

  private String problem(String name, String expected) {
    return "parameter " + name + " must be " + expected + ", not '" + values.get(name) + "'";
  }
}
