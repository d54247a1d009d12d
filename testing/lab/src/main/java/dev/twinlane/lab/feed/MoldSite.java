package dev.twinlane.lab.feed;

import com.paritytrading.nassau.moldudp64.MoldUDP64DownstreamPacket;
import com.paritytrading.nassau.moldudp64.MoldUDP64RequestServer;
import com.paritytrading.nassau.moldudp64.MoldUDP64Server;
import dev.twinlane.feed.FeedSettings;
import dev.twinlane.feed.mold.RecentMessages;
import dev.twinlane.io.Datagrams;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.PortUnreachableException;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.agrona.CloseHelper;

/**
 * One site's lines and re-request server, on Nassau. Each line drops packets by chance, and now and
 * then all drop the same one, so that every run has repairs in it.
 */
public final class MoldSite implements AutoCloseable {
  private static final int LOST_ON_ONE_LINE = 100;
  private static final int LOST_ON_ALL_LINES = 2000;
  private static final int PACKETS_PER_TURN = 16;

  private final RecentMessages messages;
  private final SplittableRandom random;
  private final List<MoldUDP64Server> lines = new ArrayList<>();
  private final MoldUDP64RequestServer requests;
  private final MoldUDP64DownstreamPacket packet = new MoldUDP64DownstreamPacket();
  private final ByteBuffer message = ByteBuffer.allocate(packet.remaining());
  private long next = 1;

  public MoldSite(FeedSettings.Access access, String session, RecentMessages messages, long seed)
      throws IOException {
    this.messages = messages;
    random = new SplittableRandom(seed);
    for (Datagrams.Place line : access.lines()) {
      lines.add(new MoldUDP64Server(DatagramChannel.open().connect(address(line)), session));
    }
    DatagramChannel door = DatagramChannel.open().bind(address(access.rerequest().get(0)));
    door.configureBlocking(false);
    requests = new MoldUDP64RequestServer(door);
  }

  /** Answers a request, and sends some messages. Returns whether all below {@code end} are sent. */
  public boolean sendBelow(long end) throws IOException {
    requests.serve(messages::copy);
    next = Math.max(next, messages.oldest());
    for (int packets = 0; packets < PACKETS_PER_TURN && next < end; packets++) {
      long first = next;
      packet.clear();
      while (next < end
          && messages.copy(message.clear(), next, 1) == 1
          && message.position() <= packet.remaining()) {
        packet.put(message.flip().position(Short.BYTES));
        next++;
      }
      int length = packet.payload().position();
      boolean lost = random.nextInt(LOST_ON_ALL_LINES) == 0;
      for (MoldUDP64Server line : lines) {
        if (!lost && random.nextInt(LOST_ON_ONE_LINE) != 0) {
          packet.payload().position(length);
          send(line, first, true);
        }
      }
    }
    for (MoldUDP64Server line : lines) {
      send(line, next, false);
    }
    return next >= end;
  }

  @Override
  public void close() {
    CloseHelper.quietCloseAll(lines);
    CloseHelper.quietClose(requests);
  }

  private void send(MoldUDP64Server line, long number, boolean withPacket) throws IOException {
    line.setNextSequenceNumber(Math.toIntExact(number));
    try {
      if (withPacket) {
        line.send(packet);
      } else {
        line.keepAlive();
      }
    } catch (PortUnreachableException down) {
      // A feed goes on whether or not anyone listens.
    }
  }

  private static InetSocketAddress address(Datagrams.Place place) {
    return new InetSocketAddress(place.address(), place.port());
  }
}
