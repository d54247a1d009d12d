package dev.twinlane.admin.client;

import dev.twinlane.gateway.GatewayControl;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Names;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.admin.HaltMessage;
import dev.twinlane.node.admin.HaltMessage.HaltStage;
import dev.twinlane.node.admin.HaltMessage.Latched;
import dev.twinlane.node.admin.PendingHalts;
import dev.twinlane.server.ClusterConfig;
import dev.twinlane.wire.CancelScope;
import dev.twinlane.wire.Entry.Halt;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** One halt on its way to every worker and log node at once. */
final class Halting {
  private static final long PAUSE_NS = 5_000_000;

  /** How long the nodes that answered get to have the halt logged, however long others took. */
  private static final Duration LEAST_WAIT = Duration.ofMillis(200);

  private static final Duration GRACE = Duration.ofMillis(50);

  /** Long enough for the gateway to take over a silent site's logins. */
  private static final Duration GATEWAY_WAIT = Duration.ofSeconds(1);

  /** For a lane to name its strategies, and again for their workers to answer. */
  private static final Duration CANCEL_WAIT = Duration.ofSeconds(1);

  private final Calls calls;
  private final ClusterConfig config;

  private final Map<String, Calls.Call> asked = new LinkedHashMap<>();
  private final Map<String, Latched> answers = new TreeMap<>();

  /** By node, why it has not confirmed the halt. */
  private final Map<String, String> unreachable = new TreeMap<>();

  /** The nodes that were asked after a lane that the strategy is leaving had logged the halt. */
  private final Set<String> askedSinceLeaving = new HashSet<>();

  /**
   * The lanes whose leaders have answered that. One that it reaches later gets the halt with it.
   */
  private final Set<Integer> heardSinceLeaving = new HashSet<>();

  private final AskedCancels massCancels = new AskedCancels(answers);
  private final Halt halt;
  private boolean anyName;

  /** Whether a node has latched it, or has been sent it and not answered. */
  private boolean mayBeLatched;

  /** Whether the log cannot have held it before, so that any lifting of it came afterwards. */
  private boolean fresh;

  Halting(Calls calls, ClusterConfig config, Halt given, boolean newId) {

    fresh = newId;
    this.calls = calls;
    this.config = config;
    halt = given.as(given.id(), PendingHalts.fitReason(given.reason()));
    PendingHalts.check(halt);
  }

  HaltOutcome run(Predicate<String> inReach, Duration timeout) throws IOException {
    spread(inReach, timeout);
    if (!cameBeforeItsStrategy(timeout)) {
      return outcome(inReach);
    }
    // The log takes an ID once. All copies of this halt arrive at the same second one.
    Halting again = new Halting(calls, config, halt.as(halt.id() + 1, halt.reason()), true);
    again.mayBeLatched = true;
    again.spread(inReach, timeout);
    return again.outcome(inReach);
  }

  private void spread(Predicate<String> inReach, Duration timeout) {
    long startNs = System.nanoTime();
    start(endpoints(inReach), timeout);
    collect(LEAST_WAIT, () -> lanes().stream().allMatch(this::led));
    long endNs = Math.max(startNs + timeout.toNanos(), System.nanoTime() + LEAST_WAIT.toNanos());
    do {
      collect(Duration.ZERO, () -> true);
      if (logged() || liftedBefore() || (unknownForSure() && asked.isEmpty())) {
        break;
      }
      // Only a lane's leader knows every name. After a blackout, no node knows any.
      boolean leaderMayAnswer =
          !known() && awaitsALogNode() && System.nanoTime() - startNs < timeout.toNanos() / 2;
      anyName = !leaderMayAnswer && !lanes().stream().allMatch(this::led);
      start(toAskAgain(), timeout);
    } while (waitUntil(endNs));
    // The logged halt also stops nodes that do not answer, so they are only waited for briefly.
    collect(
        Collections.min(List.of(LEAST_WAIT, GRACE.plusNanos(System.nanoTime() - startNs))),
        () -> false);
    if (halt.cancelOrders() && !config.topology().hasGateway() && !lifted() && known()) {
      massCancels.survey(halt, lanes(), config.topology().workersPerSite(), calls, CANCEL_WAIT);
      collect(CANCEL_WAIT, () -> massCancels.missing().isEmpty());
    }
    asked.keySet().stream()
        .filter(endpoint -> !answers.containsKey(endpoint))
        .forEach(endpoint -> unreachable.putIfAbsent(Names.nodeOf(endpoint), "no answer in time"));
  }

  /**
   * A halt that was latched on trust and logged before its strategy's deployment stops nothing, and
   * nodes call it lifted. So this asks whether the strategy has ever been freed.
   */
  private boolean cameBeforeItsStrategy(Duration timeout) {
    Predicate<Latched> saysLifted = one -> one.stage() == HaltStage.LIFTED;
    for (Map.Entry<String, Latched> answer : answers.entrySet()) {
      String endpoint = answer.getKey();
      int lane = Names.laneOf(endpoint);
      boolean knowsBest =
          led(lane) ? answer.getValue().leads() : saysLifted.test(answer.getValue());
      if (!halt.strategy().equals(Halt.ALL)
          && knowsBest
          && any(lane, saysLifted)
          && Names.isLogNode(Names.nodeOf(endpoint))
          && knowsNoLifting(endpoint, timeout)) {
        return true;
      }
    }
    return false;
  }

