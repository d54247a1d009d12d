package dev.twinlane.admin.client;

import dev.twinlane.io.Names;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.admin.AdminMessage.LaneStatus;
import dev.twinlane.node.admin.AdminMessage.WitnessStatus;
import dev.twinlane.node.admin.AdminMessage.WorkerStatus;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Makes one {@link Survey} after another, for one thread at a time. An endpoint that has gone
 * silent holds up only the first: later ones go on asking it, but hardly wait.
 */
public final class Surveyor {
  private static final long GLANCE_MS = 30;

  /** An endpoint that failed, and the call that may show it to be back. */
  private record Doubt(StatusCall.Result failure, CompletableFuture<StatusCall.Result> call) {}

  private final Operator operator;
  private final boolean withPositions;
  private final Duration timeout;
  private final Map<String, Doubt> doubts = new HashMap<>();

  public Surveyor(Operator operator, boolean withPositions, Duration timeout) {
    this.operator = operator;
    this.withPositions = withPositions;
    this.timeout = timeout;
  }

  public Survey next() {
    Map<String, CompletableFuture<StatusCall.Result>> calls = new TreeMap<>();
    for (String endpoint : operator.config().endpoints().keySet()) {
      if (!endpoint.equals(Names.EXCHANGE)) {
        calls.put(endpoint, ask(endpoint));
      }
    }
    Map<String, LaneStatus> lanes = new TreeMap<>();
    Map<String, WorkerStatus> workers = new TreeMap<>();
    Map<String, String> unreachable = new TreeMap<>();
    WitnessStatus witness = null;
    for (String endpoint : calls.keySet()) {
      CompletableFuture<StatusCall.Result> call = calls.get(endpoint);
      StatusCall.Result result = call.join();
      AdminMessage answer = result.status();
      if (answer instanceof LaneStatus lane) {
        lanes.put(endpoint, lane);
      } else if (answer instanceof WorkerStatus worker) {
        workers.put(endpoint, worker);
      } else if (answer instanceof WitnessStatus status) {
        witness = status;
      } else {
        unreachable.put(endpoint, answer == null ? result.failure() : "it answered " + answer);
      }
      if (answer == null) {
        doubts.putIfAbsent(endpoint, new Doubt(result, call));
      } else {
        doubts.remove(endpoint);
      }
    }
    return new Survey(lanes, workers, witness, unreachable);
  }

  /**
   * An answer to an earlier survey is too old to show, but earns the endpoint a full wait again.
   */
  private CompletableFuture<StatusCall.Result> ask(String endpoint) {
    Doubt doubt = doubts.get(endpoint);
    if (doubt != null && !doubt.call.isDone()) {
      return CompletableFuture.completedFuture(doubt.failure);
    }
    CompletableFuture<StatusCall.Result> call =
        StatusCall.start(operator, endpoint, withPositions, timeout);
    if (doubt == null || doubt.call.join().status() != null) {
      doubts.remove(endpoint);
      return call;
    }
    StatusCall.Result failure = doubt.call.join();
    doubts.put(endpoint, new Doubt(failure, call));
    return call.copy().completeOnTimeout(failure, GLANCE_MS, TimeUnit.MILLISECONDS);
  }
}
