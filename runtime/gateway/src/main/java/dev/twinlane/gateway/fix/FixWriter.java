package dev.twinlane.gateway.fix;

import java.util.Arrays;

/** The type and the body of one outgoing message. Its connection adds the header and trailer. */
public final class FixWriter {
  private static final byte SEPARATOR = 1;
  private static final int USUAL_LENGTH = 160;

  /** The most that a tag, its equals sign and its separator take. */
  private static final int AROUND_A_VALUE = "2147483647=|".length();

  private static final int LONGEST_NUMBER = Long.toString(Long.MIN_VALUE).length();

  /** The header's fields from MsgType on, but for the names and the number. */
  private static final int HEADER_BYTES =
      "35=D|49=|56=|34=|52=|".length() + FixValues.TIMESTAMP_LENGTH;

  private static final int FRAME_BYTES = "8=|9=|10=000|".length();

  private final char type;
  private byte[] bytes;
  private int length;

  public FixWriter(char type) {
    this(type, USUAL_LENGTH);
  }

  private FixWriter(char type, int capacity) {
    this.type = type;
    bytes = new byte[capacity];
  }

  public FixWriter add(int tag, CharSequence value) {
    makeRoom(value.length());
    return put(tag, value.toString());
  }

  public FixWriter add(int tag, char value) {
    makeRoom(1);
    return put(tag, value);
  }

  public FixWriter add(int tag, long value) {
    if (value < 0) {
      return add(tag, Long.toString(value));
    }
    makeRoom(LONGEST_NUMBER);
    return put(tag, value, FixValues.digitCount(value));
  }

  /** Returns this message with the fields of another in front of its own. */
  public FixWriter behind(FixWriter header) {
    return header.length == 0
        ? this
        : new FixWriter(type, header.length + length).putAll(header).putAll(this);
  }

  /** Returns the whole message. The body may start with further fields of the header. */
  public byte[] frame(FixVersion version, String sender, String target, long number, long timeNs) {
    int numberDigits = FixValues.digitCount(number);
    int body = HEADER_BYTES + sender.length() + target.length() + numberDigits + length;
    int bodyDigits = FixValues.digitCount(body);
    FixWriter all =
        new FixWriter(type, FRAME_BYTES + version.beginString().length() + bodyDigits + body)
            .put(Tags.BEGIN_STRING, version.beginString())
            .put(Tags.BODY_LENGTH, body, bodyDigits)
            .put(Tags.MSG_TYPE, type)
            .put(Tags.SENDER_COMP_ID, sender)
            .put(Tags.TARGET_COMP_ID, target)
            .put(Tags.MSG_SEQ_NUM, number, numberDigits)
            .putTime(Tags.SENDING_TIME, timeNs)
            .putAll(this);
    return all.put(Tags.CHECK_SUM, FixValues.checksum(all.bytes, 0, all.length), 3).bytes;
  }

  private void makeRoom(int valueBytes) {
    int needed = length + AROUND_A_VALUE + valueBytes;
    if (needed > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * needed);
    }
  }

  private FixWriter put(int tag, String value) {
    int at = begin(tag);
    for (int i = 0; i < value.length(); i++) {
      bytes[at + i] = latin1(value.charAt(i));
    }
    return end(at + value.length());
  }

  private FixWriter put(int tag, char value) {
    int at = begin(tag);
    bytes[at] = latin1(value);
    return end(at + 1);
  }

  private FixWriter put(int tag, long value, int digits) {
    return end(FixValues.putDigits(bytes, begin(tag), value, digits));
  }

  private FixWriter putTime(int tag, long timeNs) {
    return end(FixValues.putTimestamp(bytes, begin(tag), timeNs));
  }

  private FixWriter putAll(FixWriter other) {
    System.arraycopy(other.bytes, 0, bytes, length, other.length);
    length += other.length;
    return this;
  }

  /** Returns where the field's value goes. */
  private int begin(int tag) {
    int at = FixValues.putDigits(bytes, length, tag, FixValues.digitCount(tag));
    bytes[at] = '=';
    return at + 1;
  }

  private FixWriter end(int at) {
    bytes[at] = SEPARATOR;
    length = at + 1;
    return this;
  }

  private static byte latin1(char value) {
    return (byte) (value <= 0xff ? value : '?');
  }
}
