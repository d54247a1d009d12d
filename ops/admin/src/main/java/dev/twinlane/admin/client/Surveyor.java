package dev.twinlane.admin.client;

import dev.twinlane.feed.FeedControl;
import dev.twinlane.gateway.GatewayControl;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.log.MemberStatus;
import dev.twinlane.log.Trouble;
import dev.twinlane.node.admin.StatusMessage.LaneStatus;
import dev.twinlane.node.admin.StatusMessage.WitnessStatus;
import dev.twinlane.node.admin.StatusMessage.WorkerStatus;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes one {@link Survey} after another, for one thread at a time. An endpoint that has gone
 * silent holds up only the first, and not even that if the nodes that answer miss it too. Later
 * surveys go on asking it, but hardly wait.
 */
public final class Surveyor {
  private static final long GLANCE_MS = 30;
  private static final long LOOK_EVERY_NS = 2_000_000;
  private static final long LEAST_PATIENCE_NS = 600_000_000;
  private static final long PATIENT_FOR_NS = 30_000_000_000L;
  private static final long LEAST_GRACE_NS = 100_000_000;
  private static final StatusCall.Result MISSED = new StatusCall.Result(null, "no answer in time");

  /** An endpoint that failed, and the call that may show it to be back. */
  private record Doubt(StatusCall.Result failure, CompletableFuture<StatusCall.Result> call) {}

  private final Operator operator;
  private final boolean withPositions;
  private final Duration timeout;
  private final Map<String, Doubt> doubts = new HashMap<>();

  private volatile long patientUntilNs = System.nanoTime();
  private boolean first = true;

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
    awaitAllButTheMissed(calls);
    Map<String, LaneStatus> lanes = new TreeMap<>();
    Map<String, WorkerStatus> workers = new TreeMap<>();
    Map<String, String> unreachable = new TreeMap<>();
    Map<String, GatewayControl.Status> gateways = new TreeMap<>();
    Map<String, FeedControl.Status> feeds = new TreeMap<>();
    WitnessStatus witness = null;
    for (String endpoint : calls.keySet()) {
      CompletableFuture<StatusCall.Result> call = calls.get(endpoint);
      StatusCall.Result result = call.getNow(MISSED);
      Object answer = result.status();
      if (answer instanceof LaneStatus lane) {
        lanes.put(endpoint, lane);
      } else if (answer instanceof WorkerStatus worker) {
        workers.put(endpoint, worker);
      } else if (answer instanceof WitnessStatus status) {
        witness = status;
      } else if (answer instanceof GatewayControl.Status gateway) {
        gateways.put(endpoint, gateway);
      } else if (answer instanceof FeedControl.Status feed) {
        feeds.put(endpoint, feed);
      } else {
        unreachable.put(endpoint, answer == null ? result.failure() : "it answered " + answer);
      }
      if (!result.answered()) {
        doubts.putIfAbsent(endpoint, new Doubt(result, call));
      } else {
        doubts.remove(endpoint);
      }
    }
    return new Survey(lanes, workers, witness, unreachable, gateways, feeds);
  }

  /**
   * Those that the others miss get as long again as the others took, in case only a link is cut. If
   * all fall silent at once, none is left to say so, and the wait is cut short.
   */
  private void awaitAllButTheMissed(Map<String, CompletableFuture<StatusCall.Result>> calls) {
    long startNs = System.nanoTime();
    long failureTimeoutNs = operator.config().topology().settings().failureTimeoutNs();
    boolean patient = first || startNs < patientUntilNs;
    long endNs =
        patient
            ? startNs + PATIENT_FOR_NS
            : startNs + Math.max(LEAST_PATIENCE_NS, failureTimeoutNs);
    first = false;
    while (!onlyTheMissedAreSilent(calls)) {
      if (System.nanoTime() > endNs) {
        calls.values().stream().filter(call -> !call.isDone()).forEach(this::bePatientIfItAnswers);
        return;
      }
      LockSupport.parkNanos(LOOK_EVERY_NS);
    }
    long nowNs = System.nanoTime();
    long graceNs = Math.min(LEAST_GRACE_NS + nowNs - startNs, endNs - nowNs);
    CompletableFuture.allOf(calls.values().toArray(CompletableFuture<?>[]::new))
        .completeOnTimeout(null, graceNs, TimeUnit.NANOSECONDS)
        .join();
  }

  /** On a machine that is short of CPU, nodes that run would otherwise keep being called silent. */
  private void bePatientIfItAnswers(CompletableFuture<StatusCall.Result> call) {
    var unused =
        call.thenAccept(
            result -> {
              if (result.answered()) {
                patientUntilNs = System.nanoTime() + PATIENT_FOR_NS;
              }
            });
  }

  /** A site whose log node is missed may be silent as a whole, so its workers count as missed. */
  private boolean onlyTheMissedAreSilent(Map<String, CompletableFuture<StatusCall.Result>> calls) {
    long leaseNs = operator.config().topology().settings().leaseNs();
    Set<String> missed = new HashSet<>();
    for (CompletableFuture<StatusCall.Result> call : calls.values()) {
      Object status = call.getNow(MISSED).status();
      members(status)
          .flatMap(member -> member.troubles().stream())
          .filter(trouble -> trouble.kind() == Trouble.Kind.OUT_OF_TOUCH)
          .forEach(trouble -> missed.add(place(trouble.peer())));
      if (status instanceof LaneStatus lane) {
        lane.paths().stream()
            .filter(path -> path.silentNs() > leaseNs)
            .forEach(path -> missed.add(path.worker()));
      }
    }
    return calls.entrySet().stream()
        .allMatch(
            call ->
                call.getValue().isDone()
                    || missed.contains(place(call.getKey()))
                    || missed.contains(Names.nodeOf(call.getKey())));
  }

  private static Stream<MemberStatus> members(@Nullable Object status) {
    if (status instanceof WitnessStatus witness) {
      return witness.lanes().stream();
    }
    return status instanceof LaneStatus lane ? Stream.of(lane.member()) : Stream.empty();
  }

  private static String place(String name) {
    return Names.siteOf(name).map(Site::label).orElse(Names.WITNESS);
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
    if (doubt == null || doubt.call.join().answered()) {
      doubts.remove(endpoint);
      return call;
    }
    StatusCall.Result failure = doubt.call.join();
    doubts.put(endpoint, new Doubt(failure, call));
    return call.copy().completeOnTimeout(failure, GLANCE_MS, TimeUnit.MILLISECONDS);
  }
}
