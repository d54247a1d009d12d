package dev.twinlane.node.lane.grant;

import dev.twinlane.io.Codec;
import dev.twinlane.io.MalformedException;
import dev.twinlane.io.Site;
import dev.twinlane.log.ReplicatedLog;
import dev.twinlane.node.lane.CatchUp;
import dev.twinlane.node.lane.Proposals;
import dev.twinlane.node.lane.SitePace;
import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.node.lane.state.SlicedPass;
import dev.twinlane.node.link.Confirmation;
import dev.twinlane.node.link.Renewal;
import dev.twinlane.wire.Settings;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Carries renewals from workers to both log nodes, and confirmations from the leader back to the
 * workers. It lasts through all terms, and so does what it has learnt of the workers.
 */
public final class LeaseTraffic {

  public final WorkerHealth health;
  public final EmitterChoice choice;
  public final SitePace pace;
  public final CatchUp catchUp;
  public final OrderFlows flows;
  private final SoleSite soleSite;
  private final Site here;
  private final ReplicatedLog log;
  private final Settings settings;
  private final ConfirmationRelay relay;
  private final Renewal renewal = new Renewal();
  private final UnsafeBuffer frame = new UnsafeBuffer(new byte[Confirmation.BYTES]);
  private long judgeAtNs;
  private long countAtNs;
  private boolean ableHere;

  public LeaseTraffic(
      Supplier<LaneState> state,
      Site here,
      ReplicatedLog log,
      WorkerHealth health,
      SoleSite soleSite,
      ConfirmationRelay.Output workers) {
    this.here = here;
    this.log = log;
    this.settings = health.settings();
    this.health = health;
    this.soleSite = soleSite;
    choice = new EmitterChoice(state, health, soleSite);
    pace = new SitePace(here, health);
    catchUp = new CatchUp(here, health);
    flows = new OrderFlows(health);
    relay = new ConfirmationRelay(workers);
  }

  /**
   * Takes a frame if it is a renewal or a confirmation, and returns whether it was.
   *
   * @param worker the worker at {@code from} that sent it, or 0 for the other site's log node
   * @param leases those of the present term, if this node leads
   */
  public boolean offer(
      Site from,
      int worker,
      DirectBuffer buffer,
      int offset,
      int length,
      @Nullable Leases leases,
      long nowNs) {
    int tag = Codec.tag(buffer, offset);
    if (tag == Confirmation.TAG && worker == 0) {
      relay.hold(buffer, offset, length);
      return true;
    } else if (tag != Renewal.TAG) {
      return false;
    }
    renewal.read(buffer, offset, length);
    MalformedException.check(
        renewal.site == from && Proposals.fits(renewal.worker, worker),
        "a renewal names another worker");
    WorkerHealth.Vitals vitals = health.at(renewal.site, renewal.worker);
    vitals.renew(buffer, offset, length, nowNs);
    health.venueNs = Math.max(health.venueNs, renewal.venueNs);
    vitals.setGuest(worker != 0 && from != here, nowNs);
    if (from == here) {
      log.forward(buffer, offset, length);
    }
    if (leases != null && renewal.holder != 0) {
      leases.confirm(vitals, nowNs);
    }
    return true;
  }

  /** Sends a confirmation of this node's, as leader, to the log node that feeds the worker. */
  public void route(Site site, Confirmation confirmation) {
    confirmation.write(frame);
    if (site == here || health.at(site, confirmation.worker).guest()) {
      relay.hold(frame, 0, Confirmation.BYTES);
    } else {
      log.forward(frame, 0, Confirmation.BYTES);
    }
  }

  /** The workers must have been told all that the state reflects. */
  public void poll(LaneState state, boolean leads, long nowNs) {
    relay.release(log.term(), state.position);
    soleSite.poll(state, log.peerState(), leads, nowNs);
    choice.weigh(nowNs);
    if (state.position >= log.commitPosition()) {
      flows.poll(state, nowNs);
    }
  }

  /** Returns whether a worker here is handed over to its twin. */
  public boolean drainedHere(LaneState state) {
    for (int worker = 1; worker <= health.workers(); worker++) {
      if (state.drained(here, worker) && !state.drained(here.other(), worker)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether this site's workers could emit for every strategy, were they confirmed. */
  public boolean ableHere(LaneState state, long nowNs) {
    if (nowNs >= countAtNs) {
      countAtNs =
          nowNs + Math.max(settings.renewalNs(), SlicedPass.restAfterNs(state.strategies().size()));
      ableHere = health.ableForAll(here, state.strategies(), !log.peerActive(), nowNs);
    }
    if (nowNs >= judgeAtNs) {
      judgeAtNs = nowNs + settings.renewalNs();
      pace.judge(state, nowNs);
      catchUp.judge(state, nowNs);
    }
    return ableHere;
  }
}
