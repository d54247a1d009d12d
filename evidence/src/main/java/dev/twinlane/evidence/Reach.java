package dev.twinlane.evidence;

import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Who could reach a majority of the log's members, and when, given the recorded faults. */
public final class Reach {
  private static final String NORTH = Names.logNode(Site.NORTH);
  private static final String SOUTH = Names.logNode(Site.SOUTH);
  private static final long END_NS = Fault.NEVER - 1;

  private final List<Fault> faults;

  public Reach(List<Fault> faults) {
    this.faults = List.copyOf(faults);
  }

  /** Returns whether faults that were never undone keep a node from following the log. */
  public boolean cutOffAtEnd(String node) {
    // A blocked disk need not stop a lease at once, but the log behind it cannot grow.
    String member = Names.siteOf(node).map(Names::logNode).orElse(node);
    return cutOff(node, END_NS)
        || faults.stream()
            .filter(fault -> fault.activeAt(END_NS))
            .anyMatch(fault -> fault.blocksDisk(member) || haltsWorker(fault, node));
  }

  /** A failed write stops a worker. A stalled disk only keeps one from starting again. */
  private boolean haltsWorker(Fault fault, String node) {
    return fault.blocksDisk(node)
        && (fault.fillsDisk() || faults.stream().anyMatch(f -> f.kills() && f.hits(node)));
  }

  /** Returns whether both log nodes end up running but apart, so that only one stays current. */
  public boolean splitAtEnd() {
    return split(END_NS);
  }

  /** Returns whether a node must have caught up by the end, whichever site won a tie-break. */
  public boolean mustBeCurrent(String node) {
    return !cutOffAtEnd(node) && !splitAtEnd();
  }

  /**
   * Names the sites that should have given a strategy's last state, but are not among those that
   * did.
   */
  List<String> missing(Replayed.Deployed strategy, Predicate<Site> gave) {
    List<String> missing =
        Stream.of(Site.values())
            .filter(site -> !gave.test(site) && mustBeCurrent(strategy.workerAt(site)))
            .map(Site::label)
            .toList();
    return Stream.of(Site.values()).anyMatch(gave) ? missing : List.of("either site");
  }

  /** Returns the spans in which a node was down or without a majority, joined where they touch. */
  List<Span> cutOffSpans(String node) {
    return Span.union(steadySpans().filter(span -> cutOff(node, span.fromNs())).toList());
  }

  /**
   * Returns the spans in which the sites were apart. Another fault starts a new span, since it may
   * fail the site that was chosen.
   */
  List<Span> splitSpans() {
    return steadySpans().filter(span -> split(span.fromNs())).toList();
  }

  private Stream<Span> steadySpans() {
    long[] changesNs =
        faults.stream()
            .filter(Reach::canFailSite)
            .flatMapToLong(fault -> LongStream.of(fault.startNs(), fault.endNs(), Fault.NEVER))
            .distinct()
            .sorted()
            .toArray();
    return IntStream.range(1, changesNs.length)
        .mapToObj(i -> new Span(changesNs[i - 1], changesNs[i]));
  }

  private static boolean canFailSite(Fault fault) {
    return !Set.of("snapshot", "clock-jump", "handover").contains(fault.action());
  }

  private boolean cutOff(String node, long timeNs) {
    if (Names.workerOf(node) > 0) {
      String log = Names.logNode(Names.siteOf(node).orElseThrow());
      return !talk(node, log, timeNs) || cutOff(log, timeNs);
    }
    return Stream.of(NORTH, SOUTH, Names.WITNESS)
        .noneMatch(other -> !other.equals(node) && talk(node, other, timeNs));
  }

  private boolean split(long timeNs) {
    return runs(NORTH, timeNs) && runs(SOUTH, timeNs) && !talk(NORTH, SOUTH, timeNs);
  }

  // A lease needs a request and its answer, so silence either way parts two nodes.
  private boolean talk(String a, String b, long timeNs) {
    return runs(a, timeNs)
        && runs(b, timeNs)
        && faults.stream()
            .noneMatch(f -> f.activeAt(timeNs) && (f.silences(a, b) || f.silences(b, a)));
  }

  private boolean runs(String node, long timeNs) {
    return faults.stream().noneMatch(fault -> fault.activeAt(timeNs) && fault.stops(node));
  }
}
