package dev.twinlane.admin.toml;

import dev.twinlane.io.Site;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Settings;
import dev.twinlane.wire.Topology;
import java.util.List;
import java.util.stream.Stream;

/**
 * The {@code [cluster]} table, as scenarios and {@code cluster.toml} share it.
 *
 * @param crossed whether each lane is led from the site that is not its strategies' home
 */
public record ClusterTable(int lanes, boolean crossed, Settings settings) {
  private static final long MILLISECOND_NS = 1_000_000;
  private static final List<String> KEYS =
      List.of(
          "lanes",
          "leaders",
          "failure_timeout",
          "snapshot_interval",
          "snapshot_rate",
          "segment_size",
          "log_memory",
          "witness_quota",
          "archive_retention",
          "archive_limit",
          "stream_rate",
          "spin");

  /** Reads the table, in which the caller's own keys are allowed too. */
  public static ClusterTable read(Section cluster, Settings usual, String... ownKeys) {
    cluster.allow(Stream.concat(Stream.of(ownKeys), KEYS.stream()).toArray(String[]::new));
    return new ClusterTable(
        lanes(cluster),
        // "home" confines a site's loss to its own lanes, and is off because no gain was measured:
        // p50 was 3.85 ms against 2.75, p99 6.62 against 4.11, and a failover 167 against 93 to
        // 101.
        // Choose it only to compare the layouts on other links. See journal/crossed-lanes.md.
        !cluster.has("leaders")
            || cluster.choice("leaders", List.of("crossed", "home")).equals("crossed"),
        settings(cluster, usual));
  }

  public static int lanes(Section cluster) {
    return cluster.count("lanes", 1, OrderIds.MAX_LANES, 2);
  }

  public Topology topology(int clusterId, int workersPerSite, int logNodesPerSite) {
    List<Site> leaders =
        Topology.crossedLanes(lanes).stream().map(s -> crossed ? s : s.other()).toList();
    return new Topology(clusterId, workersPerSite, leaders, settings, logNodesPerSite);
  }

  private static Settings settings(Section cluster, Settings usual) {
    long failureTimeoutMs = millis(cluster, "failure_timeout", usual.failureTimeoutMs());
    int segmentBytes = (int) cluster.bytes("segment_size", 1 << 20, 1 << 30, usual.segmentBytes());
    int memoryBytes = (int) cluster.bytes("log_memory", 1 << 20, 1 << 30, usual.logMemoryBytes());
    long quotaBytes =
        cluster.bytes("witness_quota", 1 << 20, Settings.WHOLE_DISK, usual.witnessQuotaBytes());
    long limitBytes =
        cluster.bytes("archive_limit", 1 << 20, Settings.WHOLE_DISK, usual.archiveLimitBytes());
    long retentionMs = millis(cluster, "archive_retention", usual.archiveRetentionMs());
    long intervalMs = millis(cluster, "snapshot_interval", usual.snapshotIntervalMs());
    long rate = cluster.bytes("snapshot_rate", 1 << 20, 1L << 40, usual.snapshotBytesPerSecond());
    int frames =
        cluster.count("stream_rate", 1000, Settings.MAX_STREAM_RATE, usual.streamFramesPerSecond());
    boolean spin = cluster.flag("spin", usual.spin());
    return cluster.at(
        "failure_timeout",
        () ->
            new Settings(
                failureTimeoutMs,
                segmentBytes,
                memoryBytes,
                quotaBytes,
                retentionMs,
                limitBytes,
                intervalMs,
                rate,
                frames,
                spin));
  }

  private static long millis(Section section, String key, long fallbackMs) {
    return section.duration(key, MILLISECOND_NS, Section.MAX_NS, fallbackMs * MILLISECOND_NS)
        / MILLISECOND_NS;
  }
}
