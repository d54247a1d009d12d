package dev.twinlane.node.worker;

import dev.twinlane.engine.Replica;
import dev.twinlane.engine.artifact.LoadedData;
import dev.twinlane.io.About;
import dev.twinlane.io.Agent;
import dev.twinlane.io.Background;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.node.ReplayedAlarms;
import dev.twinlane.node.WorkerHooks;
import dev.twinlane.node.WorkerLaneId;
import dev.twinlane.node.link.Control;
import dev.twinlane.node.worker.replay.Replay;
import dev.twinlane.node.worker.replay.ReplayTask;
import dev.twinlane.node.worker.replay.TurnEvents;
import dev.twinlane.state.Memory;
import dev.twinlane.state.snapshot.Proof;
import dev.twinlane.state.snapshot.Snapshots;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Settings;
import dev.twinlane.wire.Topology;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A worker's replicas in one lane: it coordinates their loading, replay, snapshots and emitters.
 */
final class Replicas implements Agent {
  /** In a larger lane the slots take turns, so that the cost stays the same. */
  private static final int MOST_REPEATS_AT_ONCE = 512;

  private final Environment environment;
  private final WorkerLaneId self;
  private final WorkerHooks hooks;
  private final Emitter.Means means;
  private final int clusterId;
  private final long memoryBytes;
  private final Events events = new Events();
  private final Snapshots snapshots;
  private final ArtifactCache artifacts;
  private final ReplicaLoader loader;
  private final Reviser reviser;
  private final FaultTraces faultTraces;
  private final Replay replay;
  private final HashPublisher hashes;
  private final List<ReplicaSlot> slots = new ArrayList<>();
  private final Int2ObjectHashMap<ReplicaSlot> byNumber = new Int2ObjectHashMap<>();
  private final EmitQueue emitQueue;
  final StirredSlots stirred = new StirredSlots();

  /** The slot whose proposals were last repeated. */
  private int repeated;

  /** Slots whose replicas were found wrong at a moment when they could not be unloaded. */
  private final ArrayDeque<ReplicaSlot> damaged = new ArrayDeque<>();

  Replicas(
      Topology topology,
      WorkerLaneId self,
      Supplier<String> logEndpoint,
      WorkerLoad load,
      WorkerHooks hooks,
      Emitter.Means means) {
    this.environment = means.environment();
    this.self = self;
    this.hooks = hooks;
    this.means = means;
    emitQueue = new EmitQueue(means);
    this.clusterId = topology.clusterId();
    this.memoryBytes = hooks.memoryBytes();
    Settings settings = topology.settings();
    String twin = Names.endpoint(Names.worker(self.site().other(), self.worker()), self.lane());
    snapshots =
        new Snapshots(
            environment,
            new Snapshots.Config(
                clusterId,
                twin,
                TimeUnit.MILLISECONDS.toNanos(settings.snapshotIntervalMs()),
                settings.snapshotBytesPerSecond() / topology.lanes(),
                load.sendingPace(settings.snapshotBytesPerSecond())),
            events);
    Background background = environment.background("load");
    artifacts =
        new ArtifactCache(environment, topology, logEndpoint, hooks, this::mayNeed, this::mayRead);
    loader =
        new ReplicaLoader(
            environment,
            topology,
            self,
            hooks,
            snapshots,
            artifacts,
            background,
            this::onLoaded,
            (slot, kept) -> run(slot, kept, true),
            this::makeRoomFor);
    replay = new Replay(environment, logEndpoint, settings, hooks, events);
    hashes = new HashPublisher(self.site(), means.proposer());
    faultTraces = new FaultTraces(environment, background);
    reviser =
        new Reviser(
            environment,
            hooks,
            artifacts,
            background,
            this::exchangeTimeNs,
            this::onReturned,
            this::makeRoomFor);
  }

  /** Returns the slots, by strategy number. */
  List<ReplicaSlot> slots() {
    return slots;
  }

  @Nullable ReplicaSlot find(int strategy) {
    return byNumber.get(strategy);
  }

