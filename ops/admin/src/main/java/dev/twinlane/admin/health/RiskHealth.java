package dev.twinlane.admin.health;

import dev.twinlane.admin.client.Lifting;
import dev.twinlane.admin.client.Survey;
import dev.twinlane.api.Denial;
import dev.twinlane.engine.TickRation;
import dev.twinlane.engine.orders.Denials;
import dev.twinlane.io.Names;
import dev.twinlane.node.admin.StatusMessage.ReplicaStatus;
import dev.twinlane.node.admin.StatusMessage.StrategyStatus;
import dev.twinlane.wire.Entry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * One strategy's halt, and what its limits have denied.
 *
 * @param halt who halted it and why, or empty. It also says if the log does not hold that yet
 * @param latch the part of that which the log does not hold, or empty
 * @param halts each halt that the log holds, the oldest first
 * @param restraints all that hold of "halted", "paused", "runaway", "faulted" and "reduce-only"
 * @param runaway whether it is latched off
 * @param lastDenial the name of a {@link Denial}, or empty
 * @param lastDenialNs the log time of that
 */
public record RiskHealth(
    String halt,
    String latch,
    List<Halt> halts,
    List<String> restraints,
    boolean runaway,
    long denials,
    String lastDenial,
    long lastDenialNs) {
  public static final RiskHealth NONE =
      new RiskHealth("", "", List.of(), List.of(), false, 0, "", 0);

  /** The denials that an operator asked for. */
  private static final Set<String> ORDERED = Set.of(Denial.PAUSED.name(), Denial.HALTED.name());

  /**
   * One halt.
   *
   * @param id by which it can be lifted alone
   * @param all whether it was given for all strategies
   * @param text who gave it, and why
   */
  public record Halt(String id, boolean all, String text) {
    static Halt of(Entry.Halt order) {
      return new Halt(order.label(), order.strategy().equals(Entry.Halt.ALL), order.describe());
    }

    /** Says it in a line. */
    public String describe() {
      return text + " (" + (all ? "halt of all, " : "") + "ID " + id + ")";
    }
  }

  /** Returns the halts of all that each strategy was freed from alone. They await new ones. */
  public static List<Halt> overNobody(Survey survey, int lanes) {
    return Lifting.overNobody(survey, lanes).stream().map(Halt::of).toList();
  }

  /** Returns whether one of its limits has denied it an order in the last few minutes. */
  public boolean isLatelyDenied(long logTimeNs) {
    return !ORDERED.contains(lastDenial)
        && StrategyAlerts.within(StrategyAlerts.RECENT_NS, lastDenialNs, logTimeNs);
  }

  /** Returns a line for each halt. */
  public List<String> describeHalts() {
    return Stream.concat(halts.stream().map(Halt::describe), Stream.of(latch))
        .filter(line -> !line.isEmpty())
        .toList();
  }

  /** Finds strategies' replicas in a survey. */
  static final class Index {
    private record Seen(String site, ReplicaStatus replica) {}

    private final Map<Integer, List<Seen>> replicas = new HashMap<>();

    Index(Survey survey) {
      survey
          .workers()
          .forEach(
              (endpoint, worker) -> {
                String site = Names.siteOf(endpoint).orElseThrow().label();
                for (ReplicaStatus replica : worker.replicas()) {
                  replicas
                      .computeIfAbsent(replica.strategy(), number -> new ArrayList<>())
                      .add(new Seen(site, replica));
                }
              });
    }

    RiskHealth of(StrategyStatus status) {
      Denials denials = furthest(status).map(ReplicaStatus::denials).orElse(Denials.NONE);
      List<String> halts =
          new ArrayList<>(status.halts().stream().map(one -> one.describe()).toList());
      Optional<String> latch =
          seen(status).stream()
              .filter(
                  seen -> !seen.replica.latch().isEmpty() && !halts.contains(seen.replica.latch()))
              .findFirst()
              .map(
                  seen ->
                      seen.replica.latch() + " (latched at " + seen.site + ", not in the log yet)");
      latch.ifPresent(halts::add);
      String last = denials.last() == Denial.NONE ? "" : denials.last().name();
      return new RiskHealth(
          String.join("; ", halts),
          latch.orElse(""),
          status.halts().stream().map(Halt::of).toList(),
          restraints(status, denials),
          denials.runaway(),
          denials.count(),
          last,
          denials.lastNs());
    }

    TickRation.Summary ration(StrategyStatus status) {
      return furthest(status).map(ReplicaStatus::ration).orElse(TickRation.Summary.NONE);
    }

    private Optional<ReplicaStatus> furthest(StrategyStatus status) {
      return seen(status).stream()
          .map(Seen::replica)
          .max(Comparator.comparingLong(ReplicaStatus::position));
    }

    private List<String> restraints(StrategyStatus status, Denials denials) {
      Map<StrategyState, Boolean> holds =
          Map.of(
              StrategyState.HALTED, !status.halts().isEmpty() || latchedAtEmitter(status),
              StrategyState.PAUSED, status.paused(),
              StrategyState.RUNAWAY, denials.runaway(),
              StrategyState.FAULTED,
                  seen(status).stream().anyMatch(one -> !one.replica.problem().isEmpty()),
              StrategyState.REDUCE_ONLY, status.reduceOnly());
      return Stream.of(StrategyState.values())
          .filter(state -> holds.getOrDefault(state, false) && !status.stopped().equals("retired"))
          .map(StrategyState::label)
          .toList();
    }

    String stopped(StrategyStatus status, RiskHealth risk) {
      if (!status.stopped().isEmpty()) {
        return status.stopped();
      }
      return latchedAtEmitter(status) ? "halted" : risk.runaway ? "runaway" : "";
    }

    /** A latch stops a strategy only at the site that holds it. */
    private boolean latchedAtEmitter(StrategyStatus status) {
      return seen(status).stream()
          .anyMatch(one -> one.site.equals(status.emitter()) && !one.replica.latch().isEmpty());
    }

    private List<Seen> seen(StrategyStatus status) {
      return replicas.getOrDefault(status.strategy(), List.of());
    }
  }
}
