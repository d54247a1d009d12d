package dev.twinlane.wire;

/**
 * Order IDs. Within a strategy an ID is one {@code long} that grows in log order: the position of
 * the entry that caused the intent, then its ordinal within that entry.
 */
public final class OrderIds {
  public static final int MAX_ORDINALS = 256;
  public static final int MAX_LANES = 62;
  public static final int MAX_STRATEGIES = 62 * 62 * 62;
  public static final int CLUSTER_IDS = 62 * 62 * 62 * 62 * 62;

  private static final String DIGITS =
      "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz";

  private OrderIds() {}

  public static long of(long position, int ordinal) {
    return position * MAX_ORDINALS + ordinal;
  }

  public static long position(long id) {
    return id / MAX_ORDINALS;
  }

  public static int ordinal(long id) {
    return (int) (id % MAX_ORDINALS);
  }

  /** Returns the 20-character client order ID that a venue sees. */
  public static String text(int clusterId, int lane, int strategy, long id) {
    return digits(clusterId, 5) + digits(lane, 1) + digits(strategy, 3) + digits(id, 11);
  }

  private static String digits(long value, int width) {
    char[] text = new char[width];
    long rest = value;
    for (int i = width - 1; i >= 0; i--) {
      text[i] = DIGITS.charAt((int) (rest % DIGITS.length()));
      rest /= DIGITS.length();
    }
    return new String(text);
  }
}
