package dev.twinlane.lab.rig;

import com.sun.management.OperatingSystemMXBean;
import dev.twinlane.admin.setup.SyncTimes;
import dev.twinlane.engine.Replica;
import dev.twinlane.evidence.Conditions;
import dev.twinlane.io.BadInputException;
import dev.twinlane.lab.scenario.Action;
import dev.twinlane.lab.scenario.Scenario;
import dev.twinlane.lab.scenario.Workload;
import dev.twinlane.state.Memory;
import dev.twinlane.wire.Settings;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What this machine has, and whether that is enough for a run. */
public final class Resources {
  private static final Pattern FIGURE = Pattern.compile("(?m)^(\\w+):\\s+(\\d+) kB$");
  private static final double JVM_BYTES = 250 << 20;
  private static final double LOG_BYTES_PER_TICK = 20;
  private static final double SPARE_DISK_BYTES = 256 << 20;
  private static final double GB = 1 << 30;

  private Resources() {}

  /** Throws {@link BadInputException} if the run would not fit in memory or below {@code out}. */
  public static void check(Workload workload, Path out) throws IOException {
    Scenario scenario = workload.scenario();
    Settings settings = scenario.cluster().settings();
    int lanes = scenario.cluster().lanes();
    double stateBytes = 2 * workload.deployments().stream().mapToDouble(Replica::memoryBytes).sum();
    double memoryBytes =
        Memory.footprint((long) stateBytes)
            + JVM_BYTES * (scenario.cluster().nodes().size() + 1)
            + 3.0 * lanes * settings.logMemoryBytes();
    require(scenario.name(), "memory", memoryBytes, availableMemoryBytes());

    // Each of two sites keeps two snapshots of a strategy, and the witness helps when one is down.
    double snapshots =
        (double) scenario.durationNs() / 1e6 / (double) settings.snapshotIntervalMs()
            + (double)
                scenario.faults().stream().filter(f -> f.action() == Action.SNAPSHOT).count();
    double laneBytes =
        (double) scenario.venue().ticks() * LOG_BYTES_PER_TICK + 2.0 * settings.segmentBytes();
    double diskBytes =
        stateBytes * Math.min(2, snapshots) + 3 * lanes * laneBytes + SPARE_DISK_BYTES;
    require(out.toString(), "disk", diskBytes, Files.getFileStore(out).getUsableSpace());
  }

  /** Call it while no node runs. */
  public static Conditions.IdleSync idleSync(Path directory) throws IOException {
    SyncTimes times = SyncTimes.measure(directory);
    return new Conditions.IdleSync(times.p50Ns(), times.p99Ns());
  }

  /** Returns a process's memory figures, such as {@code VmRSS}; none unless this is Linux. */
  public static Map<String, Long> memoryOf(long pid) {
    return memoryFigures(Path.of("/proc", Long.toString(pid), "status"));
  }

  /** Reads the sizes in a file such as {@code /proc/meminfo}; none if there is no such file. */
  static Map<String, Long> memoryFigures(Path file) {
    Map<String, Long> bytes = new HashMap<>();
    try {
      for (Matcher figure = FIGURE.matcher(Files.readString(file)); figure.find(); ) {
        bytes.put(figure.group(1), Long.parseLong(figure.group(2)) << 10);
      }
      return bytes;
    } catch (IOException processEndedOrNotLinux) {
      return Map.of();
    }
  }

  /** The total respects a container's limit, which the kernel's figure does not. */
  private static long availableMemoryBytes() {
    long total =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return Math.min(
        total, memoryFigures(Path.of("/proc/meminfo")).getOrDefault("MemAvailable", total));
  }

  /** Throws {@link BadInputException} if there is less of something than a run needs. */
  public static void require(String place, String what, double neededBytes, long freeBytes) {
    if (neededBytes > (double) freeBytes) {
      throw new BadInputException(
          String.format(
              Locale.ROOT,
              "%s: the run needs about %.1f GB of %s, and %.1f GB is free",
              place,
              neededBytes / GB,
              what,
              (double) freeBytes / GB));
    }
  }
}
