package dev.twinlane.gateway.fix;

import java.nio.charset.StandardCharsets;

/** The type and the body of one outgoing message. Its connection adds the header and trailer. */
public final class FixWriter {
  private static final char SEPARATOR = 1;

  private final char type;
  private final StringBuilder fields = new StringBuilder();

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
  public byte[] frame(String sender, String target, long number, long timeNs) {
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
            .add(Tags.BEGIN_STRING, "FIX.4.4")
            .add(Tags.BODY_LENGTH, rest.length())
            .fields
            .append(rest);
    String checksum = Integer.toString(1000 + all.chars().sum() % 256).substring(1);
    all.append(Tags.CHECK_SUM).append('=').append(checksum).append(SEPARATOR);
    return all.toString().getBytes(StandardCharsets.ISO_8859_1);
  }
}
