package dev.twinlane.node.worker;

import dev.twinlane.io.About;
import dev.twinlane.io.Event;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.admin.HaltMessage;
import dev.twinlane.node.admin.HaltMessage.HaltStage;
import dev.twinlane.node.admin.PendingHalts;
import dev.twinlane.wire.Entry.Halt;
import java.util.List;
import java.util.function.Consumer;

/** Stops a worker's emitters as soon as it hears of a halt, until the log has that halt too. */
final class WorkerHalts {
  private final Emitter.Means means;
  private final Replicas replicas;
  private final PendingHalts latches;
  private final HaltCancels cancels;

  WorkerHalts(Emitter.Means means, Replicas replicas) {
    this.means = means;
    this.replicas = replicas;
    cancels = new HaltCancels(means, replicas);
    latches = new PendingHalts(means.environment());
  }

  /** An operator asks. Orders stop before this returns; the answer waits for the disk. */
  void onRequest(HaltMessage.Latch request, Consumer<AdminMessage> answer) {
    Halt halt = request.halt();
    PendingHalts.check(halt);
    List<ReplicaSlot> named =
        replicas.slots().stream().filter(slot -> halt.covers(slot.deployment.name())).toList();
    boolean known = !named.isEmpty() || halt.strategy().equals(Halt.ALL);
    if (!known && !request.anyName()) {
      answer.accept(new HaltMessage.Latched(HaltStage.IGNORED, false, false, false, ""));
      return;
    }
    latch(halt);
    boolean asked = halt.cancelOrders() && cancels.ask(halt);
    latches.save(
        problem ->
            answer.accept(
                new HaltMessage.Latched(stage(halt, named), known, false, asked, problem)));
  }

  /** The worker itself has found a reason. The log's halt cancels what rests. */
  void onFound(Halt halt) {
    if (!latches.full()) {
      onRelayed(halt);
    }
  }

  /** The log node passes one on. It may be long lifted, so nothing that rests is cancelled. */
  void onRelayed(Halt halt) {
    if (latch(halt)) {
      latches.save(problem -> {});
    }
  }

  void onLogged(List<Long> ids) {
    if (latches.onLogged(ids)) {
      replicas.slots().forEach(this::applyTo);
      replicas.slots().forEach(replicas::wake);
    }
  }

  void applyTo(ReplicaSlot slot) {
    slot.latch = null;
    for (Halt halt : latches.pending()) {
      slot.latch = halt.covers(slot.deployment.name()) ? halt : slot.latch;
    }
  }

  void poll(long nowNs) {
    cancels.poll(nowNs);
  }

  void repeatProposals() {
    for (int i = 0; i < latches.pending().size(); i++) {
      means.proposer().propose(latches.pending().get(i));
    }
  }

  private HaltStage stage(Halt halt, List<ReplicaSlot> named) {
    if (!latches.isLogged(halt)) {
      return HaltStage.LATCHED;
    }
    return named.stream().allMatch(ReplicaSlot::halted) ? HaltStage.LOGGED : HaltStage.LIFTED;
  }

  private boolean latch(Halt halt) {
    if (!latches.add(halt)) {
      return false;
    }
    replicas.slots().forEach(this::applyTo);
    means.proposer().propose(halt);
    means
        .environment()
        .event(
            Event.Kind.PAUSE,
            About.named(halt.strategy()),
            "latched a halt of " + halt.strategy() + " " + halt.describe());
    return true;
  }
}
