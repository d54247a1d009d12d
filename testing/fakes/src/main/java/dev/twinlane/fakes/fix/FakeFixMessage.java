package dev.twinlane.fakes.fix;

import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.Locale;

/** A message without its BeginString, BodyLength and CheckSum, such as {@code 35=0|112=x|}. */
public record FakeFixMessage(String text) {
  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("uuuuMMdd-HH:mm:ss.SSSSSS", Locale.ROOT).withZone(ZoneOffset.UTC);

  /** Returns a field, or empty. */
  public String get(int tag) {
    String name = "|" + tag + "=";
    boolean first = text.regionMatches(0, name, 1, name.length() - 1);
    int at = first ? -1 : text.indexOf(name);
    if (!first && at < 0) {
      return "";
    }
    int end = text.indexOf('|', at + name.length());
    return text.substring(at + name.length(), end < 0 ? text.length() : end);
  }

  public long whole(int tag) {
    return Long.parseLong(get(tag));
  }

  /** Reads a timestamp with any number of decimals. */
  public long timeNs(int tag) {
    String text = get(tag);
    LocalDateTime time =
        LocalDateTime.of(
            LocalDate.parse(text.substring(0, 8), DateTimeFormatter.BASIC_ISO_DATE),
            LocalTime.parse(text.substring(9)));
    return ChronoUnit.NANOS.between(Instant.EPOCH, time.toInstant(ZoneOffset.UTC));
  }

  public String type() {
    return get(35);
  }

  public long number() {
    return whole(34);
  }

  public boolean isOrder() {
    return type().equals("D") || type().equals("F") || type().equals("G");
  }

  public byte[] toBytes() {
    return toBytes("8=FIX.4.4");
  }

  byte[] toBytes(String beginString) {
    String head = beginString + "|9=" + text.length() + "|" + text;
    return (head + "10=" + checksum(head) + "|")
        .replace('|', '\u0001')
        .getBytes(StandardCharsets.ISO_8859_1);
  }

  static String time(long timeNs) {
    return TIME.format(Instant.ofEpochSecond(0, timeNs));
  }

  /** Reads one whole message, and fails the run unless it is framed exactly right. */
  static FakeFixMessage parse(String framed) {
    int body = framed.indexOf("|35=") + 1;
    FakeFixMessage message = new FakeFixMessage(framed.substring(body, framed.length() - 7));
    if (!new String(message.toBytes(beginStringOf(framed)), StandardCharsets.ISO_8859_1)
        .replace('\u0001', '|')
        .equals(framed)) {
      throw new AssertionError("badly framed: " + framed);
    }
    return message;
  }

  static String beginStringOf(String framed) {
    return framed.substring(0, framed.indexOf('|'));
  }

  private static String checksum(String head) {
    int sum = 0;
    for (int i = 0; i < head.length(); i++) {
      sum += head.charAt(i) == '|' ? 1 : head.charAt(i);
    }
    return Integer.toString(1000 + sum % 256).substring(1);
  }
}
