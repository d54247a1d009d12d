package dev.twinlane.lab.feed;

import dev.twinlane.feed.FeedControl;
import dev.twinlane.feed.FeedHandler;
import dev.twinlane.feed.FeedSettings;
import dev.twinlane.feed.FeedWarmup;
import dev.twinlane.host.Address;
import dev.twinlane.host.Affinity;
import dev.twinlane.host.Certificates;
import dev.twinlane.host.Console;
import dev.twinlane.host.Host;
import dev.twinlane.host.HostConfig;
import dev.twinlane.host.HostEnvironment;
import dev.twinlane.host.Identity;
import dev.twinlane.host.ReadOnlyDisk;
import dev.twinlane.io.Agent;
import dev.twinlane.io.Codec;
import dev.twinlane.io.Datagrams;
import dev.twinlane.io.Dialer;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.lab.rig.Ports;
import dev.twinlane.wire.Sequences;
import dev.twinlane.wire.Settings;
import dev.twinlane.wire.StreamMessage;
import dev.twinlane.wire.StreamService;
import dev.twinlane.wire.Ticks;
import dev.twinlane.wire.Topology;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SynchronizedHistogram;
import org.agrona.DirectBuffer;
import org.agrona.IoUtil;

/** A real feed handler on a core of its own, and a lane that only times all its ticks. */
final class HandlerSite implements LinkHandler {
  static final Topology TOPOLOGY =
      new Topology(7, 1, List.of(Site.NORTH), Settings.DEFAULTS).withFeed();

  final List<Datagrams.Place> lines;
  volatile long lastTickNs;
  private final Running<FeedHandler> handler;
  private volatile Histogram waitsUs = new Histogram(2);
  private volatile long clockAheadNs = Long.MAX_VALUE;

  private record Running<A>(Host host, A agent) {
    <T> T ask(Supplier<T> question) {
      return CompletableFuture.supplyAsync(question, host::execute).join();
    }
  }

  /** What the sites share: certificates, addresses, and a venue whose one day is open. */
  static final class Cluster implements AutoCloseable {
    private final Path directory = Files.createTempDirectory("handlers");
    private final Map<String, Address> addresses = new ConcurrentHashMap<>();
    private final Console console = new Console(System.err);
    private final Ports ports;

    Cluster(Ports ports, long openNs) throws IOException {
      this.ports = ports;
      Certificates.generate(
          directory, TOPOLOGY.clusterId(), List.of("north.log", "south.log", Names.EXCHANGE));
      start(Names.EXCHANGE, own -> new OpenVenue(own, openNs));
    }

    @Override
    public void close() {
      IoUtil.delete(directory.toFile(), true);
    }

    private <A extends Agent> Running<A> start(String endpoint, Function<Environment, A> maker)
        throws IOException {
      Address address = Address.loopback(ports.take());
      addresses.put(endpoint, address);
      Identity identity = new Identity(directory, TOPOLOGY.clusterId(), Names.nodeOf(endpoint));
      ReadOnlyDisk disk = new ReadOnlyDisk(directory);
      HostEnvironment.Disks disks = new HostEnvironment.Disks(disk, disk, disk, "here");
      CompletableFuture<A> agent = new CompletableFuture<>();
      Host host =
          Host.start(
              new HostConfig(
                  endpoint,
                  identity,
                  address,
                  addresses::get,
                  false,
                  alarm -> {},
                  failure -> {
                    failure.printStackTrace();
                    Runtime.getRuntime().halt(1);
                  }),
              own -> {
                agent.complete(maker.apply(new HostEnvironment(own, endpoint, disks, console)));
                return agent.join();
              });
      return new Running<>(host, agent.join());
    }
  }

  HandlerSite(Cluster cluster, Site site, FeedSettings settings, int core)
      throws IOException, InterruptedException {
    lines = settings.at(site).lines();
    String endpoint = TOPOLOGY.feedEndpoint(site);
    handler =
        cluster.start(
            endpoint,
            own -> {
              FeedWarmup.run(own, settings);
              FeedHandler made = new FeedHandler(own, TOPOLOGY, site, settings);
              BitSet only = new BitSet();
              only.set(core);
              Affinity.confineThisThread(only);
              return made;
            });
    cluster.start(
        Names.endpoint(Names.nodeOf(endpoint), 0),
        own -> new Dialer(own, endpoint, StreamMessage.FEED, this));
    while (!status().marketOpen()) {
      TimeUnit.MILLISECONDS.sleep(10);
    }
  }

  FeedControl.Status status() {
    return handler.ask(handler.agent::status);
  }

  long cpuNs() {
    return handler.ask(ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime);
  }

  /** Starts to time ticks, by a clock that is so far ahead of their times. */
  Histogram timeTicks(long aheadNs) {
    clockAheadNs = aheadNs;
    waitsUs = new SynchronizedHistogram(2);
    return waitsUs;
  }

  @Override
  public void onOpen(Link link) {
    StreamMessage.CODEC.send(link, new StreamMessage.Subscribe(Sequences.first(1), Long.MAX_VALUE));
  }

  @Override
  public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
    if (Codec.tag(buffer, offset) == Ticks.TAG) {
      int count = Ticks.count(length);
      long dueNs = Ticks.timeNs(buffer, offset, count / 2) + clockAheadNs;
      waitsUs.recordValueWithCount(Math.max(0, System.nanoTime() - dueNs) / 1000, count);
      lastTickNs = Ticks.timeNs(buffer, offset, count - 1);
    }
  }

  @Override
  public void onClose(Link link) {}

  private static final class OpenVenue extends StreamService {
    private final Environment environment;
    private final long openNs;

    OpenVenue(Environment environment, long openNs) {
      super(Settings.DEFAULTS);
      this.environment = environment;
      this.openNs = openNs;
      environment.network().listen(StreamMessage.FEED, any -> true, this);
    }

    @Override
    protected long published() {
      return endOf(1);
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
          environment.wallClockNs(),
          published(),
          false);
    }

    @Override
    protected long endOf(int day) {
      return Sequences.first(day) + 1;
    }

    @Override
    protected long send(Link link, long sequence) {
      return sequence;
    }

    @Override
    protected void onOther(Link link, StreamMessage message) {
      StreamMessage.CODEC.send(link, new StreamMessage.Hours(1, openNs, StreamMessage.Hours.OPEN));
    }
  }
}
