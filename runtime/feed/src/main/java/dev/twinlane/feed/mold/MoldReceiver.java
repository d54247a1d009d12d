package dev.twinlane.feed.mold;

import dev.twinlane.io.Datagrams;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.agrona.DirectBuffer;

/**
 * Passes on each message of one session once and in order, from whichever packet brings it first.
 * Packets beyond a gap wait until it is filled or given up. So do those beyond a round's allowance,
 * since the sockets must be read on while the listener is busy.
 */
public final class MoldReceiver {
  /** Takes the next messages, valid only during the call. */
  public interface Listener {
    void onMessages(Messages messages);
  }

  /** What became of a packet. */
  public enum Verdict {
    OF_THIS_SESSION,
    OF_ANOTHER_SESSION,
    MALFORMED
  }

  /** Past this, a packet is dropped, and asked for again in its turn. */
  private static final long MOST_WAITING_BYTES = 192 << 20;

  /** The books take so many messages in under a millisecond. */
  public static final int MESSAGES_A_ROUND = 4096;

  private final Listener listener;
  private final RecentMessages recent;
  private final ByteBuffer packet = ByteBuffer.allocate(Datagrams.MAX_BYTES);
  private final ByteBuffer drained = ByteBuffer.allocate(Datagrams.MAX_BYTES);
  private final Messages messages = new Messages();
  private final WaitingPackets waiting = new WaitingPackets();
  private final byte[] offeredName = new byte[MoldPacket.SESSION_BYTES];
  private int allowance = MESSAGES_A_ROUND;
  private String session = "";
  private byte[] sessionBytes = new byte[0];
  private long published = 1;
  private boolean held;
  private boolean ended;
  private int beginnings;

  public MoldReceiver(int keptMessages, Listener listener) {
    this.listener = listener;
    recent = new RecentMessages(keptMessages);
  }

  /** Returns the session's name with its padding, or an empty text before the first. */
  public String session() {
    return session;
  }

  /** Returns how many sessions it has begun. */
  public int beginnings() {
    return beginnings;
  }

  public long next() {
    return recent.next();
  }

  public long oldestKept() {
    return recent.oldest();
  }

  /** Returns how many messages are known to exist from {@link #next} on. */
  public long missing() {
    return published - next();
  }

  /** Returns about how many of the missing messages are in no packet that waits. */
  public long lacking() {
    return missing() - waiting.messages();
  }

  /** Returns whether the next message is in a packet that waits only for its turn. */
  public boolean hasBacklog() {
    return waiting.size() > 0 && waiting.number(0) <= next();
  }

  /** Returns whether most of what it has yet to pass on is here, and waits. */
  public boolean hasMost() {
    return lacking() < missing() / 2;
  }

  /** Returns whether it has no room for another packet to wait. */
  public boolean isFull() {
    return waiting.bytes() >= MOST_WAITING_BYTES;
  }

  public boolean isHeld() {
    return held;
  }

  /** While it is held it passes nothing on, and keeps the latest packets for new books. */
  public void hold(boolean nowHeld) {
    held = nowHeld;
  }

  /** Passes on what the round's allowance has left room for, and begins the next round. */
  public void endRound() {
    drain();
    allowance = MESSAGES_A_ROUND;
  }

  public boolean hasEnded() {
    return ended;
  }

  /** Starts at the first message of a session, which may have the present one's name. */
  public void begin(String newSession) {
    beginnings++;
    session = newSession;
    sessionBytes = newSession.getBytes(StandardCharsets.ISO_8859_1);
    waiting.clear();
    published = 1;
    ended = false;
    recent.restartAt(1);
  }

  /** Goes on from a message of this or another session. */
  public void moveTo(String newSession, long number) {
    if (!newSession.equals(session)) {
      begin(newSession);
    }
    onPublished(number);
    recent.restartAt(number);
    while (waiting.size() > 0 && waiting.end(0) <= number) {
      waiting.removeFirst();
    }
    drain();
  }

