package dev.twinlane.node.worker;

import dev.twinlane.engine.CarriedState;
import dev.twinlane.engine.Replica;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.admin.BooksMessage;
import dev.twinlane.node.admin.LaneChangeMessage;
import dev.twinlane.node.admin.StatusMessage;
import dev.twinlane.node.link.Control;
import dev.twinlane.node.worker.replay.Replay;
import dev.twinlane.state.snapshot.Snapshots;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Describes a worker's lane for operators. */
final class WorkerReport {
  static final AdminMessage.Answer NO_REPLICA =
      new AdminMessage.Answer("it has no replica at hand", true);

  private final Replicas replicas;
  private final boolean withPositions;
  private final long exchangeTimeNs;
  private final Consumer<AdminMessage> done;
  private final List<StatusMessage.ReplicaStatus> statuses = new ArrayList<>();

  /** Only that has the figures which take a pass over the whole lane. */
  private boolean isFirstPart;

  private int next;
  private int loading;
  private int awaited = 1;

  private WorkerReport(
      Replicas replicas, boolean withPositions, long exchangeTimeNs, Consumer<AdminMessage> done) {
    this.replicas = replicas;
    this.withPositions = withPositions;
    this.exchangeTimeNs = exchangeTimeNs;
    this.done = done;
  }

  /** Calls {@code done} once each replica has been still for a moment. */
  static void make(
      Replicas replicas,
      StatusMessage.GetStatus get,
      long exchangeTimeNs,
      Consumer<AdminMessage> done) {
    WorkerReport report = new WorkerReport(replicas, get.withPositions(), exchangeTimeNs, done);
    report.isFirstPart = get.from() == 0;
    List<ReplicaSlot> slots = Paging.from(replicas.slots(), get.from());
    if (slots.size() > get.most()) {
      report.next = slots.get(get.most()).strategy();
      slots = slots.subList(0, get.most());
    }
    for (ReplicaSlot slot : slots) {
      if (slot.lent()) {
        // A change may take seconds, and the others' status must not wait for it.
        report.loading++;
      } else if (slot.busy()) {
        report.awaited++;
        slot.whenStill(() -> report.addLate(slot));
      } else {
        report.add(slot);
      }
    }
    report.finish();
  }

  /** Only state on which the twins have agreed since it was frozen may go to another lane. */
  static void carriedState(
      @Nullable ReplicaSlot slot,
      LaneChangeMessage.GetCarriedState get,
      Consumer<AdminMessage> done) {
    if (slot == null || !slot.mayAnswer()) {
      done.accept(NO_REPLICA);
    } else if (slot.vouchedThrough < get.frozenAt() || slot.standing.suspended()) {
      done.accept(new AdminMessage.Answer("its replicas have yet to agree", true));
    } else if (slot.busy()) {
      slot.whenStill(() -> carriedState(slot, get, done));
    } else {
      done.accept(slot.read(replica -> piece(new CarriedState(replica), get)).orElse(NO_REPLICA));
    }
  }

  private static AdminMessage piece(
      CarriedState carriedState, LaneChangeMessage.GetCarriedState get) {
    if (carriedState.frozenAt() != get.frozenAt()) {
      return new AdminMessage.Answer("its move was called off", false);
    }
    byte[] content =
        carriedState.piece(get.offset(), LaneChangeMessage.GetCarriedState.PIECE_BYTES);
    return new LaneChangeMessage.CarriedStatePiece(
        content, carriedState.bytes(), carriedState.day(), carriedState.obstacle());
  }

  private void addLate(ReplicaSlot slot) {
    add(slot);
    finish();
  }

  private void add(ReplicaSlot slot) {
    loading += slot.serving() || slot.role() == Control.Role.NONE ? 0 : 1;
    slot.read(
            replica ->
                new StatusMessage.ReplicaStatus(
                    slot.strategy(),
                    replica.position(),
                    withPositions && !replica.isFilling() ? replica.hash() : 0,
                    replica.bytes(),
                    replica.outbox().size(),
                    replica.openOrderCount(),
                    slot.right.emitting(),
                    slot.cost.overloaded(),
                    Math.round(slot.cost.load() * 1e9),
                    problem(replica),
                    withPositions ? replica.positions() : Map.of(),
                    replica.denials(),
                    slot.latch == null ? "" : slot.latch.describe(),
                    replica.ration().summary(),
                    replica.missedReports()))
        .ifPresent(statuses::add);
  }

  private void finish() {
    if (--awaited == 0) {
      Replay replay = replicas.replay();
      long timeNs = isFirstPart ? replay.timeNs() : 0;
      statuses.sort(Comparator.comparingInt(StatusMessage.ReplicaStatus::strategy));
      AdminMessage status =
          new StatusMessage.WorkerStatus(
              isFirstPart ? replay.position() : 0,
              timeNs == 0 ? 0 : Math.max(0, exchangeTimeNs - timeNs),
              replay.longestStepNs(),
              replay.deliveries(),
              loading,
              replicas.memoryBytes(),
              isFirstPart ? replicas.dataBytes() : 0,
              isFirstPart ? replicas.snapshotCounts() : Snapshots.Counts.NONE,
              statuses,
              exchangeTimeNs);
      done.accept(
          next == 0 ? status : new StatusMessage.Part(AdminMessage.CODEC.toBytes(status), next));
    }
  }

  /** Answers with a replica's books, as soon as it is still. */
  static void books(
      @Nullable ReplicaSlot slot,
      FaultTraces traces,
      LongSupplier exchangeTimeNs,
      Consumer<AdminMessage> done) {
    if (slot != null && !slot.loadFailure.reason().isEmpty()) {
      done.accept(new AdminMessage.Answer(slot.loadFailure.reason(), true));
    } else if (slot == null || !slot.mayAnswer()) {
      done.accept(NO_REPLICA);
    } else if (slot.busy()) {
      slot.whenStill(() -> books(slot, traces, exchangeTimeNs, done));
    } else {
      done.accept(
          slot.<AdminMessage>read(
                  replica ->
                      new BooksMessage.Books(
                          replica.position(),
                          age(replica, exchangeTimeNs),
                          problem(replica),
                          traces.of(replica),
                          replica.openOrderCount(),
                          replica.listedHoldings(),
                          replica.denials(),
                          replica.ledger().accounts.offsetting()))
              .orElse(NO_REPLICA));
    }
  }

  static AdminMessage.Age age(Replica replica, LongSupplier exchangeTimeNs) {
    return new AdminMessage.Age(replica.timeNs(), replica.reportedNs(), exchangeTimeNs.getAsLong());
  }

  static String problem(Replica replica) {
    return replica.contradiction().isEmpty() ? replica.fault() : replica.contradiction();
  }
}
