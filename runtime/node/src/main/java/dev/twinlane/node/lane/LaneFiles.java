package dev.twinlane.node.lane;

import dev.twinlane.io.Environment;
import dev.twinlane.node.lane.artifact.ArtifactSweeper;
import dev.twinlane.node.lane.artifact.DataStore;
import dev.twinlane.node.lane.artifact.JarStore;
import dev.twinlane.node.lane.artifact.NeededArtifacts;
import dev.twinlane.trail.TrailKeeper;
import dev.twinlane.wire.Topology;

/** What a lane stores beside its log. It is opened first, since the log may call on it at once. */
record LaneFiles(
    JarStore jars,
    DataStore data,
    NeededArtifacts needed,
    ArtifactSweeper sweeper,
    TrailKeeper trail) {
  /** {@code peer} is the lane's endpoint at the other site. */
  static LaneFiles open(
      Environment environment, Topology topology, int lane, String peer, int segmentBytes) {
    var sweeper = new ArtifactSweeper(environment, topology.settings().archiveRetentionMs());
    long bytesPerSecond = topology.settings().snapshotBytesPerSecond();
    JarStore jars = new JarStore(environment, peer, bytesPerSecond, sweeper);
    DataStore data = new DataStore(environment, peer, bytesPerSecond, sweeper);
    TrailKeeper trail = new TrailKeeper(environment, topology.clusterId(), lane, segmentBytes);
    return new LaneFiles(jars, data, new NeededArtifacts(jars, data), sweeper, trail);
  }
}
