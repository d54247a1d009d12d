package dev.twinlane.fixvenue;

import dev.twinlane.wire.Pricing;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Arrays;
import org.agrona.AsciiEncoding;

/** The fields of a message as text, without its header. It is reused for the next message. */
final class Outbound {
  private static final long SECOND_NS = 1_000_000_000L;
  private static final DateTimeFormatter SECOND =
      DateTimeFormatter.ofPattern("uuuuMMdd-HH:mm:ss.").withZone(ZoneOffset.UTC);
  private static final int DATE_LETTERS = "uuuuMMdd-".length();

  /** More than any field takes, apart from a text. */
  private static final int FIELD_BYTES = 64;

  char type;
  boolean possResend;

  /** The happening whose reply is no longer owed once this has been sent, or 0. */
  long settles;

  /** What {@link Sessions.Listener#recall} needs to word it again, or 0 if it is never resent. */
  long key;

  private byte[] text = new byte[256];
  private int length;
  private long second = -1;
  private String dateAndTime = "";
  private String time = "";

  Outbound begin(char messageType) {
    type = messageType;
    possResend = false;
    settles = 0;
    key = 0;
    length = 0;
    return this;
  }

  byte[] bytes() {
    return text;
  }

  int length() {
    return length;
  }

  Outbound add(int tag, String value) {
    makeRoom(value.length() + FIELD_BYTES);
    return tag(tag).put(value).end();
  }

  Outbound add(int tag, char value) {
    return tag(tag).put(value).end();
  }

  Outbound add(int tag, long value) {
    return tag(tag).number(value).end();
  }

  Outbound addDigits(int tag, int value, int count) {
    return tag(tag).digits(value, count).end();
  }

  Outbound addPrice(int tag, long stored, Pricing pricing) {
    long steps = pricing.steps(stored);
    tag(tag);
    if (steps < 0) {
      put('-');
    }
    number(Math.abs(steps) / pricing.unit());
    long fraction = Math.abs(steps) % pricing.unit();
    if (fraction > 0) {
      put('.').digits(fraction, pricing.decimals());
      while (text[length - 1] == '0') {
        length--;
      }
    }
    return end();
  }

  /** Adds a date and a time, in microseconds. */
  Outbound addTimestamp(int tag, long timeNs) {
    spell(timeNs);
    return tag(tag).put(dateAndTime).digits(timeNs % SECOND_NS / 1000, 6).end();
  }

  /** Adds a time of day, in nanoseconds. */
  Outbound addTime(int tag, long timeNs) {
    spell(timeNs);
    return tag(tag).put(time).digits(timeNs % SECOND_NS, 9).end();
  }

  Outbound addAll(Outbound fields) {
    makeRoom(fields.length);
    System.arraycopy(fields.text, 0, text, length, fields.length);
    length += fields.length;
    return this;
  }

  private void spell(long timeNs) {
    if (timeNs / SECOND_NS != second) {
      second = timeNs / SECOND_NS;
      dateAndTime = SECOND.format(Instant.ofEpochSecond(second));
      time = dateAndTime.substring(DATE_LETTERS);
    }
  }

  private Outbound tag(int tag) {
    makeRoom(FIELD_BYTES);
    return number(tag).put('=');
  }

  private Outbound end() {
    return put((char) Inbound.END_OF_FIELD);
  }

  private Outbound put(char letter) {
    text[length++] = (byte) letter;
    return this;
  }

  private Outbound put(String letters) {
    for (int i = 0; i < letters.length(); i++) {
      text[length + i] = (byte) letters.charAt(i);
    }
    length += letters.length();
    return this;
  }

  private Outbound number(long value) {
    if (value < 0) {
      return put(Long.toString(value));
    }
    return digits(value, AsciiEncoding.digitCount(value));
  }

  private Outbound digits(long value, int count) {
    long rest = value;
    for (int at = length + count - 1; at >= length; at--, rest /= 10) {
      text[at] = (byte) ('0' + rest % 10);
    }
    length += count;
    return this;
  }

  private void makeRoom(int bytes) {
    if (length + bytes > text.length) {
      text = Arrays.copyOf(text, 2 * (length + bytes));
    }
  }
}
