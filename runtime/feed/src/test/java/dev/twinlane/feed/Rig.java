package dev.twinlane.feed;

import dev.twinlane.fakes.FakeEndpoint;
import dev.twinlane.fakes.FakeStreams;
import dev.twinlane.fakes.World;
import dev.twinlane.feed.book.ItchDecoder;
import dev.twinlane.feed.book.ItchWriter;
import dev.twinlane.feed.mold.MoldPacket;
import dev.twinlane.feed.mold.RecentMessages;
import dev.twinlane.io.Agent;
import dev.twinlane.io.Datagrams;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Link;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Lineage;
import dev.twinlane.wire.Sequences;
import dev.twinlane.wire.Settings;
import dev.twinlane.wire.StreamMessage;
import dev.twinlane.wire.StreamService;
import dev.twinlane.wire.Topology;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Two handlers in a fake world, each with a lane, and a feed and a venue that a test directs. */
final class Rig {
  static final long MS = World.MILLISECOND_NS;
  static final Topology TOPOLOGY =
      new Topology(7, 1, List.of(Site.SOUTH), Settings.DEFAULTS).withFeed();
  static final Datagrams.Place A = new Datagrams.Place("233.252.0.1", 1);
  static final Datagrams.Place B = new Datagrams.Place("233.252.0.2", 1);
  static final Datagrams.Place SERVER = new Datagrams.Place("192.0.2.1", 2);
  static final FeedSettings.Access ACCESS =
      new FeedSettings.Access(List.of(A, B), "eth0", List.of(SERVER));
  static final int MOST_ORDERS = 1000;
  private static final Datagrams.Place ASKERS = new Datagrams.Place("0.0.0.0", 0);

  final World world;
  final OrderFlow flow;
  final Glimpse glimpse = new Glimpse(this);
  String session = "MONDAY    ";
  RecentMessages messages = new RecentMessages(1 << 17);
  List<Datagrams.Place> lines = ACCESS.lines();
  boolean repeats = true;
  int perStep;
  long lineBLateNs;

  /** Hears the time of each step, and may write its messages. */
  LongConsumer onStep = nowNs -> {};

  long answerAfterNs;

  /** The re-request server answers no more often. */
  long answerEveryNs;

  long stepNs = 2 * MS;
  long timeErrorNs;
  private final Map<Site, FakeEndpoint<FeedHandler>> handlers = new TreeMap<>();
  private final Map<Site, FakeEndpoint<Lane>> lanes = new TreeMap<>();
  private final List<StreamMessage.Hours> days = new ArrayList<>();
  private final Venue venue;

  Rig(long seed) {
    this(seed, 4);
  }

  Rig(long seed, int perStep) {
    this(seed, perStep, false, MOST_ORDERS);
  }

  Rig(long seed, int perStep, boolean withGlimpse, int mostOrders) {
    this.perStep = perStep;
    world = new World(seed);
    flow = new OrderFlow(seed, List.of("AAA", "OTHER", "BBB"), 60);
    FeedSettings.Access access =
        withGlimpse
            ? new FeedSettings.Access(ACCESS.lines(), "eth0", List.of(SERVER), Glimpse.SETTINGS)
            : ACCESS;
    FeedSettings settings =
        new FeedSettings(ZoneOffset.UTC, List.of("AAA", "BBB"), List.of("AAA"), access, access);
    FeedHandler.Sizes sizes = new FeedHandler.Sizes(2048, mostOrders);
    FakeEndpoint<Venue> exchange = world.start(Names.EXCHANGE, Venue::new);
    for (Site site : Site.values()) {
      String endpoint = TOPOLOGY.feedEndpoint(site);
      handlers.put(
          site,
          world.start(
              endpoint,
              own -> new FeedHandler(own, TOPOLOGY, site, 0, settings, Glimpse.PASSWORD, sizes)));
      // On a node of its own, so that it outlives its handler.
      lanes.put(
          site,
          world.start(
              Names.endpoint(Names.logNode(site, 2), 0), own -> new Lane(own, List.of(endpoint))));
    }
    world.runFor(MS);
    venue = exchange.agent();
    run(200);
  }

  Lane lane(Site site) {
    return Objects.requireNonNull(lanes.get(site)).agent();
  }

  /** Has a site's lane go on at the other site's handler. */
  void moveLead(Site site) {
    Objects.requireNonNull(lanes.get(site))
        .call(lane -> lane.moveTo(TOPOLOGY.feedEndpoint(site.other())));
  }

  /** Has a site's lane ask for the present quotes. */
  void askQuotes(Site site, long afterNs) {
    Objects.requireNonNull(lanes.get(site))
        .call(
            lane ->
                StreamMessage.CODEC.send(lane.dialer.link(), new StreamMessage.AskQuotes(afterNs)));
  }

  /** Starts a lane whose lead keeps changing sites. */
  Lane startRoamingLane() {
    List<String> both = Stream.of(Site.values()).map(TOPOLOGY::feedEndpoint).toList();
    FakeEndpoint<Lane> lane =
        world.start(Names.endpoint(Names.logNode(Site.NORTH, 3), 0), own -> new Lane(own, both));
    run(1);
    return lane.agent();
  }

  FeedControl.Status status(Site site) {
    return Objects.requireNonNull(handlers.get(site)).agent().status();
  }

  void run(long ms) {
    world.runFor(ms * MS);
  }

  long timeNs() {
    return venue.environment.wallClockNs();
  }

  /** Moves every wall clock on. */
  void skip(Duration time) {
    world.nodes().forEach(node -> node.jumpWallClock(time.toMillis()));
    run(100);
  }

