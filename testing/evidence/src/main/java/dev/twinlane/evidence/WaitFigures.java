package dev.twinlane.evidence;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.twinlane.io.Site;
import dev.twinlane.output.TableWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Works out the figures of tick-to-order: overall, by strategy and around faults. */
public final class WaitFigures {
  public static final String FILE = "latency.csv";

  private static final List<String> COLUMNS =
      List.of("strategy", "count", "p50_us", "p99_us", "max_us", "cancelled");
  private static final long SECOND_NS = 1_000_000_000;

  /** By this long after a fault began, the failover is over and what lasts can be measured. */
  private static final long ONSET_NS = 2 * SECOND_NS;

  public final Latencies inWindow;
  public final Latencies firstSecond;
  public final Latencies duringFaults;
  private final Map<String, Latencies> byStrategy;
  private final Conditions run;
  private final Replayed log;
  private final Waits waits;
  private final Span window;

  WaitFigures(Conditions run, Replayed log, Waits waits) {
    this.run = run;
    this.log = log;
    this.waits = waits;
    window = run.window();
    inWindow = waits.causedIn(window);
    firstSecond = waits.causedIn(window, causeNs -> causeNs - window.fromNs() < SECOND_NS);
    duringFaults = waits.causedIn(window, faultInForce(ONSET_NS));
    byStrategy = waits.grouped(window, Replayed.Deployed::plainName);
  }

  /** Returns the strategy with the highest p99, and its waits. */
  public Optional<Map.Entry<String, Latencies>> worstStrategy() {
    return byStrategy.entrySet().stream()
        .max(Comparator.comparingLong(entry -> entry.getValue().nanos(990)));
  }

  public long floorNs() {
    Conditions.RoundTrips links = run.roundTrips();
    return (links.northExchangeNs() + links.northSouthNs() + links.southExchangeNs()) / 2
        + run.idleSync().p50Ns();
  }

  /** Returns the floor of the site that was never cut off, or else the lower of the two. */
  public long witnessFloorNs() {
    return witnessFloorNs(1);
  }

  /** An order at a FIX venue is committed twice, in its lane's log and then in the gateway's. */
  private long fixFloorNs() {
    Conditions.RoundTrips links = run.roundTrips();
    return Math.min(links.northExchangeNs(), links.southExchangeNs())
        + links.northSouthNs()
        + 2 * run.idleSync().p50Ns();
  }

  private long witnessFloorNs(int commits) {
    MajorityReach reach = new MajorityReach(run.faults(), run.logNodes());
    List<Site> survivors =
        Stream.of(Site.values())
            .filter(
                site ->
                    IntStream.range(0, run.logNodes().lanes())
                        .allMatch(
                            lane ->
                                reach.cutOffSpans(run.logNodes().name(site, lane), lane).isEmpty()))
            .toList();
    Conditions.RoundTrips links = run.roundTrips();
    long northNs = links.northExchangeNs() + commits * links.northWitnessNs();
    long southNs = links.southExchangeNs() + commits * links.southWitnessNs();
    long pathNs =
        survivors.size() != 1
            ? Math.min(northNs, southNs)
            : survivors.contains(Site.NORTH) ? northNs : southNs;
    return pathNs + commits * run.idleSync().p50Ns();
  }

  void writeTo(ObjectNode report) {
    addToTickToOrder(inWindow.writeTo(report));
    report.put("floor_us", Latencies.toMicros(floorNs()));
    report.put("witness_floor_us", Latencies.toMicros(witnessFloorNs()));
    if (run.fix()) {
      report.put("fix_floor_us", Latencies.toMicros(fixFloorNs()));
      report.put("fix_witness_floor_us", Latencies.toMicros(witnessFloorNs(2)));
    }
    Latencies all = run.faults().isEmpty() ? new Latencies() : waits.causedIn(Span.ALWAYS);
    putLongest(report, "failover_wait", "_us", all);
    writeAroundFaults(report.putArray("longest_wait_after_fault_us"));
    ObjectNode groups = report.putObject("tick_to_order_by_group_us");
    waits
        .grouped(window, Replayed.Deployed::group)
        .forEach((name, of) -> of.describe(groups.putObject(name)).put("cancelled", of.endless()));
  }

  public void writeTable(Path directory) throws IOException {
    try (TableWriter table = new TableWriter(directory.resolve(FILE), COLUMNS)) {
      for (Replayed.Deployed strategy : log.strategies) {
        String name = strategy.plainName();
        Latencies of = byStrategy.getOrDefault(name, new Latencies());
        table.row(name, of.count(), of.micros(500), of.micros(990), of.micros(1000), of.endless());
      }
    }
  }

  private void addToTickToOrder(ObjectNode into) {
    Optional<Map.Entry<String, Latencies>> worst = worstStrategy();
    into.put("first_second_p99", firstSecond.micros(990))
        .put("worst_strategy_p99", worst.map(entry -> entry.getValue().micros(990)).orElse(null))
        .put("worst_strategy", worst.map(Map.Entry::getKey).orElse(null));
    if (!run.faults().isEmpty()) {
      duringFaults.describe(into.putObject("during_faults"));
      waits.causedIn(window, faultInForce(ONSET_NS).negate()).describe(into.putObject("rest"));
      waits.causedIn(window, faultInForce(0).negate()).describe(into.putObject("outside_faults"));
    }
  }

  private LongPredicate faultInForce(long forNs) {
    List<Span> spans =
        Span.union(
            run.faults().stream()
                .map(Fault::inForce)
                .map(span -> new Span(span.fromNs() + forNs, span.toNs()))
                .filter(span -> span.fromNs() < span.toNs())
                .toList());
    return timeNs -> spans.stream().anyMatch(span -> span.contains(timeNs));
  }

  private void writeAroundFaults(ArrayNode into) {
    for (Fault fault : run.faults()) {
      ObjectNode entry = into.addObject();
      entry.put("do", fault.action()).put("target", fault.target()).put("peer", fault.peer());
      boolean ends = fault.endNs() != Fault.NEVER;
      entry.put("start_ns", fault.startNs());
      entry.put("end_ns", ends ? Long.valueOf(fault.endNs()) : null);
      putLongest(entry, "start", "", around(fault.startNs()));
      putLongest(entry, "end", "", ends ? around(fault.endNs()) : new Latencies());
    }
  }

  private Latencies around(long timeNs) {
    return waits.causedIn(new Span(timeNs - SECOND_NS, timeNs + 3 * SECOND_NS));
  }

  private static void putLongest(ObjectNode into, String name, String unit, Latencies waits) {
    into.put(name + unit, waits.micros(1000));
    into.put(name + "_of_sent" + unit, waits.sent().micros(1000));
  }
}
