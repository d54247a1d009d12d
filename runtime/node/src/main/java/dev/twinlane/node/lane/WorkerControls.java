package dev.twinlane.node.lane;

import dev.twinlane.io.Codec;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.log.ReplicatedLog;
import dev.twinlane.node.lane.halt.HaltRelay;
import dev.twinlane.node.lane.peer.PeerLog;
import dev.twinlane.node.lane.retention.LogRetention;
import dev.twinlane.node.lane.state.GrantState;
import dev.twinlane.node.lane.state.HaltState;
import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.node.lane.state.Placement;
import dev.twinlane.node.lane.state.StrategyRecord;
import dev.twinlane.node.link.Control;
import dev.twinlane.node.link.Renewal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Object2IntHashMap;
import org.agrona.concurrent.UnsafeBuffer;

/** The log node's end of its workers' {@link Control} links. */
final class WorkerControls implements LinkHandler {
  private static final long SILENT_NS = 20_000_000;

  /** Once log time has stood for this long, a new worker is told how late it is at least. */
  private static final long STANDING_NS = 1_000_000_000;

  private static final DirectBuffer RUNNING =
      new UnsafeBuffer(Control.CODEC.toBytes(new Control.Running()));

  /** Takes a worker's proposal. */
  interface Proposer {
    void propose(Site from, int worker, DirectBuffer buffer, int offset, int length);
  }

  private final Site here;
  private final ReplicatedLog log;
  private final PeerLog peerLog;
  private final LogRetention retention;
  private final Proposer proposer;
  private final LongSupplier wallClockNs;

  /** Workers that have not been told the state yet, and so may hear nothing else. */
  private final List<Link> waiting = new ArrayList<>();

  private final List<Link> briefed = new ArrayList<>();
  private final Object2IntHashMap<Link> workers = new Object2IntHashMap<>(0);

  /** The links of the other site's workers. */
  private final Set<Link> guests = new HashSet<>();

  /** By strategy, what its workers were last told. */
  private final Int2ObjectHashMap<Told> told = new Int2ObjectHashMap<>();

  /** For how long each worker has sent nothing. */
  private final Map<String, Silence> silences = new HashMap<>();

  private long logTimeNs;
  private long logMovedNs;

  /** In log time. */
  private static final class Silence {
    long sinceNs;
    long tellAfterNs;
    boolean awaitsLease;
  }

  private record Told(Placement hosting, GrantState right, HaltState hold) {}

  WorkerControls(
      Site here,
      ReplicatedLog log,
      PeerLog peerLog,
      LogRetention retention,
      Proposer proposer,
      LongSupplier wallClockNs) {
    this.wallClockNs = wallClockNs;
    this.retention = retention;
    this.here = here;
    this.log = log;
    this.peerLog = peerLog;
    this.proposer = proposer;
  }

  /** Tells the whole state to workers that have not had it. Guests wait until they are admitted. */
  void brief(LaneState state, HaltRelay halts, boolean admitsGuests, long nowNs) {
    for (int i = briefed.size() - 1; !admitsGuests && !guests.isEmpty() && i >= 0; i--) {
      Link link = briefed.get(i);
      if (guests.contains(link)) {
        link.close();
        onClose(link);
      }
    }
    for (int i = waiting.size() - 1; i >= 0; i--) {
      if (!admitsGuests && guests.contains(waiting.get(i))) {
        continue;
      }
      Link link = waiting.remove(i);
      briefed.add(link);
      for (StrategyRecord strategy : state.strategies()) {
        if (strategy.hosting().concerns(workers.getValue(link))) {
          Control.CODEC.send(link, assignment(strategy));
          Control.CODEC.send(link, standing(state, strategy, link));
        }
      }
      halts.briefing().forEach(message -> Control.CODEC.send(link, message));
      tellOfStandstill(link, state, nowNs);
    }
  }

  /** If the log stood before this node started, only the wall clock knows for how long. */
  private void tellOfStandstill(Link link, LaneState state, long nowNs) {
    long stoodNs = state.timeNs == logTimeNs ? nowNs - logMovedNs : 0;
    long likelyNs = Math.max(state.timeNs + stoodNs, wallClockNs.getAsLong());
    if (state.timeNs != 0 && Math.max(stoodNs, likelyNs - state.timeNs) > STANDING_NS) {
      // This clock may run a tenth faster than the venue's.
      Control.CODEC.send(link, new Control.LogTime(state.timeNs + stoodNs / 8 * 7, likelyNs));
    }
  }

  /** Tells the log's time to each silent worker, whenever its silence has doubled. */
  void tellTime(long timeNs, long nowNs) {
    if (timeNs == logTimeNs) {
      return;
    }
    logTimeNs = timeNs;
    logMovedNs = nowNs;
    for (int i = 0; i < briefed.size(); i++) {
      Silence silence = silence(briefed.get(i));
      if (timeNs - silence.sinceNs > silence.tellAfterNs) {
        silence.tellAfterNs = 2 * (timeNs - silence.sinceNs);
        Control.CODEC.send(briefed.get(i), new Control.LogTime(timeNs, 0));
      }
    }
  }

