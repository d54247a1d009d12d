package dev.twinlane.replay;

import dev.twinlane.api.DataSet;
import dev.twinlane.engine.artifact.Artifacts;
import dev.twinlane.engine.sandbox.StrategyCode;
import dev.twinlane.wire.Deployment;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/**
 * What an upgrade would give a strategy.
 *
 * @param className empty for the class that it has
 * @param data sets to add to its own, or to put in their place
 * @param terms sets its new parameters and limits
 */
public record Candidate(
    StrategyCode jar,
    String jarHash,
    String className,
    Map<String, DataSet> data,
    UnaryOperator<Deployment> terms) {
  /** Returns what stands in for one of the live strategy's deployments. */
  Deployment inPlaceOf(Deployment live) {
    Deployment revised = terms.apply(live);
    return revised.with(
        draft -> {
          draft.jarHash = jarHash;
          draft.className = className.isEmpty() ? live.className() : className;
          if (live.retired()) {
            draft.retire();
          }
        });
  }

  /** Returns what a deployment from {@link #inPlaceOf} needs, given what the live one does. */
  Artifacts artifacts(Deployment own, Artifacts live) {
    if (own.retired()) {
      return Artifacts.NONE;
    }
    Map<String, DataSet> all = new TreeMap<>(live.data());
    all.putAll(data);
    return new Artifacts(() -> jar.admit(own.className()), all);
  }
}