  /** Has one log node's line A bring a trade of another session every 10 ms. */
  void startOtherFeed(String node) {
    world.network().cut(Names.WITNESS, node.equals("north.log") ? "south.log" : "north.log");
    world.start(
        Names.WITNESS,
        own -> {
          Datagrams socket =
              own.openDatagrams(
                  new Datagrams.Place("192.0.2.9", 9), "", (buffer, at, length) -> {});
          AtomicLong number = new AtomicLong();
          long startNs = own.nowNs();
          return (Agent)
              nowNs -> {
                if (nowNs >= startNs + number.get() * 10 * MS) {
                  ItchWriter writer = new ItchWriter();
                  writer.timeNs = own.wallClockNs() % ItchDecoder.DAY_NS;
                  ByteBuffer packet =
                      MoldPacket.start(
                              ByteBuffer.allocate(100), "OTHER     ", number.incrementAndGet(), 1)
                          .put(writer.hiddenTrade(1, "BBB", 100).bytes());
                  socket.send(A, new UnsafeBuffer(packet), 0, packet.position());
                }
                return startNs + number.get() * 10 * MS;
              };
        });
  }

  void setVenueBack(long byNs) {
    venue.calendar.behindNs = byNs;
  }

  void open() {
    open(Map.of());
  }

  void open(Map<Integer, Lineage.Split> splits) {
    days.add(new StreamMessage.Hours(days.size() + 1, timeNs(), StreamMessage.Hours.OPEN, splits));
  }

  void close() {
    StreamMessage.Hours today = days.remove(days.size() - 1);
    days.add(new StreamMessage.Hours(today.day(), today.openNs(), timeNs()));
    run(200);
  }

  /** Sends a packet with no message on line A. */
  void sendHeader(String ofSession, long number, int count) {
    venue.send(
        A,
        MoldPacket.start(ByteBuffer.allocate(MoldPacket.HEADER_BYTES), ofSession, number, count));
  }

  private final class Venue implements Agent {
    private final Environment environment;
    private final Datagrams socket;
    private final Calendar calendar;
    private long stepAtNs;
    private long answerAtNs;

    Venue(Environment environment) throws IOException {
      this.environment = environment;
      socket = environment.openDatagrams(SERVER, "", this::onRequest);
      calendar = new Calendar(environment, days);
      FakeStreams.listen(environment, Glimpse.PORT, glimpse);
    }

    @Override
    public long poll(long nowNs) {
      if (nowNs >= stepAtNs) {
        stepAtNs = nowNs + stepNs;
        long first = messages.next();
        flow.writer.timeNs = (environment.wallClockNs() + timeErrorNs) % ItchDecoder.DAY_NS;
        for (int i = 0; i < perStep; i++) {
          flow.writeOne();
        }
        onStep.accept(environment.wallClockNs() + timeErrorNs);
        flow.writer.drainTo(messages::add);
        lines.forEach(
            line -> sendAfter(line.equals(B) ? lineBLateNs : 0, line, packet(first, 100)));
      }
      return Math.min(stepAtNs, calendar.poll(nowNs));
    }

    private void onRequest(DirectBuffer buffer, int offset, int length) {
      if (repeats && length == MoldPacket.HEADER_BYTES && environment.nowNs() >= answerAtNs) {
        answerAtNs = environment.nowNs() + answerEveryNs;
        sendAfter(
            answerAfterNs,
            ASKERS,
            packet(
                buffer.getLong(offset + MoldPacket.NUMBER_AT, ByteOrder.BIG_ENDIAN),
                buffer.getChar(offset + MoldPacket.COUNT_AT, ByteOrder.BIG_ENDIAN)));
      }
    }

    private ByteBuffer packet(long from, int most) {
      ByteBuffer packet = MoldPacket.start(ByteBuffer.allocate(1400), session, from, 0);
      return packet.putShort(MoldPacket.COUNT_AT, (short) messages.copy(packet, from, most));
    }

    private void sendAfter(long delayNs, Datagrams.Place to, ByteBuffer packet) {
      if (delayNs == 0) {
        send(to, packet);
      } else {
        world.after(delayNs, () -> send(to, packet));
      }
    }

    private void send(Datagrams.Place to, ByteBuffer packet) {
      socket.send(to, new UnsafeBuffer(packet), 0, packet.position());
    }
  }

  static final class Calendar extends StreamService {
    private long behindNs;
    private final Environment environment;
    private final List<StreamMessage.Hours> days;

    Calendar(Environment environment, List<StreamMessage.Hours> days) {
      super(Settings.DEFAULTS);
      this.environment = environment;
      this.days = days;
      environment.network().listen(StreamMessage.FEED, any -> true, this);
    }

    @Override
    protected long published() {
      return days.isEmpty() ? 0 : endOf(days.size());
    }

    @Override
    protected boolean isCurrent() {
      return true;
    }

    @Override
    protected StreamMessage.Heartbeat heartbeat() {
      return new StreamMessage.Heartbeat(
          new StreamMessage.Source(1),
          StreamMessage.Life.UNKNOWN,
          environment.wallClockNs() - behindNs,
          published(),
          false);
    }

    @Override
    protected long endOf(int day) {
      return Sequences.first(day) + 1;
    }

    @Override
    protected long send(Link link, long sequence) {
      throw new AssertionError("a handler subscribes to nothing");
    }

    @Override
    protected void onOther(Link link, StreamMessage message) {
      StreamMessage.CODEC.send(link, days.get(((StreamMessage.AskHours) message).day() - 1));
    }
  }
}
