package dev.twinlane.admin.backup;

import dev.twinlane.admin.audit.LogDirectories;
import dev.twinlane.io.Disk;
import dev.twinlane.node.lane.feed.WitnessBatches;
import dev.twinlane.trail.StoredTrail;
import dev.twinlane.trail.Trail;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Records;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reads all of a copy's audit trail but the reports, lane by lane and in log order. */
final class LoggedEntries {
  private static final Trail.Query ENTRIES = new Trail.Query(1, new int[0], 0, 0, 0, false);

  interface Visitor {
    void visit(int lane, long position, Entry entry);
  }

  private LoggedEntries() {}

  /**
   * Returns, for each lane that is there, the position from which nothing is missing or damaged.
   */
  static Map<Integer, Long> read(LogDirectories directories, int clusterId, Visitor each)
      throws IOException {
    Map<Integer, Long> wholeFrom = new HashMap<>();
    for (Map.Entry<Integer, List<Disk>> lane : directories.lanes().entrySet()) {
      Trail trail =
          new StoredTrail(
              lane.getValue(), clusterId, lane.getKey(), new WitnessBatches()::unpacked);
      Trail.Visitor visitor =
          (timeNs, buffer, record) ->
              each.visit(
                  lane.getKey(), Records.position(buffer, record), Records.entry(buffer, record));
      wholeFrom.put(lane.getKey(), 0L);
      Trail.Step step = new Trail.Step(true, 1, 1, 0);
      while (step.next() <= step.end()) {
        step = trail.read(ENTRIES.at(step.next()), visitor);
        if (!step.held()) {
          wholeFrom.put(lane.getKey(), step.next());
        }
      }
    }
    return wholeFrom;
  }
}
