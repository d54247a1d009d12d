package dev.twinlane.gateway.fix;

import com.paritytrading.philadelphia.FIXMessage;
import com.paritytrading.philadelphia.FIXValue;
import dev.twinlane.io.MalformedException;
import java.nio.charset.StandardCharsets;
import java.util.stream.IntStream;

/**
 * Reads the fields of a message. One that is needed and absent draws a {@link MalformedException}.
 */
public record Fields(FIXMessage message) {
  /** Most codes are one of these, which thus need no copy. */
  private static final String[] ONE_LETTER =
      IntStream.range(0, 0x80)
          .mapToObj(Character::toString)
          .map(String::intern)
          .toArray(String[]::new);

  /** Returns a field's text, or empty. */
  public String text(int tag) {
    FIXValue value = message.valueOf(tag);
    return value == null ? "" : text(tag, value);
  }

  static String text(int tag, FIXValue value) {
    if (value.length() == 1 && value.charAt(0) < ONE_LETTER.length) {
      return ONE_LETTER[value.charAt(0)];
    }
    return tag == Tags.TEXT ? letters(value) : value.toString();
  }

  /** FIX names no encoding for Text. What is not valid UTF-8 is read as Latin-1. */
  private static String letters(FIXValue value) {
    byte[] bytes = new byte[value.length()];
    for (int i = 0; i < bytes.length; i++) {
      bytes[i] = (byte) value.charAt(i);
    }
    String text = new String(bytes, StandardCharsets.UTF_8);
    return text.indexOf(0xfffd) < 0 ? text : new String(bytes, StandardCharsets.ISO_8859_1);
  }

  /** Returns whether a field is there and has a value. */
  public boolean has(int tag) {
    FIXValue value = message.valueOf(tag);
    return value != null && value.length() > 0;
  }

  public boolean is(int tag, String text) {
    FIXValue value = message.valueOf(tag);
    return value != null && value.contentEquals(text);
  }

  public String required(int tag) {
    return text(tag, value(tag));
  }

  /** Like {@link #required}, with no copy. It is valid for as long as the message. */
  public FIXValue value(int tag) {
    FIXValue value = message.valueOf(tag);
    if (value == null || value.length() == 0) {
      throw new MalformedException(
          "a message of type " + text(Tags.MSG_TYPE) + " lacks the field " + tag);
    }
    return value;
  }

  /** Returns a timestamp. {@code nearNs} supplies the fraction that one in whole seconds lacks. */
  public long timeNs(int tag, long nearNs) {
    return FixValues.timestampNs(value(tag), nearNs);
  }

  public String type() {
    return required(Tags.MSG_TYPE);
  }

  /** Returns a whole number that is not negative. */
  public long count(int tag) {
    long value = FixValues.whole(value(tag));
    if (value < 0) {
      throw new MalformedException("the field " + tag + " is negative");
    }
    return value;
  }

  public boolean flag(int tag) {
    return is(tag, "Y");
  }

  /** Returns the venue's own words, made safe for a line of a log. */
  public String words() {
    return text(Tags.TEXT).replaceAll("\\p{Cc}", " ");
  }

  /** Like {@link #words}, but never empty. */
  public String remark() {
    return words().isEmpty() ? "it gave no reason" : words();
  }
}
