package dev.twinlane.node.lane.limits;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.Prices;
import dev.twinlane.api.Side;
import dev.twinlane.node.lane.state.GroupStake;
import dev.twinlane.wire.LimitEntry;
import dev.twinlane.wire.Measures;
import dev.twinlane.wire.RiskGroup;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Divides a limit on a position among strategies that answer at once, unless they are silent. */
class ShareDivisionTest {
  private static final int LONG = Measures.position(0, Side.BUY);

  private final List<GroupStake> stakes = new ArrayList<>();
  private final Set<Integer> silent = new HashSet<>();
  private List<RiskGroup> groups = List.of(group("firm", 1_000_000, "*"));
  private long position;

  @Test
  void oneBusyStrategyAmongTwoThousandGetsNearlyAllAfterAFewDenials() {
    deploy(2000);
    int denials = 0;
    for (long used = 0; used < 990_000; ) {
      if (stakes.get(7).share(LONG) < used + 1000) {
        report(7, used, used + 1000);
        settle();
        assertThat(++denials).isLessThan(10);
      } else {
        used += 1000;
      }
    }
  }

  @Test
  void aSoleMemberHasTheWholeLimitAndOneLargeOrderCanHaveItToo() {
    deploy(1);
    assertThat(stakes.get(0).share(LONG)).isEqualTo(1_000_000);
    deploy(9);
    report(3, 0, 1_000_000);
    settle();
    assertThat(stakes.get(3).share(LONG)).isEqualTo(1_000_000);
  }

  @Test
  void aSilentMemberKeepsItsShareButHoldsUpNobodyElses() {
    deploy(4);
    long held = stakes.get(0).share(LONG);
    silent.add(0);
    report(1, 0, 1_000_000 - held);
    settle();
    assertThat(stakes.get(1).share(LONG)).isEqualTo(1_000_000 - held);
  }

  @Test
  void inAGroupThatIsOverItsLimitNobodyMayAdd() {
    deploy(3);
    report(0, 200_000, 0);
    groups = List.of(group("firm", 199_999, "*"));
    settle();
    assertThat(stakes).allMatch(stake -> stake.ceiling(LONG) == 0);
  }

  @Test
  void aStoppedMemberGetsNetRoomToCloseAHedgedBookAndNoOther() {
    int net = Measures.net(Side.SELL);
    RiskGroup limits =
        new RiskGroup(
            "limits",
            List.of("*"),
            900,
            500,
            Map.of(),
            0,
            List.of(),
            RiskGroup.SelfTrade.UNSAID,
            RiskGroup.LossStop.NONE);
    groups = List.of(limits, group("firm", 100, "*").with(RiskGroup.LossStop.STOPPED));
    var binding =
        new LimitEntry.Binding(
            0, 1, 0, true, true, List.of(), List.of(net, Measures.GROSS, LONG), true);
    stakes.add(GroupStake.none(0, "s0").with(binding, ++position));

    assertThat(moves()).containsExactly(new LimitEntry.Share(0, Map.of(net, 500 * Prices.UNIT)));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void overlappingGroupsAllHoldAndAnOrderThatFitsThemAllGetsRoom(long seed) {
    Random random = new Random(seed);
    groups =
        List.of(
            group("firm", 100_000, "*"),
            group("teens", 30_000, "s1*"),
            group("ones", 20_000, "s*1"));
    deploy(25);
    for (int step = 0; step < 300; step++) {
      int strategy = random.nextInt(stakes.size());
      long used = stakes.get(strategy).used(LONG);
      long wish = random.nextBoolean() ? used / 2 : used + random.nextInt(15_000);
      boolean fits =
          books().stream()
              .filter(book -> book.members().contains(stakes.get(strategy)))
              .allMatch(book -> book.used(LONG) - used + wish <= limit(book));
      report(strategy, used, wish);
      settle();
      assertThat(wish <= Math.max(used, stakes.get(strategy).share(LONG))).isEqualTo(fits);
      assertThat(books()).allMatch(book -> book.charge(LONG) <= limit(book));
      report(strategy, fits ? wish : used, 0);
    }
  }

  private void deploy(int count) {
    for (int i = 0; i < count; i++) {
      int strategy = stakes.size();
      var binding =
          new LimitEntry.Binding(strategy, 1, 0, true, false, List.of(), List.of(LONG), true);
      stakes.add(GroupStake.none(strategy, "s" + strategy).with(binding, ++position));
    }
    settle();
  }

  private void report(int strategy, long used, long wanted) {
    var usage =
        new LimitEntry.Usage(strategy, ++position, Map.of(LONG, used), Map.of(LONG, wanted), 1, 0);
    stakes.set(strategy, stakes.get(strategy).with(usage, ++position));
  }

  /** Requires that a few rounds leave nothing to move. */
  private void settle() {
    for (int round = 0; !moves().isEmpty(); round++) {
      assertThat(round).isLessThan(4);
      for (LimitEntry.Share move : moves()) {
        GroupStake next = stakes.get(move.strategy()).with(move, ++position);
        stakes.set(move.strategy(), next);
        if (!silent.contains(move.strategy())) {
          report(move.strategy(), next.used(LONG), next.usage().wanted().getOrDefault(LONG, 0L));
        }
      }
    }
  }

  private List<LimitEntry.Share> moves() {
    return ShareDivision.of(books(), silent, true, any -> true);
  }

  private List<GroupBook> books() {
    return new Membership(new LimitEntry.Policy(1, groups, "")).books(stakes);
  }

  private static long limit(GroupBook book) {
    return book.group().bounds().getOrDefault(LONG, 0L);
  }

  private static RiskGroup group(String name, long most, String pattern) {
    return new RiskGroup(
        name,
        List.of(pattern),
        0,
        0,
        Map.of(0, most),
        0,
        List.of(),
        RiskGroup.SelfTrade.UNSAID,
        RiskGroup.LossStop.NONE);
  }
}
