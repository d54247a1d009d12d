package dev.twinlane.admin.fleet;

import dev.twinlane.admin.client.MoveWait;
import dev.twinlane.admin.client.SymbolNames;
import dev.twinlane.admin.health.Health;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Site;
import dev.twinlane.node.admin.DeployMessage;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.LaneChange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * What it takes to make the cluster's strategies match some {@link Spec}s.
 *
 * @param steps the deployments and changes
 * @param running the listed strategies that run already, as they are now
 * @param unlisted the running strategies that no spec names
 */
record Difference(
    List<Step> steps, List<Deployment> running, List<Health.StrategyHealth> unlisted) {
  /**
   * Compares, and finds each new strategy a place.
   *
   * @param deployOnly whether a spec of a running strategy must repeat its first deployment
   */
  static Difference of(Roster roster, List<Spec> specs, boolean deployOnly) throws IOException {
    Set<String> names = check(specs, roster.symbols);
    roster.awaitMoves(MoveWait.UNTIL_ENDED, names::contains);
    List<Health.StrategyHealth> all = roster.all();
    List<Health.StrategyHealth> listed = roster.goingBy(names);
    for (Health.StrategyHealth one : listed) {
      if (!names.contains(one.name())) {
        throw new BadInputException(roster.whyNone(LaneChange.nameIn(one.name())));
      }
    }
    List<DeployMessage.Description> described = roster.describe(listed);
    Map<String, Integer> indexes = new HashMap<>();
    IntStream.range(0, listed.size()).forEach(i -> indexes.put(listed.get(i).name(), i));
    List<String> fresh = names.stream().filter(name -> !indexes.containsKey(name)).toList();
    NewStrategyPlacer placer =
        new NewStrategyPlacer(
            roster.layout(),
            roster.symbols,
            fresh.isEmpty() ? List.of() : roster.operator.claims(fresh, roster.timeout));
    List<Step> steps = new ArrayList<>();
    for (Spec spec : specs) {
      Integer index = indexes.get(spec.name());
      steps.add(
          at(
              spec,
              () ->
                  index == null
                      ? Step.deploying(placer.place(spec), spec.where(), spec.isUntried())
                      : again(
                          spec,
                          described.get(index),
                          listed.get(index).worker(),
                          deployOnly,
                          roster.symbols)));
    }
    steps.removeIf(Step::changesNothing);
    return new Difference(
        steps,
        described.stream().map(DeployMessage.Description::deployment).toList(),
        all.stream()
            .filter(one -> Roster.isLive(one) && !names.contains(LaneChange.nameIn(one.name())))
            .toList());
  }

  /** Refuses what is wrong in any cluster, with no wait for this one. Returns the names. */
  private static Set<String> check(List<Spec> specs, SymbolNames symbols) {
    Set<String> names = new HashSet<>();
    for (Spec spec : specs) {
      at(
          spec,
          () -> {
            Deployment.checkName(spec.name());
            if (!names.add(spec.name())) {
              throw new BadInputException("it is listed twice");
            }
            return spec.symbolNumbers(symbols);
          });
    }
    return names;
  }

  private static Step again(
      Spec spec,
      DeployMessage.Description now,
      int worker,
      boolean deployOnly,
      SymbolNames symbols) {
    Deployment running = now.deployment();
    if (spec.worker() != 0 && spec.worker() != worker) {
      throw new BadInputException("it is on worker " + worker + "; twinlane move changes that");
    } else if (deployOnly) {
      Site home = spec.homeSite().orElse(running.home());
      Deployment first =
          spec.start(running.strategy(), running.lane(), home, worker, symbols)
              .withSeries(running.series());
      if (running.maxPositionValue() == 0
          && !spec.limits().containsKey(Limit.MAX_POSITION_VALUE.key())) {
        // An earlier release deployed it, which set no such limit.
        first = first.with(draft -> draft.maxPositionValue = 0);
      }
      if (!spec.limits().containsKey(Limit.MAX_OPEN_ORDERS.key())
          && first.limits().equals(running.withUsualRoom().limits())) {
        // Likewise, with less room for orders.
        first = first.with(draft -> draft.limits = running.limits());
      }
      if (running.retired()) {
        throw new BadInputException(Spec.RETIRED);
      } else if (now.changes() > 0 && !first.isSameAs(running.withWorker(worker))) {
        throw new BadInputException(
            "it is deployed already, with other code or settings; apply, set or upgrade changes those");
      }
      // The lane's leader takes this as a repeat, or refuses it.
      return Step.deploying(first, spec.where(), true);
    }
    return Step.changing(
        now, Entry.Change.Action.REVISE, spec.applyTo(running, symbols), worker, spec.where());
  }

  private static <T> T at(Spec spec, Supplier<T> work) {
    try {
      return work.get();
    } catch (BadInputException refused) {
      throw refusal(spec.where(), spec.name() + ": " + refused.getMessage());
    }
  }

  static BadInputException refusal(String where, String cause) {
    return new BadInputException(where.isEmpty() ? cause : where + ": " + cause);
  }
}
