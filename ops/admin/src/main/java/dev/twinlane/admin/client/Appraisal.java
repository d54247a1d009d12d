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
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;

/** Gathers every strategy's position and profit from the workers. */
public final class Appraisal {
  private Appraisal() {}

  /**
   * Returns valuations by strategy number. A strategy is left out if it has no caught-up replica on
   * the worker that was asked, or if that one does not answer within {@code timeout} in all.
   */
  public static Map<Integer, Valuation> gather(Operator operator, Survey survey, Duration timeout) {
    Map<Integer, Valuation> valuations = new HashMap<>();
    page(
        operator,
        survey,
        timeout,
        AdminMessage.GetValuations::new,
        answer -> {
          Valuations page =
              answer instanceof Valuations given
                  ? given
                  : new Valuations(List.of(), Valuations.END);
          page.valuations().forEach(valuation -> valuations.put(valuation.strategy(), valuation));
          return page.next();
        });
    return valuations;
  }

  /** Likewise, with each position and open order. */
  public static Map<Integer, Inventory> inventories(
      Operator operator, Survey survey, Duration timeout) {
    Map<Integer, Inventory> inventories = new HashMap<>();
    page(
        operator,
        survey,
        timeout,
        AdminMessage.GetInventories::new,
        answer -> {
          Inventories page =
              answer instanceof Inventories given
                  ? given
                  : new Inventories(List.of(), Valuations.END);
          page.inventories().forEach(one -> inventories.put(one.valuation().strategy(), one));
          return page.next();
        });
    return inventories;
  }

  /** {@code take} gets each answer, and returns the number to ask from next. */
  private static void page(
      Operator operator,
      Survey survey,
      Duration timeout,
      IntFunction<AdminMessage> question,
      ToIntFunction<AdminMessage> take) {
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    Map<String, Integer> next = new HashMap<>();
    sources(operator.config().topology().settings(), survey).forEach(name -> next.put(name, 0));
    while (!next.isEmpty() && System.nanoTime() < deadlineNs) {
      Duration left = Duration.ofNanos(deadlineNs - System.nanoTime());
      Map<String, Calls.Call> asked = new HashMap<>();
      next.forEach(
          (endpoint, from) ->
              asked.put(endpoint, operator.start(endpoint, question.apply(from), left)));
      next.clear();
      asked.forEach((endpoint, call) -> next.put(endpoint, await(call, take)));
      next.values().removeIf(from -> from == Valuations.END);
    }
  }

  /** Returns how far the furthest behind of the workers that speak for a lane is. */
  public static long ageNs(Settings settings, Survey survey, int lane) {
    return sources(settings, survey).stream()
        .filter(endpoint -> Names.laneOf(endpoint) == lane)
        .mapToLong(endpoint -> Objects.requireNonNull(survey.workers().get(endpoint)).lagNs())
        .max()
        .orElse(0);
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