  /** Notes that all messages below a number exist. */
  public void onPublished(long number) {
    published = Math.max(published, number);
  }

  /** Takes back a packet whose number has turned out to be false. */
  public void retract(long number) {
    ended = false;
    waiting.remove(number);
    published = waiting.size() == 0 ? next() : waiting.end(waiting.size() - 1);
  }

  /** Returns the number at which the present gap ends. */
  public long gapEnd() {
    return waiting.size() == 0 ? published : waiting.number(0);
  }

  /** Returns the number from which no message is missing. */
  public long lastGapEnd() {
    long start = next();
    long end = next();
    for (int i = 0; i < waiting.size(); i++) {
      start = waiting.number(i) > end ? waiting.number(i) : start;
      end = Math.max(end, waiting.end(i));
    }
    return end < published ? published : start;
  }

  /** Reads the name in a packet that has a whole header. */
  public boolean isOfThisSession(DirectBuffer buffer, int offset) {
    buffer.getBytes(offset, offeredName);
    return Arrays.equals(offeredName, sessionBytes);
  }

  public Verdict take(DirectBuffer buffer, int offset, int length) {
    byte[] bytes = packet.clear().limit(length).array();
    buffer.getBytes(offset, bytes, 0, Math.min(length, MoldPacket.HEADER_BYTES));
    if (!MoldPacket.hasHeader(packet)) {
      return Verdict.MALFORMED;
    }
    boolean ours = isOfThisSession(buffer, offset);
    long number = MoldPacket.number(packet);
    int count = MoldPacket.messages(packet);
    if (ours && count > 0 && (number + count <= next() || waiting.has(number, length))) {
      // Every other packet is the slower line's copy.
      return Verdict.OF_THIS_SESSION;
    }
    buffer.getBytes(offset, bytes, 0, length);
    if (!messages.find(packet)) {
      return Verdict.MALFORMED;
    } else if (!ours) {
      return Verdict.OF_ANOTHER_SESSION;
    }
    // The end of a session of the same name may come after the next has begun.
    ended =
        MoldPacket.endsSession(packet)
            ? ended || number >= next()
            : ended && number + count <= published;
    onPublished(number + count);
    if (number <= next() && allowance > 0 && !held) {
      deliver();
      drain();
    } else if (count > 0 && (held || !isFull())) {
      if (isFull()) {
        waiting.removeFirst();
      }
      waiting.put(number, Arrays.copyOf(bytes, length));
    }
    return Verdict.OF_THIS_SESSION;
  }

  /** Returns the session of the packet that was just taken. */
  public String offeredSession() {
    return MoldPacket.session(packet);
  }

  /** Returns whether the packet that was just taken ends its session. */
  public boolean offeredEnd() {
    return MoldPacket.endsSession(packet);
  }

  /** Returns how many messages the packet has that was just taken. */
  public int offeredCount() {
    return MoldPacket.messages(packet);
  }

  /** Returns the number of the packet that was just taken. */
  public long offeredNumber() {
    return MoldPacket.number(packet);
  }

  /**
   * Returns a packet with the first of the messages asked for, or with none if they are not kept.
   */
  public byte[] repeat(long from, int most) {
    int count = recent.copy(MoldPacket.start(packet, session, from, 0), from, most);
    packet.putShort(MoldPacket.COUNT_AT, (short) count);
    return Arrays.copyOf(packet.array(), packet.position());
  }

  private void drain() {
    while (allowance > 0 && !held && hasBacklog()) {
      // The copy fetches all its cache lines at once, which the walk over its messages would not.
      messages.find(drained.clear().put(waiting.removeFirst()).flip());
      deliver();
    }
  }

  private void deliver() {
    messages.skip(next() - MoldPacket.number(messages.packet()));
    allowance -= messages.count();
    recent.add(messages);
    listener.onMessages(messages);
  }
}
