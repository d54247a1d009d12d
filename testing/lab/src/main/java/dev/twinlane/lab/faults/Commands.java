package dev.twinlane.lab.faults;

import dev.twinlane.admin.client.Operator;
import dev.twinlane.evidence.Fault;
import dev.twinlane.lab.scenario.Action;
import dev.twinlane.lab.scenario.PlannedFault;
import dev.twinlane.lab.scenario.Scenario;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/** Gives a cluster on other machines those of a scenario's faults that are one command each. */
public final class Commands implements AutoCloseable {
  static final Set<Action> ACTIONS = Set.of(Action.SNAPSHOT, Action.VOUCH, Action.SITE_GONE);

  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<Fault> happened = new CopyOnWriteArrayList<>();

  /** Starts to give each at its time. */
  public Commands(Scenario scenario, Operator operator, Timeline timeline, Consumer<String> say) {
    OperatorActions actions = new OperatorActions(operator, worker -> false, say);
    for (PlannedFault fault : scenario.faults()) {
      if (ACTIONS.contains(fault.action())
          && fault.atNs() >= timeline.nowNs() - Silences.SHORTEST_NS) {
        var unused =
            threads.submit(
                () -> {
                  timeline.sleepUntil(fault.atNs());
                  happened.add(fault.during(timeline.nowNs(), Fault.NEVER));
                  say.accept(Narration.begun(fault));
                  actions.carryOut(fault, true);
                  return fault;
                });
      }
    }
  }

  public List<Fault> happened() {
    return List.copyOf(happened);
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }
}
