package dev.twinlane.lab.scenario;

import static dev.twinlane.admin.toml.Section.MAX_NS;
import static dev.twinlane.admin.toml.Section.SECOND_NS;

import dev.twinlane.admin.client.SymbolNames;
import dev.twinlane.admin.fleet.FleetFile;
import dev.twinlane.admin.toml.ClusterTable;
import dev.twinlane.admin.toml.Listings;
import dev.twinlane.admin.toml.Section;
import dev.twinlane.feed.FeedSettings;
import dev.twinlane.market.FileOptions;
import dev.twinlane.market.Market;
import dev.twinlane.market.MarketConfig;
import dev.twinlane.market.Reading;
import dev.twinlane.node.lane.limits.PolicyCheck;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.LimitEntry;
import dev.twinlane.wire.RiskGroup;
import dev.twinlane.wire.Sequences;
import dev.twinlane.wire.Settings;
import dev.twinlane.wire.Ticks;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Reads a scenario file, refusing any unknown key or impossible value. */
final class ScenarioReader {
  private static final long MILLISECOND_NS = 1_000_000;
  private static final long MAX_ROUND_TRIP_NS = 5 * SECOND_NS;
  private static final int MAX_WORKERS = 64;
  private static final double MAX_ORDERS_PER_SECOND = 10_000_000;

  /** What each strategy aims for on a recording, which has no {@code rates}. */
  private static final double RECORDED_ORDERS_PER_SECOND = 10;

  private static final long CROWDED_FAILURE_TIMEOUT_MS = 500;
  private static final long TIMEOUT_ROUND_TRIPS = 3;

  private ScenarioReader() {}

  static Scenario read(Path file, Reading reading) {
    return read(Section.read(file, "scenario"), file, reading);
  }

  static Scenario parse(String text, Path file) {
    return read(Section.parse(text, file, "scenario"), file, Reading.LATEST);
  }

  private static Scenario read(Section top, Path file, Reading reading) {
    top.allow(
        "name,seed,duration,days,night,measure,cluster,links,market,exchange,strategies,groups,faults"
            .split(","));
    String name = top.has("name") ? top.text("name") : String.valueOf(file.getFileName());
    long seed = top.has("seed") ? top.whole("seed", Long.MIN_VALUE, Long.MAX_VALUE) : 1;
    long durationNs = top.duration("duration", MILLISECOND_NS, MAX_NS);
    Scenario.Window measure = measure(top.table("measure"), durationNs);
    Scenario.Days days = days(top, durationNs);
    Scenario.Links links = links(top.table("links"));
    Section exchange =
        top.table("exchange")
            .allow(
                FixTerms.besides(
                    "report_delay", "reject_ratio", "surprise_ratio", "protocol", "feed"));
    boolean fix =
        exchange.has("protocol")
            && exchange.choice("protocol", List.of("direct", "fix")).equals("fix");
    top.require(!fix || days.count() == 1, "days", "the lab's FIX venue plays one day");

    Section market = top.table("market");
    MarketConfig unlisted = market.has("file") ? recorded(market, reading) : generated(market);
    List<Instrument> listings =
        market.tables("listings").stream().map(ScenarioReader::listing).toList();
    MarketConfig config = market.at("listings", () -> unlisted.withListings(listings));
    Market ticks = market.at("file", () -> Market.load(config, seed, days.openNs()));
    for (Instrument listed : listings) {
      market.require(
          ticks.symbols().contains(listed.name()),
          "listings",
          "the file has no ticks of " + listed.name());
    }
    FixTerms terms = FixTerms.read(exchange, ticks.symbols().size(), fix);
    boolean feed =
        exchange.has("feed")
            ? exchange.choice("feed", List.of("venue", "moldudp64")).equals("moldudp64")
            : fix && ticks.symbols().stream().allMatch(FeedSettings::canCarry);
    FeedBooks books = FeedBooks.read(market, ticks.symbols().size(), feed);
    exchange.require(fix || books.feeds() == 1, "feed", "several feeds need protocol = \"fix\"");
    top.require(!feed || days.count() == 1, "days", "the lab's MoldUDP64 feed plays one day");
    Scenario.Cluster cluster = cluster(top.table("cluster"), links, fix, feed);
    long reportDelayNs = exchange.duration("report_delay", 0, 30 * SECOND_NS, 0);
    double rejectRatio = exchange.number("reject_ratio", 0, 1, 0);
    List<StrategyGroup> groups = StrategyReader.read(top, ticks.symbols().size());
    Scenario.Venue venue =
        new Scenario.Venue(
            config,
            days.count() * ticks.ticksBefore(days.openNs()),
            orderRates(market, groups),
            reportDelayNs,
            rejectRatio,
            exchange.number("surprise_ratio", 0, 1, 0),
            days,
            books,
            terms);
    List<PlannedFault> faults = FaultReader.read(top, cluster, durationNs);
    Scenario scenario =
        new Scenario(
            name,
            seed,
            durationNs,
            measure,
            cluster,
            links,
            venue,
            ticks.symbols(),
            groups,
            riskGroups(top, terms.numbered(ticks.symbols())),
            faults);
    StrategyReader.checkStarts(top, scenario);
    return scenario;
  }

