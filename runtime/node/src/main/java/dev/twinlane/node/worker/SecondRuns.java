package dev.twinlane.node.worker;

import dev.twinlane.engine.Replica;
import dev.twinlane.io.About;
import dev.twinlane.io.Environment;
import java.util.HashSet;
import java.util.Set;

/**
 * Whether one strategy's callbacks are run twice before their orders leave. If two runs differ, the
 * machine is blamed and the replica is rebuilt. If they differ again no further on, the code keeps
 * state that a rollback does not undo. It then runs once, since no rebuild would ever end.
 */
final class SecondRuns {
  private final Set<String> unrepeatableJars = new HashSet<>(0);
  private long differedAt;

  void applyTo(Replica replica) {
    replica.runner().setRunsTwice(!unrepeatableJars.contains(replica.deployment().jarHash()));
  }

  /** Called once for a replica that has been found damaged. */
  void onDamaged(Replica replica, Environment environment) {
    long at = replica.runner().runsDifferedAt();
    if (at != 0 && at <= differedAt && unrepeatableJars.add(replica.deployment().jarHash())) {
      environment.alarm(
          About.named(replica.deployment().name()),
          replica.deployment().name()
              + " keeps hidden state, so its orders leave without a second run to check them");
    }
    differedAt = Math.max(differedAt, at);
  }
}
