package dev.twinlane.sim;

import static dev.twinlane.fakes.World.MILLISECOND_NS;

import dev.twinlane.api.TickKind;
import dev.twinlane.feed.FeedSettings;
import dev.twinlane.feed.book.ItchDecoder;
import dev.twinlane.feed.book.ItchWriter;
import dev.twinlane.feed.mold.MoldPacket;
import dev.twinlane.feed.mold.RecentMessages;
import dev.twinlane.io.Agent;
import dev.twinlane.io.Datagrams;
import dev.twinlane.io.Environment;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Publishes a {@link TrueFeed} as ITCH over MoldUDP64, and repeats what was missed. */
final class ItchPublisher implements Agent {
  private static final Datagrams.Place ASKERS = new Datagrams.Place("0.0.0.0", 0);
  private static final long TURN_NS = 2 * MILLISECOND_NS;

  private final Environment environment;
  private final TrueFeed feed;
  private final Datagrams.Place line;
  private final Datagrams socket;
  private final String session;
  private final ItchWriter writer = new ItchWriter();
  private final RecentMessages messages = new RecentMessages(1 << 16);

  /** By symbol and side, the one order that rests there. */
  private final Map<List<Object>, Integer> orders = new HashMap<>();

  private long turnAtNs;
  private long heartbeatAtNs;

  ItchPublisher(Environment environment, TrueFeed feed, int number) throws IOException {
    this.environment = environment;
    this.feed = feed;
    FeedSettings.Access access = settings(feed, number).north();
    line = access.lines().get(0);
    session = "%-10s".formatted(feed.name);
    socket = environment.openDatagrams(access.rerequest().get(0), "", this::onRequest);
  }

  static FeedSettings settings(TrueFeed feed, int number) {
    FeedSettings.Access access =
        new FeedSettings.Access(
            List.of(new Datagrams.Place("233.252.0.1", number)),
            "eth0",
            List.of(new Datagrams.Place("192.0.2.1", number)));
    return new FeedSettings(ZoneOffset.UTC, feed.tickers(), List.of(), access, access);
  }

  @Override
  public long poll(long nowNs) {
    if (nowNs >= turnAtNs) {
      turnAtNs = nowNs + TURN_NS;
      long next = messages.next();
      writer.timeNs = environment.wallClockNs() % ItchDecoder.DAY_NS;
      if (feed.busy) {
        write(feed.next());
      }
      writer.drainTo(messages::add);
      while (feed.heard && (next < messages.next() || nowNs >= heartbeatAtNs)) {
        heartbeatAtNs = nowNs + 100 * MILLISECOND_NS;
        next += send(line, next, Integer.MAX_VALUE);
      }
    }
    return turnAtNs;
  }

  private void write(TrueFeed.Event event) {
    String ticker = TrueFeed.ticker(event.symbol());
    writer.locate = 1 + feed.tickers().indexOf(ticker);
    if (event.kind() == TickKind.TRADE) {
      writer.hiddenTrade(event.serial(), ticker, event.price());
      return;
    }
    Integer old = orders.put(List.of(event.symbol(), event.kind()), event.serial());
    if (old == null) {
      char side = event.kind() == TickKind.BID ? 'B' : 'S';
      writer.add(event.serial(), side, event.serial(), ticker, event.price());
    } else {
      writer.replace(old, event.serial(), event.serial(), event.price());
    }
  }

  private void onRequest(DirectBuffer request, int offset, int length) {
    if (feed.heard && length == MoldPacket.HEADER_BYTES) {
      send(
          ASKERS,
          request.getLong(offset + MoldPacket.NUMBER_AT, ByteOrder.BIG_ENDIAN),
          request.getChar(offset + MoldPacket.COUNT_AT, ByteOrder.BIG_ENDIAN));
    }
  }

  private int send(Datagrams.Place to, long from, int most) {
    ByteBuffer packet = MoldPacket.start(ByteBuffer.allocate(1400), session, from, 0);
    int count = messages.copy(packet, from, most);
    packet.putShort(MoldPacket.COUNT_AT, (short) count);
    socket.send(to, new UnsafeBuffer(packet), 0, packet.position());
    return count;
  }
}