  private static List<RiskGroup> riskGroups(Section top, List<String> symbols) {
    SymbolNames names = SymbolNames.of(symbols);
    List<RiskGroup> groups =
        top.tables("groups").stream().map(table -> FleetFile.group(table).resolve(names)).toList();
    top.check("groups", () -> PolicyCheck.check(new LimitEntry.Policy(1, groups, "")));
    return groups;
  }

  private static Scenario.Days days(Section top, long durationNs) {
    int count = top.count("days", 1, Sequences.MAX_DAYS, 1);
    top.require(count > 1 || !top.has("night"), "night", "a night needs days = 2 or more");
    long nightNs = count == 1 ? 0 : top.duration("night", 0, durationNs, durationNs / count / 5);
    long openNs = durationNs / count - nightNs + nightNs / count;
    top.require(
        openNs >= MILLISECOND_NS,
        top.has("night") ? "night" : "days",
        "the duration, less the nights, must leave each day at least 1ms");
    return new Scenario.Days(count, openNs, nightNs);
  }

  private static Scenario.Window measure(Section measure, long durationNs) {
    measure.allow("from", "to");
    long fromNs = measure.duration("from", 0, durationNs, 0);
    long toNs = measure.duration("to", 0, durationNs, durationNs);
    measure.require(fromNs < toNs, "to", "measure must end after it starts");
    return new Scenario.Window(fromNs, toNs);
  }

  private static Scenario.Cluster cluster(
      Section cluster, Scenario.Links links, boolean fix, boolean feed) {
    int lanes = ClusterTable.lanes(cluster);
    int logNodes = cluster.count("log_nodes_per_site", 1, lanes, 1);
    Settings usual =
        Settings.DEFAULTS.sizedFor(logNodes, lanes).withFailureTimeoutMs(usualTimeoutMs(links));
    ClusterTable table =
        ClusterTable.read(
            cluster, usual, "workers_per_site", "log_nodes_per_site", "own_cores", "worker_cores");
    return new Scenario.Cluster(
        cluster.count("workers_per_site", 1, MAX_WORKERS, 1),
        table.lanes(),
        logNodes,
        table.crossed(),
        cluster.flag("own_cores", Scenario.CORES_TO_SPARE),
        cluster.count("worker_cores", 0, Long.SIZE, 0),
        table.settings(),
        fix,
        feed);
  }

  /** Returns what an operator would set: the default, unless the cores or the links need more. */
  private static long usualTimeoutMs(Scenario.Links links) {
    long farthestNs =
        LongStream.of(links.northSouthNs(), links.northWitnessNs(), links.southWitnessNs())
                .max()
                .orElseThrow()
            + links.jitterNs();
    long leastMs =
        Scenario.CORES_TO_SPARE ? Settings.DEFAULTS.failureTimeoutMs() : CROWDED_FAILURE_TIMEOUT_MS;
    return Math.min(
        Settings.MAX_FAILURE_TIMEOUT_MS,
        Math.max(leastMs, TIMEOUT_ROUND_TRIPS * farthestNs / MILLISECOND_NS));
  }

  private static Scenario.Links links(Section links) {
    links.allow(
        "north_south",
        "north_witness",
        "south_witness",
        "north_exchange",
        "south_exchange",
        "jitter",
        "witness_mbit",
        "spin");
    return new Scenario.Links(
        links.duration("north_south", 0, MAX_ROUND_TRIP_NS, 2 * MILLISECOND_NS),
        links.duration("north_witness", 0, MAX_ROUND_TRIP_NS, 10 * MILLISECOND_NS),
        links.duration("south_witness", 0, MAX_ROUND_TRIP_NS, 10 * MILLISECOND_NS),
        links.duration("north_exchange", 0, MAX_ROUND_TRIP_NS, MILLISECOND_NS),
        links.duration("south_exchange", 0, MAX_ROUND_TRIP_NS, MILLISECOND_NS),
        links.duration("jitter", 0, MAX_ROUND_TRIP_NS, 0),
        (long) (links.number("witness_mbit", 0.1, 1_000_000, 0) * 1e6),
        links.flag("spin", Scenario.CORES_TO_SPARE));
  }

