package dev.twinlane.node.worker;

import dev.twinlane.node.link.Renewal.Overload;
import dev.twinlane.state.snapshot.Pace;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** What all lanes of a worker share, each on its thread. */
public final class WorkerLoad {
  private final Set<Integer> copingLanes = ConcurrentHashMap.newKeySet();

  /** When a replica in any lane was last found late, or 0. */
  volatile long lateAtNs;

  private @Nullable Pace sendingPace;

  /** Returns the one pace at which snapshots are sent, so that an idle lane wastes none of it. */
  synchronized Pace sendingPace(long bytesPerSecond) {
    if (sendingPace == null) {
      sendingPace = new Pace(bytesPerSecond);
    }
    return sendingPace;
  }

  /**
   * Tells a slow worker from slow strategies. Takes how many of a lane's replicas are ready, and
   * how many of those overloaded.
   */
  Overload report(int lane, int ready, int overloaded) {
    if (overloaded < ready) {
      copingLanes.add(lane);
      return Overload.NONE;
    }
    copingLanes.remove(lane);
    if (ready == 0) {
      return Overload.NONE;
    }
    return copingLanes.isEmpty() ? Overload.WORKER : Overload.LANE;
  }
}
