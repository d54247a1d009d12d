package dev.twinlane.sim;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.twinlane.adapter.example.ExampleFeed;
import dev.twinlane.api.TickKind;
import dev.twinlane.fakes.FakeStreams;
import dev.twinlane.fakes.World;
import dev.twinlane.feed.own.OwnFeedHandler;
import dev.twinlane.feed.own.OwnFeedSettings;
import dev.twinlane.io.Agent;
import dev.twinlane.io.ByteStream;
import dev.twinlane.io.Datagrams;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.NamedFeed;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Publishes a {@link TrueFeed} in the form that {@link ExampleFeed} reads. Over TCP each connection
 * has its own numbers, so the two sites share none.
 */
final class TextVendor implements Agent, ByteStream.Handler {
  private static final int PORT = 9000;
  private static final long TURN_NS = 2 * MILLISECOND_NS;
  private static final long HEARTBEAT_NS = 200 * MILLISECOND_NS;

  /** How a site gets the feed. */
  enum Way implements FeedsCluster.Kind {
    TCP,
    ONE_CONNECTION,
    TWO_LINES;

    @Override
    public NamedFeed.Kind kind() {
      return NamedFeed.Kind.OWN;
    }

    @Override
    public void startSource(World world, TrueFeed feed, int number) {
      world.start(host(number), env -> new TextVendor(env, feed, number, this));
    }

    @Override
    public Agent handler(Environment env, FeedsCluster cluster, Site site, int number) {
      return handler(env, cluster, site, number, HEARTBEAT_NS);
    }

    /** Returns this way for handlers that let the source say nothing for so long. */
    FeedsCluster.Kind allowingSilence(long silenceNs) {
      return new FeedsCluster.Kind() {
        @Override
        public NamedFeed.Kind kind() {
          return Way.this.kind();
        }

        @Override
        public void startSource(World world, TrueFeed feed, int number) {
          Way.this.startSource(world, feed, number);
        }

        @Override
        public Agent handler(Environment env, FeedsCluster cluster, Site site, int number) {
          return Way.this.handler(env, cluster, site, number, silenceNs);
        }
      };
    }

    private Agent handler(
        Environment env, FeedsCluster cluster, Site site, int number, long heartbeatNs) {
      TrueFeed feed = cluster.feeds.get(number - 1);
      var access =
          this == TWO_LINES
              ? new OwnFeedSettings.Access(List.of(), lines(number), "eth0")
              : new OwnFeedSettings.Access(
                  List.of(new OwnFeedSettings.Server(host(number), PORT)), List.of(), "");
      var settings =
          new OwnFeedSettings(
              "example-feed",
              "",
              this == TWO_LINES ? Map.of() : Map.of("user", site.label()),
              feed.tickers().stream().map(Instrument::named).toList(),
              heartbeatNs,
              this == ONE_CONNECTION,
              false,
              "",
              access,
              access);
      return new OwnFeedHandler(
          env, cluster.topologyAt(site), site, cluster.numberAt(site, number), settings);
    }
  }

  private static final class Session {
    final StringBuilder unsent = new StringBuilder();
    long number = 1;
    String subscription = "";
  }

  private final Environment environment;
  private final TrueFeed feed;
  private final Way way;
  private final List<Datagrams.Place> lines;
  private final Datagrams socket;
  private final Session broadcast = new Session();
  private final Map<ByteStream, Session> sessions = new LinkedHashMap<>();
  private long turnAtNs;
  private long heartbeatAtNs;

  private TextVendor(Environment environment, TrueFeed feed, int number, Way way)
      throws IOException {
    this.environment = environment;
    this.feed = feed;
    this.way = way;
    lines = lines(number);
    socket =
        environment.openDatagrams(
            new Datagrams.Place("192.0.2.9", number), "", (buffer, offset, length) -> {});
    FakeStreams.listen(environment, PORT, this);
  }

  private static String host(int number) {
    return Names.endpoint(FeedsCluster.SOURCES, number);
  }

  private static List<Datagrams.Place> lines(int number) {
    return List.of(
        new Datagrams.Place("233.252.0.1", number), new Datagrams.Place("233.252.0.2", number));
  }

  @Override
  public long poll(long nowNs) {
    if (nowNs < turnAtNs) {
      return turnAtNs;
    }
    turnAtNs = nowNs + TURN_NS;
    List<Session> all = way == Way.TWO_LINES ? List.of(broadcast) : List.copyOf(sessions.values());
    if (feed.busy) {
      TrueFeed.Event event = feed.next();
      feed.timesNs.add(timeNs());
      all.forEach(session -> session.number += feed.skips ? 1 : 0);
      feed.skips = false;
      all.forEach(session -> write(session, event));
    } else if (feed.heartbeats && nowNs >= heartbeatAtNs) {
      heartbeatAtNs = nowNs + HEARTBEAT_NS;
      all.forEach(session -> session.unsent.append(session.number + " H " + timeNs() + "\n"));
    }
    UnsafeBuffer datagram = take(broadcast);
    if (feed.heard && datagram.capacity() > 0) {
      lines.forEach(line -> socket.send(line, datagram, 0, datagram.capacity()));
    }
    sessions.forEach(
        (stream, session) -> {
          boolean muted = feed.muted != null && session.subscription.contains(feed.muted.label());
          if (feed.heard && !muted && !session.unsent.isEmpty()) {
            UnsafeBuffer bytes = take(session);
            stream.write(bytes, 0, bytes.capacity());
          }
        });
    return turnAtNs;
  }

  private long timeNs() {
    return environment.wallClockNs() - feed.lateNs;
  }

  private static UnsafeBuffer take(Session session) {
    byte[] bytes = session.unsent.toString().getBytes(US_ASCII);
    session.unsent.setLength(0);
    return new UnsafeBuffer(bytes);
  }

  private void write(Session session, TrueFeed.Event event) {
    session.unsent.append(
        String.join(
            " ",
            Long.toString(session.number++),
            event.kind().name().substring(0, 1),
            TrueFeed.ticker(event.symbol()),
            BigDecimal.valueOf(event.price(), 4).toPlainString(),
            Integer.toString(event.serial()),
            timeNs() + "\n"));
  }

  @Override
  public void onOpen(ByteStream stream) {}

  /** Any line is a subscription. One that is allowed one connection ends the other. */
  @Override
  public void onBytes(ByteStream stream, DirectBuffer buffer, int offset, int length) {
    if (buffer.getByte(offset + length - 1) != '\n') {
      return;
    } else if (way == Way.ONE_CONNECTION) {
      sessions.keySet().stream().filter(other -> !other.equals(stream)).forEach(ByteStream::close);
      sessions.keySet().retainAll(List.of(stream));
    }
    Session session = sessions.computeIfAbsent(stream, any -> new Session());
    session.subscription = buffer.getStringWithoutLengthAscii(offset, length);
    for (int symbol : feed.symbols) {
      for (TickKind side : List.of(TickKind.BID, TickKind.ASK)) {
        int serial = feed.quoteAfter(feed.events.size(), symbol, side);
        if (serial > 0) {
          write(session, feed.events.get(serial - 1));
        }
      }
    }
  }

  @Override
  public void onClose(ByteStream stream, String reason) {
    sessions.remove(stream);
  }
}
