package dev.twinlane.node.lane.state;

import dev.twinlane.io.Amounts;
import dev.twinlane.io.Since;
import dev.twinlane.wire.LimitEntry;
import java.util.Map;
import java.util.TreeMap;

/**
 * What a lane's log says of one strategy's part in its groups' limits. Amounts are by {@link
 * dev.twinlane.wire.Measures measure}.
 *
 * @param policy the number of the policy that binds it
 * @param shares has each measure that binds it
 * @param unreleased the higher shares that it had before, and may have used for all that is known
 * @param loweredAt a usage from this position on releases those
 * @param changedAt the position of the last entry that changed this
 * @param held whether it may open nothing, since a group's loss cannot be judged
 */
public record GroupStake(
    String name,
    long policy,
    boolean limited,
    boolean stopped,
    Map<Integer, Long> shares,
    Map<Integer, Long> unreleased,
    long loweredAt,
    LimitEntry.Usage usage,
    long changedAt,
    @Since(6) boolean held) {
  /** Before a measure bound a strategy, it could use any amount. */
  public static final long UNKNOWN = Long.MAX_VALUE;

  public GroupStake {
    shares = Amounts.of(shares);
    unreleased = Amounts.of(unreleased);
  }

  public static GroupStake none(int strategy, String name) {
    return new GroupStake(
        name, 0, false, false, Map.of(), Map.of(), 0, LimitEntry.Usage.none(strategy), 0, false);
  }

  public int strategy() {
    return usage.strategy();
  }

  /** Returns how many amounts it holds, which decides its size in a message. */
  public int amountCount() {
    return shares.size() + unreleased.size() + usage.used().size() + usage.wanted().size();
  }

  public boolean isBound(int measure) {
    return Amounts.of(shares).has(measure);
  }

  public long share(int measure) {
    return Amounts.of(shares).amount(measure, 0);
  }

  public long used(int measure) {
    return Amounts.of(usage.used()).amount(measure, 0);
  }

  /** Returns the highest level to which an order may have taken a measure since the last usage. */
  public long ceiling(int measure) {
    return Math.max(share(measure), Amounts.of(unreleased).amount(measure, 0));
  }

  /** Returns how much of a limit no other strategy may be given. */
  public long charge(int measure) {
    return Math.max(ceiling(measure), used(measure));
  }

  public GroupStake with(LimitEntry.Binding binding, long position) {
    Amounts.Builder bound = new Amounts.Builder(binding.measures().size());
    Amounts.Builder owed = new Amounts.Builder(0);
    for (int measure : binding.measures()) {
      bound.put(measure, share(measure));
      if (!isBound(measure) && !binding.startsFlat()) {
        owed.put(measure, UNKNOWN);
      } else if (Amounts.of(unreleased).has(measure)) {
        owed.put(measure, Amounts.of(unreleased).amount(measure, 0));
      }
    }
    return new GroupStake(
        name,
        binding.policy(),
        binding.limited(),
        binding.stopped(),
        bound.build(),
        owed.build(),
        position,
        binding.limited() ? usage : LimitEntry.Usage.none(strategy()),
        position,
        binding.held());
  }

  public GroupStake with(LimitEntry.Share share, long position) {
    Amounts moves = Amounts.of(share.amounts());
    Amounts before = Amounts.of(shares);
    Amounts.Builder next = new Amounts.Builder(before.size());
    Amounts.Builder owed = new Amounts.Builder(unreleased.size());
    long lowered = loweredAt;
    for (int i = 0; i < before.size(); i++) {
      int measure = before.keyAt(i);
      long amount = moves.amount(measure, before.amountAt(i));
      next.put(measure, amount);
      if (amount < before.amountAt(i)) {
        owed.put(measure, ceiling(measure));
        lowered = position;
      } else if (Amounts.of(unreleased).has(measure)) {
        owed.put(measure, Amounts.of(unreleased).amount(measure, 0));
      }
    }
    return new GroupStake(
        name, policy, limited, stopped, next.build(), owed.build(), lowered, usage, position, held);
  }

  /** Returns it with other shares, for a message that leaves out those which its reader has. */
  public GroupStake withShares(Map<Integer, Long> others) {
    return new GroupStake(
        name, policy, limited, stopped, others, unreleased, loweredAt, usage, changedAt, held);
  }

  public GroupStake with(LimitEntry.Usage next, long position) {
    return isNews(next)
        ? new GroupStake(
            name,
            policy,
            limited,
            stopped,
            shares,
            releases(next) ? Map.of() : unreleased,
            loweredAt,
            next.withProfit(next.day(), next.dayPnl()),
            position,
            held)
        : this;
  }

  public GroupStake withProfit(int day, long dayPnl) {
    return showing(usage.withProfit(day, dayPnl));
  }

  /** Returns it as using more of those measures that it uses at all. */
  public GroupStake withRise(Map<Integer, Long> rise) {
    Map<Integer, Long> used = new TreeMap<>(usage.used());
    used.replaceAll(
        (measure, level) ->
            level + Math.min(rise.getOrDefault(measure, 0L), Long.MAX_VALUE - level));
    return showing(
        new LimitEntry.Usage(
            strategy(), usage.position(), used, usage.wanted(), usage.day(), usage.dayPnl()));
  }

  private GroupStake showing(LimitEntry.Usage other) {
    return new GroupStake(
        name, policy, limited, stopped, shares, unreleased, loweredAt, other, changedAt, held);
  }

  public boolean isNews(LimitEntry.Usage next) {
    return limited
        && next.position() > usage.position()
        && (releases(next) || !next.hasFiguresOf(usage));
  }

  private boolean releases(LimitEntry.Usage next) {
    return !unreleased.isEmpty() && next.position() >= loweredAt;
  }
}
