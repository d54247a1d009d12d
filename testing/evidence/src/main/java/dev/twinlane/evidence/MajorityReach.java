package dev.twinlane.evidence;

import dev.twinlane.io.LogNodes;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Who could reach a majority of the log's members, and when, given the recorded faults. */
public final class MajorityReach {
  private static final long END_NS = Fault.NEVER - 1;

  private final List<Fault> faults;
  private final LogNodes logNodes;

  public MajorityReach(List<Fault> faults, LogNodes logNodes) {
    this.logNodes = logNodes;
    this.faults = List.copyOf(faults);
  }

  /** Returns whether faults that were never undone keep a node from following a lane. */
  public boolean cutOffAtEnd(String node, int lane) {
    // A blocked disk need not stop a lease at once, but the log behind it cannot grow.
    String member = Names.siteOf(node).map(site -> logNodes.name(site, lane)).orElse(node);
    return cutOff(node, lane, END_NS)
        || faults.stream()
            .filter(fault -> fault.activeAt(END_NS))
            .anyMatch(fault -> fault.blocksDisk(member) || haltsWorker(fault, node));
  }

  /** A failed write stops a worker. A stalled disk only keeps one from starting again. */
  private boolean haltsWorker(Fault fault, String node) {
    return fault.blocksDisk(node)
        && (fault.fillsDisk() || faults.stream().anyMatch(f -> f.kills() && f.hits(node)));
  }

  /** Returns whether a node must have caught up by the end, whichever site won a tie-break. */
  public boolean mustBeCurrent(String node, int lane) {
    return !cutOffAtEnd(node, lane) && !split(lane, END_NS);
  }

  /** Returns the members of a lane that must have caught up by the end. */
  public List<String> currentMembers(int lane) {
    return members(lane).filter(node -> mustBeCurrent(node, lane)).toList();
  }

  /**
   * Names the sites that should have given a strategy's last state, but are not among those that
   * did.
   */
  public List<String> missing(Replayed.Deployed strategy, Predicate<Site> gave) {
    List<String> missing =
        Stream.of(Site.values())
            .filter(
                site -> !gave.test(site) && mustBeCurrent(strategy.workerAt(site), strategy.lane()))
            .map(Site::label)
            .toList();
    return Stream.of(Site.values()).anyMatch(gave) ? missing : List.of("either site");
  }

  /** Returns the spans in which a node was down or without a majority, joined where they touch. */
  public List<Span> cutOffSpans(String node, int lane) {
    return Span.union(
        steadySpans()
            .filter(
                span -> cutOff(node, lane, span.fromNs()) && !mayBeGuest(node, lane, span.fromNs()))
            .toList());
  }

  /** Likewise, with the times in which a worker could have read from the other site's log node. */
  public List<Span> spansWithoutItsLog(String node, int lane) {
    return Span.union(steadySpans().filter(span -> cutOff(node, lane, span.fromNs())).toList());
  }

  /** Returns whether a worker reaches the other site's log node, whose majority misses its own. */
  private boolean mayBeGuest(String node, int lane, long timeNs) {
    if (Names.workerOf(node) == 0) {
      return false;
    }
    Site site = Names.siteOf(node).orElseThrow();
    String host = logNodes.name(site.other(), lane);
    return cutOff(logNodes.name(site, lane), lane, timeNs)
        && talk(node, host, timeNs)
        && talk(host, Names.WITNESS, timeNs);
  }

  /**
   * Returns the spans in which the sites were apart in some lane. Another fault starts a new span,
   * since it may fail the site that was chosen.
   */
  public List<Span> splitSpans() {
    return steadySpans()
        .filter(
            span ->
                IntStream.range(0, logNodes.lanes()).anyMatch(lane -> apart(lane, span.fromNs())))
        .toList();
  }

  /**
   * Returns the spans, with no change of faults within them, in which the sites were apart in all
   * lanes, or no link between them carried anything.
   */
  public List<Span> wholeSplitSpans() {
    return steadySpans()
        .filter(span -> sitesApart(span.fromNs()) || severed(span.fromNs()))
        .toList();
  }

  private boolean severed(long timeNs) {
    Function<Site, Stream<String>> nodes =
        site -> Stream.concat(logNodesAt(site), Stream.of(Names.worker(site, 1)));
    return nodes
        .apply(Site.NORTH)
        .allMatch(north -> nodes.apply(Site.SOUTH).allMatch(n -> silenced(north, n, timeNs)));
  }

