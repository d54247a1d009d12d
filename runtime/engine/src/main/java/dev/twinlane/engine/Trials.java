package dev.twinlane.engine;

import dev.twinlane.api.DataSet;
import dev.twinlane.api.Strategy;
import dev.twinlane.engine.artifact.Artifacts;
import dev.twinlane.io.BadInputException;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import java.util.Map;

/** Runs replicas that are thrown away afterwards, to check a deployment or to warm up code. */
public final class Trials {
  private Trials() {}

  /**
   * Starts a replica on trial, under the latest budgets. Throws {@link BadInputException} if it
   * would fault at once or has no use for a parameter.
   */
  public static void checkStarts(Deployment deployment, Strategy code, Map<String, DataSet> data) {
    Replica blank = Replica.blank(deployment, 1, code);
    blank.runner().countWork(true);
    tryStart(blank, data).checkParameters();
  }

  /**
   * Throws if a strategy would fault when it starts from its saved state. It has run before, so its
   * parameters are not checked.
   */
  public static void checkRestores(
      Deployment deployment, Strategy code, Map<String, DataSet> data) {
    Replica unused = tryStart(Replica.blank(deployment, 1, code), data);
  }

  private static Replica tryStart(Replica blank, Map<String, DataSet> data) {
    Replica replica = Replica.start(blank, data);
    replica.memory().free();
    if (!replica.fault().isEmpty()) {
      throw new BadInputException(
          blank.deployment().className() + " does not start: " + replica.fault());
    }
    return replica;
  }

  /**
   * Practises a change with the symbols of {@code next} and no code or state, so that the JVM has
   * compiled that path before the real change. With tens of thousands of symbols, this makes the
   * real pause far shorter.
   */
  public static void practiseChange(Deployment next) {
    Deployment bare = next.with(draft -> draft.stateBytes = 0);
    Replica replica = Replica.blank(bare, 1, Artifacts.NONE.code().get());
    try {
      // A replica that has never started is always changed on a copy.
      Replica.Rehearsal unused = replica.rehearse(Entry.Change.Action.REVISE, bare, Artifacts.NONE);
    } finally {
      replica.ledger().memory.free();
    }
  }
}
