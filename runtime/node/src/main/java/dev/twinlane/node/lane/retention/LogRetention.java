package dev.twinlane.node.lane.retention;

import dev.twinlane.io.Environment;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.log.ReplicatedLog;
import dev.twinlane.node.admin.Retention;
import dev.twinlane.node.lane.artifact.NeededArtifacts;
import dev.twinlane.node.lane.grant.WorkerHealth;
import dev.twinlane.node.lane.peer.PeerLog;
import dev.twinlane.node.lane.sequence.Inputs;
import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.node.lane.state.StrategyRecord;
import dev.twinlane.state.snapshot.SnapshotCopies;
import dev.twinlane.state.snapshot.Snapshots;
import dev.twinlane.trail.TrailMirror;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Topology;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Decides where to keep the log that replicas may still need.
 *
 * <p>It stays on the data disk until it fills half of the room there, and then moves to the
 * archive, from which workers can replay too. If the archive is full as well, it stays on the data
 * disk until {@link LastStarts} allows its deletion, and ticks pause when that disk runs low.
 *
 * <p>To avoid the pause, workers are asked for snapshots at once. A replica whose twin is absent is
 * then trusted alone, and its snapshots are {@linkplain SecondCopies copied}.
 */
public final class LogRetention {
  private static final long LOOK_EVERY_NS = 250_000_000L;

  /** While all is well, a trusted snapshot is about one interval old at most. */
  private static final int OVERDUE_INTERVALS = 3;

  private static final long OVERDUE_GRACE_NS = 5_000_000_000L;
  private static final int MAX_HOLDERS = 8;

  private final Environment environment;
  private final Site here;
  private final ReplicatedLog log;
  private final WorkerHealth health;
  private final NeededArtifacts artifacts;
  private final TrailMirror mirror;
  private final Inputs inputs;
  private final LogRoom room;
  private final PeerLog peerLog;
  private final LoneTrust loneTrust;
  private final SnapshotCopies copies;
  private final SecondCopies secondCopies;
  private final long overdueNs;

  /** Samples of the lane's position over time, reaching back {@link #overdueNs}. */
  private final ArrayDeque<Mark> marks = new ArrayDeque<>();

  private long lookAtNs;
  private long safeFrom;
  private long measureAtNs;
  private long irreplaceableFrom = 1;
  private long crowdedBelow;

  /** The actions that {@link #poll} can take. */
  public interface Output {
    /** Tells workers which hosts are absent and where the log starts, which no entry announces. */
    void refresh(StrategyRecord strategy);

    void propose(Entry order);
  }

  private record Mark(long atNs, long position) {}

  public LogRetention(
      Environment environment,
      Topology topology,
      Site here,
      int lane,
      ReplicatedLog log,
      PeerLog peerLog,
      WorkerHealth health,
      NeededArtifacts artifacts,
      TrailMirror mirror,
      Inputs inputs) {
    this.inputs = inputs;
    this.mirror = mirror;
    this.artifacts = artifacts;
    this.environment = environment;
    this.here = here;
    this.log = log;
    this.health = health;
    this.peerLog = peerLog;
    loneTrust = new LoneTrust(here, this);
    room = new LogRoom(log, topology.lanes());
    String someWorker = Names.endpoint(Names.worker(here, 1), lane);
    long bytesPerSecond =
        Math.max(1, topology.settings().snapshotBytesPerSecond() / topology.lanes());
    copies =
        new SnapshotCopies(
            environment,
            new Snapshots.Config(topology.clusterId(), someWorker, Long.MAX_VALUE, bytesPerSecond));
    secondCopies = new SecondCopies(here, log, this, copies, lane);
    overdueNs =
        OVERDUE_INTERVALS * topology.settings().snapshotIntervalMs() * 1_000_000L
            + OVERDUE_GRACE_NS;
  }

  /** Returns the lowest position to keep on the data disk. */
  long keepFrom(LaneState state) {
    long affordable = affordableFrom(state);
    if (room.archiveIsShort(state.keepFrom())) {
      // The archive would not take it, and workers read it more quickly from here.
      affordable = Math.min(affordable, irreplaceableFrom());
    }
    return Math.max(state.keepFrom(), Math.max(affordable, firstPosition(state)));
  }

  private long firstPosition(LaneState state) {
    return Math.min(log.firstPosition(), state.position + 1);
  }

  private long affordableFrom(LaneState state) {
    long first = firstPosition(state);
    return room.dataIsShort() ? first + (state.position + 1 - first) / 2 : first;
  }

  /** Returns the lowest position that is neither lost nor about to be for lack of room. */
  public long safeFrom() {
    return Math.max(safeFrom, log.oldestPosition());
  }

  /** Returns the position from which nothing may be dropped, however short room is. */
  public long irreplaceableFrom() {
    return irreplaceableFrom;
  }

