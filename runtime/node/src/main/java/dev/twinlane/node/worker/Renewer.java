package dev.twinlane.node.worker;

import dev.twinlane.node.WorkerLaneId;
import dev.twinlane.node.link.Renewal;
import dev.twinlane.node.venue.Venue;
import dev.twinlane.node.worker.replay.Replay;
import dev.twinlane.node.worker.replay.ReplayTask;
import dev.twinlane.wire.Settings;
import java.util.List;
import org.agrona.ExpandableArrayBuffer;

/** Asks for a worker's lease, and reports with it how soon each strategy's orders would arrive. */
final class Renewer {
  /**
   * Strategies within this and a quarter of the quickest are reported as one, which keeps a renewal
   * small.
   */
  private static final long ALIKE_NS = 2_000_000;

  private final Emitter.Means means;
  private final WorkerLoad load;
  private final int lane;
  private final long clockGapNs;
  private final DelayMeter restingMeter = new DelayMeter();
  private final Renewal renewal = new Renewal();
  private final ExpandableArrayBuffer frame = new ExpandableArrayBuffer();

  /** A log time that a replica here has reached. */
  private long readNs;

  Renewer(WorkerLaneId self, Emitter.Means means, WorkerLoad load, Settings settings) {
    this.means = means;
    this.load = load;
    lane = self.lane();
    clockGapNs = settings.clockGapNs();
    renewal.site = self.site();
    renewal.worker = self.worker();
  }

  void ask(Replicas replicas, long nowNs) {
    Venue venue = means.venue();
    Lease lease = means.lease();
    renewal.holder = venue.session();
    renewal.askedNs = nowNs;
    renewal.leased = lease.valid();
    renewal.roundTripNs = lease.renewals().lastNs();
    renewal.waitingNs = lease.renewals().presentNs(nowNs);
    renewal.echoNs = venue.echoes().presentNs(nowNs);
    renewal.venueNs = hasReadTodaysOpen(replicas) ? venue.timeOfTodayNs() : 0;
    measure(replicas.stirred, replicas.replay(), nowNs);
    replicas.stirred.settle();
    lease.renewals().onSent(nowNs);
    means.proposer().propose(frame, renewal.write(frame));
  }

  /**
   * Until then the venue's time must not move the log's, or yesterday's timers would trade today.
   */
  private boolean hasReadTodaysOpen(Replicas replicas) {
    long openNs = means.venue().dayEndedNs();
    for (int i = 0; readNs < openNs && i < replicas.slots().size(); i++) {
      ReplayTask task = replicas.slots().get(i).task();
      readNs = Math.max(readNs, task == null ? 0 : task.timeNs());
    }
    return readNs >= openNs;
  }

  private void measure(StirredSlots stirred, Replay replay, long nowNs) {
    // An echo that is overdue may be held up on the way out, and then so is an order.
    long arrivalNs = means.venue().arrivalTimeNs(nowNs) + means.venue().echoes().overdueNs(nowNs);
    List<ReplicaSlot> slots = stirred.list();
    int ready = stirred.restingCount();
    restingMeter.reached(replay.restingTimeNs(), replay.restingReachedNs());
    long restingNs = restingMeter.read(arrivalNs, clockGapNs, nowNs);
    long leastNs = ready == 0 ? Long.MAX_VALUE : restingNs;
    int overloaded = 0;
    for (int i = 0; i < slots.size(); i++) {
      if (slots.get(i).ready()) {
        ready++;
        overloaded += slots.get(i).cost.overloaded() ? 1 : 0;
        leastNs = Math.min(leastNs, slots.get(i).delayMeter().read(arrivalNs, clockGapNs, nowNs));
      }
    }
    renewal.delayNs = leastNs == Long.MAX_VALUE ? 0 : leastNs;
    renewal.reachedNs = arrivalNs - renewal.delayNs;
    renewal.overload = load.report(lane, ready, overloaded);
    renewal.clearStrategies();
    stirred.addRestingTo(renewal);
    for (int i = 0; i < slots.size(); i++) {
      ReplicaSlot slot = slots.get(i);
      if (slot.ready()) {
        long delayNs = slot.delayMeter().read(arrivalNs, clockGapNs, nowNs);
        renewal.addReady(
            slot.strategy(), delayNs - leastNs <= ALIKE_NS + leastNs / 4 ? leastNs : delayNs);
        long earlyEpoch = slot.right.earlyEpoch();
        if (earlyEpoch != 0) {
          renewal.addEarly(slot.strategy(), earlyEpoch);
        }
      }
    }
  }
}