  private Silence silence(Link link) {
    return silences.computeIfAbsent(link.peer(), worker -> new Silence());
  }

  /** The state has jumped over entries, so every worker needs all of it again. */
  void startOver() {
    waiting.addAll(briefed);
    briefed.clear();
    told.clear();
  }

  /** Tells a strategy's workers of a change. Former ones hear only what they must act on. */
  void changed(LaneState state, StrategyRecord strategy) {
    Placement hosting = strategy.hosting();
    Told before = told.put(strategy.number(), new Told(hosting, strategy.right, strategy.hold));
    boolean rehosted = before == null || !before.hosting.equals(hosting);
    boolean forAll =
        before == null
            || rehosted
            || !before.right.equals(strategy.right)
            || !before.hold.equals(strategy.hold);
    for (int i = 0; i < briefed.size(); i++) {
      Link link = briefed.get(i);
      int worker = workers.getValue(link);
      if (forAll ? hosting.concerns(worker) : hosting.role(worker) != Control.Role.NONE) {
        if (rehosted) {
          Control.CODEC.send(link, assignment(strategy));
        }
        Control.CODEC.send(link, standing(state, strategy, link));
      }
    }
  }

  void sendToAll(Control message) {
    briefed.forEach(link -> Control.CODEC.send(link, message));
  }

  /** Sends to one worker of a site, or to all of them if {@code worker} is 0. */
  void send(Site site, int worker, Control message) {
    for (Link link : briefed) {
      if (siteOf(link) == site && (worker == 0 || workers.getValue(link) == worker)) {
        Control.CODEC.send(link, message);
      }
    }
  }

  /** Sends an encoded confirmation to a worker and its twin, of which the wrong one ignores it. */
  void send(int worker, DirectBuffer frame, int length) {
    for (int i = 0; i < briefed.size(); i++) {
      if (workers.getValue(briefed.get(i)) == worker) {
        silence(briefed.get(i)).awaitsLease = false;
        briefed.get(i).send(frame, 0, length);
      }
    }
  }

  private Site siteOf(Link link) {
    return guests.contains(link) ? here.other() : here;
  }

  private static Control assignment(StrategyRecord strategy) {
    return new Control.Assigned(strategy.deployment, strategy.deployedAt);
  }

  private Control standing(LaneState state, StrategyRecord strategy, Link link) {
    Site site = siteOf(link);
    int worker = workers.getValue(link);
    Placement hosting = strategy.hosting();
    long oldest = peerLog.oldestPosition();
    return new Control.Standing(
        strategy.number(),
        state.position,
        strategy.right.epoch(),
        strategy.right.holder(),
        strategy.right.recalled() || state.barsEmitter(strategy),
        !strategy.agreement.suspended().isEmpty(),
        strategy.agreement.rebuild(),
        strategy.agreement.agreed(),
        strategy.agreement.agreedHash(),
        new Control.Comparison(
            strategy.agreement.alone(),
            state.gone == site.other(),
            strategy.agreement.differs(),
            strategy.mishaps.loneStateCopied()),
        strategy.held(site, worker),
        strategy.held(site.other()).trusted() >= Math.max(1, oldest - 1),
        log.firstPosition(),
        oldest,
        peerLog.known() || state.gone == site.other() ? oldest : 0,
        strategy.snapshotFrom(site, retention.safeFrom()),
        new Control.Part(
            retention.loadsInVain(strategy, worker) ? Control.Role.NONE : hosting.role(worker),
            hosting.worker(),
            hosting.since(),
            strategy.heldForMove(site, hosting.worker()),
            hosting.moving() && retention.absent(strategy, site),
            hosting.moving()
                && state.gone != site.other()
                && retention.absent(strategy, site.other()),
            strategy.adoptedAt()),
        strategy.changes.outcomeWantedAt(),
        strategy.windsUp() ? Long.MAX_VALUE : strategy.hold.position(),
        strategy.hold.stands());
  }

  @Override
  public void onOpen(Link link) {
    workers.put(link, Names.workerOf(link.peer()));
    if (Names.siteOf(link.peer()).orElseThrow() != here) {
      guests.add(link);
    }
    waiting.add(link);
  }

  @Override
  public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
    Silence silence = silence(link);
    silence.sinceNs = logTimeNs;
    silence.tellAfterNs = SILENT_NS;
    if (Codec.tag(buffer, offset) == Renewal.TAG) {
      // Silence sends the worker to the other site's log node.
      if (silence.awaitsLease && briefed.contains(link) && !log.stuck()) {
        link.send(RUNNING, 0, RUNNING.capacity());
      }
      silence.awaitsLease = true;
    }
    proposer.propose(siteOf(link), workers.getValue(link), buffer, offset, length);
  }

  @Override
  public void onClose(Link link) {
    waiting.remove(link);
    briefed.remove(link);
    workers.removeKey(link);
    guests.remove(link);
  }
}
