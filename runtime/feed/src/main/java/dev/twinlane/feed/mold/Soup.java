package dev.twinlane.feed.mold;

import dev.twinlane.io.MalformedException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/**
 * The packets of SoupBinTCP 3.0, in which GLIMPSE sends a snapshot. Each has a length of two bytes,
 * a type, and then its fields. Numbers are text.
 */
public final class Soup {
  public static final int MOST_LOGIN_CHARACTERS = 6;
  public static final int MOST_PASSWORD_CHARACTERS = 10;

  public static final char LOGIN = 'L';
  public static final char ACCEPTED = 'A';
  public static final char REJECTED = 'J';
  public static final char MESSAGE = 'S';
  public static final char END_OF_SESSION = 'Z';
  public static final char CLIENTS_HEARTBEAT = 'R';
  public static final char LOGOUT = 'O';

  /** The type of a snapshot's last message, which names the first that the snapshot lacks. */
  public static final char END_OF_SNAPSHOT = 'G';

  private static final int NUMBER_CHARACTERS = 20;

  private Soup() {}

  public static byte[] packet(char type, String fields) {
    byte[] text = (type + fields).getBytes(StandardCharsets.US_ASCII);
    return ByteBuffer.allocate(Short.BYTES + text.length)
        .putShort((short) text.length)
        .put(text)
        .array();
  }

  /** Asks for the present session from its first message, as GLIMPSE demands. */
  public static byte[] login(String name, String password) {
    return packet(LOGIN, "%-6s%-10s%10s%20s".formatted(name, password, "", "1"));
  }

  public static byte[] accepted(String session) {
    return packet(ACCEPTED, "%10s%20s".formatted(session.strip(), "1"));
  }

  /** Appends the packet of a message, of which the first two bytes are its own length. */
  public static void putMessage(ByteBuffer out, byte[] from, int offset, int length) {
    out.putShort((short) (length - 1))
        .put((byte) MESSAGE)
        .put(from, offset + Short.BYTES, length - Short.BYTES);
  }

  public static byte[] endOfSnapshot(long nextMessage) {
    return packet(MESSAGE, END_OF_SNAPSHOT + "%20s".formatted(Long.toString(nextMessage)));
  }

  /** Reads the number with which a packet ends, or throws {@link MalformedException}. */
  public static long lastNumber(byte[] bytes, int start, int end) {
    int from = Math.max(start, end - NUMBER_CHARACTERS);
    String text = new String(bytes, from, end - from, StandardCharsets.US_ASCII).strip();
    MalformedException.check(
        text.matches("0*[1-9]\\d{0,17}"), "a packet has no number where one belongs");
    return Long.parseLong(text);
  }
}
