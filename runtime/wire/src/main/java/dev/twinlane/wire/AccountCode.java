package dev.twinlane.wire;

import dev.twinlane.api.Ticket;
import dev.twinlane.io.BadInputException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The account in which a profile trades now at a venue. The books keep such a code with each fill,
 * since the settings may give the profile another account later.
 *
 * @param code a digest of the account's name, which is never {@link #UNKNOWN}
 */
public record AccountCode(int venue, int profile, int code) {
  /** The cluster version from which a flatten has them. */
  public static final int SINCE = 6;

  public static final int BITS = 24;
  public static final int UNKNOWN = 0;
  public static final int MOST_A_STRATEGY = 128;

  // The texts of a report's details that stand before the request, and the echo's place in them.
  private static final int TEXTS_BEFORE_SENT = 6;
  private static final int TEXTS_BEFORE_ECHO = 2;

  private static final byte[] NEW_ORDER = ascii("|35=D|");
  private static final byte[] ACCOUNT = ascii("|1=");
  private static final byte[] CHECKSUM = ascii("|10=");

  /** Returns the code of a name, which is empty if orders leave the account to the venue. */
  public static int of(String name) {
    byte[] field = (name + "|").getBytes(StandardCharsets.UTF_8);
    return ofField(new UnsafeBuffer(field), 0, field.length);
  }

  /**
   * Returns the code of the account that a new order was sent with, if an encoded report has that
   * request. The venue's own word will not do: it may omit the account, or spell it otherwise.
   */
  public static int sentIn(DirectBuffer buffer, int report, int length) {
    int text = findText(buffer, report, length, TEXTS_BEFORE_SENT);
    if (text < 0) {
      return UNKNOWN;
    }
    int end = text + Integer.BYTES + buffer.getInt(text);
    int body = after(NEW_ORDER, buffer, text + Integer.BYTES, end);
    if (body < 0) {
      return UNKNOWN;
    }
    int field = after(ACCOUNT, buffer, body - 1, end);
    if (field >= 0) {
      return ofField(buffer, field, end);
    }
    boolean whole = after(CHECKSUM, buffer, Math.max(body - 1, end - 2 * CHECKSUM.length), end) > 0;
    return whole ? digest(buffer, end, end) : UNKNOWN;
  }

  /** Returns the code of the account that the venue names in an encoded report. */
  public static int echoedIn(DirectBuffer buffer, int report, int length) {
    int text = findText(buffer, report, length, TEXTS_BEFORE_ECHO);
    int start = text + Integer.BYTES;
    return text < 0 || buffer.getInt(text) == 0
        ? UNKNOWN
        : digest(buffer, start, start + buffer.getInt(text));
  }

  /** Throws {@link BadInputException} unless a replica could keep these. */
  static void check(List<AccountCode> all) {
    if (all.size() > MOST_A_STRATEGY || !all.stream().allMatch(AccountCode::isInRange)) {
      throw new BadInputException("there are too many accounts, or no such venue or profile");
    }
  }

  private boolean isInRange() {
    return venue >= 0
        && venue < VenueSymbols.MAX_VENUES
        && profile >= 0
        && profile <= Ticket.MAX_PROFILE
        && code > UNKNOWN
        && code < 1 << BITS;
  }

  /**
   * Returns where the length of one of a report's texts stands, or -1. It reads the bytes of {@link
   * DetailsLayout} in place, since every order comes this way.
   */
  private static int findText(DirectBuffer buffer, int report, int length, int textsBefore) {
    int end = report + length;
    int at = report + Report.BYTES + 1;
    for (int text = 0; at + Integer.BYTES <= end; text++) {
      int bytes = buffer.getInt(at);
      if (bytes < 0 || bytes > end - at - Integer.BYTES) {
        break;
      } else if (text == textsBefore) {
        return at;
      }
      at += Integer.BYTES + bytes;
    }
    return -1;
  }

  /** Returns where the first occurrence of some bytes ends, or -1. */
  private static int after(byte[] wanted, DirectBuffer buffer, int from, int end) {
    for (int at = from; at + wanted.length <= end; at++) {
      int same = 0;
      while (same < wanted.length && buffer.getByte(at + same) == wanted[same]) {
        same++;
      }
      if (same == wanted.length) {
        return at + same;
      }
    }
    return -1;
  }

  /** A request's text may be cut short, and has stars in place of a password. */
  private static int ofField(DirectBuffer buffer, int from, int end) {
    for (int at = from; at < end && buffer.getByte(at) != '*'; at++) {
      if (buffer.getByte(at) == '|') {
        return digest(buffer, from, at);
      }
    }
    return UNKNOWN;
  }

  private static int digest(DirectBuffer buffer, int from, int end) {
    long digest = 1;
    for (int at = from; at < end; at++) {
      digest = (digest + buffer.getByte(at)) * 0x9E3779B97F4A7C15L;
      digest ^= digest >>> Integer.SIZE;
    }
    return Math.max(1, (int) (digest >>> (Long.SIZE - BITS)));
  }

  private static byte[] ascii(String text) {
    return text.getBytes(StandardCharsets.US_ASCII);
  }
}
