package dev.twinlane.admin.health;

import dev.twinlane.admin.client.Survey;
import dev.twinlane.api.Denial;
import dev.twinlane.engine.orders.Denials;
import dev.twinlane.io.Names;
import dev.twinlane.node.admin.AdminMessage.ReplicaStatus;
import dev.twinlane.node.admin.AdminMessage.StrategyStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * One strategy's halt, and what its limits have denied.
 *
 * @param halt who halted it and why, or empty. It also says if the log does not hold that yet
 * @param runaway whether it is latched off
 * @param lastDenial the name of a {@link Denial}, or empty
 * @param lastDenialNs the log time of that
 */
public record RiskHealth(
    String halt, boolean runaway, long denials, String lastDenial, long lastDenialNs) {
  public static final RiskHealth NONE = new RiskHealth("", false, 0, "", 0);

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
      Denials denials =
          seen(status).stream()
              .map(Seen::replica)
              .max(Comparator.comparingLong(ReplicaStatus::position))
              .map(ReplicaStatus::denials)
              .orElse(Denials.NONE);
      String halt = status.halt();
      for (Seen seen : seen(status)) {
        if (halt.isEmpty() && !seen.replica.latch().isEmpty()) {
          halt = seen.replica.latch() + " (latched at " + seen.site + ", not in the log yet)";
        }
      }
      String last = denials.last() == Denial.NONE ? "" : denials.last().name();
      return new RiskHealth(halt, denials.runaway(), denials.count(), last, denials.lastNs());
    }

    /** A latch stops a strategy only at the site that holds it. */
    String stopped(StrategyStatus status, RiskHealth risk) {
      if (!status.stopped().isEmpty()) {
        return status.stopped();
      }
      boolean latched =
          seen(status).stream()
              .anyMatch(one -> one.site.equals(status.emitter()) && !one.replica.latch().isEmpty());
      return latched ? "halted" : risk.runaway ? "runaway" : "";
    }

    private List<Seen> seen(StrategyStatus status) {
      return replicas.getOrDefault(status.strategy(), List.of());
    }
  }
}
