package dev.twinlane.node.lane.limits;

import dev.twinlane.io.Environment;
import dev.twinlane.node.lane.state.GroupStake;
import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.wire.LimitEntry;
import dev.twinlane.wire.RiskGroup;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Moves shares between the strategies of all lanes. The leader of {@link LimitEntry.Policy#LANE}
 * has one for its term. While any lane is of a version with no {@link LossWatch}, it also stops
 * groups.
 *
 * <p>It stores nothing. Its first round in each lane shuts earlier allotters out, and the lane's
 * log then tells it all that they gave. It raises no share until it has heard that from every lane.
 */
public final class Allotter {
  private static final long LOOK_EVERY_NS = 20_000_000;

  private static final long SILENT_AFTER_NS = 1_000_000_000;

  private record Plan(List<LimitEntry.Share> shares, List<RiskGroup> judged, boolean leavesSome) {}

  private final Environment environment;
  private final LaneState state;
  private final LimitAppender limitAppender;
  private final List<LaneLine> lanes = new ArrayList<>();
  private final SingleJob division;

  /** Only the background uses it, but for its policy. */
  private Membership membership = new Membership(LimitEntry.Policy.EMPTY);

  /** Only the background uses it. */
  private UnsettledMeasures unsettled = new UnsettledMeasures();

  /**
   * The last policy that stopped a group. It is offered again, since the log may have had no room.
   */
  private LimitEntry.Policy stop = LimitEntry.Policy.EMPTY;

  /** By strategy, since when a release is awaited. */
  private final Map<Integer, Long> owingSinceNs = new HashMap<>();

  private long dividedAtNs;
  private boolean someWait;
  private boolean ended;
  private long lookAtNs;

  Allotter(
      Environment environment,
      SingleJob division,
      List<LaneLinks> links,
      LaneState state,
      LimitAppender limitAppender,
      long term) {
    this.environment = environment;
    this.division = division;
    this.state = state;
    this.limitAppender = limitAppender;
    for (LaneLinks toLane : links) {
      lanes.add(new LaneLine(toLane, term));
    }
  }

  public long poll(long nowNs) {
    LimitEntry.Policy policy = state.stakes.policy;
    if (policy.number() == 0) {
      return Long.MAX_VALUE;
    } else if (nowNs >= lookAtNs) {
      lookAtNs = nowNs + LOOK_EVERY_NS;
      lanes.forEach(lane -> lane.poll(nowNs));
      limitAppender.adopt(stop);
    }
    // Until a lane has answered there is nothing to divide, and a new leader has more urgent work.
    if (division.isFree()
        && (hasNews()
            || someWait
            || (!owingSinceNs.isEmpty() && nowNs - dividedAtNs >= SILENT_AFTER_NS)
            || (dividedAtNs != 0 && membership.policy.number() != policy.number()))) {
      divide(policy, nowNs);
    }
    return lookAtNs;
  }

  public void end() {
    ended = true;
    lanes.forEach(LaneLine::close);
  }

  private boolean hasNews() {
    for (int i = 0; i < lanes.size(); i++) {
      if (lanes.get(i).hasNews) {
        return true;
      }
    }
    return false;
  }

  /**
   * No round begins until the plan is back, so until then what a member is charged can only fall.
   */
  private void divide(LimitEntry.Policy policy, long nowNs) {
    if (membership.policy.number() != policy.number()) {
      membership = new Membership(policy);
      unsettled = new UnsettledMeasures();
    }
    Membership groups = membership;
    UnsettledMeasures measures = unsettled;
    List<GroupStake> stakes = new ArrayList<>();
    lanes.forEach(lane -> stakes.addAll(lane.takeStock()));
    boolean heardAll = lanes.stream().allMatch(lane -> lane.isKnownUnder(policy));
    boolean judges = lanes.stream().anyMatch(lane -> !lane.judgesLosses);
    Set<Integer> silent = silentAmong(stakes, nowNs);
    dividedAtNs = nowNs;
    division.submit(
        () -> plan(groups, measures, stakes, silent, heardAll, judges),
        plan -> carryOut(policy, plan));
  }

  private Set<Integer> silentAmong(List<GroupStake> stakes, long nowNs) {
    Set<Integer> silent = new HashSet<>();
    for (GroupStake stake : stakes) {
      if (stake.unreleased().isEmpty()) {
        owingSinceNs.remove(stake.strategy());
      } else if (nowNs - owingSinceNs.computeIfAbsent(stake.strategy(), any -> nowNs)
          >= SILENT_AFTER_NS) {
        silent.add(stake.strategy());
      }
    }
    return silent;
  }

  private static Plan plan(
      Membership groups,
      UnsettledMeasures measures,
      List<GroupStake> stakes,
      Set<Integer> silent,
      boolean heardAll,
      boolean judges) {
    List<GroupBook> books = groups.books(stakes);
    boolean allBound =
        heardAll && stakes.stream().allMatch(stake -> stake.policy() == groups.policy.number());
    List<LimitEntry.Share> moves =
        ShareDivision.of(books, silent, allBound, measures.choose(stakes, silent, allBound));
    measures.onMoves(moves);
    // The members that are not yet known may have gained what the others have lost.
    return new Plan(
        moves,
        allBound && judges
            ? books.stream().map(GroupBook::judged).toList()
            : groups.policy.groups(),
        measures.someWait());
  }

  private void carryOut(LimitEntry.Policy policy, Plan plan) {
    someWait = plan.leavesSome;
    if (ended) {
      return;
    }
    for (LaneLine lane : lanes) {
      if (lane.offer(policy, plan.shares)) {
        lane.poll(environment.nowNs());
      }
    }
    if (!plan.judged.equals(policy.groups())) {
      stop = new LimitEntry.Policy(policy.number() + 1, plan.judged, "");
      limitAppender.adopt(stop);
    }
  }
}
