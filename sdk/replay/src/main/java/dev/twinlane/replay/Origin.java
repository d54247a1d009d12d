package dev.twinlane.replay;

import dev.twinlane.engine.Replica;
import dev.twinlane.engine.artifact.Artifacts;
import dev.twinlane.io.Disk;
import dev.twinlane.wire.Deployment;
import java.util.List;
import java.util.function.Function;

/**
 * Where the replay of one strategy begins.
 *
 * @param logs data and archive directories of its lane
 * @param replica as it was deployed, or as a snapshot holds it
 */
record Origin(
    List<Disk> logs, Function<Deployment, Artifacts> code, Replica replica, boolean isSnapshot) {
  ReplayGroup newGroup() {
    ReplayGroup group = new ReplayGroup(other -> false, code, List.of());
    group.add(replica);
    return group;
  }
}
