package dev.twinlane.lab.feed;

import dev.twinlane.feed.mold.MoldPacket;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;

/**
 * The latest packets of one MoldUDP64 session, ready to be sent. One thread writes, and the lines
 * send straight from here without a lock. The writer must ask {@link #hasRoom} for their sake.
 */
final class PacketRing {
  /** With the headers of IP and UDP, and some slack for a tunnel, it fits an ordinary frame. */
  static final int PACKET_BYTES = 1400;

  static final String SESSION = "LAB       ";
  private static final int MOST_PACKETS = 1 << 20;

  private final ByteBuffer bytes;
  private final ByteBuffer draft = ByteBuffer.allocate(PACKET_BYTES);

  /** Where each packet starts, counting all bytes ever written. */
  private final long[] places = new long[MOST_PACKETS];

  private final long[] dueTimes = new long[MOST_PACKETS];
  private final short[] lengths = new short[MOST_PACKETS];
  private long written;
  private long nextMessage = 1;
  private int drafted;
  private long messageNs;
  private long draftDueNs;
  private volatile long oldest;
  private volatile long count;

  PacketRing(int capacityBytes) {
    bytes = ByteBuffer.allocateDirect(capacityBytes);
  }

  /** Writes a packet's header, as of a heartbeat. */
  static ByteBuffer header(ByteBuffer out, long message) {
    return MoldPacket.start(out, SESSION, message, 0);
  }

  /**
   * Sets the {@link System#nanoTime} at which the messages that follow happen, and the one at which
   * their packet leaves the exchange unless it is full sooner.
   */
  void dueAt(long atNs, long latestNs) {
    if (latestNs != draftDueNs) {
      flush();
      draftDueNs = latestNs;
    }
    messageNs = atNs;
  }

  /** Takes a message behind its length. */
  void add(byte[] from, int offset, int length) {
    if (length > draft.remaining()) {
      flush(messageNs);
    }
    if (drafted++ == 0) {
      header(draft, nextMessage);
    }
    draft.put(from, offset, length);
    nextMessage++;
  }

  /** Ends the packet in hand, and lets the lines have it. */
  void flush() {
    flush(draftDueNs);
  }

  private void flush(long dueNs) {
    if (drafted == 0) {
      return;
    }
    int length = draft.putShort(MoldPacket.COUNT_AT, (short) drafted).position();
    int room = bytes.capacity() - offsetOf(written);
    long place = length > room ? written + room : written;
    written = place + length;
    long packet = count;
    long kept = Math.max(oldest, packet + 1 - MOST_PACKETS);
    while (kept < packet && places[slot(kept)] < written - bytes.capacity()) {
      kept++;
    }
    oldest = kept;
    VarHandle.storeStoreFence();
    bytes.put(offsetOf(place), draft.array(), 0, length);
    places[slot(packet)] = place;
    lengths[slot(packet)] = (short) length;
    dueTimes[slot(packet)] = dueNs;
    count = packet + 1;
    drafted = 0;
    draft.clear();
  }

  /** Returns whether half of the ring is free of the packets from one on. */
  boolean hasRoom(long unsent) {
    return unsent == count
        || (count - unsent < MOST_PACKETS / 2
            && written - places[slot(unsent)] < bytes.capacity() / 2);
  }

  /** Returns the number of the next message. Only the writer may ask. */
  long nextMessage() {
    return nextMessage;
  }

  /** Returns how many packets have been written. */
  long count() {
    return count;
  }

  long dueNs(long packet) {
    return dueTimes[slot(packet)];
  }

  /** Returns one reader's own view, for {@link #show}. */
  ByteBuffer view() {
    return bytes.duplicate();
  }

  /** Narrows a view to a packet. */
  ByteBuffer show(long packet, ByteBuffer view) {
    int offset = offsetOf(places[slot(packet)]);
    int end = Math.min(view.capacity(), offset + lengths[slot(packet)]);
    return view.limit(end).position(offset);
  }

  /**
   * Writes the answer to a re-request: as many of the messages as it has and as fit one packet.
   *
   * @param end the packet before which it stops
   */
  ByteBuffer repeat(long from, int most, long end, ByteBuffer out) {
    header(out, from);
    long first = packetOf(from, end);
    ByteBuffer copy = ByteBuffer.allocate(PACKET_BYTES);
    ByteBuffer view = view();
    int taken = 0;
    boolean fits = true;
    for (long packet = first; packet < end && fits && taken < most; packet++) {
      copy.clear().put(show(packet, view)).flip();
      VarHandle.loadLoadFence();
      if (packet < oldest) {
        break;
      }
      long number = copy.getLong(MoldPacket.NUMBER_AT);
      for (int at = MoldPacket.HEADER_BYTES; at < copy.limit() && fits; number++) {
        int length = Short.BYTES + copy.getChar(at);
        fits = number <= from + taken && taken < most && length <= out.remaining();
        if (fits && number >= from) {
          out.put(copy.array(), at, length);
          taken++;
        }
        at += length;
      }
    }
    return out.putShort(MoldPacket.COUNT_AT, (short) taken).flip();
  }

  /** Returns the last packet that starts no later than a message, or else the oldest. */
  private long packetOf(long message, long end) {
    long low = oldest;
    for (long high = end; high - low > 1; ) {
      long middle = (low + high) >>> 1;
      if (bytes.getLong(offsetOf(places[slot(middle)]) + MoldPacket.NUMBER_AT) <= message) {
        low = middle;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private int offsetOf(long place) {
    return (int) (place % bytes.capacity());
  }

  private static int slot(long packet) {
    return (int) packet & (MOST_PACKETS - 1);
  }
}
