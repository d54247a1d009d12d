package dev.twinlane.lab.feed;

import dev.twinlane.feed.FeedSettings;
import dev.twinlane.feed.mold.MoldPacket;
import dev.twinlane.io.Datagrams;
import dev.twinlane.output.TableWriter;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import org.agrona.CloseHelper;

/** One site's lines and re-request server. */
final class MoldSite implements AutoCloseable {
  final List<MoldLine> lines = new ArrayList<>();
  private final PacketRing ring;
  private final DatagramChannel requests;
  private final ByteBuffer packet = ByteBuffer.allocateDirect(PacketRing.PACKET_BYTES);

  MoldSite(FeedSettings.Access access, PacketRing ring, long delayNs, long key, long durationNs)
      throws IOException {
    this.ring = ring;
    for (Datagrams.Place line : access.lines()) {
      lines.add(new MoldLine(ring, line, delayNs, key, lines.size(), new Tally(durationNs)));
    }
    Datagrams.Place server = access.rerequest().get(0);
    requests = DatagramChannel.open().bind(new InetSocketAddress(server.address(), server.port()));
  }

  /** Waits for a request. As MoldUDP64 has it, that gets one packet, however much it asks for. */
  void answerRequest() throws IOException {
    SocketAddress asker = requests.receive(packet.clear());
    if (packet.position() == MoldPacket.HEADER_BYTES) {
      long from = packet.getLong(MoldPacket.NUMBER_AT);
      int most = packet.getChar(MoldPacket.COUNT_AT);
      // The ring also holds packets that are not due yet.
      requests.send(ring.repeat(from, most, mostOf(MoldLine::nextPacket), packet), asker);
    }
  }

  /** Adds a row for each second, with the figures of the line that was latest. */
  void writeTallies(String handler, TableWriter table) {
    for (int i = 0; i < lines.get(0).tally.seconds(); i++) {
      int second = i;
      table.row(
          second * Tally.SECOND_NS,
          (second + 1) * Tally.SECOND_NS,
          handler,
          mostOf(line -> line.tally.messages(second)),
          mostOf(line -> line.tally.lateMessages(second)),
          mostOf(line -> line.tally.worstLateNs(second)));
    }
  }

  @Override
  public void close() {
    CloseHelper.quietCloseAll(lines);
    CloseHelper.quietClose(requests);
  }

  private long mostOf(ToLongFunction<MoldLine> figure) {
    return lines.stream().mapToLong(figure).max().orElseThrow();
  }
}
