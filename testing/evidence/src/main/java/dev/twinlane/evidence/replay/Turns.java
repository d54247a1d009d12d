package dev.twinlane.evidence.replay;

import dev.twinlane.engine.Replica;
import dev.twinlane.wire.Deployment;
import java.util.HashSet;
import java.util.Set;

/** Shares a lane's strategies out over as many replays of its log as memory makes necessary. */
public final class Turns {
  private final long memoryBytes;
  private final Set<Integer> admitted = new HashSet<>();
  private long usedBytes;
  private boolean first = true;
  private boolean someoneWaits;
  private long deliveries;

  public Turns(long memoryBytes) {
    this.memoryBytes = memoryBytes;
  }

  /** Returns whether a strategy's turn has come, which it does once. The first always fits. */
  boolean admit(Deployment deployment) {
    if (admitted.contains(deployment.strategy())) {
      return false;
    }
    long bytes = Replica.memoryBytes(deployment);
    if (usedBytes > 0 && usedBytes + bytes > memoryBytes) {
      someoneWaits = true;
      return false;
    }
    usedBytes += bytes;
    return admitted.add(deployment.strategy());
  }

  boolean isFirst() {
    return first;
  }

  /** Ends a turn that handed strategies so many ticks. Returns whether another is needed. */
  boolean end(long delivered) {
    boolean again = someoneWaits;
    deliveries += delivered;
    usedBytes = 0;
    first = false;
    someoneWaits = false;
    return again;
  }

  long deliveries() {
    return deliveries;
  }
}
