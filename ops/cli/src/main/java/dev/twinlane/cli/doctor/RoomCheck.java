package dev.twinlane.cli.doctor;

import dev.twinlane.admin.health.WitnessRoom;
import dev.twinlane.host.DirectoryDisk;
import dev.twinlane.host.Failures;
import dev.twinlane.host.ReadOnlyDisk;
import dev.twinlane.io.Disk;
import dev.twinlane.io.Names;
import dev.twinlane.io.SmallFiles;
import dev.twinlane.log.store.Archive;
import dev.twinlane.log.store.DiskReserve;
import dev.twinlane.log.store.Inspection;
import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.server.ClusterConfig;
import dev.twinlane.server.Venue;
import dev.twinlane.wire.Settings;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalDouble;

/** Whether a log node's archive works, and how much log it and the witness's disk can hold. */
final class RoomCheck {
  private static final String ARCHIVE = "archive";
  private static final String COPIES = "copies";
  private static final String WITNESS = "witness";

  /** What a lane logs for a tick that one of its strategies needs, with its share of the rest. */
  private static final double BYTES_PER_TICK = 18;

  /** The rate that is assumed where the cluster's market names none. */
  private static final double USUAL_TICKS_PER_SECOND = 200_000;

  /** Time enough for a person to come and decide whether a site is gone. */
  private static final long WITNESS_WANTED_SECONDS = 900;

  private RoomCheck() {}

  static List<Finding> ofArchive(ClusterConfig config, Path data, Path archive) {
    try {
      Finding room = judgeArchive(config, archive, probe(data, archive));
      return device(data).equals(device(archive))
          ? List.of(room, Finding.warn(ARCHIVE, sharedDisk(data, archive)))
          : List.of(room);
    } catch (IOException e) {
      return List.of(Finding.fail(ARCHIVE, archive + ": " + Failures.reason(e)));
    }
  }

  private static Object device(Path directory) throws IOException {
    return Files.getAttribute(directory, "unix:dev");
  }

  private static String sharedDisk(Path data, Path archive) throws IOException {
    return "%s and %s are both on %s, so they fill and fail together; put the archive on other storage"
        .formatted(data, archive, Files.getFileStore(data).name());
  }

  static Finding judgeArchive(ClusterConfig config, Path directory, Disk.Space space) {
    Settings settings = config.topology().settings();
    long roomBytes = Math.max(0, space.freeBytes() - Archive.marginBytes(space.totalBytes()));
    String free = Finding.gigabytes(space.freeBytes()) + " are free in " + directory;
    if (roomBytes < settings.segmentBytes()) {
      return Finding.warn(ARCHIVE, "only " + free + ", so the oldest log is deleted early");
    }
    double lanes = (double) config.topology().lanes() / config.topology().logNodesPerSite();
    long bytes = Math.min(roomBytes, settings.archiveLimitBytes());
    return Finding.ok(ARCHIVE, free + ": it holds " + atBusiest(config, bytes, lanes));
  }

  /**
   * Judges whether a log node could copy the snapshots of its largest worker, as it last knew them.
   */
  static Finding ofCopies(ClusterConfig config, String name, long freeBytes) throws IOException {
    Map<Integer, Long> byWorker = new HashMap<>();
    for (String endpoint : ClusterConfig.laneEndpointsOf(config.topology(), name)) {
      if (Files.isDirectory(config.dataDirectory(endpoint))) {
        Inspection.checkSummary(
            new ReadOnlyDisk(config.dataDirectory(endpoint)),
            Names.laneOf(endpoint),
            summary ->
                LaneState.strategiesIn(summary)
                    .forEach(one -> byWorker.merge(one.worker(), one.memoryBytes(), Long::sum)),
            repairedByTheNode -> {});
      }
    }
    long bytes = byWorker.values().stream().max(Long::compare).orElse(0L);
    String text = "copies of one worker's snapshots would take " + Finding.gigabytes(bytes);
    return bytes > freeBytes / 2
        ? Finding.warn(
            COPIES,
            text
                + ", over half of what is free: with a worker down and the archive full, ticks would pause")
        : Finding.ok(COPIES, text);
  }

  static Finding ofWitness(ClusterConfig config, Path directory, Disk.Space space) {
    long quotaBytes = config.topology().settings().witnessQuotaBytes();
    long roomBytes = Math.max(0, space.freeBytes() - DiskReserve.bytesOf(space.totalBytes()));
    long bytes = Math.min(roomBytes, quotaBytes);
    int lanes = config.topology().lanes();
    String text =
        "%s are free in %s%s: with a site down it lasts %s"
            .formatted(
                Finding.gigabytes(space.freeBytes()),
                directory,
                bytes < roomBytes ? ", and witness_quota is " + Finding.gigabytes(bytes) : "",
                atBusiest(config, bytes, lanes));
    return seconds(config, bytes, lanes) < WITNESS_WANTED_SECONDS
        ? Finding.warn(WITNESS, text)
        : Finding.ok(WITNESS, text);
  }

  /** Does what a node does: it writes there, and moves a file there from its data directory. */
  private static Disk.Space probe(Path data, Path archive) throws IOException {
    try (Scratch source = new Scratch(Files.createTempDirectory(data, "doctor"));
        Scratch target = new Scratch(Files.createTempDirectory(archive, "doctor"))) {
      Disk from = new DirectoryDisk(source.directory);
      Disk to = DirectoryDisk.archive(target.directory);
      SmallFiles.write(to, "written", new byte[Disk.BLOCK_BYTES]);
      SmallFiles.write(from, "moved", new byte[Disk.BLOCK_BYTES]);
      from.moveTo("moved", to);
      if (SmallFiles.read(to, "moved").isEmpty()) {
        throw new IOException("a file that was moved there does not read back");
      }
      return to.space();
    }
  }

  /** A directory that goes again, with its files. */
  private record Scratch(Path directory) implements Closeable {
    @Override
    public void close() throws IOException {
      Disk disk = new DirectoryDisk(directory);
      for (String name : disk.list()) {
        disk.delete(name);
      }
      Files.delete(directory);
    }
  }

  private static String atBusiest(ClusterConfig config, long bytes, double lanes) {
    return String.format(
        Locale.ROOT,
        "at least %s at %,.0f ticks a second",
        WitnessRoom.roughly(seconds(config, bytes, lanes)),
        ticksPerSecond(config));
  }

  /** At worst, each lane needs every tick. */
  private static long seconds(ClusterConfig config, long bytes, double lanes) {
    return (long) (bytes / (ticksPerSecond(config) * BYTES_PER_TICK * lanes));
  }

  private static double ticksPerSecond(ClusterConfig config) {
    return Venue.of(config)
        .map(Venue::peakTicksPerSecond)
        .orElse(OptionalDouble.empty())
        .orElse(USUAL_TICKS_PER_SECOND);
  }
}
