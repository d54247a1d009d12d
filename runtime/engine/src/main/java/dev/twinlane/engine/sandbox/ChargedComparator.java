package dev.twinlane.engine.sandbox;

import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Counts the depth of a comparator that the JDK has composed. Some of those have their own way to
 * be reversed or extended, as one that allows nulls has, so that is left to them.
 */
final class ChargedComparator implements Comparator<Object> {
  /** The JDK has one of each, so a strategy may compare them with {@code ==}. */
  private static final List<ChargedComparator> CONSTANTS =
      List.of(
          constant(Comparator.<String>naturalOrder()), constant(Comparator.<String>reverseOrder()));

  private final Comparator<Object> plain;

  /** What this was derived from, which reversing it twice gives back. */
  private final @Nullable ChargedComparator origin;

  /** How many calls deep the JDK's own code may go in it. */
  private final int links;

  private ChargedComparator(
      Comparator<Object> plain, @Nullable ChargedComparator origin, int links) {
    this.plain = plain;
    this.origin = origin;
    this.links = links;
  }

  @SuppressWarnings("unchecked")
  private static ChargedComparator constant(Comparator<?> plain) {
    return new ChargedComparator((Comparator<Object>) plain, null, 1);
  }

  /** Leaves alone one that counts its depth already. */
  @SuppressWarnings("ReferenceEquality")
  static Comparator<Object> of(Comparator<Object> order, @Nullable ChargedComparator origin) {
    for (int i = 0; i < CONSTANTS.size(); i++) {
      if (CONSTANTS.get(i).plain == order) {
        return CONSTANTS.get(i);
      }
    }
    if (origin != null && origin.origin != null && origin.origin.plain == order) {
      return origin.origin;
    }
    return order instanceof ChargedComparator || !WorkPrices.isOfTheJdk(order)
        ? order
        : new ChargedComparator(order, origin, origin == null ? 1 : origin.links + 1);
  }

  @Override
  public int compare(@Nullable Object one, @Nullable Object other) {
    Meter meter = Meter.current();
    int depth = meter.enterFromLibrary();
    for (int i = 1; i < links && meter.countsWork(); i++) {
      meter.enterFromLibrary();
    }
    if (one instanceof Comparable) {
      WorkPrices.compare(one, other);
    }
    int result = plain.compare(one, other);
    meter.unwindTo(depth);
    return result;
  }

  @Override
  public Comparator<Object> reversed() {
    return derived(plain::reversed);
  }

  @Override
  public Comparator<Object> thenComparing(Comparator<Object> next) {
    return derived(() -> plain.thenComparing(next));
  }

  private Comparator<Object> derived(Supplier<Comparator<Object>> make) {
    Meter meter = Meter.current();
    int depth = meter.enterFromLibrary();
    Comparator<Object> made = of(make.get(), this);
    meter.unwindTo(depth);
    return made;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return plain.equals(other instanceof ChargedComparator charged ? charged.plain : other);
  }

  @Override
  public int hashCode() {
    return plain.hashCode();
  }
}
