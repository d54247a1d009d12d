package dev.twinlane.node.lane;

import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.log.ReplicatedLog;
import dev.twinlane.node.lane.peer.PeerLog;
import dev.twinlane.node.lane.state.GrantState;
import dev.twinlane.node.lane.state.HaltState;
import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.node.lane.state.Placement;
import dev.twinlane.node.lane.state.StrategyRecord;
import dev.twinlane.node.link.Control;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Object2IntHashMap;

/** The log node's end of its workers' {@link Control} links. */
final class WorkerControls implements LinkHandler {
  private static final long SILENT_NS = 20_000_000;

  /** Takes a worker's proposal. */
  interface Proposer {
    void propose(int worker, DirectBuffer buffer, int offset, int length);
  }

  private final Site site;
  private final ReplicatedLog log;
  private final PeerLog peerLog;
  private final LogRetention retention;
  private final Proposer proposer;

  /** Workers that have not been told the state yet, and so may hear nothing else. */
  private final List<Link> waiting = new ArrayList<>();

  private final List<Link> briefed = new ArrayList<>();
  private final Object2IntHashMap<Link> workers = new Object2IntHashMap<>(0);

  /** By strategy, what its workers were last told. */
  private final Int2ObjectHashMap<Told> told = new Int2ObjectHashMap<>();

  /** By worker, for how long it has sent nothing. */
  private final Int2ObjectHashMap<Silence> silences = new Int2ObjectHashMap<>();

  private long logTimeNs;

  /** In log time. */
  private static final class Silence {
    long sinceNs;
    long tellAfterNs;
  }

  private record Told(Placement hosting, GrantState right, HaltState hold) {}

  WorkerControls(
      Site site, ReplicatedLog log, PeerLog peerLog, LogRetention retention, Proposer proposer) {
    this.retention = retention;
    this.site = site;
    this.log = log;
    this.peerLog = peerLog;
    this.proposer = proposer;
  }

  /** Tells the whole state to workers that have not had it. */
  void brief(LaneState state, HaltRelay halts) {
    while (!waiting.isEmpty()) {
      Link link = waiting.remove(0);
      briefed.add(link);
      for (StrategyRecord hosted : state.strategies()) {
        if (hosted.hosting().concerns(workers.getValue(link))) {
          Control.CODEC.send(link, assignment(hosted));
          Control.CODEC.send(link, standing(state, hosted, workers.getValue(link)));
        }
      }
      halts.briefing().forEach(message -> Control.CODEC.send(link, message));
    }
  }

  /** Tells the log's time to each silent worker, whenever its silence has doubled. */
  void tellTime(long timeNs) {
    if (timeNs == logTimeNs) {
      return;
    }
    logTimeNs = timeNs;
    for (int i = 0; i < briefed.size(); i++) {
      Silence silence = silence(briefed.get(i));
      if (timeNs - silence.sinceNs > silence.tellAfterNs) {
        silence.tellAfterNs = 2 * (timeNs - silence.sinceNs);
        Control.CODEC.send(briefed.get(i), new Control.LogTime(timeNs));
      }
    }
  }

  private Silence silence(Link link) {
    return silences.computeIfAbsent(workers.getValue(link), worker -> new Silence());
  }

  /** The state has jumped over entries, so every worker needs all of it again. */
  void startOver() {
    waiting.addAll(briefed);
    briefed.clear();
    told.clear();
  }

  /** Tells a strategy's workers of a change. Former ones hear only what they must act on. */
  void changed(LaneState state, StrategyRecord hosted) {
    Placement hosting = hosted.hosting();
    Told before = told.put(hosted.strategy(), new Told(hosting, hosted.right, hosted.hold));
    boolean rehosted = before == null || !before.hosting.equals(hosting);
    boolean forAll =
        before == null
            || rehosted
            || !before.right.equals(hosted.right)
            || !before.hold.equals(hosted.hold);
    for (int i = 0; i < briefed.size(); i++) {
      Link link = briefed.get(i);
      int worker = workers.getValue(link);
      if (forAll ? hosting.concerns(worker) : hosting.role(worker) != Control.Role.NONE) {
        if (rehosted) {
          Control.CODEC.send(link, assignment(hosted));
        }
        Control.CODEC.send(link, standing(state, hosted, worker));
      }
    }
  }

  /** Sends to one worker, or to all if {@code worker} is 0. */
  void send(int worker, Control message) {
    for (Link link : briefed) {
      if (worker == 0 || workers.getValue(link) == worker) {
        Control.CODEC.send(link, message);
      }
    }
  }

  /** Sends an encoded frame to one worker. */
  void send(int worker, DirectBuffer frame, int length) {
    for (int i = 0; i < briefed.size(); i++) {
      if (workers.getValue(briefed.get(i)) == worker) {
        briefed.get(i).send(frame, 0, length);
      }
    }
  }

  private static Control assignment(StrategyRecord hosted) {
    return new Control.Assigned(hosted.deployment, hosted.deployedAt);
  }

  private Control standing(LaneState state, StrategyRecord hosted, int worker) {
    Placement hosting = hosted.hosting();
    long oldest = peerLog.oldestPosition();
    return new Control.Standing(
        hosted.strategy(),
        state.position,
        hosted.right.epoch(),
        hosted.right.holder(),
        hosted.right.recalled() || state.barsEmitter(hosted),
        !hosted.agreement.suspended().isEmpty(),
        hosted.agreement.rebuild(),
        hosted.agreement.agreed(),
        hosted.agreement.agreedHash(),
        new Control.Comparison(
            hosted.agreement.alone(),
            state.gone == site.other(),
            hosted.agreement.differs(),
            hosted.mishaps.loneStateCopied()),
        hosted.held(site, worker),
        hosted.held(site.other()).trusted() >= Math.max(1, oldest - 1),
        log.firstPosition(),
        oldest,
        peerLog.known() || state.gone == site.other() ? oldest : 0,
        hosted.snapshotFrom(site, retention.safeFrom()),
        new Control.Part(
            retention.loadsInVain(hosted, worker) ? Control.Role.NONE : hosting.role(worker),
            hosting.worker(),
            hosting.since(),
            hosted.heldForMove(site, hosting.worker()),
            hosting.moving() && retention.absent(hosted, site),
            hosting.moving()
                && state.gone != site.other()
                && retention.absent(hosted, site.other()),
            hosted.adoptedAt()),
        hosted.changes.pendingAt(),
        hosted.windsUp() ? Long.MAX_VALUE : hosted.hold.position(),
        hosted.hold.stands());
  }

  @Override
  public void onOpen(Link link) {
    workers.put(link, Names.workerOf(link.peer()));
    waiting.add(link);
  }

  @Override
  public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
    Silence silence = silence(link);
    silence.sinceNs = logTimeNs;
    silence.tellAfterNs = SILENT_NS;
    proposer.propose(workers.getValue(link), buffer, offset, length);
  }

  @Override
  public void onClose(Link link) {
    waiting.remove(link);
    briefed.remove(link);
    workers.removeKey(link);
  }
}
