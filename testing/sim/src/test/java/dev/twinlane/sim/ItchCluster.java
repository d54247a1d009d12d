package dev.twinlane.sim;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static dev.twinlane.fakes.World.SECOND_NS;

import dev.twinlane.api.Strategy;
import dev.twinlane.exchange.ExchangeConfig;
import dev.twinlane.exchange.ExchangeControl;
import dev.twinlane.fakes.World;
import dev.twinlane.feed.FeedSettings;
import dev.twinlane.feed.book.ItchDecoder;
import dev.twinlane.feed.book.ItchWriter;
import dev.twinlane.feed.mold.MoldPacket;
import dev.twinlane.feed.mold.RecentMessages;
import dev.twinlane.gateway.Passwords;
import dev.twinlane.io.Agent;
import dev.twinlane.io.Datagrams;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Site;
import dev.twinlane.market.MarketConfig;
import dev.twinlane.node.Nodes;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Settings;
import dev.twinlane.wire.Topology;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * One lane that South leads, with its witness and workers, on an ITCH feed that a test writes. One
 * strategy follows all symbols.
 */
final class ItchCluster {
  private static final Datagrams.Place LINE = new Datagrams.Place("233.252.0.1", 1);
  private static final Datagrams.Place SERVER = new Datagrams.Place("192.0.2.1", 2);
  private static final Datagrams.Place ASKERS = new Datagrams.Place("0.0.0.0", 0);
  private static final int MESSAGES_A_MILLISECOND = 200;

  final World world = new World(1);
  final List<String> symbols;

  /** Whether the line carries packets, and whether the re-request server answers. */
  boolean sends = true;

  boolean repeats = true;

  private final Operator operator;
  private final Queue<Consumer<ItchWriter>> unwritten = new ArrayDeque<>();

  ItchCluster(int symbolCount, boolean withDepth, Supplier<Strategy> code) {
    symbols = IntStream.range(0, symbolCount).mapToObj(number -> "S" + number).toList();
    Settings settings = Settings.DEFAULTS.withFailureTimeoutMs(100);
    Topology topology = new Topology(7, 1, List.of(Site.SOUTH), settings).withFeed();
    Setting setting = Setting.northTrades(1);
    setting.subscribed = symbolCount;
    setting.extraStateBytes = 1024 * symbolCount;
    // Only this one of the setting's strategies has room for the depth of all symbols.
    Deployment deployment = setting.plan().deployments().get(2).withNumber(0);
    ExchangeConfig exchange =
        ExchangeConfig.of(
                1,
                MarketConfig.steady(symbolCount, 1),
                3600 * SECOND_NS,
                0,
                0,
                settings,
                List.of(deployment.name()))
            .withDays(9, 3600 * SECOND_NS);
    UncheckedCluster.start(world, new Plan(topology, List.of(deployment), exchange, 0, null), code);
    FeedSettings.Access access = new FeedSettings.Access(List.of(LINE), "eth0", List.of(SERVER));
    FeedSettings feed =
        new FeedSettings(ZoneOffset.UTC, symbols, withDepth ? symbols : List.of(), access, access);
    for (Site site : Site.values()) {
      world.start(
          topology.feedEndpoint(site),
          env -> Nodes.feedHandler(env, topology, site, 0, feed, Passwords.NONE));
    }
    // On a node that no story stops or cuts off.
    world.start("north.worker2/0", Publisher::new);
    operator = Operator.start(world, List.of("south.log/0", "north.worker1/0"));
    operator.deploy(deployment, Strategies.jar(), () -> {});
    runMs(2000);
  }

  /** Has the feed send a message in its turn. */
  void publish(Consumer<ItchWriter> message) {
    unwritten.add(message);
  }

  /** Runs until all is published, and so much longer. */
  void runMs(long ms) {
    while (!unwritten.isEmpty()) {
      world.runFor(MILLISECOND_NS);
    }
    world.runFor(ms * MILLISECOND_NS);
  }

  void ask(ExchangeControl request) {
    operator.askExchange(request, status -> {});
    runMs(50);
  }

  private final class Publisher implements Agent {
    private final Environment environment;
    private final Datagrams socket;
    private final ItchWriter writer = new ItchWriter();
    private final RecentMessages messages =
        new RecentMessages(Integer.highestOneBit(64 * symbols.size() + 4096));
    private long turnAtNs;
    private long heartbeatAtNs;

    Publisher(Environment environment) throws IOException {
      this.environment = environment;
      socket = environment.openDatagrams(SERVER, "", this::onRequest);
    }

    @Override
    public long poll(long nowNs) {
      if (nowNs >= turnAtNs) {
        turnAtNs = nowNs + MILLISECOND_NS;
        long next = messages.next();
        writer.timeNs = environment.wallClockNs() % ItchDecoder.DAY_NS;
        for (int i = 0; i < MESSAGES_A_MILLISECOND && !unwritten.isEmpty(); i++) {
          writer.timeNs++;
          unwritten.remove().accept(writer);
        }
        writer.drainTo(messages::add);
        while (sends && (next < messages.next() || nowNs >= heartbeatAtNs)) {
          heartbeatAtNs = nowNs + 100 * MILLISECOND_NS;
          next += send(LINE, next, Integer.MAX_VALUE);
        }
      }
      return turnAtNs;
    }

    private void onRequest(DirectBuffer request, int offset, int length) {
      if (repeats && length == MoldPacket.HEADER_BYTES) {
        send(
            ASKERS,
            request.getLong(offset + MoldPacket.NUMBER_AT, ByteOrder.BIG_ENDIAN),
            request.getChar(offset + MoldPacket.COUNT_AT, ByteOrder.BIG_ENDIAN));
      }
    }

    private int send(Datagrams.Place to, long from, int most) {
      ByteBuffer packet = MoldPacket.start(ByteBuffer.allocate(1400), "MONDAY    ", from, 0);
      int count = messages.copy(packet, from, most);
      packet.putShort(MoldPacket.COUNT_AT, (short) count);
      socket.send(to, new UnsafeBuffer(packet), 0, packet.position());
      return count;
    }
  }
}
