package dev.twinlane.node.lane.limits;

import dev.twinlane.node.lane.state.GroupStake;
import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.node.lane.state.StrategyRecord;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.LimitEntry;
import dev.twinlane.wire.Measures;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Logs all that a lane's leader does for groups, for one term. */
public final class LimitAppender {
  /** A new policy is brought to so many strategies in a round, so that no tick waits long. */
  private static final int STRATEGIES_A_ROUND = 16;

  private static final long PASS_EVERY_NS = 1_000_000_000;

  /** The leader's end of the log. */
  public interface Output {
    /** Returns whether the term lasts and the log has room. */
    boolean isOpen();

    void add(Entry entry);

    /** Adds an entry that commits with what follows, or not at all. */
    void addLeavingOpen(Entry entry);
  }

  /** What of a binding can change with no change of its strategy. */
  private record Bound(long policy, boolean limited, boolean stopped, boolean held) {}

  private final LaneState state;
  private final Output log;

  // These are ahead of the state by what this term has yet to commit.
  private Membership membership;
  private LimitEntry.Round round;
  private LimitEntry.Losses losses;
  private final Map<Integer, Deployment> deployments = new HashMap<>();
  private final Map<Integer, Bound> bound = new HashMap<>();
  private final Map<Integer, Map<Integer, Long>> marked = new HashMap<>();
  private final Map<Integer, Long> reportedAt = new HashMap<>();

  private Predicate<LimitEntry.Usage> isNeeded = usage -> false;
  private int nextInPass;
  private long passAtNs;

  /** The state must reflect the whole log. */
  public LimitAppender(LaneState state, Output log) {
    this.state = state;
    this.log = log;
    membership = new Membership(state.stakes.policy);
    round = state.stakes.round;
    losses = state.stakes.losses;
  }

  /**
   * Returns whether the state has the last policy, so that an operator's can be checked against it.
   */
  public boolean isSettled() {
    return membership.policy.number() == state.stakes.policy.number();
  }

  /** Returns what must share a deployment's batch, so that no order comes between. */
  public Optional<LimitEntry.Binding> behind(Entry.Deploy deploy) {
    Deployment first = deploy.deployment();
    return membership.policy.number() != 0 || state.preventsSelfTrade()
        ? Optional.of(bind(first, first.carried().isEmpty()))
        : Optional.empty();
  }

  /** Likewise for a change, which may add symbols. */
  public List<LimitEntry> behind(Entry.Change change) {
    Deployment next = change.deployment();
    StrategyRecord strategy = state.find(next.strategy());
    if (strategy == null || !change.action().revises()) {
      return List.of();
    }
    deployments.put(next.strategy(), next);
    if (!membership.limits(next.name())) {
      return List.of();
    }
    // A change that failed may have named a symbol before, whose share the replica then ignored.
    BitSet before = new BitSet();
    Arrays.stream(strategy.current().subscribed()).forEach(before::set);
    Map<Integer, Long> zeros =
        state.stakes.of(strategy).shares().keySet().stream()
            .filter(
                measure -> Measures.isPosition(measure) && !before.get(Measures.symbolId(measure)))
            .collect(Collectors.toMap(measure -> measure, any -> 0L));
    return zeros.isEmpty()
        ? List.of(bind(next, false))
        : List.of(bind(next, false), new LimitEntry.Share(next.strategy(), zeros));
  }

  /** Logs a policy, unless it has one as new. */
  public void adopt(LimitEntry.Policy policy) {
    if (policy.number() > membership.policy.number() && log.isOpen()) {
      membership = new Membership(policy);
      nextInPass = 0;
      log.add(policy);
    }
  }

  boolean hasLast(LimitEntry.Policy policy) {
    return membership.policy.number() == policy.number();
  }

  LimitEntry.Losses losses() {
    return losses;
  }

  /** Logs what was found of the groups' losses, if it is news. */
  void adopt(LimitEntry.Losses found) {
    if (!found.equals(losses) && log.isOpen()) {
      losses = found;
      nextInPass = 0;
      log.add(found);
    }
  }

