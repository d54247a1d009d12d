package dev.twinlane.wire;

import dev.twinlane.io.BadInputException;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.Arrays;

/**
 * Order IDs. Within a strategy an ID is one {@code long} that grows in log order: the position of
 * the entry that caused the intent, then its ordinal within that entry.
 *
 * <p>The text starts with a <em>series</em>, which is drawn when the strategy is deployed. A log
 * that is founded anew, on emptied disks, repeats lanes, numbers and positions, but not that.
 */
public final class OrderIds {
  public static final int MAX_ORDINALS = 4096;
  public static final int MAX_LANES = 62;
  public static final int MAX_STRATEGIES = 62 * 62 * 62;
  public static final int CLUSTER_IDS = 62 * 62 * 62 * 62 * 62;
  public static final int UNKNOWN_SERIES = -1;

  private static final String DIGITS =
      "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz";

  private static final byte[] DIGIT_BYTES = DIGITS.getBytes(StandardCharsets.ISO_8859_1);
  private static final int RADIX = 62;
  private static final int SERIES_DIGITS = 5;
  private static final int LENGTH = 20;

  /** Rules before version 3 allowed this many ordinals, in IDs that lie below {@link #LEAST}. */
  public static final int FORMER_ORDINALS = 256;

  private static final long LEAST = 1L << 60;

  private OrderIds() {}

  /** The parts of a client order ID. */
  public record Parts(int series, int lane, int strategy, long id) {
    public String text() {
      return OrderIds.text(series, lane, strategy, id);
    }
  }

  public static long of(long position, int ordinal) {
    return LEAST + position * MAX_ORDINALS + ordinal;
  }

  /** Returns an ID as rules before version 3 made it. */
  public static long former(long position, int ordinal) {
    return position * FORMER_ORDINALS + ordinal;
  }

  public static long position(long id) {
    return id < LEAST ? id / FORMER_ORDINALS : (id - LEAST) / MAX_ORDINALS;
  }

  public static int ordinal(long id) {
    return (int) (id < LEAST ? id % FORMER_ORDINALS : id % MAX_ORDINALS);
  }

  /** Returns the 20-character client order ID that a venue sees. */
  public static String text(int series, int lane, int strategy, long id) {
    byte[] text = new byte[LENGTH];
    if (series == UNKNOWN_SERIES) {
      Arrays.fill(text, (byte) '?');
    } else {
      putDigits(series, text, 0, SERIES_DIGITS);
    }
    putDigits(lane, text, SERIES_DIGITS, 6);
    putDigits(strategy, text, 6, 9);
    putDigits(id, text, 9, LENGTH);
    return new String(text, StandardCharsets.ISO_8859_1);
  }

  public static String prefix(int series) {
    return text(series, 0, 0, 0).substring(0, SERIES_DIGITS);
  }

  public static int drawSeries() {
    return new SecureRandom().nextInt(1, CLUSTER_IDS);
  }

  /** A strategy that has drawn none, as under earlier releases, takes the cluster's ID. */
  public static int series(int clusterId, int drawn) {
    return drawn == 0 ? clusterId : drawn;
  }

  /** Reads a client order ID, with or without space around it, or says why it is none. */
  public static Parts parse(String given) {
    String text = given.strip();
    for (int i = 0; i < text.length(); i++) {
      if (DIGITS.indexOf(text.charAt(i)) < 0) {
        throw malformed("character " + (i + 1) + " of this one is neither");
      }
    }
    if (text.length() != LENGTH) {
      throw malformed("this one has " + text.length());
    }
    return new Parts(
        (int) value(text, 0, 5),
        (int) value(text, 5, 6),
        (int) value(text, 6, 9),
        value(text, 9, LENGTH));
  }

  private static long value(String text, int from, int to) {
    long value = 0;
    for (int i = from; i < to; i++) {
      int digit = DIGITS.indexOf(text.charAt(i));
      if (value > (Long.MAX_VALUE - digit) / DIGITS.length()) {
        throw malformed("this one names a position that no log can reach");
      }
      value = value * DIGITS.length() + digit;
    }
    return value;
  }

  private static BadInputException malformed(String how) {
    return new BadInputException("an order ID has " + LENGTH + " letters and digits; " + how);
  }

  private static void putDigits(long value, byte[] text, int from, int to) {
    long rest = value;
    for (int i = to - 1; i >= from; i--) {
      text[i] = DIGIT_BYTES[(int) (rest % RADIX)];
      rest /= RADIX;
    }
  }
}
