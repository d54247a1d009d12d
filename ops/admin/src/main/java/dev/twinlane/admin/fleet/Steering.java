package dev.twinlane.admin.fleet;

import dev.twinlane.admin.client.LogSeen;
import dev.twinlane.admin.client.Parallel;
import dev.twinlane.admin.client.SharedLane;
import dev.twinlane.admin.client.StrategyClient;
import dev.twinlane.admin.health.Health;
import dev.twinlane.admin.health.StrategyState;
import dev.twinlane.host.Failures;
import dev.twinlane.io.BadInputException;
import dev.twinlane.node.admin.DeployMessage;
import dev.twinlane.wire.Entry;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Stops strategies and starts them again. One that cannot be dealt with does not hold up the rest.
 *
 * @param seen a strategy that was changed after this is not resumed or retired
 * @param who the name that the log records
 */
public record Steering(Roster roster, LogSeen seen, String who) {
  private static final long RETRY_NS = 1_000_000_000L;

  public Outcome pause(String selection, boolean cancelOrders) throws IOException {
    return each(
        roster.select(selection),
        false,
        (one, client) -> {
          DeployMessage.Description now = client.describeLatest();
          // Even over a pause, so that a resume which has not seen this one cannot end it.
          if (!now.paused() || !now.deployment().retired()) {
            now = pause(client, now);
          }
          if (!cancelOrders) {
            return () -> Outcome.of(one.name() + " is paused.");
          }
          DeployMessage.Description cancelling =
              client.changeFurther(now, Entry.Change.Action.CANCEL_ORDERS, now.deployment(), who);
          return () -> awaitCancels(one, client, cancelling);
        });
  }

  /** A pause undoes nothing, so it follows a change that has taken its number. */
  private DeployMessage.Description pause(StrategyClient client, DeployMessage.Description before)
      throws IOException {
    try {
      return client.change(before, Entry.Change.Action.PAUSE, before.deployment(), who);
    } catch (BadInputException refused) {
      DeployMessage.Description now = client.describeLatest();
      if (now.changes() <= before.changes()) {
        throw refused;
      }
      return pause(client, now);
    }
  }

  private Outcome awaitCancels(
      Health.StrategyHealth one, StrategyClient client, DeployMessage.Description now)
      throws IOException {
    String paused = one.name() + " is paused.";
    String suspended = roster.suspensions.reason(one.number());
    if (!suspended.isEmpty()) {
      String doubt = "Its workers have the exchange cancel its orders, but its books may be wrong.";
      return new Outcome(List.of(paused, doubt), false).suspendedFor(suspended);
    }
    client.await(now, books -> books.openOrders() == 0);
    return new Outcome(List.of(paused, "It has no open orders."), true);
  }

  /** {@code shown} lists the restraints that the operator saw. */
  public Outcome resume(String selection, List<String> shown) throws IOException {
    return each(
        roster.selectSettled(selection),
        false,
        (one, client) -> {
          DeployMessage.Description now = client.resume(seen, shownFor(one, shown), who);
          String suspended = roster.suspensions.reason(one.number());
          String runs =
              now.halt().isEmpty() ? "is running" : "waits only for its halt to be lifted,";
          return () ->
              Outcome.past(
                      client,
                      now,
                      client.hasFailed(now),
                      suspended.isEmpty() ? runs : "is not paused")
                  .suspendedFor(suspended);
        });
  }

  /**
   * Returns what a resume must have been shown. Among several, each also comes with its strategy.
   */
  public static List<String> restraintsOf(List<Health.StrategyHealth> chosen) {
    Stream<String> named =
        chosen.stream()
            .filter(any -> chosen.size() > 1)
            .flatMap(
                one ->
                    one.risk().restraints().stream()
                        .filter(
                            label ->
                                label.equals(StrategyState.RUNAWAY.label())
                                    || label.equals(StrategyState.FAULTED.label()))
                        .map(label -> one.name() + ":" + label));
    return Stream.concat(
            chosen.stream().flatMap(one -> one.risk().restraints().stream()).distinct(), named)
        .toList();
  }

