package dev.twinlane.engine.sandbox;

import java.util.Comparator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Counts the depth of a comparator that the JDK has composed. Some of those have their own way to
 * be reversed or extended, as one that allows nulls has, so that is left to them.
 */
final class ChargedComparator implements Comparator<Object> {
  private final Comparator<Object> plain;

  /** How many calls deep the JDK's own code may go in it. */
  private final int links;

  private ChargedComparator(Comparator<Object> plain, int links) {
    this.plain = plain;
    this.links = links;
  }

  /** Leaves alone one that counts its depth already. */
  static Comparator<Object> of(Comparator<Object> order, int links) {
    return order instanceof ChargedComparator || !WorkPrices.isOfTheJdk(order)
        ? order
        : new ChargedComparator(order, links);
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
    Comparator<Object> made = of(make.get(), links + 1);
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
