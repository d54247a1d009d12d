package dev.twinlane.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.paritytrading.nassau.moldudp64.MoldUDP64DefaultMessageStore;
import com.paritytrading.nassau.moldudp64.MoldUDP64DownstreamPacket;
import com.paritytrading.nassau.moldudp64.MoldUDP64RequestServer;
import com.paritytrading.nassau.moldudp64.MoldUDP64Server;
import dev.twinlane.api.TickKind;
import dev.twinlane.feed.book.ItchDecoder;
import dev.twinlane.feed.book.ItchWriter;
import dev.twinlane.host.Address;
import dev.twinlane.host.Certificates;
import dev.twinlane.host.Console;
import dev.twinlane.host.Host;
import dev.twinlane.host.HostConfig;
import dev.twinlane.host.HostEnvironment;
import dev.twinlane.host.Identity;
import dev.twinlane.host.ReadOnlyDisk;
import dev.twinlane.io.Agent;
import dev.twinlane.io.Datagrams;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.wire.StreamMessage;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A handler on real sockets, against Nassau's servers. Each line loses packets, and both some. */
class NassauTest {
  private static final long PATIENCE_SECONDS = 30;
  private static final String HANDLER = Rig.TOPOLOGY.feedEndpoint(Site.NORTH);
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  @TempDir Path directory;
  private final Map<String, Address> addresses = new ConcurrentHashMap<>();
  private final Console console =
      new Console(new PrintStream(OutputStream.nullOutputStream(), false, StandardCharsets.UTF_8));

  private record Running<A extends Agent>(Host host, A agent) implements AutoCloseable {
    <T> T ask(Function<A, T> question) throws Exception {
      return CompletableFuture.supplyAsync(() -> question.apply(agent), host::execute)
          .get(PATIENCE_SECONDS, TimeUnit.SECONDS);
    }

    @Override
    public void close() {
      host.close();
    }
  }

  @Test
  void everyMessageArrivesOnceAndInOrder() throws Exception {
    ItchWriter writer = new ItchWriter();
    IntStream.rangeClosed(1, 3000).forEach(size -> writer.hiddenTrade(size, "AAPL", 100));

    assertThat(play(writer.bytes()))
        .extracting(tick -> (int) tick.size())
        .isEqualTo(IntStream.rangeClosed(1, 3000).boxed().toList());
  }

  @Test
  void nasdaqsSampleEndsWithItsKnownBook() throws Exception {
    Path file =
        Path.of(
            System.getenv().getOrDefault("TWINLANE_MARKET_DATA", ""),
            "nasdaq-aapl-2020-01-30.itch50");
    assumeTrue(Files.exists(file), "the recording is not present");

    Map<TickKind, List<Long>> last = new TreeMap<>();
    List<Lane.Tick> ticks = play(Files.readAllBytes(file));
    ticks.forEach(tick -> last.put(tick.kind(), List.of(tick.price(), tick.size())));

    assertThat(ticks).filteredOn(tick -> tick.kind() == TickKind.TRADE).hasSize(849 + 240);
    assertThat(last.get(TickKind.BID)).containsExactly(3_201_400L, 25L);
    assertThat(last.get(TickKind.ASK)).containsExactly(3_203_000L, 100L);
  }

