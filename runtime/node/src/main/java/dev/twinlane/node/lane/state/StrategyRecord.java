package dev.twinlane.node.lane.state;

import dev.twinlane.engine.Replica;
import dev.twinlane.engine.SavedState;
import dev.twinlane.io.MoveReason;
import dev.twinlane.io.Since;
import dev.twinlane.io.Site;
import dev.twinlane.node.admin.DeployMessage;
import dev.twinlane.node.admin.Mishaps;
import dev.twinlane.node.link.Control;
import dev.twinlane.wire.ChangeEntry;
import dev.twinlane.wire.Crossing;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.LaneChange;
import dev.twinlane.wire.PeakLoad;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What a lane's committed log says of one strategy. */
public final class StrategyRecord {
  /** As it was first deployed. */
  public final Deployment deployment;

  public final long deployedAt;
  public ChangeHistory changes;
  public GrantState right = GrantState.NONE;

  /** See {@link GrantState#repeatable}. */
  final NavigableSet<Long> repeatable = new TreeSet<>();

  /** The reason for the last grant that this process has read. Summaries do not store it. */
  public MoveReason whyGranted = MoveReason.NONE;

  public HaltState hold = HaltState.NONE;
  public Agreement agreement = Agreement.NONE;
  public Mishaps mishaps = Mishaps.NONE;
  public Crossing crossing = Crossing.NONE;
  public LateReports lateReports = LateReports.NONE;
  public boolean reduceOnly;

  /** When it decided on its last accepted order, and where. Summaries do not store these. */
  long acceptedCauseNs;

  long acceptedFrom;

  /** How many fills were logged under version 3 or later. */
  public long fills;

  /** Up to this number, a signal may have been heard by a twin whose state has been replaced. */
  public long disputedSignals;

  public final Expiries expiries = new Expiries();
  private Placement hosting;
  private long memoryBytes;
  private int deploymentBytes;

  /** The snapshots last logged by its hosts, and by the workers that it is moving to. */
  private final List<Entry.SnapshotsHeld> held = new ArrayList<>();

  /** The order to trust one replica by itself, while it is in force. */
  private Optional<Alone> alone = Optional.empty();

  /** The last order to adopt a replica. It is under way while the agreement says so. */
  private Optional<Alone> adoption = Optional.empty();

  private Optional<PeakLoad> peak = Optional.empty();

  private final List<Replaced> replaced = new ArrayList<>();

  /** A jar or data set that is no longer in force from a position on. Older snapshots need it. */
  record Replaced(String hash, long position) {}

  /** A {@link Entry.TrustAlone} or a {@link ChangeEntry.Adopt}, and its position. */
  record Alone(Site site, long position) {}

  /** The form kept in a lane's summary. */
  record Saved(
      Deployment deployment,
      long deployedAt,
      ChangeHistory changes,
      GrantState right,
      HaltState hold,
      Agreement agreement,
      Mishaps mishaps,
      Placement hosting,
      List<Entry.SnapshotsHeld> held,
      @Since(2) Optional<Alone> alone,
      @Since(2) List<Replaced> replaced,
      @Since(2) boolean reduceOnly,
      @Since(4) Optional<Alone> adoption,
      @Since(4) Optional<PeakLoad> peak,
      @Since(4) long fills,
      @Since(4) Crossing crossing,
      @Since(6) LateReports lateReports,
      @Since(8) long disputedSignals) {}

  StrategyRecord(Entry.Deploy deploy, long deployedAt) {
    deployment = deploy.deployment();
    changes = ChangeHistory.none(deployedAt, deploy.operator());
    this.deployedAt = deployedAt;
    hosting = Placement.at(deployment.worker());
  }

  StrategyRecord(Saved saved) {
    deployment = saved.deployment();
    deployedAt = saved.deployedAt();
    changes = saved.changes();
    right = saved.right().withRepeatable(List.of());
    repeatable.addAll(saved.right().repeatable());
    hold = saved.hold();
    agreement = saved.agreement();
    mishaps = saved.mishaps();
    hosting = saved.hosting();
    held.addAll(saved.held());
    alone = saved.alone();
    adoption = saved.adoption();
    peak = saved.peak();
    fills = saved.fills();
    crossing = saved.crossing();
    lateReports = saved.lateReports();
    disputedSignals = saved.disputedSignals();

    replaced.addAll(saved.replaced());
    reduceOnly = saved.reduceOnly();
  }

  Saved save() {
    return new Saved(
        deployment,
        deployedAt,
        changes,
        right.withRepeatable(repeatable),
        hold,
        agreement,
        mishaps,
        hosting,
        List.copyOf(held),
        alone,
        List.copyOf(replaced),
        reduceOnly,
        adoption,
        peak,
        fills,
        crossing,
        lateReports,
        disputedSignals);
  }

  /** Returns the deployment in force, or that of a change that is pending. */
  public Deployment current() {
    return changes.deployment(deployment);
  }