  /** Returns the position below which neither disk has room for the log, or 0. */
  public long crowdedBelow() {
    return crowdedBelow;
  }

  /**
   * Returns whether a strategy needs no log, because it was retired while suspended or running
   * nowhere.
   */
  private boolean isGivenUp(StrategyRecord strategy) {
    return strategy.current().retired() && (!strategy.agreement.settled() || runsNowhere(strategy));
  }

  private boolean runsNowhere(StrategyRecord strategy) {
    return absent(strategy, Site.NORTH) && absent(strategy, Site.SOUTH);
  }

  /**
   * Returns the lowest position that this site must keep for a strategy. A suspended one gets no
   * newer trusted snapshot, so its worker here also keeps the start that it has.
   */
  private long keptFor(LaneState state, StrategyRecord strategy) {
    if (isGivenUp(strategy)) {
      return LastStarts.NONE;
    }
    long oldest = log.oldestPosition();
    long kept = LastStarts.keepFrom(state, strategy, copies.position(strategy.number()), oldest);
    long own = strategy.restorableFrom(here);
    return strategy.agreement.suspended().isEmpty() || own < oldest ? kept : Math.min(kept, own);
  }

  /** A drain does not move the empty record that a change of lanes has left behind. */
  private static boolean isLeftOnADrainedWorker(LaneState state, StrategyRecord strategy) {
    return !strategy.isListed() && strategy.needsLog() && state.retired.contains(strategy.worker());
  }

  /** Returns whether a retired strategy runs nowhere, and no snapshot of it can be continued. */
  private boolean isBeyondRecall(LaneState state, StrategyRecord strategy) {
    return strategy.current().retired()
        && strategy.needsLog()
        && runsNowhere(strategy)
        && (peerLog.known() || state.gone == here.other())
        && LastStarts.keepFrom(state, strategy, 0, peerLog.oldestPosition()) == LastStarts.NONE;
  }

  /**
   * Returns the lane's position {@link #overdueNs} ago, which all snapshots should have passed by
   * now, or 0.
   */
  private long overduePosition(long nowNs) {
    Mark oldest = marks.peek();
    return oldest != null && nowNs - oldest.atNs >= overdueNs ? oldest.position : 0;
  }

  /** Returns whether a strategy's host at a site runs no replica that keeps up. */
  public boolean absent(StrategyRecord strategy, Site site) {
    return !CountedReplicas.runs(health, strategy, site, environment.nowNs());
  }

  /** Returns whether a worker would try for ever to load a strategy that was abandoned. */
  public boolean loadsInVain(StrategyRecord strategy, int worker) {
    WorkerHealth.Vitals vitals = health.at(here, worker);
    return strategy.agreement.isAbandoned()
        && vitals.heardNs() != 0
        && !vitals.latest().ready(strategy.number());
  }

  /**
   * Proposes to trust a lone replica, or to abandon a retired strategy, where that is due. The
   * state must be up to date.
   *
   * @param crowdedThere the other site's {@link #crowdedBelow}
   */
  public void poll(LaneState state, long crowdedThere, Output output, long nowNs) {
    if (nowNs < lookAtNs) {
      return;
    }
    lookAtNs = nowNs + LOOK_EVERY_NS;
    mark(state.position, nowNs);
    long lostBelow = peerLog.known() ? peerLog.oldestPosition() : 0;
    long unkeptBelow = Math.max(lostBelow, Math.max(crowdedBelow, crowdedThere));
    List<StrategyRecord> strategies = state.strategies();
    for (int i = 0; i < strategies.size(); i++) {
      StrategyRecord strategy = strategies.get(i);
      if (strategy.hosting().moving()
          || !strategy.agreement.suspended().isEmpty()
          || strategy.restorableFrom(here) < safeFrom
          || (absent(strategy, here)
              && (strategy.restorableFrom(here.other()) < safeFrom
                  || strategy.agreement.alone().isPresent()))) {
        output.refresh(strategy);
      }
      Optional<Site> alone = loneTrust.judge(state, strategy, unkeptBelow, nowNs);
      if (alone.isPresent()) {
        output.propose(new Entry.TrustAlone(strategy.number(), alone.get()));
      } else if (isBeyondRecall(state, strategy) || isLeftOnADrainedWorker(state, strategy)) {
        output.propose(new Entry.Abandon(strategy.number()));
      }
    }
  }

  /** Fetches and serves copies of snapshots, and returns when to do so again. */
  public long pollCopies(long nowNs) {
    return copies.poll(nowNs);
  }

