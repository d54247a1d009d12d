package dev.twinlane.gateway.fix;

import com.paritytrading.philadelphia.FIXMessage;
import com.paritytrading.philadelphia.FIXValue;
import dev.twinlane.io.MalformedException;

/**
 * Reads the fields of a message. One that is needed and absent draws a {@link MalformedException}.
 */
public record Fields(FIXMessage message) {
  /** Returns a field's text, or empty. */
  public String text(int tag) {
    FIXValue value = message.valueOf(tag);
    return value == null ? "" : value.toString();
  }

  public String required(int tag) {
    String text = text(tag);
    if (text.isEmpty()) {
      throw new MalformedException(
          "a message of type " + text(Tags.MSG_TYPE) + " lacks the field " + tag);
    }
    return text;
  }

  public String type() {
    return required(Tags.MSG_TYPE);
  }

  /** Returns a whole number that is not negative. */
  public long count(int tag) {
    long value = FixValues.whole(required(tag));
    if (value < 0) {
      throw new MalformedException("the field " + tag + " is negative");
    }
    return value;
  }

  public boolean flag(int tag) {
    return text(tag).equals("Y");
  }

  /** Returns the venue's own words, made safe for a line of a log. */
  public String words() {
    return text(Tags.TEXT).replaceAll("\\p{Cntrl}", " ");
  }

  /** Like {@link #words}, but never empty. */
  public String remark() {
    return words().isEmpty() ? "it gave no reason" : words();
  }
}
