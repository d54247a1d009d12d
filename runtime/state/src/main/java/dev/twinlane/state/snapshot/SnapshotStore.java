package dev.twinlane.state.snapshot;

import dev.twinlane.io.About;
import dev.twinlane.io.Disk;
import dev.twinlane.io.Environment;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * The snapshot files of one directory. One background thread does all the work on them, so nothing
 * changes under a job. The agent calls only {@link #raiseAlarms}.
 */
final class SnapshotStore {
  private record Alarm(int strategy, String message) {}

  private final Disk disk;
  private final int clusterId;
  private final Chunk chunk = new Chunk();
  private final Map<Integer, SlotPair> slotPairs = new HashMap<>();
  private final Queue<Alarm> alarms = new ConcurrentLinkedQueue<>();

  SnapshotStore(Disk disk, int clusterId) {
    this.disk = disk;
    this.clusterId = clusterId;
  }

  Disk disk() {
    return disk;
  }

  int clusterId() {
    return clusterId;
  }

  Chunk chunk() {
    return chunk;
  }

  SlotPair slotPair(int strategy) throws IOException {
    SlotPair slotPair = peek(strategy);
    slotPairs.put(strategy, slotPair);
    return slotPair;
  }

  /**
   * Like {@link #slotPair}, but a request for a strategy that has no files leaves nothing behind.
   */
  SlotPair peek(int strategy) throws IOException {
    SlotPair slotPair = slotPairs.get(strategy);
    if (slotPair == null) {
      slotPair = new SlotPair(this, strategy);
      if (!slotPair.isEmpty()) {
        slotPairs.put(strategy, slotPair);
      }
    }
    return slotPair;
  }

  void alarm(int strategy, String message) {
    alarms.add(new Alarm(strategy, message));
  }

  void raiseAlarms(Environment environment) {
    for (Alarm alarm; (alarm = alarms.poll()) != null; ) {
      environment.alarm(About.numbered(alarm.strategy), alarm.message);
    }
  }
}
