package dev.twinlane.lab.faults;

import dev.twinlane.admin.client.Lifting;
import dev.twinlane.admin.client.LogSeen;
import dev.twinlane.admin.client.Operator;
import dev.twinlane.evidence.Fault;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.lab.scenario.Action;
import dev.twinlane.lab.scenario.PlannedFault;
import dev.twinlane.server.ClusterConfig;
import dev.twinlane.wire.Entry;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The faults that are an operator's commands. Each is tried until the cluster takes it. */
final class OperatorActions {
  private static final Duration ATTEMPT = Duration.ofSeconds(2);
  private static final long RETRY_MS = 100;

  private interface Command {
    void send() throws IOException;
  }

  private final Operator operator;
  private final Predicate<String> isDrained;
  private final Consumer<String> say;
  private final AtomicInteger haltsInForce = new AtomicInteger();
  private final Object drainLock = new Object();

  OperatorActions(Operator operator, Predicate<String> isDrained, Consumer<String> say) {
    this.operator = operator;
    this.isDrained = isDrained;
    this.say = say;
  }

  /** Gives the commands, if any, that follow when a fault begins or is undone. */
  void carryOut(PlannedFault fault, boolean begins) throws InterruptedException {
    List<String> nodes =
        ClusterConfig.nodeNames(operator.config().topology()).stream()
            .filter(node -> Fault.covers(fault.target(), node))
            .toList();
    List<String> workers = nodes.stream().filter(node -> Names.workerOf(node) > 0).toList();
    switch (fault.action()) {
      case HANDOVER -> {
        for (String worker : workers) {
          insist(() -> drain(worker));
        }
      }
      case SNAPSHOT -> {
        if (begins && !workers.isEmpty()) {
          int worker = Names.workerOf(fault.target());
          insist(() -> log(new Entry.TakeSnapshots(siteOf(workers.get(0)), worker)));
        }
      }
      case SITE_GONE -> {
        if (begins) {
          insist(() -> log(new Entry.SiteGone(siteOf(nodes.get(0)))));
        }
      }
      case HALT, HALT_AND_CANCEL -> {
        haltsInForce.addAndGet(begins ? 1 : -1);
        insist(begins ? () -> halt(fault) : this::lift);
      }
      case VOUCH -> {
        for (String node : nodes) {
          if (begins && !workers.contains(node) && !node.equals(Names.EXCHANGE)) {
            insist(() -> operator.vouch(node, false, ATTEMPT));
          }
        }
      }
      default -> {}
    }
  }

  /** Each attempt says what holds now, so a delayed one cannot undo a later handover. */
  private void drain(String worker) throws IOException {
    synchronized (drainLock) {
      log(new Entry.Handover(siteOf(worker), Names.workerOf(worker), isDrained.test(worker)));
    }
  }

  private void halt(PlannedFault fault) throws IOException {
    boolean cancels = fault.action() == Action.HALT_AND_CANCEL;
    if (haltsInForce.get() > 0) {
      long id = ThreadLocalRandom.current().nextLong();
      var order = new Entry.Halt(id, Entry.Halt.ALL, cancels, "lab", "");
      operator.haltAt(fault.effect()::hits, order, ATTEMPT).describe().forEach(say);
    }
  }

  /** A lifting that was held up must not end a later halt. */
  private void lift() throws IOException {
    if (haltsInForce.get() == 0) {
      // The lab is the only operator, and means to end every halt that it has given.
      LogSeen seen =
          LogSeen.of(operator.surveyWhenLed(ATTEMPT), operator.config().topology().lanes());
      var wish = new Lifting.Wish(Entry.Halt.ALL, seen, List.of(), "lab");
      Lifting.run(operator, () -> operator.surveyWhenLed(ATTEMPT), wish, ATTEMPT);
    }
  }

  private void log(Entry entry) throws IOException {
    operator.commandAllLanes(entry, ATTEMPT);
  }

  private void insist(Command command) throws InterruptedException {
    while (true) {
      try {
        command.send();
        return;
      } catch (BadInputException refused) {
        say.accept("the operator was refused: " + refused.getMessage());
        return;
      } catch (IOException noAnswer) {
        Thread.sleep(RETRY_MS);
      }
    }
  }

  private static Site siteOf(String node) {
    return Names.siteOf(node).orElseThrow();
  }
}