  @SuppressWarnings("try")
  private List<Lane.Tick> play(byte[] file) throws Exception {
    Certificates.generate(
        directory, Rig.TOPOLOGY.clusterId(), List.of("north.log", Names.EXCHANGE));
    long openNs =
        TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis()) - 2 * ItchDecoder.DAY_NS;
    List<StreamMessage.Hours> days =
        List.of(new StreamMessage.Hours(1, openNs, StreamMessage.Hours.OPEN));
    DatagramChannel door = DatagramChannel.open().bind(new InetSocketAddress(LOOPBACK, 0));
    door.configureBlocking(false);
    FeedSettings.Access access =
        new FeedSettings.Access(freePlaces(), "", List.of(place(door.socket())));
    FeedSettings settings =
        new FeedSettings(ZoneOffset.UTC, List.of("AAPL"), List.of(), access, access);
    try (console;
        var requests = new MoldUDP64RequestServer(door);
        var venue = start(Names.EXCHANGE, own -> new Rig.Calendar(own, days));
        var handler =
            start(
                HANDLER,
                own ->
                    new FeedHandler(
                        own,
                        Rig.TOPOLOGY,
                        Site.NORTH,
                        0,
                        settings,
                        "",
                        new FeedHandler.Sizes(1 << 14, FeedHandler.MOST_ORDERS)));
        var lane = start("north.log/0", own -> new Lane(own, List.of(HANDLER)))) {
      publish(ByteBuffer.wrap(file), access, requests, handler);
      await(() -> lane.ask(Lane::hasEcho));
      return lane.ask(reader -> List.copyOf(reader.ticks.values()));
    }
  }

  /** A handler gives no ticks from a feed whose times are not the present. */
  private static void stampNow(ByteBuffer message) {
    long timeNs = TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis()) % ItchDecoder.DAY_NS;
    message.putShort(5, (short) (timeNs >>> Integer.SIZE)).putInt(7, (int) timeNs);
  }

  private static void publish(
      ByteBuffer file,
      FeedSettings.Access access,
      MoldUDP64RequestServer requests,
      Running<FeedHandler> handler)
      throws Exception {
    // Its sockets are open once it has been polled, and only then can it hear of the open.
    await(() -> handler.ask(FeedHandler::status).marketOpen());
    MoldUDP64DefaultMessageStore store = new MoldUDP64DefaultMessageStore();
    MoldUDP64DownstreamPacket packet = new MoldUDP64DownstreamPacket();
    try (MoldUDP64Server a = line(access.lines().get(0));
        MoldUDP64Server b = line(access.lines().get(1));
        DatagramSocket stranger = new DatagramSocket(0, LOOPBACK)) {
      int next = 1;
      for (int packets = 0; file.hasRemaining(); packets++) {
        packet.clear();
        while (file.hasRemaining() && file.getChar(file.position()) <= packet.remaining()) {
          byte[] message = new byte[file.getChar()];
          file.get(message);
          stampNow(ByteBuffer.wrap(message));
          packet.put(ByteBuffer.wrap(message));
          store.put(ByteBuffer.wrap(message));
        }
        for (MoldUDP64Server line :
            List.of(List.<MoldUDP64Server>of(), List.of(a), List.of(b), List.of(a, b))
                .get(packets % 4)) {
          line.setNextSequenceNumber(next);
          line.send(packet);
        }
        next += packet.messageCount();
        stranger.send(new DatagramPacket(new byte[0], 0, LOOPBACK, access.lines().get(0).port()));
      }
      a.setNextSequenceNumber(next);
      int end = next;
      await(
          () -> {
            a.sendEndOfSession();
            requests.serve(store);
            return handler.ask(FeedHandler::status).nextMessage() == end;
          });
    }
  }

  private static void await(Callable<Boolean> condition) throws Exception {
    long limitNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(PATIENCE_SECONDS);
    while (!condition.call()) {
      assertThat(System.nanoTime()).as("the wait").isLessThan(limitNs);
      LockSupport.parkNanos(Rig.MS);
    }
  }

  private <A extends Agent> Running<A> start(String endpoint, Function<Environment, A> maker)
      throws Exception {
    try (ServerSocket free = new ServerSocket(0, 1, LOOPBACK)) {
      addresses.put(endpoint, Address.loopback(free.getLocalPort()));
    }
    CompletableFuture<A> agent = new CompletableFuture<>();
    Identity identity = new Identity(directory, Rig.TOPOLOGY.clusterId(), Names.nodeOf(endpoint));
    ReadOnlyDisk disk = new ReadOnlyDisk(directory);
    HostEnvironment.Disks disks = new HostEnvironment.Disks(disk, disk, disk, "here");
    Host host =
        Host.start(
            new HostConfig(
                endpoint,
                identity,
                addresses.get(endpoint),
                addresses::get,
                false,
                alarm -> {},
                agent::completeExceptionally),
            started -> {
              agent.complete(maker.apply(new HostEnvironment(started, endpoint, disks, console)));
              return agent.join();
            });
    return new Running<>(host, agent.get(PATIENCE_SECONDS, TimeUnit.SECONDS));
  }

  private static MoldUDP64Server line(Datagrams.Place to) throws IOException {
    return new MoldUDP64Server(
        DatagramChannel.open().connect(new InetSocketAddress(LOOPBACK, to.port())), "TEST");
  }

  private static List<Datagrams.Place> freePlaces() throws IOException {
    try (DatagramSocket a = new DatagramSocket(0, LOOPBACK);
        DatagramSocket b = new DatagramSocket(0, LOOPBACK)) {
      return List.of(place(a), place(b));
    }
  }

  private static Datagrams.Place place(DatagramSocket socket) {
    return new Datagrams.Place("127.0.0.1", socket.getLocalPort());
  }
}
