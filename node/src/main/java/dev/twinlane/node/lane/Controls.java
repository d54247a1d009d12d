package dev.twinlane.node.lane;

import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.log.ReplicatedLog;
import dev.twinlane.node.link.Control;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;

/** The log node's end of its workers' {@link Control} links. */
final class Controls implements LinkHandler {
  /** Takes a worker's proposal. */
  interface Proposer {
    void propose(DirectBuffer buffer, int offset, int length);
  }

  private final Site site;
  private final ReplicatedLog log;
  private final Proposer proposer;

  /** Workers that have not been told the state yet, and so may hear nothing else. */
  private final List<Link> waiting = new ArrayList<>();

  private final List<Link> briefed = new ArrayList<>();

  Controls(Site site, ReplicatedLog log, Proposer proposer) {
    this.site = site;
    this.log = log;
    this.proposer = proposer;
  }

  /** Tells the whole state to workers that have not had it. */
  void brief(LaneState state) {
    while (!waiting.isEmpty()) {
      Link link = waiting.remove(0);
      briefed.add(link);
      for (Hosted hosted : state.strategies()) {
        if (hosted.deployment.worker() == Names.workerOf(link.peer())) {
          Control.CODEC.send(link, assignment(hosted));
          Control.CODEC.send(link, standing(state, hosted));
        }
      }
    }
  }

  /** The state has jumped over entries, so every worker needs all of it again. */
  void startOver() {
    waiting.addAll(briefed);
    briefed.clear();
  }

  void deployed(LaneState state, Hosted hosted) {
    send(hosted.deployment.worker(), assignment(hosted));
    changed(state, hosted);
  }

  void changed(LaneState state, Hosted hosted) {
    send(hosted.deployment.worker(), standing(state, hosted));
  }

  /** Sends to one worker, or to all if {@code worker} is 0. */
  void send(int worker, Control message) {
    for (Link link : briefed) {
      if (worker == 0 || Names.workerOf(link.peer()) == worker) {
        Control.CODEC.send(link, message);
      }
    }
  }

  private static Control assignment(Hosted hosted) {
    return new Control.Assigned(hosted.deployment, hosted.deployedAt);
  }

  private Control standing(LaneState state, Hosted hosted) {
    return new Control.Standing(
        hosted.strategy(),
        state.position,
        hosted.right.epoch(),
        hosted.right.holder(),
        hosted.right.recalled() || !state.suspension(hosted).isEmpty(),
        !hosted.agreement.suspended().isEmpty(),
        hosted.agreement.rebuild(),
        hosted.agreement.agreed(),
        hosted.agreement.agreedHash(),
        hosted.held(site),
        hosted.held(site.other()).trusted() > 0,
        log.firstPosition());
  }

  @Override
  public void onOpen(Link link) {
    waiting.add(link);
  }

  @Override
  public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
    proposer.propose(buffer, offset, length);
  }

  @Override
  public void onClose(Link link) {
    waiting.remove(link);
    briefed.remove(link);
  }
}
