package dev.twinlane.admin.client;

import dev.twinlane.io.BadInputException;
import dev.twinlane.node.admin.StatusMessage.LaneStatus;
import dev.twinlane.node.admin.StatusMessage.StrategyStatus;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.LaneChange;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What came of lifting halts. Each map has, by who gave a halt and why, the strategies under it.
 *
 * @param standing the halts that the operator had not seen, or did not name
 */
public record Lifting(Map<String, List<String>> lifted, Map<String, List<String>> standing) {
  /** Whom a halt of all is said to hold once every strategy has been freed from it alone. */
  public static final String NEWCOMERS = "new strategies";

  /**
   * What an operator asks for.
   *
   * @param strategy a name, or {@link Entry.Halt#ALL}
   * @param halts the labels of the halts to end. Empty means all that were seen
   */
  public record Wish(String strategy, LogSeen seen, List<String> halts, String who) {}

  /** Gives a survey in which every lane has a leader, and may wait for that. */
  public interface LedSurveys {
    Survey next() throws IOException;
  }

  /** One halt over one strategy. */
  private record Held(String strategy, int lane, Entry.Halt halt) {}

  /** Ends the halts of a strategy, or of all, that the operator has seen. It needs a majority. */
  public static Lifting run(Operator operator, LedSurveys surveys, Wish wish, Duration timeout)
      throws IOException {
    int lanes = operator.config().topology().lanes();
    List<Long> ids = wish.halts.stream().distinct().map(Lifting::id).toList();
    Survey survey = surveys.next();
    List<Held> before = held(survey, lanes, wish.strategy);
    boolean all = wish.strategy.equals(Entry.Halt.ALL);
    if (!all && before.isEmpty()) {
      boolean known =
          IntStream.range(0, lanes)
              .anyMatch(lane -> named(survey, lane, wish.strategy).findAny().isPresent());
      throw new BadInputException(
          known ? wish.strategy + " is not halted" : "no strategy is named " + wish.strategy);
    } else if (!ids.isEmpty() && before.stream().noneMatch(one -> ids.contains(one.halt.id()))) {
      throw new BadInputException(
          "no such halt stands: " + String.join(", ", wish.halts) + "; twinlane status lists them");
    }
    for (Held one : ids.isEmpty() ? before : List.<Held>of()) {
      wish.seen.requireHeard(one.lane);
    }
    for (int lane = 0; lane < lanes; lane++) {
      if (all || before.get(0).lane == lane) {
        Entry entry =
            ids.isEmpty()
                ? new Entry.Lift(wish.strategy, wish.seen.position(lane), wish.who)
                : new Entry.EndHalts(wish.strategy, ids, wish.who);
        operator.command(lane, List.of(entry), timeout);
      }
    }
    List<Held> after = held(surveys.next(), lanes, wish.strategy);
    // A halt that is given again in the same words takes the place of the first.
    Set<List<String>> standing = after.stream().map(Lifting::words).collect(Collectors.toSet());
    return new Lifting(
        byHalt(before.stream().filter(one -> !standing.contains(words(one)))),
        byHalt(after.stream()));
  }

  /** Returns the halts of all that hold only {@link #NEWCOMERS}. */
  public static List<Entry.Halt> overNobody(Survey survey, int lanes) {
    List<LaneStatus> views =
        IntStream.range(0, lanes).mapToObj(survey::lane).flatMap(Optional::stream).toList();
    Set<Long> holding =
        views.stream()
            .flatMap(view -> view.strategies().stream())
            .filter(one -> !one.stopped().equals("retired"))
            .flatMap(one -> one.halts().stream())
            .map(Entry.Halt::id)
            .collect(Collectors.toSet());
    return views.stream()
        .flatMap(view -> view.haltsOfAll().stream())
        .filter(halt -> !holding.contains(halt.id()))
        .distinct()
        .toList();
  }

  /** Returns lines for people. */
  public List<String> describe() {
    List<String> lines = new ArrayList<>();
    lifted.forEach(
        (halt, names) -> lines.add("Lifted the halt of " + count(names) + ", " + halt + "."));
    standing.forEach(
        (halt, names) ->
            lines.add("STILL HALTED, under another halt: " + count(names) + ", " + halt + "."));
    return lines.isEmpty() ? List.of("No strategy was halted.") : lines;
  }

  private static String count(List<String> names) {
    return names.size() == 1 ? names.get(0) : names.size() + " strategies";
  }

  private static long id(String label) {
    if (!label.matches("[0-9a-f]{1,16}")) {
      throw new BadInputException("'" + label + "' is not a halt's ID; twinlane status lists them");
    }
    return Long.parseUnsignedLong(label, 16);
  }

  private static List<String> words(Held one) {
    return List.of(one.strategy, one.halt.strategy(), one.halt.describe());
  }

  private static Stream<StrategyStatus> named(Survey survey, int lane, String strategy) {
    return survey.lane(lane).orElseThrow().strategies().stream()
        .filter(
            one ->
                strategy.equals(Entry.Halt.ALL) ? !hasVacated(one) : one.name().equals(strategy));
  }

  /** A strategy that has changed lanes leaves a retired record behind, which is no strategy. */
  private static boolean hasVacated(StrategyStatus one) {
    return one.stopped().equals("retired") && !LaneChange.nameIn(one.name()).equals(one.name());
  }

  private static List<Held> held(Survey survey, int lanes, String strategy) {
    List<Held> held = new ArrayList<>();
    for (int lane = 0; lane < lanes; lane++) {
      for (StrategyStatus one : named(survey, lane, strategy).toList()) {
        for (Entry.Halt halt : one.halts()) {
          held.add(new Held(one.name(), lane, halt));
        }
      }
    }
    if (strategy.equals(Entry.Halt.ALL)) {
      overNobody(survey, lanes).forEach(halt -> held.add(new Held(NEWCOMERS, 0, halt)));
    }
    return held;
  }

  private static Map<String, List<String>> byHalt(Stream<Held> held) {
    return held.map(one -> Map.entry(one.halt.describe(), one.strategy))
        .distinct()
        .collect(
            Collectors.groupingBy(
                Map.Entry::getKey,
                TreeMap::new,
                Collectors.mapping(Map.Entry::getValue, Collectors.toList())));
  }
}