  /** Returns the first time from {@code fromNs} on at which no fault impairs a node or a link. */
  public long wholeFromNs(long fromNs) {
    long timeNs = fromNs;
    for (Span span :
        Span.union(
            faults.stream().filter(MajorityReach::canFailSite).map(Fault::inForce).toList())) {
      timeNs = span.fromNs() <= timeNs ? Math.max(timeNs, span.toNs()) : timeNs;
    }
    return timeNs;
  }

  private Stream<Span> steadySpans() {
    long[] changesNs =
        faults.stream()
            .filter(MajorityReach::canFailSite)
            .flatMapToLong(fault -> LongStream.of(fault.startNs(), fault.endNs(), Fault.NEVER))
            .distinct()
            .sorted()
            .toArray();
    return IntStream.range(1, changesNs.length)
        .mapToObj(i -> new Span(changesNs[i - 1], changesNs[i]));
  }

  private static boolean canFailSite(Fault fault) {
    return !Set.of("snapshot", "clock-jump", "handover").contains(fault.action()) && !fault.halts();
  }

  private boolean cutOff(String node, int lane, long timeNs) {
    if (Names.workerOf(node) > 0) {
      String log = logNodes.name(Names.siteOf(node).orElseThrow(), lane);
      return !talk(node, log, timeNs) || cutOff(log, lane, timeNs);
    }
    return members(lane).noneMatch(other -> !other.equals(node) && talk(node, other, timeNs));
  }

  private Stream<String> members(int lane) {
    return Stream.of(
        logNodes.name(Site.NORTH, lane), logNodes.name(Site.SOUTH, lane), Names.WITNESS);
  }

  /** Returns whether only one site may trade in a lane and in all others that are apart too. */
  public boolean apart(int lane, long timeNs) {
    return split(lane, timeNs) || sitesApart(timeNs);
  }

  /** Returns the spans, with no change of faults within them, in which a split strands lanes. */
  public List<Span> strandingSpans() {
    return steadySpans().filter(span -> strandsLanes(span.fromNs())).toList();
  }

  /** Returns whether a lane's log node at a site could talk with the witness as a span began. */
  public boolean reachesWitness(Site site, int lane, Span span) {
    return talk(logNodes.name(site, lane), Names.WITNESS, span.fromNs());
  }

  /**
   * Returns whether the sites are apart and neither can lead every lane. Only one may trade, so the
   * lanes that are left to the other stand still.
   */
  private boolean strandsLanes(long timeNs) {
    return sitesApart(timeNs)
        && Stream.of(Site.values())
            .allMatch(site -> logNodesAt(site).anyMatch(n -> !talk(n, Names.WITNESS, timeNs)))
        && Stream.of(Site.values())
            .allMatch(site -> logNodesAt(site).anyMatch(n -> talk(n, Names.WITNESS, timeNs)));
  }

  /** Returns whether each site runs a log node, and none of them can talk with the other site's. */
  private boolean sitesApart(long timeNs) {
    return Stream.of(Site.values()).allMatch(s -> logNodesAt(s).anyMatch(n -> runs(n, timeNs)))
        && logNodesAt(Site.NORTH)
            .noneMatch(north -> logNodesAt(Site.SOUTH).anyMatch(n -> talk(north, n, timeNs)));
  }

  private Stream<String> logNodesAt(Site site) {
    return IntStream.rangeClosed(1, logNodes.perSite()).mapToObj(n -> Names.logNode(site, n));
  }

  /** Returns whether a lane's log nodes both run but are apart, so that only one stays current. */
  private boolean split(int lane, long timeNs) {
    String north = logNodes.name(Site.NORTH, lane);
    String south = logNodes.name(Site.SOUTH, lane);
    return runs(north, timeNs) && runs(south, timeNs) && !talk(north, south, timeNs);
  }

  // A lease needs a request and its answer, so silence either way parts two nodes.
  private boolean talk(String a, String b, long timeNs) {
    return runs(a, timeNs) && runs(b, timeNs) && !silenced(a, b, timeNs);
  }

  private boolean silenced(String a, String b, long timeNs) {
    return faults.stream()
        .anyMatch(f -> f.activeAt(timeNs) && (f.silences(a, b) || f.silences(b, a)));
  }

  private boolean runs(String node, long timeNs) {
    return faults.stream().noneMatch(fault -> fault.activeAt(timeNs) && fault.stops(node));
  }
}
