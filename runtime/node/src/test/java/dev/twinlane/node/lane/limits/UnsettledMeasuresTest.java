package dev.twinlane.node.lane.limits;

import static org.assertj.core.api.Assertions.assertThat;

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
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A division of the unsettled measures does what one of all measures would. */
class UnsettledMeasuresTest {
  private static final long LIMIT = 1_000_000_000;

  private final UnsettledMeasures unsettled = new UnsettledMeasures();
  private final List<GroupStake> stakes = new ArrayList<>();
  private final Set<Integer> silent = new HashSet<>();
  private Membership groups = new Membership(LimitEntry.Policy.EMPTY);
  private long position;

  @Test
  void itMovesTheSameSharesWhateverChangesAndWhicheverMovesAreDropped() {
    limit(6);
    Random random = new Random(1);
    int moved = 0;
    for (int step = 0; step < 20_000; step++) {
      int strategy = random.nextInt(Math.min(8, stakes.size() + 1));
      int choice = strategy == stakes.size() ? 0 : random.nextInt(12);
      if (choice == 0) {
        bind(strategy, random.nextInt(3), 1 + random.nextInt(4), random.nextInt(4) == 0);
      } else if (choice == 1 && !silent.remove(strategy)) {
        silent.add(strategy);
      } else if (choice < 5) {
        report(
            strategy,
            someAmount(strategy, random),
            random.nextBoolean() ? Map.of() : someAmount(strategy, random));
      }
      boolean mayRaise = step % 500 > 10;
      List<LimitEntry.Share> moves = divide(mayRaise);
      assertThat(moves)
          .isEqualTo(ShareDivision.of(groups.books(stakes), silent, mayRaise, any -> true));
      moves.stream().filter(any -> random.nextInt(4) > 0).forEach(this::log);
      moved += moves.size();
    }
    assertThat(moved).isGreaterThan(1000);
  }

  @Test
  void amongSevenHundredThousandBusySharesOneThatIsLackedComesFirstAndEachHasItsTurn() {
    limit(1000);
    IntStream.range(0, 2000).forEach(strategy -> bind(strategy, strategy % 651, 350, false));
    divide(true).forEach(this::log);
    IntStream.range(0, 2000).forEach(strategy -> report(strategy, Map.of(), Map.of()));
    divide(true).forEach(this::log);
    assertThat(stakes.stream().filter(stake -> stake.shares().containsValue(0L)).count()).isZero();
    assertThat(divide(true)).isEmpty();

    int lacked = Measures.position(999, Side.SELL);
    for (GroupStake stake : List.copyOf(stakes)) {
      report(
          stake.strategy(),
          stake.shares().keySet().stream().collect(Collectors.toMap(key -> key, any -> 1L)),
          Map.of());
    }
    Set<Integer> divided = new HashSet<>(chosen());
    assertThat(divided).hasSize(UnsettledMeasures.MOST_LOOKS / 2000).doesNotContain(lacked);
    report(650, stakes.get(650).usage().used(), Map.of(lacked, LIMIT));
    assertThat(chosen()).contains(lacked).allMatch(divided::add);
    while (unsettled.someWait()) {
      divided.addAll(chosen());
    }
    assertThat(divided).hasSize(2000);
  }

  private List<Integer> chosen() {
    IntPredicate chosen = unsettled.choose(stakes, silent, true);
    return IntStream.range(0, 2000).filter(chosen).boxed().toList();
  }

  private List<LimitEntry.Share> divide(boolean mayRaise) {
    List<LimitEntry.Share> moves =
        ShareDivision.of(
            groups.books(stakes), silent, mayRaise, unsettled.choose(stakes, silent, mayRaise));
    unsettled.onMoves(moves);
    return moves;
  }

  private Map<Integer, Long> someAmount(int strategy, Random random) {
    List<Integer> measures = List.copyOf(stakes.get(strategy).shares().keySet());
    return Map.of(measures.get(random.nextInt(measures.size())), random.nextLong(LIMIT / 2));
  }

  private void limit(int symbols) {
    Map<Integer, Long> limits =
        IntStream.range(0, symbols).boxed().collect(Collectors.toMap(key -> key, any -> LIMIT));
    RiskGroup firm =
        new RiskGroup(
            "firm",
            List.of("*"),
            0,
            0,
            limits,
            0,
            List.of(),
            RiskGroup.SelfTrade.UNSAID,
            RiskGroup.LossStop.NONE);
    groups = new Membership(new LimitEntry.Policy(1, List.of(firm), ""));
  }

  private void bind(int strategy, int firstSymbol, int symbols, boolean stopped) {
    if (strategy == stakes.size()) {
      stakes.add(GroupStake.none(strategy, "s" + strategy));
    }
    List<Integer> measures =
        IntStream.range(2 * firstSymbol, 2 * (firstSymbol + symbols)).boxed().toList();
    var binding = new LimitEntry.Binding(strategy, 1, 0, true, stopped, List.of(), measures, false);
    stakes.set(strategy, stakes.get(strategy).with(binding, ++position));
  }

  private void report(int strategy, Map<Integer, Long> used, Map<Integer, Long> wanted) {
    var usage = new LimitEntry.Usage(strategy, ++position, used, wanted, 1, 0);
    stakes.set(strategy, stakes.get(strategy).with(usage, ++position));
  }

  private void log(LimitEntry.Share move) {
    stakes.set(move.strategy(), stakes.get(move.strategy()).with(move, ++position));
  }
}