  private static List<String> shownFor(Health.StrategyHealth one, List<String> shown) {
    String prefix = one.name() + ":";
    return shown.stream().noneMatch(label -> label.contains(":"))
        ? shown
        : shown.stream()
            .filter(label -> label.startsWith(prefix))
            .map(label -> label.substring(prefix.length()))
            .toList();
  }

  public Outcome retire(String selection, boolean keepPositions) throws IOException {
    List<Health.StrategyHealth> chosen = roster.selectSettled(selection);
    if (!keepPositions) {
      Parallel.map(chosen.stream().filter(Roster::isLive).toList(), roster::requireFlat);
    }
    return retireEach(chosen, keepPositions, false);
  }

  Outcome retireEach(List<Health.StrategyHealth> chosen, boolean keepPositions, boolean begun)
      throws IOException {
    return each(
        chosen,
        begun,
        (one, client) -> {
          DeployMessage.Description retired = client.retirement().retire(seen, who, keepPositions);
          return () ->
              roster.suspensions.reason(one.number()).isEmpty()
                  ? Outcome.of(one.name() + " is retired, and has no open orders.")
                      .followedBy(client.retirement().lastBooks(retired).holdings(), roster.symbols)
                  : cancelByHalt(one.name());
        });
  }

  /** A suspended strategy may have wrong books or no emitter, and a halt needs neither. */
  private Outcome cancelByHalt(String name) throws IOException {
    long endNs = System.nanoTime() + roster.timeout.toNanos();
    boolean asked = haltAndCancel(name);
    // A halt does not wait for a slow worker's answer.
    while (!asked && System.nanoTime() - endNs < 0 && !Thread.currentThread().isInterrupted()) {
      LockSupport.parkNanos(RETRY_NS);
      asked = haltAndCancel(name);
    }
    String orders =
        asked
            ? "it is halted too, and the exchange was asked to cancel its orders."
            : "its orders may be open still. Cancel them at the venue.";
    return new Outcome(List.of(name + " is retired. It was suspended, so " + orders), asked);
  }

  private boolean haltAndCancel(String name) throws IOException {
    return roster
        .operator
        .halt(name, true, who, "retired while suspended", roster.timeout)
        .cancelAsked();
  }

  /** Logs what is done to one strategy. */
  private interface Action {
    Sequel log(Health.StrategyHealth one, StrategyClient client) throws IOException;
  }

  /** Waits for the strategy's replicas, and says how it went. */
  private interface Sequel {
    Outcome await() throws IOException;
  }

  /**
   * Logs the changes of a lane several at a time, and all before it waits for any replica.
   *
   * @param begun whether the request has changed something already, and so cannot be refused
   */
  private Outcome each(List<Health.StrategyHealth> chosen, boolean begun, Action action)
      throws IOException {
    if (chosen.size() == 1 && !begun) {
      return action.log(chosen.get(0), roster.client(chosen.get(0))).await();
    }
    List<List<Sequel>> logged =
        Parallel.map(
            chosen.stream().collect(Collectors.groupingBy(Health.StrategyHealth::lane)).entrySet(),
            lane -> {
              SharedLane way = new SharedLane(roster.operator, lane.getKey(), roster.timeout);
              return Parallel.map(lane.getValue(), one -> attempt(one, way, action));
            });
    return Outcome.join(
        Parallel.map(logged, lane -> Outcome.join(Parallel.map(lane, Sequel::await))));
  }

  private Sequel attempt(Health.StrategyHealth one, SharedLane way, Action action) {
    try {
      Sequel sequel = action.log(one, roster.client(one).through(way));
      return () -> await(one, sequel);
    } catch (IOException | BadInputException failure) {
      return () -> notDone(one, failure);
    }
  }

  private static Outcome await(Health.StrategyHealth one, Sequel sequel) {
    try {
      return sequel.await();
    } catch (IOException | BadInputException failure) {
      return notDone(one, failure);
    }
  }

  private static Outcome notDone(Health.StrategyHealth one, Exception failure) {
    return new Outcome(
        List.of("NOT DONE for " + one.name() + ": " + Failures.reason(failure)), false);
  }
}