  /** Returns the first digits of its jar's hash, unless a pending change leaves that open. */
  public String version() {
    String jar = current().jarHash();
    boolean open = changes.pending().filter(one -> !one.before().jarHash().equals(jar)).isPresent();
    return open ? "pending" : current().version();
  }

  /** Returns the hashes of the jars and data sets that a replica or a snapshot may need. */
  public Stream<String> files() {
    return Stream.concat(filesInForce(), replaced.stream().map(Replaced::hash));
  }

  void revise(ChangeHistory next, long position) {
    List<String> before = filesInForce().toList();
    changes = next;
    memoryBytes = 0;
    Set<String> after = filesInForce().collect(Collectors.toSet());
    replaced.removeIf(file -> before.contains(file.hash));
    before.stream()
        .distinct()
        .filter(hash -> !after.contains(hash))
        .forEach(hash -> replaced.add(new Replaced(hash, position)));
  }

  /** Forgets the files that no replay from {@code position} on can need. */
  void forgetFilesBefore(long position) {
    replaced.removeIf(file -> file.position < position);
  }

  private Stream<String> filesInForce() {
    return Stream.of(
            current().files(),
            changes.formerFiles().stream(),
            changes.formerCode().stream().flatMap(Deployment.Code::files))
        .flatMap(files -> files);
  }

  public DeployMessage.Description describe() {
    return new DeployMessage.Description(
        current(),
        changes.count(),
        changes.position(),
        changes.operator(),
        changes.paused(),
        hold.describe(),
        changes.formerCode(),
        changes.pending().isPresent(),
        changes.failedAt());
  }

  /** Returns how an operator has stopped it, or empty. */
  public String stopped() {
    if (current().retired()) {
      return "retired";
    }
    return hold.stands() ? "halted" : changes.paused() ? "paused" : "";
  }

  /**
   * Returns the name under which it is listed. Once it has moved to another lane, its successor has
   * the name and this is an alias.
   */
  public String listedName() {
    return crossing.hasLeft() ? LaneChange.alias(deployment) : deployment.name();
  }

  /** Returns false once it has gone to another lane, and left nothing for an operator to see to. */
  public boolean isListed() {
    return !hasVacated() || crossing.reportedSince() || mishaps.unacknowledged() > 0;
  }

  /** Returns whether it has finished a move to another lane, so that its name is another's. */
  public boolean hasVacated() {
    return crossing.hasLeft() && current().retired();
  }

  /**
   * Returns whether it has come from another lane, and may still lack a halt that was given there.
   * Its luggage is detached once it has them all.
   */
  public boolean isSettlingIn() {
    return crossing.arrived() && current().data().containsKey(SavedState.DATA_SET);
  }

  /** Returns whether a change of lanes is begun and not finished. */
  public boolean isBetweenLanes() {
    return crossing.isFrozen() && !current().retired();
  }

  /** Returns the end of a sentence that says how to finish its change of lanes. */
  public String describeCrossing() {
    return LaneChange.ON_ITS_WAY
        + " %2$d; finish that with twinlane move %1$s --lane %2$d"
            .formatted(
                deployment.name(), crossing.isFrozen() ? crossing.lane() : deployment.lane());
  }

  public int number() {
    return deployment.strategy();
  }

  /** Returns a replica's size. */
  public long memoryBytes() {
    measure();
    return memoryBytes;
  }

  /** Returns the encoded size of its first or its present deployment, whichever is larger. */
  public int deploymentBytes() {
    measure();
    return deploymentBytes;
  }

  /** Encoding the deployment is too slow for each status or command. */
  private void measure() {
    if (memoryBytes == 0) {
      memoryBytes = Replica.memoryBytes(current());
      deploymentBytes = Math.max(deployment.toBytes().length, current().toBytes().length);
    }
  }

  /** Returns the load of its last trading day's busiest seconds, or 0. See {@link PeakLoad}. */
  public long peakLoadNs() {
    return peak.isPresent() ? peak.get().loadNs() : 0;
  }

  void note(PeakLoad news) {
    peak = Optional.of(peak.orElse(news).orOutdoneBy(news));
  }

  /** Returns the worker that hosts it at each site. */
  public int worker() {
    return hosting.worker();
  }

  public Placement hosting() {
    return hosting;
  }

  void move(int worker, long position) {
    rehost(hosting.toward(worker, position));
  }

  /** Ends the move that was ordered at {@code since}, unless another has taken its place. */
  void moved(long since) {
    if (hosting.moving() && hosting.since() == since) {
      rehost(hosting.moved());
      right = right.holder() == 0 ? right : right.withRecall();
    }
  }

  private void rehost(Placement next) {
    hosting = next;
    held.removeIf(snapshots -> hosting.role(snapshots.worker()) == Control.Role.NONE);
  }

  /** Returns what its host at a site holds. */
  public Entry.SnapshotsHeld held(Site site) {
    return held(site, worker());
  }

