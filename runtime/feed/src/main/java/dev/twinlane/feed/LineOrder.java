package dev.twinlane.feed;

import dev.twinlane.feed.book.ItchDecoder;
import dev.twinlane.feed.mold.MoldPacket;
import java.nio.ByteOrder;
import org.agrona.DirectBuffer;

/** Follows the numbers and times of one line's packets, to tell a fresh start from disorder. */
final class LineOrder {
  private static final int MESSAGE_AT = MoldPacket.HEADER_BYTES + Short.BYTES;

  private final TickNumberer numberer;
  private String session = "";
  private long number;
  private long sinceMidnightNs;

  LineOrder(TickNumberer numberer) {
    this.numberer = numberer;
  }

  /**
   * Takes a packet, and returns whether it has a later time than the last, but no higher number.
   */
  boolean startsAnew(String ofSession, DirectBuffer buffer, int offset, int length) {
    if (length < MESSAGE_AT + ItchDecoder.HEADER_BYTES) {
      return false;
    }
    long formerNumber = ofSession.equals(session) ? number : -1;
    session = ofSession;
    long formerNs = sinceMidnightNs;
    number = buffer.getLong(offset + MoldPacket.NUMBER_AT, ByteOrder.BIG_ENDIAN);
    sinceMidnightNs = ItchDecoder.sinceMidnightNs(buffer, offset + MESSAGE_AT);
    return number <= formerNumber && timeNs() > dated(formerNs);
  }

  /** Returns the number of the last packet that had a message. */
  long number() {
    return number;
  }

  /** Returns the time of that packet's first message, or 0. */
  long timeNs() {
    return number == 0 ? 0 : dated(sinceMidnightNs);
  }

  private long dated(long ns) {
    return numberer.midnightBefore(ns) + ns;
  }
}
