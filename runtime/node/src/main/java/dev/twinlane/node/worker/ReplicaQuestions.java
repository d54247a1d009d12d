package dev.twinlane.node.worker;

import dev.twinlane.engine.Replica;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.admin.BooksMessage;
import dev.twinlane.node.admin.SignalMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Questions on what a replica made of a logged entry. Each is answered as soon as the replica has
 * come that far.
 */
final class ReplicaQuestions {
  /** After that the asker does better to try the twin. */
  private static final long PATIENCE_NS = 200_000_000L;

  private final Replicas replicas;
  private final List<Question> open = new ArrayList<>();

  ReplicaQuestions(Replicas replicas) {
    this.replicas = replicas;
  }

  void ask(SignalMessage.GetMissed get, long nowNs, Consumer<AdminMessage> answer) {
    ask(
        get.strategy(),
        replica ->
            Optional.of(replica.ledger().signals)
                .filter(tally -> tally.hasPassed(get.last()))
                .map(tally -> new SignalMessage.Missed(tally.missedAmong(get.first(), get.last()))),
        nowNs,
        answer);
  }

  void ask(BooksMessage.GetManual get, long nowNs, Consumer<AdminMessage> answer) {
    ask(
        get.strategy(),
        replica -> replica.ledger().manual.result(get.key()).map(BooksMessage.Manual::new),
        nowNs,
        answer);
  }

  private void ask(
      int strategy,
      Function<Replica, Optional<AdminMessage>> look,
      long nowNs,
      Consumer<AdminMessage> answer) {
    ReplicaSlot slot = replicas.find(strategy);
    if (slot == null) {
      answer.accept(WorkerReport.NO_REPLICA);
    } else {
      open.add(new Question(slot, look, nowNs + PATIENCE_NS, answer));
    }
  }

  void poll(long nowNs) {
    if (!open.isEmpty()) {
      open.removeIf(question -> question.settle(nowNs));
    }
  }

  private static final class Question {
    private final ReplicaSlot slot;
    private final Function<Replica, Optional<AdminMessage>> look;
    private final long endNs;
    private final Consumer<AdminMessage> asker;
    private boolean awaitsTurnsEnd;
    private boolean answered;

    Question(
        ReplicaSlot slot,
        Function<Replica, Optional<AdminMessage>> look,
        long endNs,
        Consumer<AdminMessage> asker) {
      this.slot = slot;
      this.look = look;
      this.endNs = endNs;
      this.asker = asker;
    }

    boolean settle(long nowNs) {
      if (!awaitsTurnsEnd) {
        awaitsTurnsEnd = true;
        slot.whenStill(this::read);
      }
      if (nowNs >= endNs) {
        String why = slot.standing.suspended() ? " is suspended" : " has not come so far";
        answer(new AdminMessage.Answer(slot.deployment.name() + why, true));
      }
      return answered;
    }

    /** The word of a suspended strategy's replica may not outlast the suspension. */
    private void read() {
      awaitsTurnsEnd = false;
      if (!slot.standing.suspended()) {
        slot.read(look).flatMap(found -> found).ifPresent(this::answer);
      }
    }

    private void answer(AdminMessage message) {
      if (!answered) {
        answered = true;
        asker.accept(message);
      }
    }
  }
}
