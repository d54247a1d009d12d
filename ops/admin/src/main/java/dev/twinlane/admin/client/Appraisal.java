package dev.twinlane.admin.client;

import dev.twinlane.engine.orders.Inventory;
import dev.twinlane.engine.orders.Valuation;
import dev.twinlane.io.Names;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.admin.AdminMessage.Inventories;
import dev.twinlane.node.admin.AdminMessage.Valuations;
import dev.twinlane.node.admin.AdminMessage.WorkerStatus;
import dev.twinlane.wire.Settings;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.ToIntBiFunction;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Gathers every strategy's position and profit from the workers. */
public final class Appraisal {
  /** One page of a worker's answer. */
  private record Page<T>(List<T> items, List<AdminMessage.Age> ages, int next) {}

  private Appraisal() {}

  /**
   * Returns valuations by strategy number. A strategy is left out if no replica that is up to date
   * answers within {@code timeout} in all.
   */
  public static Map<Integer, Valuation> gather(Operator operator, Survey survey, Duration timeout) {
    Map<Integer, Aged<Valuation>> all =
        freshest(
            operator,
            survey,
            timeout,
            AdminMessage.GetValuations::new,
            answer ->
                answer instanceof Valuations page
                    ? new Page<>(page.valuations(), page.ages(), page.next())
                    : null,
            Valuation::strategy);
    all.values().removeIf(one -> one.isOld(operator.config().topology().settings()));
    return all.entrySet().stream()
        .collect(Collectors.toMap(Map.Entry::getKey, one -> one.getValue().value()));
  }

  /** Likewise, with each position and open order. Old ones are included. */
  public static Map<Integer, Aged<Inventory>> inventories(
      Operator operator, Survey survey, Duration timeout) {
    return freshest(
        operator,
        survey,
        timeout,
        AdminMessage.GetInventories::new,
        answer ->
            answer instanceof Inventories page
                ? new Page<>(page.inventories(), page.ages(), page.next())
                : null,
        one -> one.valuation().strategy());
  }

  /**
   * Asks one of each pair of twins, and then the others that could make up for an old or a missing
   * replica.
   */
  private static <T> Map<Integer, Aged<T>> freshest(
      Operator operator,
      Survey survey,
      Duration timeout,
      IntFunction<AdminMessage> question,
      Function<AdminMessage, @Nullable Page<T>> read,
      ToIntFunction<T> strategy) {
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    Settings settings = operator.config().topology().settings();
    Map<Integer, Aged<T>> found = new HashMap<>();
    ToIntBiFunction<String, AdminMessage> take =
        (endpoint, answer) -> {
          Page<T> page = read.apply(answer);
          if (page == null) {
            return Valuations.END;
          }
          for (int i = 0; i < page.items.size(); i++) {
            T item = page.items.get(i);
            found.merge(
                strategy.applyAsInt(item),
                Aged.of(item, page.ages.get(i), survey, Names.laneOf(endpoint)),
                Aged::fresher);
          }
          return page.next;
        };
    List<String> first = sources(settings, survey);
    page(operator, first, deadlineNs, question, take);
    IntPredicate wanting =
        number -> {
          Aged<T> one = found.get(number);
          return one == null || one.isOld(settings);
        };
    List<String> twins =
        survey.workers().entrySet().stream()
            .filter(worker -> !first.contains(worker.getKey()))
            .filter(
                worker ->
                    worker.getValue().replicas().stream()
                        .anyMatch(replica -> wanting.test(replica.strategy())))
            .map(Map.Entry::getKey)
            .toList();
    page(operator, twins, deadlineNs, question, take);
    return found;
  }

  /** {@code take} gets each worker and its answer, and returns the number to ask from next. */
  private static void page(
      Operator operator,
      List<String> workers,
      long deadlineNs,
      IntFunction<AdminMessage> question,
      ToIntBiFunction<String, AdminMessage> take) {
    Map<String, Integer> next = new HashMap<>();
    workers.forEach(name -> next.put(name, 0));
    while (!next.isEmpty() && System.nanoTime() < deadlineNs) {
      Duration left = Duration.ofNanos(deadlineNs - System.nanoTime());
      Map<String, Calls.Call> asked = new HashMap<>();
      next.forEach(
          (endpoint, from) ->
              asked.put(endpoint, operator.start(endpoint, question.apply(from), left)));
      next.clear();
      asked.forEach(
          (endpoint, call) ->
              next.put(endpoint, await(call, answer -> take.applyAsInt(endpoint, answer))));
      next.values().removeIf(from -> from == Valuations.END);
    }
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
                            .filter(AdminMessage.ReplicaStatus::emitting)
                            .count()));
    return survey.workers().entrySet().stream()
        .filter(worker -> worker.getValue().position() > 0)
        .collect(Collectors.groupingBy(worker -> seat(worker.getKey())))
        .values()
        .stream()
        .map(twins -> twins.stream().min(fitness).orElseThrow().getKey())
        .toList();
  }

  private static List<Integer> seat(String endpoint) {
    return List.of(Names.workerOf(Names.nodeOf(endpoint)), Names.laneOf(endpoint));
  }

  private static int await(Calls.Call call, ToIntFunction<AdminMessage> take) {
    try {
      return take.applyAsInt(call.await(AdminMessage.CODEC));
    } catch (IOException silent) {
      return Valuations.END; // the next survey names the worker and the cause
    }
  }
}
