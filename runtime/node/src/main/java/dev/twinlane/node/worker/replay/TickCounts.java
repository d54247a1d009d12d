package dev.twinlane.node.worker.replay;

import dev.twinlane.engine.TickRation;

/**
 * How many ticks a replica that accepts a ration has been offered and has taken, as of its last
 * turn. The agent can read it while another thread has the replica.
 */
public final class TickCounts {
  private boolean acceptsRation;
  private long ration;
  private long offered;
  private long delivered;
  private long waiting;
  private long lastHeldNs;
  private boolean standbyLate;

  /** {@code deliveries} are those that no ration held back. */
  void read(TickRation from, long deliveries) {
    acceptsRation = from.isAccepted();
    if (acceptsRation) {
      ration = from.ticksPerSecond();
      offered = deliveries + from.heldTicks();
      delivered = deliveries + from.releasedTicks();
      waiting = offered - delivered - from.skippedTicks();
      lastHeldNs = from.lastHeldNs();
      standbyLate |= from.takeStandbyLate();
    }
  }

  public boolean acceptsRation() {
    return acceptsRation;
  }

  /** See {@link TickRation#ticksPerSecond}. */
  public long ration() {
    return ration;
  }

  public long offered() {
    return offered;
  }

  public long delivered() {
    return delivered;
  }

  /** Returns how many ticks one entry could release at most. */
  long waiting() {
    return acceptsRation ? waiting : 0;
  }

  public long lastHeldNs() {
    return lastHeldNs;
  }

  /** See {@link TickRation#takeStandbyLate}. */
  public boolean takeStandbyLate() {
    boolean was = standbyLate;
    standbyLate = false;
    return was;
  }
}
