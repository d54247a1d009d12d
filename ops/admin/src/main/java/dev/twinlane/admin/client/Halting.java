package dev.twinlane.admin.client;

import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Names;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.admin.AdminMessage.Latched;
import dev.twinlane.node.admin.PendingHalts;
import dev.twinlane.server.ClusterConfig;
import dev.twinlane.wire.Entry.Halt;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;

/** One halt on its way to every worker and log node at once. */
final class Halting {
  private static final long PAUSE_NS = 10_000_000;

  /** How long the nodes that answered get to have the halt logged, however long others took. */
  private static final Duration LEAST_WAIT = Duration.ofMillis(200);

  private final Calls calls;
  private final Halt halt;
  private final byte[] request;
  private final Map<String, Latched> answers = new TreeMap<>();
  private final Map<String, String> unreachable = new TreeMap<>();

  Halting(Calls calls, Halt halt) {
    PendingHalts.check(halt);
    this.calls = calls;
    this.halt = halt;
    request = AdminMessage.CODEC.toBytes(new AdminMessage.Latch(halt));
  }

  HaltOutcome run(ClusterConfig config, Predicate<String> inReach, Duration timeout)
      throws IOException {
    long endNs = System.nanoTime() + timeout.toNanos();
    List<String> endpoints = new ArrayList<>();
    for (String endpoint : config.endpoints().keySet()) {
      String node = Names.nodeOf(endpoint);
      if (Names.workerOf(node) == 0 && !Names.isLogNode(node)) {
        continue;
      }
      if (inReach.test(node)) {
        // Workers first, since they are the ones that send.
        endpoints.add(Names.isLogNode(node) ? endpoints.size() : 0, endpoint);
      } else {
        unreachable.put(node, "not asked");
      }
    }
    ask(endpoints, timeout, unreachable);
    if (answers.values().stream().noneMatch(Latched::known)) {
      if (unreachable.isEmpty()) {
        throw new BadInputException("no strategy is named " + halt.strategy());
      }
      String what =
          answers.isEmpty() ? "no node answers" : "no node in reach knows " + halt.strategy();
      throw new IOException("the halt is not confirmed: " + what + " " + unreachable);
    }
    int lanes = config.topology().lanes();
    endNs = Math.max(endNs, System.nanoTime() + LEAST_WAIT.toNanos());
    while (!logged(lanes) && System.nanoTime() < endNs && !Thread.currentThread().isInterrupted()) {
      LockSupport.parkNanos(PAUSE_NS);
      ask(awaitingLog(), LEAST_WAIT, new TreeMap<>());
    }
    Set<String> reached = new TreeSet<>();
    answers.keySet().forEach(endpoint -> reached.add(Names.nodeOf(endpoint)));
    reached.removeAll(unreachable.keySet());
    return new HaltOutcome(
        List.copyOf(reached),
        unreachable,
        logged(lanes),
        answers.values().stream().anyMatch(Latched::cancelAsked));
  }

  private void ask(List<String> endpoints, Duration timeout, Map<String, String> failures) {
    Map<String, Calls.Call> asked = new LinkedHashMap<>();
    endpoints.forEach(to -> asked.put(to, calls.start(to, AdminMessage.SERVICE, request, timeout)));
    asked.forEach(
        (endpoint, call) -> {
          String problem;
          try {
            AdminMessage answer = call.await(AdminMessage.CODEC);
            if (answer instanceof Latched latched) {
              answers.put(endpoint, latched);
              problem = latched.problem();
            } else {
              problem =
                  answer instanceof AdminMessage.Answer no ? no.refusal() : "it answered " + answer;
            }
          } catch (IOException e) {
            problem = String.valueOf(e.getMessage());
          }
          if (!problem.isEmpty()) {
            failures.putIfAbsent(Names.nodeOf(endpoint), problem);
          }
        });
  }

  private List<String> awaitingLog() {
    return answers.entrySet().stream()
        .filter(answer -> answer.getValue().known() && !answer.getValue().logged())
        .map(Map.Entry::getKey)
        .filter(endpoint -> Names.isLogNode(Names.nodeOf(endpoint)))
        .toList();
  }

  /** Returns whether every lane that the halt concerns has logged it. */
  private boolean logged(int lanes) {
    long logged =
        answers.entrySet().stream()
            .filter(answer -> answer.getValue().logged())
            .map(answer -> Names.laneOf(answer.getKey()))
            .distinct()
            .count();
    return logged >= (halt.strategy().equals(Halt.ALL) ? lanes : 1);
  }
}
