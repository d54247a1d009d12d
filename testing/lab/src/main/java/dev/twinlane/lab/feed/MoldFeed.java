package dev.twinlane.lab.feed;

import dev.twinlane.evidence.MeterTable;
import dev.twinlane.exchange.ExchangeConfig;
import dev.twinlane.feed.FeedSettings;
import dev.twinlane.host.Affinity;
import dev.twinlane.host.Spinner;
import dev.twinlane.io.Datagrams;
import dev.twinlane.io.Site;
import dev.twinlane.lab.faults.Timeline;
import dev.twinlane.lab.scenario.FeedBooks;
import dev.twinlane.lab.scenario.Scenario;
import dev.twinlane.market.Dice;
import dev.twinlane.market.Market;
import dev.twinlane.output.TableWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Publishes the exchange's ticks of one feed's symbols as ITCH over MoldUDP64, on threads of the
 * lab. The market is known in advance, so one thread writes the packets a little ahead of their
 * time, and others send them when they are due. The datagrams do not pass the shaper, and no fault
 * of a link touches them.
 */
public final class MoldFeed implements AutoCloseable {
  /** The writer may wait this long for a core, and a burst may outrun it for as long. */
  private static final long AHEAD_NS = 100_000_000;

  private static final long WRITE_EVERY_NS = 5_000_000;

  /** Only the open brings packets that are due at once, and a line must notice those. */
  private static final long LONGEST_SLEEP_NS = 1_000_000;

  private static final int WARM_UP_SLICES = 200;
  private static final int WARM_UP_RING_BYTES = 1 << 20;

  /** The cores that its threads have to themselves. Either set may be empty. */
  public record Cores(BitSet lines, BitSet writer) {}

  private interface Work {
    void run() throws IOException;
  }

  private final Map<Site, MoldSite> sites = new EnumMap<>(Site.class);
  private final List<MoldLine> lines = new ArrayList<>();
  private final Function<PacketRing, ItchMarket> newMarket;
  private final PacketRing ring;
  private final ItchMarket market;

  /** Guards {@link #market}. It is fair, so that a busy writer lets a snapshot be taken. */
  private final Lock marketLock = new ReentrantLock(true);

  private final List<GlimpseServer> glimpseServers = new ArrayList<>();
  private final long durationNs;
  private final BitSet writersCore;
  private final Consumer<String> onFailure;
  private volatile boolean running = true;

  /** Starts to send heartbeats. As far as {@code ownCores} go, each thread of the lines has one. */
  public MoldFeed(
      Scenario scenario,
      ExchangeConfig exchange,
      FeedSettings settings,
      Cores ownCores,
      Consumer<String> onFailure)
      throws IOException {
    this.onFailure = onFailure;
    writersCore = ownCores.writer;
    durationNs = exchange.durationNs();
    Market ticks = exchange.loadMarket();
    FeedBooks books = scenario.venue().books();
    BookPlan plan = new BookPlan(ticks, durationNs, books.orders());
    BitSet own = numbersOf(settings.symbols(), ticks.symbols());
    newMarket = into -> new ItchMarket(ticks, plan, own, books.deepRatio(), scenario.seed(), into);
    FeedLoad load = new FeedLoad(scenario, (double) own.cardinality() / ticks.symbolCount());
    ring = new PacketRing(load.ringBytes());
    market = newMarket.apply(ring);
    for (Site site : Site.values()) {
      Scenario.Links links = scenario.links();
      long roundTripNs = site == Site.NORTH ? links.northExchangeNs() : links.southExchangeNs();
      long key = Dice.roll(scenario.seed(), 2L * own.nextSetBit(0) + site.ordinal());
      MoldSite way =
          new MoldSite(settings.at(site), ring, (roundTripNs + 1) / 2, key, scenario.durationNs());
      sites.put(site, way);
      lines.addAll(way.lines);
      start("feed-requests", () -> answerRequests(way));
      for (Datagrams.Place place : settings.at(site).glimpse().servers()) {
        GlimpseServer server = new GlimpseServer(place, () -> locked(market::snapshot));
        glimpseServers.add(server);
        start("feed-glimpse", () -> serveSnapshots(server));
      }
    }
    startLines(Math.min(load.lineThreads(), lines.size()), ownCores.lines);
  }

  /**
   * Sends the orders that rest at the open. Returns the number of the next message once the last is
   * on its way.
   */
  public long fillBooks() {
    warmUp();
    long dueNs = System.nanoTime();
    long wallClockAheadNs = ChronoUnit.NANOS.between(Instant.EPOCH, Instant.now()) - dueNs;
    while (fillBooks(dueNs + wallClockAheadNs, dueNs)) {
      dueNs = Math.max(dueNs + ItchMarket.TURN_NS, System.nanoTime());
    }
    return ring.nextMessage();
  }