  /** Works out how much of the log may be deleted. This also runs while the lane is catching up. */
  public void measure(LaneState state, long nowNs) {
    room.poll(nowNs);
    secondCopies.poll(state, nowNs);
    if (nowNs < measureAtNs) {
      return;
    }
    measureAtNs = nowNs + LOOK_EVERY_NS;
    boolean archiveIsShort = room.archiveIsShort(state.keepFrom());
    safeFrom = archiveIsShort ? affordableFrom(state) : log.oldestPosition();
    crowdedBelow = archiveIsShort && room.dataIsShort() ? safeFrom : 0;
    secondCopies.review(state, archiveIsShort);

    // Entries that are yet to be applied may need any later position.
    irreplaceableFrom = state.position + 1;
    long causesKnown = state.position;
    long causesKnownThere = state.position;
    List<StrategyRecord> strategies = state.strategies();
    for (int i = 0; i < strategies.size(); i++) {
      StrategyRecord strategy = strategies.get(i);
      irreplaceableFrom = Math.min(irreplaceableFrom, keptFor(state, strategy));
      if (!isGivenUp(strategy)) {
        // With each snapshot, a worker logs the causes of earlier intents that have no outcome yet.
        // So the audit trail knows all causes up to there.
        long newest =
            Math.max(strategy.held(Site.NORTH).newer(), strategy.held(Site.SOUTH).newer());
        long named = Math.max(strategy.deployedAt, newest);
        causesKnown = Math.min(causesKnown, named);
        causesKnownThere =
            Math.min(causesKnownThere, Math.max(named, copies.position(strategy.number())));
      }
    }
    mirror.onCausesKnown(causesKnown, causesKnownThere);
  }

  private void mark(long position, long nowNs) {
    if (marks.isEmpty() || nowNs - marks.getLast().atNs >= overdueNs / 32) {
      marks.add(new Mark(nowNs, position));
    }
    Mark oldest = marks.remove();
    if (marks.isEmpty() || nowNs - marks.element().atNs < overdueNs) {
      marks.addFirst(oldest);
    }
  }

  public Retention report(LaneState state, long nowNs) {
    long usualFrom = Math.max(overduePosition(nowNs), log.firstPosition());
    List<Integer> unrestorable = new ArrayList<>();
    Map<String, Retention.Holder> holders = new HashMap<>();
    for (StrategyRecord strategy : state.strategies()) {
      if (!strategy.needsLog()) {
        continue;
      }
      if (strategy.restorableFrom(here) < log.oldestPosition()) {
        unrestorable.add(strategy.number());
      }
      for (Site site : Site.values()) {
        if (site != state.gone && strategy.heldBackTo(site) < usualFrom) {
          Retention.Holder holder = holder(state, strategy, site);
          holders.merge(holder.name(), holder, (a, b) -> a.position() <= b.position() ? a : b);
        }
      }
    }
    return new Retention(
        unrestorable,
        artifacts.lacking(state),
        holders.values().stream()
            .sorted(
                Comparator.comparingLong(Retention.Holder::position)
                    .thenComparing(Retention.Holder::name))
            .limit(MAX_HOLDERS)
            .toList(),
        room.secondsLeft(state.keepFrom()),
        filling(state),
        mirror.lacking(),
        artifacts.readingBack() || mirror.readingBack(),
        inputs.venueHasOneCopy(nowNs));
  }

  /** Returns the strategies whose old snapshots keep a nearly full data disk from being trimmed. */
  private List<Integer> filling(LaneState state) {
    // Where the audit trail has taken the room, giving a strategy up would not help.
    if (log.dataRoomBytes() > 0
        || !room.archiveIsShort(state.keepFrom())
        || room.takesLessThan(mirror.waitingBytes())) {
      return List.of();
    }
    long affordable = affordableFrom(state);
    return state.strategies().stream()
        .filter(strategy -> keptFor(state, strategy) < affordable)
        .map(StrategyRecord::number)
        .toList();
  }

  /**
   * Says who holds the log back, and why. An absent twin is named in preference to the replica that
   * waits for it.
   */
  private Retention.Holder holder(LaneState state, StrategyRecord strategy, Site site) {
    String name = strategy.deployment.name();
    long position = strategy.heldBackTo(site);
    boolean lost = position < log.oldestPosition();
    for (Site suspect : List.of(site, site.other())) {
      if (suspect != state.gone && absent(strategy, suspect)) {
        String worker = Names.worker(suspect, strategy.worker());
        String reason =
            CountedReplicas.leftBehind(health, strategy, suspect, environment.nowNs())
                ? "it is far behind with " + name
                : "it runs no replica of " + name;
        return new Retention.Holder(worker, reason, position, lost);
      }
    }
    if (!strategy.agreement.suspended().isEmpty()) {
      return new Retention.Holder(name, "it is suspended", position, lost);
    } else if (strategy.hosting().moving()) {
      return new Retention.Holder(name, "its move has not ended", position, lost);
    }
    String reason = "it has no recent trusted snapshots of " + name;
    return new Retention.Holder(Names.worker(site, strategy.worker()), reason, position, lost);
  }
}
