package dev.twinlane.evidence.check;

import dev.twinlane.evidence.Conditions;
import dev.twinlane.evidence.Fault;
import dev.twinlane.evidence.HealthLog;
import dev.twinlane.evidence.Span;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * One way from a tick to an order: the exchange, one site's log node and workers, and one other
 * member of the log. It knows how long that way took at each moment, given the recorded faults.
 */
final class WayToOrder {
  /** A way that takes longer than this is not "in good time". */
  static final long GOOD_TIME_NS = 250_000_000;

  private static final long CLOSED_NS = Long.MAX_VALUE;

  /** Links that carry side by side, so that the slowest counts. */
  private record Leg(List<String> from, List<String> to) {
    long addedNs(Fault fault) {
      return from.stream()
          .flatMapToLong(a -> to.stream().mapToLong(b -> fault.addedNs(a, b)))
          .reduce(0, Math::max);
    }

    boolean isSilenced(Fault fault) {
      return from.stream().anyMatch(a -> to.stream().anyMatch(b -> fault.silences(a, b)));
    }
  }

  private final Site site;
  private final List<Leg> legs;
  private final String partner;
  private final List<String> workers;
  private final List<String> nodes;
  private final NavigableMap<Long, Long> costFromNs = new TreeMap<>();
  private final List<Span> catchingUp;

  private WayToOrder(
      Conditions run,
      Recovery recovery,
      Stranding stranding,
      Site site,
      int lane,
      List<String> workers,
      String partner) {
    this.site = site;
    this.partner = partner;
    this.workers = workers;
    String log = run.logNodes().name(site, lane);
    nodes = Stream.concat(Stream.of(Names.EXCHANGE, log, partner), workers.stream()).toList();
    List<String> atSite = Stream.concat(Stream.of(log), workers.stream()).toList();
    legs =
        Stream.of(
                new Leg(List.of(Names.EXCHANGE), atSite),
                new Leg(List.of(log), List.of(partner)),
                new Leg(List.of(log), workers))
            .flatMap(leg -> Stream.of(leg, new Leg(leg.to, leg.from)))
            .toList();
    long idleNs = idleNs(run.roundTrips());
    costFromNs.put(Long.MIN_VALUE, idleNs);
    run.faults().stream()
        .flatMapToLong(fault -> LongStream.of(fault.startNs(), fault.endNs()))
        .filter(timeNs -> timeNs != Fault.NEVER)
        .forEach(
            timeNs ->
                costFromNs.put(
                    timeNs,
                    stranding.stops(site, timeNs)
                        ? CLOSED_NS
                        : costNs(run.faults(), timeNs, idleNs)));
    catchingUp =
        Span.union(catchingUp(run, recovery, log, run.logNodes().name(site.other(), lane)));
  }

  /** Returns the four ways of a strategy that has been on these workers. */
  static List<WayToOrder> of(
      Conditions run,
      Recovery recovery,
      Stranding stranding,
      int lane,
      Collection<Integer> workers) {
    List<WayToOrder> ways = new ArrayList<>();
    for (Site site : Site.values()) {
      List<String> names = workers.stream().map(number -> Names.worker(site, number)).toList();
      ways.add(
          new WayToOrder(
              run,
              recovery,
              stranding,
              site,
              lane,
              names,
              run.logNodes().name(site.other(), lane)));
      ways.add(new WayToOrder(run, recovery, stranding, site, lane, names, Names.WITNESS));
    }
    return ways;
  }

  /** Returns the longest that it took during a span, or {@code Long.MAX_VALUE} if it was closed. */
  long worstNs(Span span) {
    if (catchingUp.stream().anyMatch(span::overlaps)) {
      return CLOSED_NS;
    }
    long worstNs = 0;
    for (long costNs :
        costFromNs.subMap(costFromNs.floorKey(span.fromNs()), span.toNs()).values()) {
      worstNs = Math.max(worstNs, costNs);
    }
    return worstNs;
  }

  /** Returns the most that its processes' waits for a core can have added to it in a span. */
  long starvedNs(HealthLog health, Span span) {
    return processes().mapToLong(process -> health.starvedNs(process, span)).sum();
  }

  boolean starves(HealthLog health, Span span) {
    return processes().anyMatch(process -> health.starves(process, span));
  }

  private Stream<String> processes() {
    return Stream.concat(Stream.of(HealthLog.SHAPER), nodes.stream());
  }

  @Override
  public String toString() {
    return site.label() + " with " + partner;
  }

  private long idleNs(Conditions.RoundTrips links) {
    boolean north = site == Site.NORTH;
    long witnessNs = north ? links.northWitnessNs() : links.southWitnessNs();
    return (north ? links.northExchangeNs() : links.southExchangeNs())
        + (partner.equals(Names.WITNESS) ? witnessNs : links.northSouthNs())
        + 2 * links.jitterNs();
  }

  private long costNs(List<Fault> faults, long timeNs, long idleNs) {
    long costNs = idleNs;
    for (Fault fault : faults) {
      if (fault.activeAt(timeNs)) {
        if (closes(fault)) {
          return CLOSED_NS;
        }
        costNs += legs.stream().mapToLong(leg -> leg.addedNs(fault)).sum();
        // What comes during one sync or stop waits for that one and then for its own.
        costNs += 2 * nodes.stream().mapToLong(fault::stallsNs).sum();
      }
    }
    return costNs;
  }

  private boolean closes(Fault fault) {
    return nodes.stream().anyMatch(node -> fault.stops(node) || fault.blocksDisk(node))
        || workers.stream().anyMatch(fault::unfitsWorker)
        || legs.stream().anyMatch(leg -> leg.isSilenced(fault));
  }

  /**
   * A way that opens again must first catch up. So must a site that the witness did not choose
   * while the sites were apart, if the next fault finds it behind.
   */
  private List<Span> catchingUp(Conditions run, Recovery recovery, String log, String otherLog) {
    List<Span> spans = new ArrayList<>();
    long sickNs = Fault.NEVER;
    for (Map.Entry<Long, Long> step : costFromNs.entrySet()) {
      if (step.getValue() > GOOD_TIME_NS) {
        sickNs = Math.min(sickNs, Math.max(0, step.getKey()));
      } else if (sickNs != Fault.NEVER) {
        spans.add(recovery.after(new Span(sickNs, step.getKey()), nodes, run.faults()));
        sickNs = Fault.NEVER;
      }
    }
    long apartNs =
        run.faults().stream()
            .filter(fault -> fault.impairs(log, otherLog) || fault.impairs(otherLog, log))
            .mapToLong(Fault::startNs)
            .reduce(Fault.NEVER, Math::min);
    run.faults().stream()
        .map(Fault::startNs)
        .filter(startNs -> startNs > apartNs && recovery.health().wasBehind(nodes, startNs))
        .forEach(
            startNs -> spans.add(recovery.after(new Span(apartNs, startNs), nodes, run.faults())));
    return spans;
  }
}
