package dev.twinlane.lab.feed;

import dev.twinlane.feed.FeedSettings;
import dev.twinlane.feed.mold.MoldPacket;
import dev.twinlane.feed.mold.RecentMessages;
import dev.twinlane.io.Datagrams;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.PortUnreachableException;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.agrona.CloseHelper;

/**
 * One site's lines and re-request server. Each line drops packets by chance, and now and then all
 * drop the same one, so that every run has repairs in it.
 */
final class MoldSite implements AutoCloseable {
  private static final String SESSION = "LAB       ";
  private static final int LOST_ON_ONE_LINE = 100;
  private static final int LOST_ON_ALL_LINES = 2000;
  private static final int PACKETS_PER_TURN = 16;
  private static final long HEARTBEAT_NS = 1_000_000_000;

  /** A jumbo frame. In ordinary ones, the reference load takes 200,000 system calls a second. */
  private static final int PACKET_BYTES = 8972;

  private final RecentMessages messages;
  private final SplittableRandom random;
  private final List<DatagramChannel> lines = new ArrayList<>();
  private final DatagramChannel requests;
  private final ByteBuffer packet = ByteBuffer.allocateDirect(PACKET_BYTES);
  private long next = 1;
  private long sentNs = System.nanoTime();

  MoldSite(FeedSettings.Access access, RecentMessages messages, long seed) throws IOException {
    this.messages = messages;
    random = new SplittableRandom(seed);
    for (Datagrams.Place line : access.lines()) {
      lines.add(DatagramChannel.open().connect(address(line)));
    }
    requests = DatagramChannel.open().bind(address(access.rerequest().get(0)));
    requests.configureBlocking(false);
  }

  /** Answers requests, and sends some of the messages below {@code end}. */
  void sendBelow(long end, long nowNs) throws IOException {
    answerRequests();
    if (next >= end && nowNs - sentNs < HEARTBEAT_NS) {
      return;
    }
    next = Math.max(next, messages.oldest());
    for (int packets = 0;
        packets < PACKETS_PER_TURN && (next < end || nowNs - sentNs >= HEARTBEAT_NS);
        packets++) {
      next += fill(next, (int) (end - next));
      sentNs = nowNs;
      boolean lost = random.nextInt(LOST_ON_ALL_LINES) == 0;
      for (DatagramChannel line : lines) {
        if (!lost && random.nextInt(LOST_ON_ONE_LINE) != 0) {
          send(line);
        }
      }
    }
  }

  @Override
  public void close() {
    CloseHelper.quietCloseAll(lines);
    CloseHelper.quietClose(requests);
  }

  /** As MoldUDP64 has it, a request gets one packet, however much it asks for. */
  private void answerRequests() throws IOException {
    for (int packets = 0; packets < PACKETS_PER_TURN; packets++) {
      SocketAddress asker = requests.receive(packet.clear());
      if (asker == null) {
        return;
      } else if (packet.position() == MoldPacket.HEADER_BYTES) {
        fill(packet.getLong(MoldPacket.NUMBER_AT), packet.getChar(MoldPacket.COUNT_AT));
        requests.send(packet, asker);
      }
    }
  }

  /** Makes a packet, and returns how many messages fit it. */
  private int fill(long from, int most) {
    int count = messages.copy(MoldPacket.start(packet, SESSION, from, 0), from, most);
    packet.putShort(MoldPacket.COUNT_AT, (short) count).flip();
    return count;
  }

  private void send(DatagramChannel line) throws IOException {
    try {
      line.write(packet.rewind());
    } catch (PortUnreachableException down) {
      // A feed goes on whether or not anyone listens.
    }
  }

  private static InetSocketAddress address(Datagrams.Place place) {
    return new InetSocketAddress(place.address(), place.port());
  }
}
