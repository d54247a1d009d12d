package dev.twinlane.wire;

/**
 * Sequence numbers of the exchange's streams. Each stream numbers its items from 0 again on each
 * trading day. One {@code long} holds the day and the number, so a later item compares greater.
 * Days count from 1.
 */
public final class Sequences {
  private static final int NUMBER_BITS = 48;
  public static final int MAX_DAYS = (1 << (Long.SIZE - 1 - NUMBER_BITS)) - 1;

  private Sequences() {}

  /** Returns a day's item 0. */
  public static long first(int day) {
    return (long) (day - 1) << NUMBER_BITS;
  }

  public static int day(long sequence) {
    return (int) (sequence >>> NUMBER_BITS) + 1;
  }

  /** Returns an item's number within its day. */
  public static long number(long sequence) {
    return sequence & ((1L << NUMBER_BITS) - 1);
  }

  /** Describes the items from {@code from} up to but excluding {@code to}. */
  public static String range(long from, long to) {
    return day(to) == day(from)
        ? number(from) + " to " + number(to - 1) + " of day " + day(from)
        : "from " + number(from) + " of day " + day(from) + " until day " + day(to);
  }
}
