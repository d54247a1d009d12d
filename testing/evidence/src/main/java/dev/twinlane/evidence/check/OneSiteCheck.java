package dev.twinlane.evidence.check;

import dev.twinlane.evidence.Arrival;
import dev.twinlane.evidence.MajorityReach;
import dev.twinlane.evidence.Replayed;
import dev.twinlane.evidence.Span;
import dev.twinlane.evidence.Words;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.output.Spelling;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** P5: a side without a majority stops, a split leaves one site, and emitters never overlap. */
public final class OneSiteCheck extends Check {
  private static final long STOP_WITHIN_NS = 3_000_000_000L;

  private final MajorityReach reach;
  private final boolean fix;
  private final Map<String, List<Span>> cutOffByWorker = new HashMap<>();
  private final Map<Span, Map<Site, Long>> lastSendInSplit = new LinkedHashMap<>();
  private final Map<Span, SplitTurns> turnsInSplit = new LinkedHashMap<>();

  /** By worker, the spans without its log node in which it has not yet shown that it is a guest. */
  private final Map<String, List<Span>> unhosted = new HashMap<>();

  private final long[] lastEpochs;
  private long moves;
  private long timeToStopNs;

  public OneSiteCheck(Replayed log, MajorityReach reach, boolean fix) {
    super(Promise.P5);
    this.fix = fix;
    this.reach = reach;
    lastEpochs = new long[log.strategies.size()];
    reach.splitSpans().forEach(span -> lastSendInSplit.put(span, new EnumMap<>(Site.class)));
    List<Span> parts = reach.wholeSplitSpans();
    for (Span split : Span.union(parts)) {
      List<Long> upsetsNs =
          parts.stream().filter(split::overlaps).map(Span::fromNs).skip(1).toList();
      turnsInSplit.put(split, new SplitTurns(upsetsNs));
    }
    for (Replayed.Deployed strategy : log.strategies) {
      Stream.of(Site.values())
          .forEach(site -> cutOffSpans(strategy.workerAt(site), strategy.lane()));
    }
  }

  /** Returns the longest that a side went on sending, if any was cut off or lost a tie-break. */
  public OptionalLong timeToStopNs() {
    long longestNs = timeToStopNs;
    for (Map<Site, Long> lastSends : lastSendInSplit.values()) {
      if (lastSends.size() == Site.values().length) {
        longestNs = Math.max(longestNs, Collections.min(lastSends.values()));
      }
    }
    boolean none =
        lastSendInSplit.isEmpty() && cutOffByWorker.values().stream().allMatch(List::isEmpty);
    return none ? OptionalLong.empty() : OptionalLong.of(longestNs);
  }

  @Override
  public void onOrder(Arrival.OfOrder order) {
    Arrival at = order.at();
    if (!fix) {
      checkEmitter(order);
    }
    String worker = order.writer();
    for (Span span : spansWithoutALease(order)) {
      if (arrivedDuring(span, at)) {
        long afterNs = order.sentNs() - span.fromNs();
        timeToStopNs = Math.max(timeToStopNs, afterNs);
        if (afterNs > STOP_WITHIN_NS) {
          breach(
              at,
              "sent an order " + Words.millis(afterNs) + " after " + worker + " lost the majority");
          break;
        }
      }
    }
    lastSendInSplit.forEach((span, lastSends) -> checkSplit(order, span, lastSends));
    turnsInSplit.forEach((split, turns) -> checkTurns(order, split, turns));
  }

  /** Only the other site's log node can tell a worker of a later event or grant. */
  private List<Span> spansWithoutALease(Arrival.OfOrder order) {
    List<Span> alone =
        unhosted.computeIfAbsent(
            Names.endpoint(order.writer(), order.writerLane()),
            any -> new ArrayList<>(reach.spansWithoutItsLog(order.writer(), order.writerLane())));
    alone.removeIf(span -> order.notBeforeNs() > span.fromNs() + Holds.ALLOWANCE_NS);
    return Stream.concat(cutOffSpans(order.writer(), order.writerLane()).stream(), alone.stream())
        .toList();
  }

  private void checkTurns(Arrival.OfOrder order, Span split, SplitTurns turns) {
    Arrival at = order.at();
    if (arrivedDuring(split, at)
        && order.sentNs()
            > Math.max(split.fromNs() + STOP_WITHIN_NS, at.timeNs() - Holds.ALLOWANCE_NS)
        && !turns.allows(at.site(), order.sentNs())) {
      breachInSplit(at, order.sentNs() - split.fromNs());
    }
  }

  private void breachInSplit(Arrival at, long afterNs) {
    breach(
        at,
        "sent from %s %s into a split in which the other site traded too"
            .formatted(at.site().label(), Words.millis(afterNs)));
  }

  private void checkEmitter(Arrival.OfOrder order) {
    Arrival at = order.at();
    if (!at.sender().equals(at.strategy().grants().get(at.epoch()))) {
      breach(
          at,
          "sent from "
              + at.site().label()
              + " under the epoch "
              + at.epoch()
              + ", which the log did not grant to that site");
    }
    if (order.taken()) {
      long lastEpoch = lastEpochs[at.strategy().index()];
      if (at.epoch() < lastEpoch) {
        breach(
            at,
            "traded under the epoch " + at.epoch() + " after its successor " + lastEpoch + " had");
      }
      moves += lastEpoch != 0 && at.epoch() > lastEpoch ? 1 : 0;
      lastEpochs[at.strategy().index()] = Math.max(lastEpoch, at.epoch());
    }
  }

  private void checkSplit(Arrival.OfOrder order, Span split, Map<Site, Long> lastSends) {
    Arrival at = order.at();
    if (arrivedDuring(split, at) && reach.apart(order.writerLane(), split.fromNs())) {
      long afterNs = order.sentNs() - split.fromNs();
      lastSends.merge(at.site(), afterNs, Math::max);
      if (afterNs > STOP_WITHIN_NS
          && lastSends.getOrDefault(at.site().other(), 0L) > STOP_WITHIN_NS) {
        breachInSplit(at, afterNs);
      }
    }
  }

  private static boolean arrivedDuring(Span span, Arrival at) {
    return span.fromNs() <= at.timeNs() && at.timeNs() < span.toNs() - Holds.ALLOWANCE_NS;
  }

  private List<Span> cutOffSpans(String worker, int lane) {
    return cutOffByWorker.computeIfAbsent(
        Names.endpoint(worker, lane), endpoint -> reach.cutOffSpans(worker, lane));
  }

  @Override
  String conclude() {
    OptionalLong stopNs = timeToStopNs();
    String stop =
        stopNs.isEmpty() ? "No side was cut off" : "A side that was cut off sent nothing more";
    if (stopNs.orElse(0) > 0) {
      stop =
          "A side that was cut off sent for at most " + Words.millis(stopNs.getAsLong()) + " more";
    }
    return fix
        ? stop
        : "%s, and no strategy's orders overlapped across %s changes of emitter"
            .formatted(stop, Spelling.count(moves));
  }
}