  /** Starts the day's ticks, given the exchange's time of the open. */
  public void open(long openNs, Timeline timeline) {
    lines.forEach(line -> line.tally.open(timeline));
    start("feed-writer", () -> writeDay(openNs, timeline));
  }

  /**
   * Writes {@code feed.csv}, if there is a feed, with each handler's endpoint by site and index.
   */
  public static void writeTallies(
      List<MoldFeed> feeds, BiFunction<Site, Integer, String> handlers, Path run)
      throws IOException {
    if (!feeds.isEmpty()) {
      try (TableWriter table = MeterTable.FEED.writerIn(run)) {
        for (int i = 0; i < feeds.size(); i++) {
          int index = i;
          feeds
              .get(i)
              .sites
              .forEach((site, way) -> way.writeTallies(handlers.apply(site, index), table));
        }
      }
    }
  }

  @Override
  public void close() {
    running = false;
    sites.values().forEach(MoldSite::close);
    glimpseServers.forEach(GlimpseServer::close);
  }

  private boolean fillBooks(long timeNs, long dueNs) {
    return locked(() -> market.fillBooks(timeNs, dueNs));
  }

  private <T> T locked(Supplier<T> work) {
    marketLock.lock();
    try {
      return work.get();
    } finally {
      marketLock.unlock();
    }
  }

  private static BitSet numbersOf(List<String> some, List<String> all) {
    Set<String> wanted = new HashSet<>(some);
    BitSet numbers = new BitSet();
    for (int symbol = 0; symbol < all.size(); symbol++) {
      numbers.set(symbol, wanted.contains(all.get(symbol)));
    }
    return numbers;
  }

  private void startLines(int threads, BitSet ownCores) {
    int[] cores = ownCores.stream().toArray();
    for (int i = 0; i < threads; i++) {
      List<MoldLine> share =
          lines.subList(i * lines.size() / threads, (i + 1) * lines.size() / threads);
      BitSet core = new BitSet();
      if (i < cores.length) {
        core.set(cores[i]);
      }
      start("feed-lines", () -> send(share.toArray(MoldLine[]::new), core));
    }
  }

  private void start(String name, Work work) {
    Runnable guarded =
        () -> {
          try {
            work.run();
          } catch (IOException | RuntimeException e) {
            if (running) {
              onFailure.accept("the lab's feed stopped: " + e.getMessage());
            }
          }
        };
    Thread thread = new Thread(guarded, name);
    thread.setDaemon(true);
    thread.start();
  }

  /** Cold code would make the first ticks of a busy open late, and the cluster would be blamed. */
  private void warmUp() {
    ItchMarket throwaway = newMarket.apply(new PacketRing(WARM_UP_RING_BYTES));
    for (boolean more = true; more; ) {
      more = throwaway.fillBooks(0, 0);
    }
    for (int slice = 0; slice < WARM_UP_SLICES; slice++) {
      throwaway.tell(durationNs, 0, new Timeline(0));
    }
  }

  private void writeDay(long openNs, Timeline timeline) {
    if (!writersCore.isEmpty()) {
      Affinity.confineThisThread(writersCore);
    }
    while (running) {
      long turns = (timeline.nowNs() + AHEAD_NS) / ItchMarket.TURN_NS;
      long beforeNs = Math.min(turns * ItchMarket.TURN_NS, durationNs);
      long unsent = Long.MAX_VALUE;
      for (MoldLine line : lines) {
        unsent = Math.min(unsent, line.nextPacket());
      }
      if (!ring.hasRoom(unsent) || !locked(() -> market.tell(beforeNs, openNs, timeline))) {
        LockSupport.parkNanos(WRITE_EVERY_NS);
      }
    }
  }

  private void send(MoldLine[] share, BitSet ownCore) throws IOException {
    if (!ownCore.isEmpty()) {
      Affinity.confineThisThread(ownCore);
    }
    Spinner spinner = new Spinner();
    while (running) {
      long waitNs = LONGEST_SLEEP_NS;
      for (MoldLine line : share) {
        waitNs = Math.min(waitNs, line.send(System.nanoTime()));
      }
      if (waitNs > 0 && ownCore.isEmpty()) {
        LockSupport.parkNanos(waitNs);
      } else if (waitNs > 0) {
        spinner.idle();
      }
    }
  }

  private void serveSnapshots(GlimpseServer server) throws IOException {
    while (running) {
      server.serveOneCaller();
    }
  }

  private void answerRequests(MoldSite site) throws IOException {
    while (running) {
      site.answerRequest();
    }
  }
}
