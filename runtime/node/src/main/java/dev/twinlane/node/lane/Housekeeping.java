package dev.twinlane.node.lane;

import dev.twinlane.io.Environment;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.log.ReplicatedLog;
import dev.twinlane.node.lane.grant.WorkerHealth;
import dev.twinlane.node.lane.peer.PeerLog;
import dev.twinlane.node.lane.peer.PeerLogServer;
import dev.twinlane.node.lane.retention.LogRetention;
import dev.twinlane.node.lane.retention.Trimmer;
import dev.twinlane.node.lane.sequence.Inputs;
import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.trail.TailService;
import dev.twinlane.trail.TrailMessage;
import dev.twinlane.trail.TrailMirror;
import dev.twinlane.wire.Topology;

/**
 * All of a lane's work at a log node that no tick or order waits for: the audit trail, copies for
 * the other site, and the freeing of room. It runs last in each round.
 */
final class Housekeeping {
  final PeerLog peerLog;
  final LogRetention retention;

  private final ReplicatedLog log;
  private final LaneFiles files;
  private final PeerLogServer peerLogServer;
  private final TrailMirror mirror;
  private final Trimmer trimmer;
  private final OpeningPreparation opening;

  Housekeeping(
      Environment environment,
      Topology topology,
      Site site,
      int lane,
      ReplicatedLog log,
      LaneFiles files,
      WorkerHealth health,
      Inputs inputs) {
    this.log = log;
    this.files = files;
    String peer = topology.logNodes().name(site.other(), lane);
    long bytesPerSecond =
        Math.max(1, topology.settings().snapshotBytesPerSecond() / topology.lanes());
    peerLog =
        new PeerLog(
            environment, Names.endpoint(peer, lane), log, this::crowdedBelow, bytesPerSecond);
    peerLogServer = new PeerLogServer(log);
    mirror = new TrailMirror(environment, files.trail(), log, peer, lane, bytesPerSecond);
    retention =
        new LogRetention(
            environment,
            topology,
            site,
            lane,
            log,
            peerLog,
            health,
            files.needed(),
            mirror,
            inputs);
    trimmer = new Trimmer(environment, log, retention);
    opening = new OpeningPreparation(log);
    environment.network().listen(PeerLogServer.SERVICE, peer::equals, peerLogServer);
    environment
        .network()
        .listen(TrailMessage.TAIL_SERVICE, Names::mayOperate, new TailService(log));
  }

  /**
   * Does what is due, and returns when more is.
   *
   * @param applying whether the state follows the log yet
   * @param caughtUp whether it holds all that is committed, as it must before anything is given up
   */
  long poll(
      LaneState state, boolean applying, boolean caughtUp, LogRetention.Output output, long nowNs) {
    long deadlineNs = Long.MAX_VALUE;
    if (log.serving()) {
      peerLogServer.poll();
    }
    if (applying) {
      retention.measure(state, nowNs);
      trimmer.poll(state, nowNs);
      deadlineNs = Math.min(files.trail().poll(log, state.position, nowNs), mirror.poll(nowNs));
    }
    if (caughtUp) {
      files.sweeper().poll(state, files.jars(), files.data(), nowNs);
      retention.poll(state, peerLogServer.crowdedBelow(), output, nowNs);
      opening.poll(state, nowNs);
    }
    deadlineNs = Math.min(deadlineNs, files.jars().poll(nowNs));
    deadlineNs = Math.min(deadlineNs, files.data().poll(nowNs));
    deadlineNs = Math.min(deadlineNs, peerLog.poll(nowNs));
    deadlineNs = Math.min(deadlineNs, retention.pollCopies(nowNs));
    files.needed().poll();
    return deadlineNs;
  }

  /** Has the log and all files read back from their disks. */
  void readBack(boolean withArchivedLog) {
    log.readBack();
    files.jars().lookAgain();
    files.data().lookAgain();
    mirror.lookAgain(withArchivedLog);
  }

  private long crowdedBelow() {
    return retention.crowdedBelow();
  }
}