  Replay replay() {
    return replay;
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

  /**
   * Counts snapshots that the log does not list yet as unread, since the status relies on the log's
   * list.
   */
  Snapshots.Counts snapshotCounts() {
    return snapshots
        .counts()
        .plusUnread((int) slots.stream().filter(ReplicaSlot::holdsUnloggedSnapshots).count());
  }

  long exchangeTimeNs() {
    return means.venue().clock().presentNs();
  }

  /** Returns what data sets take now or after the changes prepared, whichever is more. */
  long dataBytes() {
    return Math.max(
        artifacts.dataBytes(this::mayNeed),
        artifacts.dataBytes(hash -> reviser.preparedSteps.willNeed(hash, slots)));
  }

  long memoryBytes() {
    return memoryBytes;
  }

  void add(ReplicaSlot slot) {
    slots.add(slots.size() - Paging.from(slots, slot.strategy()).size(), slot);
    byNumber.put(slot.strategy(), slot);
    reviser.preparedSteps.drop(slot.deployment.name());
    loader.logStartsAt(slot.standing.archiveStart());
    loader.load(slot);
    wake(slot);
  }

  void update(ReplicaSlot slot, Control.Standing standing) {
    boolean newMove = standing.part().movingSince() != slot.standing.part().movingSince();
    slot.standing = standing;
    loader.logStartsAt(standing.archiveStart());
    if (!slot.hasReplica()) {
      if (slot.state() == ReplicaSlot.State.ABSENT) {
        loader.load(slot);
      }
    } else if (standing.rebuild() != slot.rebuild) {
      slot.distrusted = true;
      reload(slot, true);
    } else if (slot.role() == Control.Role.NONE
        || (newMove && slot.role() == Control.Role.TARGET)) {
      reload(slot);
    } else {
      compareWithAgreed(slot);
    }
    wake(slot);
  }

  /**
   * Compares the replica's hash with the agreed one. A hash that only the other site reported does
   * not condemn this replica, which may be the correct one. The log settles that once this replica
   * has caught up.
   */
  private void compareWithAgreed(ReplicaSlot slot) {
    Control.Standing standing = slot.standing;
    Site alone = standing.comparison().agreedAlone().orElse(null);
    RecentHashes.Match match = slot.hashes.compare(standing.agreed(), standing.agreedHash());
    if (match == RecentHashes.Match.SAME) {
      slot.vouchedThrough = standing.agreed();
      snapshots.trust(
          slot.strategy(), standing.agreed(), alone == self.site() ? Proof.ALONE : Proof.TWINS);
    } else if (match == RecentHashes.Match.DIFFERENT_AGAIN
        && alone == null
        && standing.part().speaksForSite()) {
      // A rebuild gave the wrong hash again. The replica stays, since its books are still needed
      // and its hashes show the log that the code is at fault.
      slot.strayedAt = standing.agreed();
      environment.alarm(
          About.numbered(slot.strategy()),
          slot.deployment.name() + " replays otherwise than it ran: check its jar");
      wake(slot);
    } else if (match != RecentHashes.Match.UNKNOWN
        && (alone == null || !standing.part().speaksForSite())) {
      condemn(slot, "its hash is not the agreed one at position " + standing.agreed());
    }
  }

  private void condemnIfDamaged(ReplicaSlot slot, Replica replica) {
    String damage = replica.damage();
    if (!damage.isEmpty() && !slot.condemned) {
      slot.secondRuns.onDamaged(replica, environment);
      condemn(slot, damage);
    }
  }

  /** Stops a replica from emitting at once, and has it rebuilt from trusted state. */
  private void condemn(ReplicaSlot slot, String why) {
    if (!slot.condemned) {
      environment.alarm(About.numbered(slot.strategy()), slot.deployment.name() + ": " + why);
      slot.condemned = true;
      slot.loadFailure.relapse(environment.nowNs());
      slot.distrusted = true;
      damaged.add(slot);
      wake(slot);
    }
  }

  /** Has a slot look at its standing and its outbox soon. */
  void wake(ReplicaSlot slot) {
    emitQueue.add(slot);
    stirred.add(slot);
  }

  @Override
  public long poll(long nowNs) {
    emitQueue.emit();
    reviser.poll();
    long deadlineNs = replay.poll(nowNs);
    deadlineNs = Math.min(deadlineNs, snapshots.poll(nowNs));
    deadlineNs = Math.min(deadlineNs, loader.poll(nowNs));
    deadlineNs = Math.min(deadlineNs, artifacts.poll(nowNs));
    deadlineNs = Math.min(deadlineNs, hashes.poll(nowNs));
    if (damaged.isEmpty()) {
      return deadlineNs;
    }
    ReplicaSlot wrong = damaged.remove();
    if (wrong.condemned) {
      reload(wrong);
    }
    return nowNs;
  }

  /** Proposes again whatever the log does not show yet. */
  void repeatProposals() {
    for (int i = Math.min(slots.size(), MOST_REPEATS_AT_ONCE); i > 0; i--) {
      repeated = (repeated + 1) % slots.size();
      ReplicaSlot slot = slots.get(repeated);
      slot.repeatProposals();
      if (slot.takeWishForSnapshot()) {
        snapshots.take(slot.strategy());
      }
    }
  }

  private void onLoaded(ReplicaSlot slot, TrackedReplica loaded) {
    Replica replica = loaded.replica();
    boolean unwanted =
        slot.role() == Control.Role.NONE || replica.position() < slot.earliestStart();
    if (unwanted || slot.rebuild != slot.standing.rebuild()) {
      slot.distrusted |= slot.rebuild != slot.standing.rebuild();
      slot.adoptionWaived = 0;
      loader.replace(slot, replica);
      return;
    }
    run(slot, loaded, false);
  }

  private void run(ReplicaSlot slot, TrackedReplica tracked, boolean fromBefore) {
    Replica replica = tracked.replica();
    slot.follow(replica);
    slot.distrusted = false;
    slot.vouchedThrough = tracked.startedProven() && !fromBefore ? replica.position() : 0;
    slot.tracked = tracked;
    slot.trackFrom = slot.standing.suspended() ? slot.standing.position() : 0;
    if (slot.former != null) {
      slot.trackFrom = Math.max(slot.trackFrom, slot.former.replica().position());
    }
    if (slot.trackFrom == 0) {
      tracked.trackIn(snapshots);
    }
    replay(slot, replica);
  }

  private void onReturned(ReplicaSlot slot, Replica replica) {
    if (slot.hidesState && !replica.equals(slot.replica())) {
      // The old code kept hidden state, so its part of the log cannot be replayed. A restart must
      // begin at a later snapshot.
      snapshots.take(slot.strategy());
      slot.hidesState = false;
    }
    slot.follow(replica);
    Memory former = Objects.requireNonNull(slot.tracked).follow(replica);
    if (!former.equals(replica.memory())) {
      loader.free(former, () -> {});
      environment.note(slot.deployment.name() + " goes on while its state is copied");
      // A snapshot afterwards spares a restart from repeating the copy.
      reviser.fill(replica.memory(), () -> snapshots.take(slot.strategy()));
    }
    slot.proposeOutcome();
    replay(slot, replica);
  }

  private void replay(ReplicaSlot slot, Replica replica) {
    slot.start(
        replay,
        new ReplayTask.Owner() {
          @Override
          public void onTurnEnded(ReplayTask task, long nowNs) {
            Replicas.this.onTurnEnded(slot, task, nowNs);
          }

          @Override
          public void onStirred() {
            stirred.add(slot);
          }
        });
    onCondition(slot, replica);
  }

  /** This is the way from replay to the emitter: a slot that is woken emits after the batch. */
  private void onTurnEnded(ReplicaSlot slot, ReplayTask task, long nowNs) {
    TurnEvents turn = task.events();
    if (!slot.replica().knownDamage().isEmpty()) {
      condemnIfDamaged(slot, slot.replica());
    }
    slot.noteProgress();
    if (turn.outboxChanged() || slot.emitMissed) {
      wake(slot);
    }
    for (int i = 0; i < turn.cancelledUnsent().size(); i++) {
      noteCancelled(slot, turn.cancelledUnsent().get(i));
    }
    if (turn.conditionChanged()) {
      onCondition(slot, slot.replica());
    }
    if (turn.atCheckpoint()) {
      onCheckpoint(slot, slot.replica(), nowNs);
    }
    slot.runWaiting();
  }

  /** Both replicas report it, since the emitter may die before it reads its own cancellation. */
  private void noteCancelled(ReplicaSlot slot, Order order) {
    int series = OrderIds.series(clusterId, slot.deployment.series());
    String id = OrderIds.text(series, self.lane(), order.strategy, order.id);
    boolean hedge = order.maxAgeNs == Order.NEVER_EXPIRES && order.kind != Order.Kind.CANCEL;
    String warning = hedge ? ", a must-send order or later leg: check its positions" : "";
    environment.note("cancelled unsent: order " + id + " of " + slot.deployment.name() + warning);
  }

  private void onCondition(ReplicaSlot slot, Replica replica) {
    String problem = WorkerReport.problem(replica);
    if (!problem.equals(slot.problem) && !problem.isEmpty() && replica.damage().isEmpty()) {
      ReplayedAlarms.tell(
          environment,
          slot.isReliving(),
          About.numbered(slot.strategy()),
          replica.deployment().name() + ": " + problem);
    }
    slot.problem = problem;
    faultTraces.look(replica);
    slot.noteContradiction(replica);
    condemnIfDamaged(slot, replica);
    if (replica.ledger().usageReporter.isReportDue()) {
      slot.proposeUsage();
    }
    if (!slot.condemned && !slot.isReliving()) {
      slot.proposeRebooking();
    }
    if (replica.stoppedBy().isPresent() && !slot.condemned) {
      reviser.onStopped(slot, replica);
    }
    wake(slot);
  }

  private void onCheckpoint(ReplicaSlot slot, Replica replica, long nowNs) {
    if (slot.condemned || replica.isFilling()) {
      return;
    }
    letGoOfOlderState(slot, replica);
    hooks.onCheckpoint(replica);
    slot.read(Replica::denials)
        .ifPresent(
            sound -> {
              slot.denialNotes.look(replica, environment, slot.isReliving());
              slot.denialRecords.look(replica, self.site(), means.proposer()::propose, nowNs);
            });
    long position = replica.position();
    long hash = replica.hash();
    if (!replica.damage().isEmpty()) {
      return;
    }
    slot.daysPeak.look(replica, slot.cost.load(), means.proposer());
    slot.hashes.add(position, hash);
    compareWithAgreed(slot);
    slot.proposeUsage();
    if (position > slot.standing.agreed() && slot.standing.part().speaksForSite()) {
      hashes.add(position, new Entry.Hash(slot.strategy(), slot.rebuild, hash), nowNs);
    }
  }

  /**
   * Frees the former replica and older snapshots, once the rebuilt replica has caught up with them.
   */
  private void letGoOfOlderState(ReplicaSlot slot, Replica replica) {
    if (slot.trackFrom != 0 && replica.position() >= slot.trackFrom) {
      slot.trackFrom = 0;
      loader.freeFormer(slot);
      Objects.requireNonNull(slot.tracked).trackIn(snapshots);
    }
  }

  /** Frees the former replica and unused data sets, so that a loading replica has memory. */
  private void makeRoomFor(ReplicaSlot slot) {
    if (slot.former != null) {
      environment.note(slot.deployment.name() + " gives up its former replica for lack of memory");
      loader.freeFormer(slot);
    }
    artifacts.freeUnread(reviser.preparedSteps::names);
  }

  private boolean mayNeed(String hash) {
    for (int i = 0; i < slots.size(); i++) {
      if (slots.get(i).mayNeed(hash)) {
        return true;
      }
    }
    return false;
  }

  private boolean mayRead(LoadedData data) {
    return slots.stream().anyMatch(slot -> slot.mayRead(data));
  }

  private void reload(ReplicaSlot slot) {
    reload(slot, false);
  }

  /** Loads the replica anew. With {@code keep}, the old one becomes {@link ReplicaSlot#former}. */
  private void reload(ReplicaSlot slot, boolean keep) {
    if (slot.busy()) {
      slot.whenStill(() -> reload(slot, keep));
    } else if (slot.hasReplica()) {
      Replica replica = slot.replica();
      slot.stop(replay);
      TrackedReplica old = slot.tracked;
      boolean sound = !slot.condemned;
      if (sound && replica.damage().isEmpty()) {
        slot.denialRecords.onLettingGo(
            replica, self.site(), means.proposer()::propose, environment.nowNs());
      }
      slot.unload();
      snapshots.untrack(slot.strategy());
      if (keep && sound && slot.former == null && slot.role() == Control.Role.HOST) {
        slot.former = old;
        loader.load(slot);
      } else {
        loader.replace(slot, replica);
      }
      String what = slot.role() == Control.Role.NONE ? "letting go of " : "rebuilding ";
      environment.note(what + slot.deployment.name());
    }
  }

  private ReplicaSlot slotOf(int strategy) {
    return Objects.requireNonNull(byNumber.get(strategy));
  }

  private final class Events implements Replay.Owner, Snapshots.Listener {
    @Override
    public void afterTurns() {
      emitQueue.afterReplay();
    }

    @Override
    public void onArrived(long logTimeNs) {
      means.venue().clock().onReported(logTimeNs);
    }

    @Override
    public void onTrimmed(List<Integer> strategies, long logStart) {
      loader.logStartsAt(logStart);
      strategies.forEach(strategy -> reload(slotOf(strategy)));
    }

    @Override
    public void onHeld(int strategy, long older, long newer, long trusted) {
      slotOf(strategy)
          .hold(
              new Entry.SnapshotsHeld(self.site(), self.worker(), strategy, older, newer, trusted));
    }

    @Override
    public void onDamaged(int strategy) {
      condemn(slotOf(strategy), "its memory no longer matches its hash");
    }
  }
}
