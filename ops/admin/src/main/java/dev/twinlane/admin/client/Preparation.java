package dev.twinlane.admin.client;

import dev.twinlane.io.BadInputException;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.admin.DeployMessage;
import dev.twinlane.node.admin.DeployMessage.Prepare.Scrutiny;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Has a strategy's workers load and try a deployment or a change before it is logged. */
public record Preparation(
    StrategyClient client, Operator operator, Survey survey, int lane, Duration timeout) {
  /**
   * Waits until the workers in reach have loaded all that a deployment names, with so much data.
   */
  public void prepare(Deployment next, long dataBytes) throws IOException {
    AdminMessage request = new DeployMessage.Prepare(next, Optional.empty(), Scrutiny.LOAD);
    List<String> endpoints = client.workersInReach();
    // Both are set fetching before either is waited for.
    for (String endpoint : endpoints) {
      operator.ask(endpoint, AdminMessage.SERVICE, AdminMessage.CODEC, request, timeout);
    }
    for (String endpoint : endpoints) {
      operator.insist(List.of(endpoint), request, timeout, client.patience(dataBytes));
    }
  }

  /**
   * Has one worker try code that it has loaded. Throws {@link BadInputException} if it is unfit.
   */
  public void scrutinize(Deployment next, Scrutiny scrutiny) throws IOException {
    Duration patience = client.patience(next.stateBytes());
    operator.insist(
        client.someWorkers(),
        new DeployMessage.Prepare(next, Optional.empty(), scrutiny),
        patience,
        patience);
  }

  /** Has both workers ready the memory that a change will copy into. It can do without. */
  public void readyCopy(Deployment next) throws IOException {
    AdminMessage request = new DeployMessage.Prepare(next, Optional.empty(), Scrutiny.COPY);
    Duration patience = client.patience(next.stateBytes());
    Parallel.map(
        client.workersInReach(),
        endpoint -> {
          try {
            operator.ask(endpoint, AdminMessage.SERVICE, AdminMessage.CODEC, request, patience);
            return true;
          } catch (IOException silent) {
            return false;
          }
        });
  }

  /**
   * Tries the change that is to follow {@code before} on the present state, at the site that is not
   * emitting if that is ready and up to date.
   */
  public AgedAnswer<DeployMessage.Rehearsed> rehearse(
      DeployMessage.Description before, Entry.Change.Action action, Deployment next)
      throws IOException {
    Duration patience = client.patience(next.stateBytes());
    Map<String, Long> lateNs = lateness(before);
    if (Collections.min(lateNs.values()) == Long.MAX_VALUE) {
      client.await(before, any -> true);
      lateNs = lateness(before);
    }
    DeployMessage.Rehearsed tried =
        operator.insist(
            client.someWorkers().stream().sorted(Comparator.comparing(lateNs::get)).toList(),
            new DeployMessage.Prepare(next, Optional.of(action), Scrutiny.LOAD),
            DeployMessage.Rehearsed.class,
            patience,
            patience);
    return AgedAnswer.of(tried, tried.age(), survey, lane);
  }

  /**
   * Returns each worker's age: 0 if it is up to date, and the most if it has yet to reach {@code
   * last}.
   */
  private Map<String, Long> lateness(DeployMessage.Description last) throws IOException {
    Map<String, Long> lateNs = new HashMap<>();
    for (String endpoint : client.someWorkers()) {
      lateNs.put(
          endpoint,
          client
              .booksAt(endpoint)
              .filter(books -> books.value().position() >= last.position())
              .map(books -> books.isOld(client.settings()) ? books.ageNs() : 0)
              .orElse(Long.MAX_VALUE));
    }
    return lateNs;
  }
}