  private static MarketConfig recorded(Section market, Reading reading) {
    market.allow(
        FeedBooks.besides(
            "file,speed,orders_per_second,columns,time_format,time_zone,decimal_mark,price_scale,size_scale,only,listings"
                .split(",")));
    Section table = market.table("columns");
    Map<String, String> columns =
        table.keys().stream().collect(Collectors.toMap(key -> key, table::scalar));
    String timeFormat =
        market.has("time_format") ? market.choice("time_format", FileOptions.TIME_FORMATS) : "";
    String mark =
        market.has("decimal_mark") ? market.choice("decimal_mark", List.of(".", ",")) : "";
    String zone = market.has("time_zone") ? market.scalar("time_zone") : "";
    double priceScale = market.number("price_scale", 1e-12, 1e12, 0);
    double sizeScale = market.number("size_scale", 1e-12, 1e12, 0);
    List<String> only = market.texts("only");
    return MarketConfig.recorded(
        market.path("file"),
        market.number("speed", 0.001, 1e9, 1),
        market.at(
            "columns",
            () ->
                new FileOptions(
                    columns, timeFormat, zone, mark, priceScale, sizeScale, only, reading)));
  }

  private static MarketConfig generated(Section market) {
    market.allow(
        FeedBooks.besides(
            "symbols", "zipf", "rates", "bursts", "reshuffle_every", "listings", "file"));
    int symbols = (int) market.whole("symbols", 1, Ticks.MAX_SYMBOLS);
    double zipf = market.number("zipf", 0, 10, 1);
    List<MarketConfig.Rate> rates = new ArrayList<>();
    for (Section rate : market.tables("rates")) {
      rate.allow("from", "ticks_per_second", "orders_per_second");
      long fromNs = rate.duration("from", 0, MAX_NS);
      rate.require(
          rates.isEmpty() || fromNs > rates.get(rates.size() - 1).fromNs(),
          "from",
          "each rate must start later than the one before");
      double ticks = rate.number("ticks_per_second", 0, MarketConfig.MAX_TICKS_PER_SECOND);
      rates.add(new MarketConfig.Rate(fromNs, ticks));
    }
    market.require(!rates.isEmpty(), "rates", "[market] needs rates, or a file");
    return MarketConfig.generated(
        symbols,
        zipf,
        rates,
        market.has("bursts") ? bursts(market.table("bursts")) : null,
        market.duration("reshuffle_every", MILLISECOND_NS, MAX_NS, 0));
  }

  private static Instrument listing(Section listing) {
    String name = Listings.name(listing);
    listing.require(
        name.matches("[^,=\\s\\p{C}]{1,32}") && !name.matches("\\d+"),
        "name",
        "a symbol's name has up to 32 characters, not only digits, and no space, comma or equals sign");
    return Listings.sized(listing, name, Listings.USUAL);
  }

  private static MarketConfig.Bursts bursts(Section bursts) {
    bursts.allow("every", "for", "factor");
    long everyNs = bursts.duration("every", 1_000, MAX_NS);
    return new MarketConfig.Bursts(
        everyNs,
        bursts.duration("for", 1_000, everyNs),
        bursts.number("factor", 0.001, MarketConfig.MAX_BURST_FACTOR));
  }

  private static List<Scenario.OrderRate> orderRates(Section market, List<StrategyGroup> groups) {
    if (market.has("file")) {
      double usual = RECORDED_ORDERS_PER_SECOND * groups.stream().mapToInt(g -> g.count()).sum();
      double perSecond = market.number("orders_per_second", 0, MAX_ORDERS_PER_SECOND, usual);
      return List.of(new Scenario.OrderRate(0, perSecond));
    }
    return market.tables("rates").stream()
        .map(
            rate ->
                new Scenario.OrderRate(
                    rate.duration("from", 0, MAX_NS),
                    rate.number("orders_per_second", 0, MAX_ORDERS_PER_SECOND)))
        .toList();
  }
}