  /** In doubt, a new halt is carried out. */
  private boolean knowsNoLifting(String log, Duration timeout) {
    byte[] question = AdminMessage.CODEC.toBytes(new HaltMessage.GetFreed(halt.strategy()));
    try {
      AdminMessage answer =
          calls.start(log, AdminMessage.SERVICE, question, timeout).await(AdminMessage.CODEC);
      if (answer instanceof HaltMessage.Freed freed && freed.position() != HaltMessage.Freed.NONE) {
        return freed.position() == 0;
      }
      return fresh;
    } catch (IOException silent) {
      return fresh;
    }
  }

  /** Lists the workers first, since they are the ones that send. */
  private List<String> endpoints(Predicate<String> inReach) {
    List<String> endpoints = new ArrayList<>();
    for (String endpoint : config.endpoints().keySet()) {
      String node = Names.nodeOf(endpoint);
      if (Names.siteOf(node).isEmpty() || Names.laneOf(endpoint) >= config.topology().lanes()) {
        continue;
      }
      if (inReach.test(node)) {
        endpoints.add(Names.isLogNode(node) ? endpoints.size() : 0, endpoint);
      } else {
        unreachable.put(node, "not asked");
      }
    }
    return endpoints;
  }

  private HaltOutcome outcome(Predicate<String> inReach) throws IOException {
    boolean mayConcernAnyLane =
        halt.strategy().equals(Halt.ALL)
            || lanes().stream().allMatch(lane -> led(lane) && !hosts(lane));
    if (mayConcernAnyLane
        && answers.values().stream().anyMatch(one -> one.lanes() > config.topology().lanes())) {
      throw new IOException(
          "the halt has not reached the newest lanes, since " + Survey.LACKS_LANES);
    } else if (liftedBefore()) {
      throw new BadInputException(
          "NOT HALTED: this halt was given before, with the same key, and has been lifted."
              + " Give it with a new key, or with none");
    } else if (unknownForSure()) {
      String unknown = "no strategy is named " + halt.strategy();
      if (mayBeLatched || !asked.isEmpty()) {
        throw new IOException(
            unknown + ", but a node may hold the halt, and would stop one that is being deployed");
      }
      throw new BadInputException(unknown);
    } else if (answers.isEmpty()) {
      throw new IOException("the halt is not confirmed: no node answers " + unreachable);
    }
    Effects.note();
    List<Integer> lanes = lanes();
    answers.forEach(
        (endpoint, answer) -> {
          if (answer.stage() == HaltStage.IGNORED
              && lanes.contains(Names.laneOf(endpoint))
              && !led(Names.laneOf(endpoint))) {
            unreachable.putIfAbsent(Names.nodeOf(endpoint), "it does not know the name yet");
          } else if (answer.stage() == HaltStage.LOGGED && !reachedTheLog(answer) && !logged()) {
            unreachable.putIfAbsent(
                Names.nodeOf(endpoint),
                "it has had this key before, and that halt may have been lifted; give the halt with a new key, or none");
          }
        });
    Recalling gateway = new Recalling(calls, config.topology(), inReach, GATEWAY_WAIT);
    boolean gatewayUnconfirmed = config.topology().hasGateway() && !recall(gateway);
    Set<String> reached = new TreeSet<>();
    answers.keySet().forEach(endpoint -> reached.add(Names.nodeOf(endpoint)));
    reached.removeAll(unreachable.keySet());
    return new HaltOutcome(
        List.copyOf(reached),
        unreachable,
        logged(),
        massCancels.any() && massCancels.missing().isEmpty(),
        !known(),
        lifted(),
        gatewayUnconfirmed,
        halt.cancelOrders() && config.topology().hasGateway()
            ? gateway.awaitCancels(halt.strategy())
            : massCancels.missing(),
        List.of(halt.label()));
  }

  /**
   * Returns whether the gateway will send no more orders. That needs all workers to have stopped,
   * or one could give it new orders.
   */
  private boolean recall(Recalling gateway) {
    boolean workersBound = logged() || unreachable.isEmpty();
    CancelScope cancels = halt.cancelOrders() && !lifted() ? CancelScope.ALL : CancelScope.NONE;
    Map<String, String> unconfirmed =
        gateway.run(new GatewayControl.Recall(halt.strategy(), cancels));
    unconfirmed.forEach(unreachable::putIfAbsent);
    return workersBound && unconfirmed.isEmpty();
  }

  private void start(List<String> endpoints, Duration timeout) {
    byte[] request = AdminMessage.CODEC.toBytes(new HaltMessage.Latch(halt, anyName));
    if (IntStream.range(0, config.topology().lanes()).anyMatch(lane -> holds(lane, true))) {
      askedSinceLeaving.addAll(endpoints);
    }

    endpoints.forEach(to -> asked.put(to, calls.start(to, AdminMessage.SERVICE, request, timeout)));
  }

