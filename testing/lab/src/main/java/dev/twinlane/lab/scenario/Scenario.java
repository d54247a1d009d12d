package dev.twinlane.lab.scenario;

import dev.twinlane.admin.toml.ClusterTable;
import dev.twinlane.exchange.ExchangeConfig;
import dev.twinlane.fixvenue.VenueConfig;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Names;
import dev.twinlane.market.MarketConfig;
import dev.twinlane.market.Reading;
import dev.twinlane.server.ClusterConfig;
import dev.twinlane.wire.NamedFeed;
import dev.twinlane.wire.RiskGroup;
import dev.twinlane.wire.Sequences;
import dev.twinlane.wire.Settings;
import dev.twinlane.wire.SymbolRanges;
import dev.twinlane.wire.Topology;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A checked scenario file. Times count from the open. {@link Workload} turns it into what the
 * exchange and the strategies need.
 *
 * @param symbols the market's symbols by number, the busiest first
 */
public record Scenario(
    String name,
    long seed,
    long durationNs,
    Window measure,
    Cluster cluster,
    Links links,
    Venue venue,
    List<String> symbols,
    List<StrategyGroup> strategies,
    List<RiskGroup> groups,
    List<PlannedFault> faults) {

  /**
   * With fewer cores the nodes queue for them, so timeouts must be longer and nothing may spin. The
   * property says the same of a large machine, and so spares a run false failovers; how many was
   * not measured. It is off because it hides the real timings. Set it when several clusters share
   * the machine, as tests do. See journal/switches.md.
   */
  public static final boolean CORES_TO_SPARE =
      Runtime.getRuntime().availableProcessors() >= 16 && !Boolean.getBoolean("twinlane.crowded");

  private static final double HEAVY_TICKS_PER_SECOND = 100_000;

  /** The window for latency figures. */
  public record Window(long fromNs, long toNs) {}

  /**
   * The {@code [cluster]} table. {@code crossed} has each lane led from the other site, and {@code
   * ownCores} lets a heavy run give threads cores of their own. With a {@code gateway}, the
   * exchange is a FIX venue. With a {@code feed}, ticks come as ITCH over MoldUDP64.
   */
  public record Cluster(
      int workersPerSite,
      int lanes,
      int logNodesPerSite,
      boolean crossed,
      boolean ownCores,
      int workerCores,
      Settings settings,
      boolean gateway,
      boolean feed) {
    /** Returns its shape, but for the feeds. */
    public Topology topology(int clusterId) {
      Topology direct =
          new ClusterTable(lanes, crossed, settings)
              .topology(clusterId, workersPerSite, logNodesPerSite);
      return gateway ? direct.withGateway() : direct;
    }

    /** Returns the names of all nodes, with the exchange even if it is a FIX venue. */
    public List<String> nodes() {
      return Stream.concat(Stream.of(Names.EXCHANGE), ClusterConfig.nodeNames(topology(0)).stream())
          .distinct()
          .toList();
    }
  }

  /**
   * The {@code [links]} table, as round trips.
   *
   * @param witnessBitsPerSecond the witness's bandwidth each way, or 0 for no cap
   * @param spin whether the shaper spins
   */
  public record Links(
      long northSouthNs,
      long northWitnessNs,
      long southWitnessNs,
      long northExchangeNs,
      long southExchangeNs,
      long jitterNs,
      long witnessBitsPerSecond,
      boolean spin) {}

  /**
   * The {@code [market]} and {@code [exchange]} tables.
   *
   * @param ticks how many ticks the market sends before the last close
   */
  public record Venue(
      MarketConfig market,
      long ticks,
      List<OrderRate> orderRates,
      long reportDelayNs,
      double rejectRatio,
      double surpriseRatio,
      Days days,
      FeedBooks books,
      FixTerms fix) {}

  /** The trading days that share the duration: each is open for {@code openNs}. */
  public record Days(int count, long openNs, long nightNs) {}

  /** The orders a second of all strategies together, from {@code fromNs} on. */
  public record OrderRate(long fromNs, double perSecond) {}

  /**
   * Returns the exchange's configuration. Unless it {@code ends} after the duration, one day stays
   * open, and several go on day after day.
   */
  public ExchangeConfig exchange(boolean ends, Settings settings, List<String> strategyNames) {
    Days days = venue.days;
    boolean several = days.count > 1;
    return ExchangeConfig.of(
            seed,
            venue.market,
            ends || several ? days.openNs : ExchangeConfig.ENDLESS,
            venue.reportDelayNs,
            venue.rejectRatio,
            settings,
            strategyNames)
        .withSurprises(venue.surpriseRatio)
        .withDays(several && !ends ? Sequences.MAX_DAYS : days.count, days.nightNs);
  }

  /** Returns whether the feed, on average, is fast enough to keep cores busy. */
  public boolean isHeavy() {
    return (double) venue.ticks * 1e9 / (double) durationNs >= HEAVY_TICKS_PER_SECOND;
  }

  /** Returns how many ticks there are to each order, over the whole run. */
  public long ticksPerOrder() {
    double orders = 0;
    long endNs = durationNs;
    for (int i = venue.orderRates.size() - 1; i >= 0; i--) {
      OrderRate rate = venue.orderRates.get(i);
      orders += rate.perSecond * (double) Math.max(0, endNs - rate.fromNs) / 1e9;
      endNs = Math.min(endNs, rate.fromNs);
    }
    return Math.max(1, Math.round((double) venue.ticks / Math.max(1, orders)));
  }

  /** Returns the cluster's shape. One feed for one venue is feed 0, and any others are named. */
  public Topology topology(int clusterId) {
    int venues = cluster.gateway ? venue.fix.venues() : 1;
    Topology shape = cluster.topology(clusterId);
    if (!cluster.feed || (venue.books.feeds() == 1 && venues == 1)) {
      return cluster.feed ? shape.withFeed() : shape;
    }
    List<NamedFeed> feeds = new ArrayList<>();
    for (int feed = 1; feed <= venue.books.feeds(); feed++) {
      IntStream symbols =
          venue
              .books
              .symbolsOf(feed - 1, symbols().size())
              .map(symbol -> VenueConfig.Share.numberOf(symbol, venues));
      feeds.add(
          new NamedFeed(
              "itch" + feed,
              NamedFeed.Kind.ITCH,
              shape.logNodeFor(feed),
              SymbolRanges.of(symbols)));
    }
    return shape.withFeeds(feeds);
  }

  /** Returns the same load and faults on a cluster that has its own shape and settings. */
  public Scenario on(Topology real) {
    Cluster shape =
        new Cluster(
            real.workersPerSite(),
            real.lanes(),
            real.logNodesPerSite(),
            real.preferredLeaders().equals(Topology.crossedLanes(real.lanes())),
            false,
            0,
            real.settings(),
            real.hasGateway(),
            real.hasListedFeed());
    for (PlannedFault fault : faults) {
      if (shape.nodes().stream().noneMatch(fault.effect()::hits)) {
        throw new BadInputException(
            name + ": a fault's target is " + fault.target() + ", which the cluster lacks");
      }
    }
    return new Scenario(
        name, seed, durationNs, measure, shape, links, venue, symbols, strategies, groups, faults);
  }

  /** Reads and checks a file and all that it names, or throws {@link BadInputException}. */
  public static Scenario load(Path file) {
    return load(file, Reading.LATEST);
  }

  /** Like {@link #load(Path)}, for a cluster that has its own reading of market files. */
  public static Scenario load(Path file, Reading reading) {
    return ScenarioReader.read(file, reading);
  }

  /** Like {@link #load}, for text that stands in for the content of {@code file}. */
  public static Scenario parse(String text, Path file) {
    return ScenarioReader.parse(text, file);
  }
}
