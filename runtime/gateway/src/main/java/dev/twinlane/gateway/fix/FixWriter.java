package dev.twinlane.gateway.fix;

import java.nio.charset.StandardCharsets;
import org.agrona.concurrent.UnsafeBuffer;

/** The type and the body of one outgoing message. Its connection adds the header and trailer. */
public final class FixWriter {
  private static final char SEPARATOR = 1;
  private static final int USUAL_LENGTH = 256;

  private final char type;
  private final StringBuilder fields = new StringBuilder(USUAL_LENGTH);

  public FixWriter(char type) {
    this.type = type;
  }

  public FixWriter add(int tag, CharSequence value) {
    fields.append(tag).append('=').append(value).append(SEPARATOR);
    return this;
  }

  public FixWriter add(int tag, char value) {
    fields.append(tag).append('=').append(value).append(SEPARATOR);
    return this;
  }

  public FixWriter add(int tag, long value) {
    fields.append(tag).append('=').append(value).append(SEPARATOR);
    return this;
  }

  /** Returns this message with the fields of another in front of its own. */
  public FixWriter behind(FixWriter header) {
    if (header.fields.isEmpty()) {
      return this;
    }
    FixWriter both = new FixWriter(type);
    both.fields.append(header.fields).append(fields);
    return both;
  }

  /** Returns the whole message. The body may start with further fields of the header. */
  public byte[] frame(FixVersion version, String sender, String target, long number, long timeNs) {
    StringBuilder rest =
        new FixWriter(type)
            .add(Tags.MSG_TYPE, type)
            .add(Tags.SENDER_COMP_ID, sender)
            .add(Tags.TARGET_COMP_ID, target)
            .add(Tags.MSG_SEQ_NUM, number)
            .add(Tags.SENDING_TIME, FixValues.timestampText(timeNs))
            .fields
            .append(fields);
    StringBuilder all =
        new FixWriter(type)
            .add(Tags.BEGIN_STRING, version.beginString())
            .add(Tags.BODY_LENGTH, rest.length())
            .fields
            .append(rest);
    int end = all.length();
    byte[] bytes =
        all.append(Tags.CHECK_SUM)
            .append("=000")
            .append(SEPARATOR)
            .toString()
            .getBytes(StandardCharsets.ISO_8859_1);
    int sum = 0;
    for (int i = 0; i < end; i++) {
      sum += bytes[i];
    }
    new UnsafeBuffer(bytes).putNaturalPaddedIntAscii(bytes.length - "000|".length(), 3, sum & 0xff);
    return bytes;
  }
}