  public Entry.SnapshotsHeld held(Site site, int worker) {
    for (int i = 0; i < held.size(); i++) {
      if (held.get(i).site() == site && held.get(i).worker() == worker) {
        return held.get(i);
      }
    }
    return new Entry.SnapshotsHeld(site, worker, number(), 0, 0, 0);
  }

  void hold(Entry.SnapshotsHeld snapshots) {
    if (hosting.role(snapshots.worker()) != Control.Role.NONE) {
      held.remove(held(snapshots.site(), snapshots.worker()));
      held.add(snapshots);
      alone = alone.filter(order -> held(order.site).trusted() < order.position);
    }
  }

  void trustAlone(Site site, long position) {
    alone = trustedAlone(site) ? alone : Optional.of(new Alone(site, position));
  }

  /** Returns where a replica was last adopted, or 0. */
  public long adoptedAt() {
    return adoption.map(Alone::position).orElse(0L);
  }

  void adopt(Site site, long position) {
    adoption = Optional.of(new Alone(site, position));
  }

  /** Returns whether a site's replica is being adopted, so that only its hashes count. */
  boolean isAdopting(Site site) {
    return agreement.suspension() == Suspension.ADOPTING && adoption.orElseThrow().site == site;
  }

  /** Orders both replicas to be rebuilt from the adopted one, once that has a trusted snapshot. */
  void endAdoptionIfHeld(Site site, long position) {
    if (isAdopting(site) && held(site).trusted() >= adoptedAt()) {

      agreement = agreement.rebuilding(position, Suspension.ASKED);
    }
  }

  /** Returns whether the hashes of a site's replica count as agreed without its twin's. */
  public boolean trustedAlone(Site site) {
    return alone.isPresent() && alone.get().site == site;
  }

  /** Returns the position from which a site's workers are to hold a snapshot, or 0. */
  public long snapshotFrom(Site site, long logStart) {
    long wanted = trustedAlone(site) ? alone.orElseThrow().position : 0;
    wanted = crossing.arrived() ? Math.max(wanted, deployedAt + 1) : wanted;
    wanted = isAdopting(site) ? Math.max(wanted, adoptedAt()) : wanted;
    return Math.max(
        Math.max(wanted, hosting.since()), restorableFrom(site) < logStart ? logStart : 0);
  }

  /** Returns the first position that a site's host would replay after its best trusted start. */
  public long restorableFrom(Site site) {
    return Math.max(deployedAt, held(site).trusted()) + 1;
  }

  /**
   * Returns the lowest position that a site's replicas could not do without. It leaves out the log
   * that is kept only in case a snapshot is damaged, as after any move or fetch.
   */
  public long heldBackTo(Site site) {
    long arriving = Math.max(hosting.since(), held(site, hosting.target()).trusted()) + 1;
    return hosting.moving() ? Math.min(restorableFrom(site), arriving) : restorableFrom(site);
  }

  /**
   * Returns whether it was retired in a suspension that will not end by itself. It then needs an
   * emitter, which holds back all but cancels, or its last intents would never have an outcome.
   */
  public boolean windsUp() {
    return current().retired()
        && (agreement.hopeless() || (agreement.settled() && !agreement.suspended().isEmpty()));
  }

  /** Returns false for one that was retired, and whose replicas no rebuild makes agree. */
  public boolean needsLog() {
    return !(current().retired() && agreement.hopeless());
  }

  /** Returns whether a rebuild or a snapshot waits for the replicas to agree. */
  public boolean awaitsAgreement() {
    return !agreement.hopeless()
        && (!agreement.settled()
            || held.stream().anyMatch(snapshots -> snapshots.newer() > agreement.agreed()));
  }

  /** Returns whether a worker holds a trusted snapshot that is no older than the move. */
  public boolean heldForMove(Site site, int worker) {
    return hosting.moving() && held(site, worker).trusted() >= hosting.since();
  }

  /** Returns the lowest position of the log that a site's replicas may need. */
  long neededFrom(Site site) {
    long covered = covered(held(site), deployedAt);
    if (hosting.moving()) {
      covered = Math.min(covered, covered(held(site, hosting.target()), hosting.since()));
    }
    return covered + 1;
  }

  private static long covered(Entry.SnapshotsHeld snapshots, long start) {
    // Log may be deleted only behind a trusted snapshot, because a rebuild goes back to that.
    return Math.max(start, Math.min(snapshots.older(), snapshots.trusted()));
  }

  /**
   * Counts the cancellation of an intent and its legs, and returns false if that is a repeat.
   *
   * @param oldestId the oldest intent that the holder may cancel again, or 0 if it does not say
   */
  boolean countCancelled(long id, int intents, long oldestId) {
    if (repeatable.contains(id)) {
      return false;
    } else if (oldestId == 0) {
      repeatable.clear();
    } else {
      repeatable.headSet(oldestId).clear();
      repeatable.add(id);
    }
    right = right.withCancelled(intents);
    return true;
  }
}
