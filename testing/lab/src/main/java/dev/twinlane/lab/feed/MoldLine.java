package dev.twinlane.lab.feed;

import dev.twinlane.feed.mold.MoldPacket;
import dev.twinlane.io.Datagrams;
import dev.twinlane.market.Dice;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.PortUnreachableException;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import org.agrona.CloseHelper;

/**
 * One line to one site. It holds each packet back for the link's delay. Each line drops packets by
 * chance, and now and then all of a site's drop the same one, so that every run has repairs in it.
 */
final class MoldLine implements AutoCloseable {
  private static final int LOST_ON_ONE_LINE = 100;
  private static final int LOST_ON_ALL_LINES = 2000;
  private static final long HEARTBEAT_NS = 1_000_000_000;

  /** Lines that share a thread take turns, so that none runs far ahead of another. */
  private static final int PACKETS_PER_TURN = 4;

  final Tally tally;
  private final PacketRing ring;
  private final ByteBuffer view;
  private final DatagramChannel channel;
  private final long delayNs;
  private final long siteKey;
  private final long ownKey;
  private final ByteBuffer heartbeat = ByteBuffer.allocateDirect(MoldPacket.HEADER_BYTES);
  private volatile long nextPacket;
  private long nextMessage = 1;
  private long sentNs = System.nanoTime();

  /** {@code siteKey} is the same for all lines of a site. */
  MoldLine(PacketRing ring, Datagrams.Place to, long delayNs, long siteKey, int number, Tally tally)
      throws IOException {
    this.ring = ring;
    this.delayNs = delayNs;
    this.siteKey = siteKey;
    this.tally = tally;
    ownKey = Dice.roll(~siteKey, number);
    view = ring.view();
    channel = DatagramChannel.open().connect(new InetSocketAddress(to.address(), to.port()));
  }

  /** Returns the first packet that it has neither sent nor dropped. Any thread may ask. */
  long nextPacket() {
    return nextPacket;
  }

  /** Sends a few packets that are due, and returns how long it is until the next is. */
  long send(long nowNs) throws IOException {
    for (int i = 0; i < PACKETS_PER_TURN; i++) {
      long packet = nextPacket;
      long lateNs = packet < ring.count() ? nowNs - ring.dueNs(packet) - delayNs : -HEARTBEAT_NS;
      if (lateNs < 0) {
        if (nowNs - sentNs >= HEARTBEAT_NS) {
          sentNs = nowNs;
          write(PacketRing.header(heartbeat, nextMessage).flip());
        }
        return -lateNs;
      }
      int messages = ring.show(packet, view).getChar(view.position() + MoldPacket.COUNT_AT);
      tally.add(ring.dueNs(packet), messages, lateNs);
      if (!isLost(siteKey, packet, LOST_ON_ALL_LINES)
          && !isLost(ownKey, packet, LOST_ON_ONE_LINE)) {
        write(view);
      }
      nextMessage += messages;
      sentNs = nowNs;
      nextPacket = packet + 1;
    }
    return 0;
  }

  @Override
  public void close() {
    CloseHelper.quietClose(channel);
  }

  private static boolean isLost(long key, long packet, int oneIn) {
    return Dice.fraction(Dice.roll(key, packet)) * oneIn < 1;
  }

  private void write(ByteBuffer packet) throws IOException {
    try {
      channel.write(packet);
    } catch (PortUnreachableException down) {
      // A feed goes on whether or not anyone listens.
    }
  }
}
