package dev.twinlane.node.worker;

import dev.twinlane.node.venue.Venue;
import dev.twinlane.node.venue.VenueClock;
import dev.twinlane.wire.CancelScope;
import dev.twinlane.wire.Entry.Halt;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Has the venue cancel what rests for a halt. The request may have been long on its way, and the
 * halt lifted meanwhile. So it first takes the orders from before the worker last heard the log. It
 * takes the rest once it has heard the log again. If it waits for that in vain, it takes those from
 * up to a second after the request, however much later it reaches the venue.
 */
final class HaltCancels {
  private static final long WAIT_FOR_LOG_NS = 1_000_000_000;

  /** A longer time between two looks was a pause of this worker. */
  private static final long LONGEST_STEP_NS = WAIT_FOR_LOG_NS / 10;

  private record Owed(long askedNs, long dueNs) {}

  private final Emitter.Means means;
  private final Replicas replicas;
  private final Map<Halt, Owed> owed = new LinkedHashMap<>();
  private long lookedNs;

  /** It runs only while this worker is awake and connected to the venue. */
  private long awakeNs;

  HaltCancels(Emitter.Means means, Replicas replicas) {
    this.means = means;
    this.replicas = replicas;
  }

  /** Returns whether it could ask the venue. */
  boolean ask(Halt halt) {
    owed.putIfAbsent(halt, new Owed(means.environment().nowNs(), awakeNs + WAIT_FOR_LOG_NS));
    return means.venue().session() != 0
        && cancel(halt, means.venue().clock().reachedNs(means.lease().askedNs()));
  }

  void poll(long nowNs) {
    boolean connected = means.venue().session() != 0;
    awakeNs += connected ? Math.min(nowNs - lookedNs, LONGEST_STEP_NS) : 0;
    lookedNs = nowNs;
    if (connected && !owed.isEmpty()) {
      owed.entrySet().removeIf(one -> settle(one.getKey(), one.getValue(), nowNs));
    }
  }

  private boolean settle(Halt halt, Owed duty, long nowNs) {
    boolean heardLog = means.lease().askedNs() > duty.askedNs && means.lease().valid();
    VenueClock clock = means.venue().clock();
    if (heardLog && clock.reachedNs(nowNs) >= clock.arrivalTimeNs(duty.askedNs)) {
      cancel(halt, clock.reachedNs(nowNs));
    } else if (!heardLog && awakeNs >= duty.dueNs) {
      cancel(halt, clock.arrivalTimeNs(duty.askedNs + WAIT_FOR_LOG_NS));
    } else {
      return false;
    }
    return true;
  }

  private boolean cancel(Halt halt, long knownNs) {
    Venue venue = means.venue();
    List<ReplicaSlot> halted =
        replicas.slots().stream()
            .filter(slot -> slot.halted() && halt.covers(slot.deployment.name()))
            .toList();
    halted.forEach(slot -> venue.cancelAll(slot.strategy(), CancelScope.ALL, knownNs));
    venue.flush();
    return !halted.isEmpty();
  }
}
