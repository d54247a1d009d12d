package dev.twinlane.feed.mold;

import dev.twinlane.io.Datagrams;
import java.nio.ByteBuffer;

/**
 * Where the messages of one packet lie. Finding them takes a chain of reads, so it is done once.
 */
public final class Messages {
  private final int[] starts = new int[Datagrams.MAX_BYTES / Short.BYTES + 1];
  private ByteBuffer packet = ByteBuffer.allocate(0);
  private int first;
  private int end;

  /** Returns whether the packet, up to its limit, holds just what its header says. */
  boolean find(ByteBuffer newPacket) {
    packet = newPacket;
    first = 0;
    end = MoldPacket.messages(newPacket);
    int at = MoldPacket.HEADER_BYTES;
    int found = 0;
    for (; found < end && at + Short.BYTES <= newPacket.limit(); found++) {
      starts[found] = at;
      at += Short.BYTES + newPacket.getChar(at);
    }
    starts[found] = at;
    return found == end && at == newPacket.limit();
  }

  /** Leaves out the first so many. */
  void skip(long count) {
    first = (int) Math.min(end, count);
  }

  public ByteBuffer packet() {
    return packet;
  }

  /** Returns the first message's number in its session. */
  public long firstNumber() {
    return MoldPacket.number(packet) + first;
  }

  public int count() {
    return end - first;
  }

  public int offset(int message) {
    return start(message) + Short.BYTES;
  }

  public int length(int message) {
    return start(message + 1) - offset(message);
  }

  /** Returns where a message's length stands, or for {@link #count} where the last ends. */
  int start(int message) {
    return starts[first + message];
  }
}
