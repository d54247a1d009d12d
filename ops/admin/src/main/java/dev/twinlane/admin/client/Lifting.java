package dev.twinlane.admin.client;

import dev.twinlane.io.BadInputException;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.admin.AdminMessage.StrategyStatus;
import dev.twinlane.wire.Entry;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What came of lifting halts. Each map has, by who gave a halt and why, the strategies under it.
 *
 * @param standing the halts that came after those which the operator had seen
 */
public record Lifting(Map<String, List<String>> lifted, Map<String, List<String>> standing) {
  /**
   * Ends the halts of a strategy, or of all, that the operator has seen. It needs a majority.
   *
   * @param seen for each lane, how far the operator has seen the log. Empty means as far as it goes
   */
  public static Lifting run(
      Operator operator,
      Supplier<Survey> surveys,
      String strategy,
      List<Long> seen,
      String who,
      Duration timeout)
      throws IOException {
    boolean all = strategy.equals(Entry.Halt.ALL);
    int lanes = operator.config().topology().lanes();
    if (!seen.isEmpty() && seen.size() != lanes) {
      throw new BadInputException(
          "seen must have one position for each of the " + lanes + " lanes");
    }
    Survey before = surveys.get();
    before.requireLeaders(lanes);
    List<StrategyStatus> named = named(before, lanes, strategy);
    if (!all && named.stream().allMatch(one -> one.halt().isEmpty())) {
      throw new BadInputException(
          named.isEmpty() ? "no strategy is named " + strategy : strategy + " is not halted");
    }
    for (int lane = 0; lane < lanes; lane++) {
      AdminMessage.LaneStatus view = before.lane(lane).orElseThrow();
      if (all || view.strategies().stream().anyMatch(named::contains)) {
        long through = Math.min(view.position(), seen.isEmpty() ? Long.MAX_VALUE : seen.get(lane));
        operator.command(lane, List.of(new Entry.Lift(strategy, through, who)), timeout);
      }
    }
    Survey after = surveys.get();
    after.requireLeaders(lanes);
    Map<String, List<String>> standing = byHalt(named(after, lanes, strategy).stream());
    Set<String> held = standing.values().stream().flatMap(List::stream).collect(Collectors.toSet());
    return new Lifting(byHalt(named.stream().filter(one -> !held.contains(one.name()))), standing);
  }

  /** Returns lines for people. */
  public List<String> describe() {
    List<String> lines = new ArrayList<>();
    lifted.forEach(
        (halt, names) -> lines.add("Lifted the halt of " + count(names) + ", " + halt + "."));
    standing.forEach(
        (halt, names) ->
            lines.add("STILL HALTED, under a newer halt: " + count(names) + ", " + halt + "."));
    return lines.isEmpty() ? List.of("No strategy was halted.") : lines;
  }

  private static String count(List<String> names) {
    return names.size() == 1 ? names.get(0) : names.size() + " strategies";
  }

  private static List<StrategyStatus> named(Survey survey, int lanes, String strategy) {
    return IntStream.range(0, lanes)
        .boxed()
        .flatMap(lane -> survey.lane(lane).orElseThrow().strategies().stream())
        .filter(one -> strategy.equals(Entry.Halt.ALL) || one.name().equals(strategy))
        .toList();
  }

  private static Map<String, List<String>> byHalt(Stream<StrategyStatus> strategies) {
    return strategies
        .filter(one -> !one.halt().isEmpty())
        .collect(
            Collectors.groupingBy(
                StrategyStatus::halt,
                TreeMap::new,
                Collectors.mapping(StrategyStatus::name, Collectors.toList())));
  }
}
