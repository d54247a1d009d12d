package dev.twinlane.node.worker;

import dev.twinlane.engine.Replica;
import dev.twinlane.io.Agent;
import dev.twinlane.io.Background;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Names;
import dev.twinlane.node.WorkerHooks;
import dev.twinlane.node.WorkerSeat;
import dev.twinlane.node.link.Control;
import dev.twinlane.state.Memory;
import dev.twinlane.state.snapshot.Snapshots;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.Settings;
import dev.twinlane.wire.Topology;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** A worker's replicas in one lane: it has them loaded, replayed, saved and emitted for. */
final class Replicas implements Agent {
  private final Environment environment;
  private final WorkerSeat seat;
  private final WorkerHooks hooks;
  private final Emitter.Means means;
  private final int clusterId;
  private final long memoryBytes;
  private final Events events = new Events();
  private final Snapshots snapshots;
  private final ArtifactCache library;
  private final ReplicaLoader loader;
  private final Reviser reviser;
  private final FaultTraces faultTraces;
  private final Cohorts cohorts;
  private final List<ReplicaSlot> slots = new ArrayList<>();
  private final Int2ObjectHashMap<ReplicaSlot> byNumber = new Int2ObjectHashMap<>();
  private final EmitQueue emitQueue;

  /** Slots found damaged while the snapshots were being polled. */
  private final ArrayDeque<ReplicaSlot> damaged = new ArrayDeque<>();

  private List<ReplicaSlot> replaying = List.of();

  Replicas(Topology topology, WorkerSeat seat, WorkerHooks hooks, Emitter.Means means) {
    this.environment = means.environment();
    this.seat = seat;
    this.hooks = hooks;
    this.means = means;
    emitQueue = new EmitQueue(means);
    this.clusterId = topology.clusterId();
    this.memoryBytes = hooks.memoryBytes();
    Settings settings = topology.settings();
    String twin = Names.endpoint(Names.worker(seat.site().other(), seat.worker()), seat.lane());
    snapshots =
        new Snapshots(
            environment,
            new Snapshots.Config(
                clusterId,
                twin,
                TimeUnit.MILLISECONDS.toNanos(settings.snapshotIntervalMs()),
                settings.snapshotBytesPerSecond() / topology.lanes()),
            events);
    Background background = environment.background("load");
    library = new ArtifactCache(environment, topology, seat, hooks, this::mayNeed);
    loader = new ReplicaLoader(environment, seat, snapshots, library, background, this::onLoaded);
    cohorts = new Cohorts(environment, seat.logEndpoint(topology), settings, events);
    faultTraces = new FaultTraces(environment, background);
    reviser = new Reviser(environment, library, background, cohorts, this::onReturned);
  }

  /** Returns the slots, by strategy number. */
  List<ReplicaSlot> slots() {
    return slots;
  }

  @Nullable ReplicaSlot find(int strategy) {
    return byNumber.get(strategy);
  }

  Cohorts cohorts() {
    return cohorts;
  }

  FaultTraces faultTraces() {
    return faultTraces;
  }

  Reviser reviser() {
    return reviser;
  }

  Snapshots snapshots() {
    return snapshots;
  }

  long memoryBytes() {
    return memoryBytes;
  }

  void add(ReplicaSlot slot) {
    slots.add(slot);
    slots.sort(Comparator.comparingInt(ReplicaSlot::strategy));
    byNumber.put(slot.strategy(), slot);
    loader.load(slot);
    wake(slot);
  }

  void update(ReplicaSlot slot, Control.Standing standing) {
    boolean newMove = standing.part().movingSince() != slot.standing.part().movingSince();
    slot.standing = standing;
    if (!slot.hasReplica()) {
      if (slot.state() == ReplicaSlot.State.ABSENT) {
        loader.load(slot);
      }
    } else if (standing.rebuild() != slot.rebuild) {
      slot.distrusted = true;
      reload(slot);
    } else if (slot.role() == Control.Role.NONE
        || (newMove && slot.role() == Control.Role.TARGET)) {
      reload(slot);
    } else {
      trustIfAgreed(slot);
    }
    wake(slot);
  }

  private void trustIfAgreed(ReplicaSlot slot) {
    if (slot.hashes.confirm(slot.standing.agreed(), slot.standing.agreedHash())) {
      snapshots.trust(slot.strategy(), slot.standing.agreed());
    }
  }

  /** Has a slot look at its standing and its outbox soon. */
  void wake(ReplicaSlot slot) {
    emitQueue.add(slot);
  }

  @Override
  public long poll(long nowNs) {
    emitQueue.emit();
    long deadlineNs = cohorts.poll(nowNs);
    deadlineNs = Math.min(deadlineNs, snapshots.poll(nowNs));
    deadlineNs = Math.min(deadlineNs, loader.poll(nowNs));
    reviser.poll();
    deadlineNs = Math.min(deadlineNs, library.poll(nowNs));
    deadlineNs = Math.min(deadlineNs, cohorts.pollSidings(nowNs));
    if (damaged.isEmpty()) {
      return deadlineNs;
    }
    reload(damaged.remove());
    return nowNs;
  }

  /** Proposes again whatever the log does not show yet. */
  void repeatProposals() {
    for (int i = 0; i < slots.size(); i++) {
      ReplicaSlot slot = slots.get(i);
      slot.repeatProposals();
      if (slot.takeWishForSnapshot()) {
        snapshots.take(slot.strategy());
      }
    }
  }

