package dev.twinlane.lab.feed;

import dev.twinlane.feed.FeedSettings;
import dev.twinlane.feed.mold.MoldPacket;
import dev.twinlane.host.Affinity;
import dev.twinlane.io.Datagrams;
import dev.twinlane.io.Site;
import dev.twinlane.lab.faults.Timeline;
import dev.twinlane.lab.rig.Ports;
import dev.twinlane.lab.scenario.Scenario;
import dev.twinlane.market.Market;
import dev.twinlane.server.NodeJvm;
import dev.twinlane.wire.Settings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;

/**
 * Times a feed handler with its sockets, under a log node's JVM options: first at a steady rate,
 * and then as fast as it takes packets without losing any. It takes the resting orders, the deep
 * ratio and the steady rate of messages. The other site runs too if there are eight cores.
 */
public final class HandlerBenchmark {
  private static final long SECOND_NS = 1_000_000_000;
  private static final int MESSAGES = 30_000_000;
  private static final int RING_BYTES = 1600 << 20;

  /** A socket's buffer holds so many packets, even if Linux grants only 4 MB. */
  private static final int WINDOW = 1024;

  private static final int MOST_WAITS = 20_000;
  private static final int CORES_FOR_TWO_SITES = 8;

  private final PacketRing ring = new PacketRing(RING_BYTES);

  /** The messages' time at which the ring's due times are 0. They must not be in the future. */
  private final long originNs = (System.currentTimeMillis() - 200_000) * 1_000_000;

  private final List<HandlerSite> sites = new ArrayList<>();
  private final long firstOfDay;

  private HandlerBenchmark(Scenario scenario) {
    Market ticks = scenario.exchange(true, Settings.DEFAULTS, List.of()).loadMarket();
    BitSet all = new BitSet();
    all.set(0, ticks.symbolCount());
    BookPlan plan = new BookPlan(ticks, scenario.durationNs(), scenario.venue().books().orders());
    ItchMarket market =
        new ItchMarket(ticks, plan, all, scenario.venue().books().deepRatio(), 1, ring);
    long dueNs = 0;
    while (market.fillBooks(originNs + dueNs, dueNs)) {
      dueNs += ItchMarket.TURN_NS;
    }
    firstOfDay = ring.count();
    for (boolean more = true; more; ) {
      more = market.tell(scenario.durationNs(), originNs + dueNs, new Timeline(dueNs));
    }
  }

  public static void main(String[] args) throws Exception {
    if (!Boolean.getBoolean("twinlane.offHeap")) {
      ProcessBuilder node =
          NodeJvm.process(HandlerSite.TOPOLOGY, "north.log", HandlerBenchmark.class, List.of(args));
      System.exit(node.inheritIO().start().waitFor());
    }
    double rate = Double.parseDouble(args[2]);
    String text =
        """
        seed = %d
        duration = "%.0fms"
        [exchange]
        feed = "moldudp64"
        [market]
        symbols = 8000
        book_orders = %s
        deep_ratio = %s
        rates = [{ from = "0s", ticks_per_second = %.0f, orders_per_second = 1 }]
        [[strategies]]
        kind = "twap"
        """
            .formatted(
                System.nanoTime() % 1_000_000,
                MESSAGES * 1e3 / rate,
                args[0],
                args[1],
                rate * (1 - Double.parseDouble(args[1])));
    Scenario scenario = Scenario.parse(text, Path.of("benchmark.toml"));
    new HandlerBenchmark(scenario).run(scenario.symbols());
  }

  private void run(List<String> symbols) throws Exception {
    BitSet cores = Affinity.ofThisThread();
    List<Site> present =
        cores.cardinality() < CORES_FOR_TWO_SITES ? List.of(Site.NORTH) : List.of(Site.values());
    int[] own = cores.stream().limit(present.size()).toArray();
    cores.clear(0, own[own.length - 1] + 1);
    Affinity.confineProcess(cores);
    try (Ports ports = new Ports();
        HandlerSite.Cluster cluster = new HandlerSite.Cluster(ports, originNs)) {
      FeedSettings settings =
          new FeedSettings(ZoneOffset.UTC, symbols, List.of(), access(ports), access(ports));
      for (Site site : present) {
        sites.add(new HandlerSite(cluster, site, settings, own[sites.size()]));
      }
      long sixth = (ring.count() - firstOfDay) / 6;
      play(0, firstOfDay, true);
      play(firstOfDay, firstOfDay + sixth, false);
      System.out.println("steady:  " + play(firstOfDay + sixth, firstOfDay + 2 * sixth, true));
      System.out.println("flat out: " + play(firstOfDay + 2 * sixth, ring.count() - 1, false));
    }
  }

  private static FeedSettings.Access access(Ports ports) throws IOException {
    return new FeedSettings.Access(
        List.of(
            new Datagrams.Place("127.0.0.1", ports.take()),
            new Datagrams.Place("127.0.0.1", ports.take())),
        "",
        List.of());
  }

  private String play(long from, long to, boolean steady) throws Exception {
    HandlerSite north = sites.get(0);
    long startNs = System.nanoTime();
    long cpuNs = north.cpuNs();
    Histogram waitsUs = north.timeTicks(startNs - ring.dueNs(from) - originNs);
    List<Thread> lines = new ArrayList<>();
    for (HandlerSite site : sites) {
      for (Datagrams.Place line : site.lines) {
        lines.add(new Thread(() -> send(line, from, to, steady ? startNs : 0)));
      }
    }
    lines.forEach(Thread::start);
    for (Thread line : lines) {
      line.join();
    }
    long end = firstMessage(to);
    for (long limitNs = System.nanoTime() + SECOND_NS; north.status().nextMessage() < end; ) {
      if (System.nanoTime() > limitNs) {
        throw new IllegalStateException("the handler lost packets: " + north.status());
      }
      TimeUnit.MILLISECONDS.sleep(1);
    }
    double messages = (double) (end - firstMessage(from));
    return "%.2f million messages/s, %.0f ns of the handler's thread for each"
            .formatted(
                messages * 1e3 / (double) (System.nanoTime() - startNs),
                (double) (north.cpuNs() - cpuNs) / messages)
        + (steady
            ? ", to a lane in %d us (p99 %d)"
                .formatted(waitsUs.getValueAtPercentile(50), waitsUs.getValueAtPercentile(99))
            : "");
  }

  /** Sends packets on time from {@code startNs}, if that is not 0, but never past the window. */
  @SuppressWarnings("ThreadPriorityCheck")
  private void send(Datagrams.Place line, long from, long to, long startNs) {
    try (DatagramChannel channel = DatagramChannel.open().connect(StandIns.address(line))) {
      ByteBuffer view = ring.view();
      for (long packet = from; packet < to; packet++) {
        for (int waits = 0;
            packet - WINDOW > firstOfDay && !allHave(ring.dueNs(packet - WINDOW));
            waits++) {
          if (waits == MOST_WAITS) {
            return;
          }
          LockSupport.parkNanos(100_000);
        }
        while (startNs != 0
            && System.nanoTime() - startNs < ring.dueNs(packet) - ring.dueNs(from)) {
          Thread.yield();
        }
        channel.write(ring.show(packet, view));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean allHave(long dueNs) {
    for (int i = 0; i < sites.size(); i++) {
      if (sites.get(i).lastTickNs < originNs + dueNs) {
        return false;
      }
    }
    return true;
  }

  private long firstMessage(long packet) {
    ByteBuffer view = ring.show(packet, ring.view());
    return view.getLong(view.position() + MoldPacket.NUMBER_AT);
  }
}
