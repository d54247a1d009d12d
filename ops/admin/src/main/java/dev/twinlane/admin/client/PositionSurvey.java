package dev.twinlane.admin.client;

import dev.twinlane.engine.orders.Inventory;
import dev.twinlane.engine.orders.Valuation;
import dev.twinlane.io.Names;
import dev.twinlane.node.admin.BooksMessage;
import dev.twinlane.node.admin.BooksMessage.Inventories;
import dev.twinlane.node.admin.BooksMessage.Valuations;
import dev.twinlane.node.admin.StatusMessage;
import dev.twinlane.node.admin.StatusMessage.StrategyStatus;
import dev.twinlane.node.admin.StatusMessage.WorkerStatus;
import dev.twinlane.wire.LaneChange;
import dev.twinlane.wire.Settings;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Gathers every strategy's position and profit from the workers. */
public final class PositionSurvey {
  private PositionSurvey() {}

  /**
   * Returns valuations by strategy number. A strategy is left out if no replica that is up to date
   * answers within {@code timeout} in all.
   */
  public static Map<Integer, Valuation> gather(Operator operator, Survey survey, Duration timeout) {
    return aged(operator, survey, timeout).entrySet().stream()
        .filter(one -> !one.getValue().isOld(operator.config().topology().settings()))
        .collect(Collectors.toMap(Map.Entry::getKey, one -> one.getValue().value()));
  }

  /** Likewise, but with those too that only lack some venue's latest reports. */
  public static Map<Integer, AgedAnswer<Valuation>> aged(
      Operator operator, Survey survey, Duration timeout) {
    Map<Integer, AgedAnswer<Valuation>> all =
        freshest(
            operator,
            survey,
            timeout,
            new WorkerPoll.Question<Valuation>(
                BooksMessage.GetValuations::new,
                answer ->
                    answer instanceof Valuations page
                        ? new WorkerPoll.Page<>(page.valuations(), page.ages(), page.next())
                        : null,
                Valuation::strategy),
            (one, worker) -> one.value());
    all.values().removeIf(one -> one.lags(operator.config().topology().settings()));
    dropSuperseded(
        all,
        survey,
        listed(survey)
            .collect(
                Collectors.toMap(
                    StrategyStatus::strategy, StrategyStatus::name, (one, twin) -> one)));
    return all;
  }

  /**
   * Likewise, with each position and open order. Old ones are included. Together they can outgrow
   * any heap, so only what {@code keep} makes of each, and of its worker's name, is held.
   */
  public static <K> Map<Integer, AgedAnswer<K>> inventories(
      Operator operator,
      Survey survey,
      Duration timeout,
      BiFunction<AgedAnswer<Inventory>, String, K> keep) {
    Map<Integer, String> names = new ConcurrentHashMap<>();
    Map<Integer, AgedAnswer<K>> all =
        freshest(
            operator,
            survey,
            timeout,
            new WorkerPoll.Question<Inventory>(
                BooksMessage.GetInventories::new,
                answer ->
                    answer instanceof Inventories page
                        ? new WorkerPoll.Page<>(page.inventories(), page.ages(), page.next())
                        : null,
                one -> one.valuation().strategy()),
            (one, worker) -> {
              names.put(one.value().valuation().strategy(), one.value().name());
              return keep.apply(one, worker);
            });
    dropSuperseded(all, survey, names);
    return all;
  }

  /**
   * Until a change of lanes is finished, a strategy and its successor hold the same books. What the
   * former holds once it is retired has come later, and counts.
   */
  private static void dropSuperseded(
      Map<Integer, ?> books, Survey survey, Map<Integer, String> names) {
    Map<String, Integer> latest = new HashMap<>();
    names.forEach((number, name) -> latest.merge(LaneChange.nameIn(name), number, Math::max));
    listed(survey)
        .filter(one -> one.strategy() < latest.getOrDefault(LaneChange.nameIn(one.name()), 0))
        .filter(one -> !one.stopped().equals("retired"))
        .forEach(one -> books.remove(one.strategy()));
  }

  private static Stream<StrategyStatus> listed(Survey survey) {
    return survey.lanes().values().stream().flatMap(lane -> lane.strategies().stream());
  }

  private static <T, K> Map<Integer, AgedAnswer<K>> freshest(
      Operator operator,
      Survey survey,
      Duration timeout,
      WorkerPoll.Question<T> question,
      BiFunction<AgedAnswer<T>, String, K> keep) {
    return new WorkerPoll<>(operator, survey, timeout, question, keep)
        .from(sources(operator.config().topology().settings(), survey));
  }

  /** Picks one of each pair of twins: an up-to-date one, and if both are, the one not emitting. */
  static List<String> sources(Settings settings, Survey survey) {
    Comparator<Map.Entry<String, WorkerStatus>> fitness =
        Map.Entry.comparingByValue(
            Comparator.comparingLong(
                    (WorkerStatus worker) -> Math.max(worker.lagNs(), settings.readyLagNs()))
                .thenComparingInt(WorkerStatus::loading)
                .thenComparingLong(
                    worker ->
                        worker.replicas().stream()
                            .filter(StatusMessage.ReplicaStatus::emitting)
                            .count()));
    return survey.workers().entrySet().stream()
        .filter(worker -> worker.getValue().position() > 0)
        .collect(Collectors.groupingBy(worker -> workerAndLane(worker.getKey())))
        .values()
        .stream()
        .map(twins -> twins.stream().min(fitness).orElseThrow().getKey())
        .toList();
  }

  private static List<Integer> workerAndLane(String endpoint) {
    return List.of(Names.workerOf(Names.nodeOf(endpoint)), Names.laneOf(endpoint));
  }
}