  /** Takes the answers that come within {@code wait}, or until there are enough. */
  private void collect(Duration wait, BooleanSupplier enough) {
    long endNs = System.nanoTime() + wait.toNanos();
    do {
      Map.copyOf(asked)
          .forEach(
              (endpoint, call) -> {
                if (call.done()) {
                  asked.remove(endpoint);
                  take(endpoint, call);
                }
              });
    } while (!asked.isEmpty() && !enough.getAsBoolean() && waitUntil(endNs));
  }

  private void take(String endpoint, Calls.Call call) {
    String problem;
    try {
      AdminMessage answer = call.await(AdminMessage.CODEC);
      if (answer instanceof Latched latched) {
        answers.put(endpoint, latched);
        if (latched.leads() && askedSinceLeaving.contains(endpoint)) {
          heardSinceLeaving.add(Names.laneOf(endpoint));
        }
        fresh |= latched.leads() && latched.stage() == HaltStage.LATCHED;
        mayBeLatched |= latched.stage() != HaltStage.IGNORED;
        problem = latched.problem();
      } else {
        problem = answer instanceof AdminMessage.Answer no ? no.refusal() : "it answered " + answer;
      }
    } catch (IOException e) {
      mayBeLatched |= !call.neverSent();
      problem = String.valueOf(e.getMessage());
    }
    if (!problem.isEmpty()) {
      unreachable.putIfAbsent(Names.nodeOf(endpoint), problem);
    }
  }

  /** Pauses briefly, and returns whether there is time left. */
  static boolean waitUntil(long endNs) {
    boolean timeLeft = System.nanoTime() < endNs && !Thread.currentThread().isInterrupted();
    LockSupport.parkNanos(timeLeft ? PAUSE_NS : 0);
    return timeLeft;
  }

  /**
   * Returns the log nodes that have not yet logged the halt, and the nodes that must now latch it
   * although they do not know the name.
   */
  private List<String> toAskAgain() {
    List<Integer> lanes = lanes();
    List<String> again = new ArrayList<>();
    answers.forEach(
        (endpoint, answer) -> {
          boolean logs = Names.isLogNode(Names.nodeOf(endpoint));
          // A name that one node knows has been deployed since another ignored it.
          boolean wanted =
              answer.stage() == HaltStage.IGNORED ? anyName || (logs && known()) : logs;
          if (wanted && lanes.contains(Names.laneOf(endpoint)) && !asked.containsKey(endpoint)) {
            again.add(endpoint);
          }
        });
    return again;
  }

  /**
   * Returns the lanes that the halt may concern. A node that is behind may know the name of a
   * strategy that has left its lane, so that rules no other lane out.
   */
  private List<Integer> lanes() {
    List<Integer> all = IntStream.range(0, config.topology().lanes()).boxed().toList();
    List<Integer> hosting = all.stream().filter(this::hosts).toList();
    return hosting.isEmpty() || halt.strategy().equals(Halt.ALL) ? all : hosting;
  }

  private boolean hosts(int lane) {
    return any(lane, one -> one.leads() && one.known() && !one.leaving()) || holds(lane, false);
  }

  private boolean logged() {
    return lanes().stream()
        .allMatch(lane -> hosts(lane) ? holds(lane, false) : heardSinceLeaving.contains(lane));
  }

  /** Returns whether a lane's log holds the halt. A worker cannot tell who has left its lane. */
  private boolean holds(int lane, boolean leaving) {
    return answers.entrySet().stream()
        .filter(answer -> Names.laneOf(answer.getKey()) == lane)
        .filter(
            answer ->
                halt.strategy().equals(Halt.ALL) || Names.isLogNode(Names.nodeOf(answer.getKey())))
        .map(Map.Entry::getValue)
        .anyMatch(one -> one.known() && one.leaving() == leaving && reachedTheLog(one));
  }

  /** A node that is cut off may have read an earlier halt of this ID, and not its lifting. */
  private boolean reachedTheLog(Latched answer) {
    return answer.stage() == HaltStage.LOGGED
        ? fresh || answer.leads()
        : fresh && answer.stage() == HaltStage.LIFTED;
  }

  private boolean liftedBefore() {
    return !fresh && lifted();
  }

  private boolean lifted() {
    return lanes().stream()
        .anyMatch(
            lane ->
                any(lane, one -> one.stage() == HaltStage.LIFTED && (one.leads() || !led(lane))));
  }

  private boolean unknownForSure() {
    return !known() && lanes().stream().allMatch(this::led);
  }

  private boolean known() {
    return answers.values().stream().anyMatch(Latched::known);
  }

  private boolean awaitsALogNode() {
    return asked.keySet().stream().map(Names::nodeOf).anyMatch(Names::isLogNode);
  }

  private boolean led(int lane) {
    return any(lane, Latched::leads);
  }

  private boolean any(int lane, Predicate<Latched> test) {
    return answers.entrySet().stream()
        .anyMatch(answer -> Names.laneOf(answer.getKey()) == lane && test.test(answer.getValue()));
  }
}