  /** Logs prices for a strategy, unless they are those that it was given last. */
  void mark(LimitEntry.Marks marks) {
    if (marks.prices().isEmpty()) {
      marked.remove(marks.strategy());
    } else if (log.isOpen()
        && !marks.prices().equals(marked.put(marks.strategy(), marks.prices()))) {
      log.add(marks);
    }
  }

  /** Has it also log the usages that pass a test, though the lane's state has their figures. */
  void alsoLog(Predicate<LimitEntry.Usage> test) {
    isNeeded = test;
  }

  /**
   * Logs an operator's policy, which has been checked. The command's ID follows in its batch, or a
   * repeat could be refused for what it did itself.
   */
  public void command(LimitEntry.Policy policy) {
    membership = new Membership(policy);
    nextInPass = 0;
    log.addLeavingOpen(policy);
  }

  public void take(LimitMessage.Allot allot) {
    if (!allot.round().isAfter(round) || !log.isOpen()) {
      return;
    }
    round = allot.round();
    allot.policy().ifPresent(this::adopt);
    if (allot.sharesUnder() == membership.policy.number()) {
      allot.shares().forEach(log::add);
    }
    log.add(round);
  }

  /** Both twins report at every checkpoint, and only news is logged. */
  public void propose(LimitEntry.Usage usage) {
    StrategyRecord strategy = state.find(usage.strategy());
    if (strategy != null
        && usage.position() > reportedAt.getOrDefault(usage.strategy(), 0L)
        && state.stakes.of(strategy).limited()
        && (state.stakes.of(strategy).isNews(usage) || isNeeded.test(usage))
        && log.isOpen()) {
      reportedAt.put(usage.strategy(), usage.position());
      log.add(usage);
    }
  }

  /**
   * Binds some of the strategies that the policy has yet to reach. Returns when it has more to do.
   */
  public long poll(long nowNs) {
    if (membership.policy.number() == 0) {
      return Long.MAX_VALUE;
    }
    List<StrategyRecord> all = state.strategies();
    if (nextInPass == all.size() && nowNs >= passAtNs) {
      nextInPass = 0;
      passAtNs = nowNs + PASS_EVERY_NS;
    }
    for (int i = 0; i < STRATEGIES_A_ROUND; i++) {
      if (nextInPass == all.size() || !log.isOpen()) {
        return Long.MAX_VALUE;
      }
      look(all.get(nextInPass++));
    }
    return nowNs;
  }

  /**
   * Returns false for a strategy that will never report again, and would hold its share for good.
   */
  static boolean hasBooks(StrategyRecord strategy) {
    return strategy.needsLog() && !strategy.hasVacated();
  }

  private void look(StrategyRecord strategy) {
    GroupStake stake = state.stakes.of(strategy);
    int number = strategy.number();
    long policy = membership.policy.number();
    Deployment deployment = deployments.getOrDefault(number, strategy.current());
    Bound due =
        hasBooks(strategy)
            ? new Bound(
                policy,
                membership.limits(deployment.name()),
                membership.stops(deployment, losses),
                membership.holds(deployment, losses))
            : new Bound(policy, false, false, false);
    Bound logged = new Bound(stake.policy(), stake.limited(), stake.stopped(), stake.held());
    if (!due.equals(bound.getOrDefault(number, logged))) {
      bound.put(number, due);
      log.add(
          hasBooks(strategy)
              ? bind(deployment, false)
              : new LimitEntry.Binding(
                  number, policy, 0, false, false, List.of(), List.of(), false));
    }
  }

  private LimitEntry.Binding bind(Deployment deployment, boolean startsFlat) {
    var binding = membership.binding(deployment, losses, state.preventsSelfTrade(), startsFlat);
    bound.put(
        deployment.strategy(),
        new Bound(binding.policy(), binding.limited(), binding.stopped(), binding.held()));
    return binding;
  }
}