  private void onLoaded(ReplicaSlot slot, Replica replica) {
    boolean unwanted =
        slot.role() == Control.Role.NONE
            || replica.position() < slot.standing.part().earliestStart();
    if (unwanted || slot.rebuild != slot.standing.rebuild()) {
      slot.distrusted |= slot.rebuild != slot.standing.rebuild();
      loader.replace(slot, replica);
      return;
    }
    slot.follow(replica);
    slot.distrusted = false;
    slot.tracked = new Tracked(slot, replica);
    snapshots.track(slot.tracked);
    replay(slot, replica);
  }

  private void onReturned(ReplicaSlot slot, Replica replica) {
    slot.follow(replica);
    Memory former = Objects.requireNonNull(slot.tracked).follow(replica);
    if (!former.equals(replica.memory())) {
      loader.free(former, () -> {});
      // So that a restart need not repeat the copy.
      snapshots.take(slot.strategy());
    }
    replay(slot, replica);
  }

  private void replay(ReplicaSlot slot, Replica replica) {
    slot.gauge = new CallbackTimer(environment, hooks, replica, () -> cohorts.onSlow(slot));
    cohorts.add(slot);
    events.onStanding(replica);
  }

  private boolean mayNeed(String hash) {
    for (int i = 0; i < slots.size(); i++) {
      if (slots.get(i).mayNeed(hash)) {
        return true;
      }
    }
    return false;
  }

  private void reload(ReplicaSlot slot) {
    if (slot.busy()) {
      slot.whenStill(() -> reload(slot));
    } else if (slot.hasReplica()) {
      Replica replica = slot.replica();
      cohorts.remove(slot);
      slot.unload();
      snapshots.untrack(slot.strategy());
      loader.replace(slot, replica);
      String what = slot.role() == Control.Role.NONE ? "letting go of " : "rebuilding ";
      environment.note(what + slot.deployment.name());
    }
  }

  private ReplicaSlot slotOf(int strategy) {
    return Objects.requireNonNull(byNumber.get(strategy));
  }

  private final class Events implements Cohort.Owner, Snapshots.Listener {
    @Override
    public void onIntent(Replica replica, Order order) {
      hooks.onIntent(replica, order);
      wake(slotOf(order.strategy));
    }

    @Override
    public void onOutcome(Replica replica, Order order, Report.Type outcome) {
      hooks.onOutcome(replica, order, outcome);
      // Both replicas report it, since the emitter may die before it reads its own cancellation.
      if (outcome == Report.Type.CANCELLED_UNSENT) {
        String id = OrderIds.text(clusterId, seat.lane(), order.strategy, order.id);
        boolean hedge = order.maxAgeNs == Order.NEVER_EXPIRES && order.kind != Order.Kind.CANCEL;
        String warning = hedge ? ", a must-send order or later leg: check its positions" : "";
        environment.note(
            "cancelled unsent: order " + id + " of " + replica.deployment().name() + warning);
      }
    }

    @Override
    public void onStanding(Replica replica) {
      ReplicaSlot slot = slotOf(replica.strategy());
      String problem = WorkerReport.problem(replica);
      if (!problem.equals(slot.problem) && !problem.isEmpty()) {
        environment.alarm(replica.deployment().name() + ": " + problem);
      }
      slot.problem = problem;
      faultTraces.look(replica);
      slot.contradicted = !replica.contradiction().isEmpty();
      if (replica.stoppedBy().isPresent()) {
        reviser.onStopped(slot, replica);
      }
      wake(slot);
    }

    @Override
    public void onCheckpoint(long position) {
      List<Entry.Hash> hashes = new ArrayList<>();
      for (ReplicaSlot slot : replaying) {
        if (slot.position() == position) {
          Replica replica = slot.replica();
          hooks.onCheckpoint(replica);
          slot.denialNotes.look(replica, environment);
          slot.hashes.add(position, replica.hash());
          trustIfAgreed(slot);
          if (position > slot.standing.agreed() && slot.standing.part().speaksForSite()) {
            hashes.add(new Entry.Hash(slot.strategy(), slot.rebuild, replica.hash()));
          }
        }
      }
      if (!hashes.isEmpty()) {
        means.proposer().propose(new Entry.Hashes(seat.site(), position, hashes));
      }
    }

    @Override
    public void beforeReplay(List<ReplicaSlot> members) {
      replaying = members;
    }

    @Override
    public void onArrived(long logTimeNs) {
      means.venue().clock().onReported(logTimeNs);
    }

    @Override
    public void onStill(ReplicaSlot slot) {
      wake(slot);
    }

    @Override
    public void afterRecord() {
      emitQueue.afterReplay();
    }

    @Override
    public void onTrimmed(List<ReplicaSlot> members, long logStart) {
      loader.trimmedTo(logStart);
      for (ReplicaSlot slot : members) {
        if (slot.hasReplica() && slot.position() + 1 < logStart) {
          reload(slot);
        }
      }
    }

    @Override
    public void onHeld(int strategy, long older, long newer, long trusted) {
      slotOf(strategy)
          .hold(
              new Entry.SnapshotsHeld(seat.site(), seat.worker(), strategy, older, newer, trusted));
    }

    @Override
    public void onDamaged(int strategy) {
      ReplicaSlot slot = slotOf(strategy);
      environment.alarm(slot.deployment.name() + ": its memory no longer matches its hash");
      slot.distrusted = true;
      damaged.add(slot);
    }
  }
}
