package dev.twinlane.node.lane.limits;

import dev.twinlane.node.lane.limits.LimitMessage.Tally;
import dev.twinlane.node.lane.limits.LossSums.Finding;
import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.wire.LimitEntry;
import dev.twinlane.wire.RiskGroup;
import dev.twinlane.wire.Topology;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Judges the groups' losses for one term of a lane's leader. Every lane does so for its own
 * members, so that no stop waits for another lane. {@link LimitEntry.Policy#LANE} also puts each
 * stop in the policy, where an operator can end it.
 */
final class LossWatch {
  /** With so many failure timeouts, a doubt must outlast a failover before it holds a group. */
  private static final long PATIENCE_NS = 1_000_000_000;

  private static final int PATIENCE_TIMEOUTS = 3;

  private final Topology topology;
  private final int lane;
  private final LaneState state;
  private final LimitAppender appender;
  private final SingleJob judgement;
  private final Map<String, Long> doubtedSinceNs = new HashMap<>();

  /** Only the background uses it, but for its policy. */
  private Membership membership = new Membership(LimitEntry.Policy.EMPTY);

  LossWatch(
      Topology topology, int lane, LaneState state, LimitAppender appender, SingleJob judgement) {
    this.topology = topology;
    this.lane = lane;
    this.state = state;
    this.appender = appender;
    this.judgement = judgement;
  }

  void poll(Tallies tallies, long nowNs) {
    if (!judgement.isFree() || !tallies.hasNews()) {
      return;
    }
    if (membership.policy.number() != state.stakes.policy.number()) {
      membership = new Membership(state.stakes.policy);
    }
    Membership groups = membership;
    Map<Integer, List<Tally>> heard = tallies.take();
    Map<Integer, Boolean> unheard = new TreeMap<>();
    for (int each = 0; each < topology.lanes(); each++) {
      if (!heard.containsKey(each)) {
        unheard.put(each, appender.losses().lanesInUse().contains(each));
      }
    }
    long timeNs = state.timeNs;
    judgement.submit(
        () -> judge(groups.policy, new LossSums(groups, heard, unheard, timeNs)),
        findings -> act(groups.policy, heard, findings, nowNs));
  }

  private Map<String, Finding> judge(LimitEntry.Policy policy, LossSums sums) {
    Map<String, Finding> findings = new HashMap<>();
    for (RiskGroup group : policy.groups()) {
      if (group.watchesLoss() && sums.hasMembersIn(group, lane)) {
        findings.put(group.name(), sums.judge(group));
      }
    }
    return findings;
  }

  private void act(
      LimitEntry.Policy policy,
      Map<Integer, List<Tally>> heard,
      Map<String, Finding> findings,
      long nowNs) {
    if (!appender.hasLast(policy)
        || (!heard.containsKey(lane)
            && policy.groups().stream().anyMatch(RiskGroup::watchesLoss))) {
      return;
    }
    List<Tally> latest = heard.values().stream().map(own -> own.get(0)).toList();
    LimitEntry.Losses before = appender.losses();
    long patienceNs = PATIENCE_NS + PATIENCE_TIMEOUTS * topology.settings().failureTimeoutNs();
    Map<String, RiskGroup.LossStop> reached = new TreeMap<>();
    Map<String, String> unjudged = new TreeMap<>();
    for (RiskGroup group : policy.groups()) {
      String name = group.name();
      Finding finding = findings.getOrDefault(name, new Finding(false, ""));
      if (finding.doubt().isEmpty()) {
        doubtedSinceNs.remove(name);
      }
      if (finding.reached()
          || before.stops(group)
          || latest.stream()
              .anyMatch(one -> one.policy() == policy.number() && one.losses().stops(group))) {
        reached.put(name, group.lossStop());
      } else if (!finding.doubt().isEmpty()
          && (before.holds(group)
              || nowNs - doubtedSinceNs.computeIfAbsent(name, any -> nowNs) >= patienceNs)) {
        unjudged.put(name, finding.doubt());
      }
    }
    doubtedSinceNs.keySet().retainAll(findings.keySet());
    TreeSet<Integer> inUse = new TreeSet<>(before.lanesInUse());
    latest.stream().filter(one -> !one.names().isEmpty()).forEach(one -> inUse.add(one.lane()));
    appender.adopt(new LimitEntry.Losses(reached, unjudged, List.copyOf(inUse)));
    if (lane == LimitEntry.Policy.LANE && !reached.isEmpty()) {
      List<RiskGroup> judged =
          policy.groups().stream()
              .map(
                  one ->
                      reached.containsKey(one.name()) ? one.with(RiskGroup.LossStop.STOPPED) : one)
              .toList();
      appender.adopt(new LimitEntry.Policy(policy.number() + 1, judged, ""));
    }
  }
}
