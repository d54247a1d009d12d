package dev.twinlane.lab.feed;

import dev.twinlane.feed.FeedSettings;
import dev.twinlane.feed.mold.MoldPacket;
import dev.twinlane.io.Datagrams;
import dev.twinlane.lab.faults.Timeline;
import dev.twinlane.lab.rig.Ports;
import dev.twinlane.lab.scenario.Scenario;
import dev.twinlane.wire.Settings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.agrona.CloseHelper;

/** A scenario's market on several feeds, and a socket for each line in place of the handlers. */
final class StandIns implements AutoCloseable {
  final List<MoldFeed> feeds = new ArrayList<>();
  final List<FeedSettings> settings = new ArrayList<>();

  /** For each feed North's lines A and B, and then South's. */
  final List<Receiver> receivers = new ArrayList<>();

  final Queue<String> failures = new ConcurrentLinkedQueue<>();
  private final Ports ports = new Ports();

  /** Counts what one line brings. */
  static final class Receiver {
    final DatagramChannel channel = DatagramChannel.open();
    long messages;
    long next = 1;
    int longestBytes;
    private final ByteBuffer packet = ByteBuffer.allocateDirect(Datagrams.MAX_BYTES);

    Receiver(Datagrams.Place place) throws IOException {
      channel.setOption(StandardSocketOptions.SO_RCVBUF, 32 << 20).bind(address(place));
      channel.configureBlocking(false);
    }

    void drain() {
      try {
        while (channel.receive(packet.clear()) != null) {
          messages += packet.getChar(MoldPacket.COUNT_AT);
          next = packet.getLong(MoldPacket.NUMBER_AT) + packet.getChar(MoldPacket.COUNT_AT);
          longestBytes = Math.max(longestBytes, packet.position());
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** The symbols are dealt to the feeds in turn. */
  StandIns(Scenario scenario, int count) throws IOException {
    List<String> all = scenario.symbols();
    for (int feed = 0; feed < count; feed++) {
      List<String> own =
          IntStream.iterate(feed, i -> i < all.size(), i -> i + count).mapToObj(all::get).toList();
      settings.add(new FeedSettings(ZoneOffset.UTC, own, List.of(), access(), access()));
      feeds.add(
          new MoldFeed(
              scenario,
              scenario.exchange(true, Settings.DEFAULTS, List.of()),
              settings.get(feed),
              new MoldFeed.Cores(new BitSet(), new BitSet()),
              failures::add));
    }
  }

  static InetSocketAddress address(Datagrams.Place place) {
    return new InetSocketAddress(place.address(), place.port());
  }

  /** Opens the market so long from now. */
  Timeline open(long inNs) {
    Timeline timeline = new Timeline(System.nanoTime() + inNs);
    feeds.forEach(feed -> feed.open(0, timeline));
    return timeline;
  }

  @Override
  public void close() {
    CloseHelper.quietCloseAll(feeds);
    receivers.forEach(receiver -> CloseHelper.quietClose(receiver.channel));
    CloseHelper.quietClose(ports);
  }

  private FeedSettings.Access access() throws IOException {
    List<Datagrams.Place> lines = List.of(place(), place());
    for (Datagrams.Place line : lines) {
      receivers.add(new Receiver(line));
    }
    return new FeedSettings.Access(lines, "", List.of(place()));
  }

  private Datagrams.Place place() throws IOException {
    return new Datagrams.Place("127.0.0.1", ports.take());
  }
}
