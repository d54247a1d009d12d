package dev.twinlane.lab.shaper;

import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/** Relays TCP connections with delay, jitter, a bandwidth cap and cuts. It is never early. */
public final class Shaper implements AutoCloseable {
  /** How much later than due the shaper delivered, counting the time it took to notice a read. */
  public record Lateness(long p50Ns, long p99Ns, long maxNs) {}

  private final Map<Hop, Leg> legs = new HashMap<>();
  private final Map<Integer, RelayThread> relays = new TreeMap<>();
  private final Bottleneck[] witnessWires = new Bottleneck[2];
  private final @Nullable Tap tap;

  /** Listens on every route's port and starts relaying. */
  public Shaper(ShaperPlan plan) throws IOException {
    tap = plan.tapFile().isEmpty() ? null : new Tap(Path.of(plan.tapFile()));
    if (plan.witnessBitsPerSecond() > 0) {
      Arrays.setAll(witnessWires, way -> new Bottleneck(plan.witnessBitsPerSecond()));
    }
    for (ShaperPlan.Route route : plan.routes()) {
      RelayThread relay = relays.get(route.thread());
      if (relay == null) {
        relay = new RelayThread(plan.spin(), plan.seed() + route.thread());
        relays.put(route.thread(), relay);
      }
      relay.listen(
          route,
          route.hop().to().equals(Names.EXCHANGE) ? tap : null,
          sourceOf(route.hop()),
          leg(route.hop(), route),
          leg(route.hop().reversed(), route));
    }
    relays.forEach((number, relay) -> new Thread(relay, threadName(number)).start());
  }

  public static String threadName(int number) {
    return "relay-" + number;
  }

  public static InetSocketAddress loopback(int port) {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
  }

  /** Returns the IP address from which a site reaches the exchange, as a venue would know it. */
  public static String addressOf(Site site) {
    return "127.0.0." + (2 + site.ordinal());
  }

  /** Replaces the trouble on a hop. A hop with no route carries nothing, so it is ignored. */
  public void set(Hop hop, Trouble trouble) {
    Leg leg = legs.get(hop);
    if (leg != null) {
      leg.trouble = trouble;
      relays.values().forEach(RelayThread::wake);
    }
  }

  /** Returns the lateness of the deliveries since the last call. */
  public Lateness takeLateness() {
    Histogram all = new Histogram(1, RelayThread.MAX_ERROR_NS, 2);
    relays.values().forEach(relay -> all.add(relay.takeErrors()));
    return new Lateness(
        all.getValueAtPercentile(50), all.getValueAtPercentile(99), all.getMaxValue());
  }

  /** Returns the bytes that each hop has carried since the last call. */
  public Map<Hop, Long> takeTraffic() {
    Map<Hop, Long> bytes = new HashMap<>();
    legs.forEach((hop, leg) -> bytes.put(hop, leg.carriedBytes.sumThenReset()));
    return bytes;
  }

  @Override
  public void close() {
    relays.values().forEach(RelayThread::stop);
    CloseHelper.quietClose(tap);
  }

  private static @Nullable InetSocketAddress sourceOf(Hop hop) {
    return Names.siteOf(hop.from())
        .filter(site -> hop.to().equals(Names.EXCHANGE))
        .map(site -> new InetSocketAddress(addressOf(site), 0))
        .orElse(null);
  }

  private Leg leg(Hop hop, ShaperPlan.Route route) {
    int way = List.of(hop.from(), hop.to()).indexOf(Names.WITNESS);
    return legs.computeIfAbsent(
        hop, key -> new Leg(route.delayNs(), route.jitterNs(), way < 0 ? null : witnessWires[way]));
  }
}
