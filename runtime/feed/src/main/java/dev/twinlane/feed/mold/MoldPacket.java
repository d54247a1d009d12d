package dev.twinlane.feed.mold;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/**
 * The layout of a MoldUDP64 packet: a session's name, the number of its first message, a count, and
 * that many messages, each behind a length of two bytes. A request is a header alone.
 */
public final class MoldPacket {
  public static final int SESSION_BYTES = 10;
  public static final int NUMBER_AT = 10;
  public static final int COUNT_AT = 18;
  public static final int HEADER_BYTES = 20;

  /** In place of a count. Like a heartbeat, whose count is 0, it bears the next number. */
  public static final int END_OF_SESSION = 0xFFFF;

  private static final long MAX_NUMBER = 1L << 62;

  private MoldPacket() {}

  /** Empties the buffer and writes a header. */
  public static ByteBuffer start(ByteBuffer out, String session, long number, int count) {
    return out.clear()
        .put(session.getBytes(StandardCharsets.ISO_8859_1))
        .putLong(number)
        .putShort((short) count);
  }

  static String session(ByteBuffer packet) {
    return new String(
        packet.array(), packet.arrayOffset(), SESSION_BYTES, StandardCharsets.ISO_8859_1);
  }

  static long number(ByteBuffer packet) {
    return packet.getLong(NUMBER_AT);
  }

  static boolean endsSession(ByteBuffer packet) {
    return packet.getChar(COUNT_AT) == END_OF_SESSION;
  }

  static int messages(ByteBuffer packet) {
    return endsSession(packet) ? 0 : packet.getChar(COUNT_AT);
  }

  static boolean hasHeader(ByteBuffer packet) {
    return packet.limit() >= HEADER_BYTES && number(packet) >= 1 && number(packet) <= MAX_NUMBER;
  }
}
