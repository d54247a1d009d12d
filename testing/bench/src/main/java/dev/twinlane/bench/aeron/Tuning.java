package dev.twinlane.bench.aeron;

import dev.twinlane.io.BadInputException;
import dev.twinlane.lab.scenario.Scenario;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import org.agrona.SystemUtil;
import org.agrona.concurrent.BusySpinIdleStrategy;
import org.agrona.concurrent.IdleStrategy;
import org.agrona.concurrent.SleepingIdleStrategy;

/**
 * Aeron's settings and the harness's own, as the children's system properties. They come from the
 * resources beside this class, each of which overrides those before it.
 */
final class Tuning {
  private static final List<String> JVM =
      List.of(
          "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
          "--add-opens=java.base/java.util.zip=ALL-UNNAMED",
          "--enable-native-access=ALL-UNNAMED",
          "-Xms512m",
          "-Xmx512m",
          "-XX:+UseParallelGC",
          "-XX:ParallelGCThreads=2",
          "-XX:-UsePerfData",
          "-XX:+UnlockDiagnosticVMOptions",
          "-XX:GuaranteedSafepointInterval=0");
  private static final String RECEIVE_BUFFER = "aeron.socket.so_rcvbuf";
  private static final long LEAST_ELECTION_NS = 30_000_000;
  private static final long JOIN_NS = 120_000_000;
  private static final long NAP_NS = 200_000;

  private final Properties properties = new Properties();

  Tuning(Scenario scenario, Map<String, String> overrides) throws IOException {
    load("latency");
    if (!scenario.faults().isEmpty()) {
      load("failover");
      fitTimeouts(scenario.links());
    }
    if (!scenario.links().spin()) {
      load("few-cores");
    }
    for (String key : overrides.keySet()) {
      if (!key.startsWith("aeron.") && !properties.containsKey(key)) {
        throw new BadInputException("--set: " + key + " is no setting of Aeron or of the harness");
      }
    }
    properties.putAll(overrides);
    checkSocketBuffers();
  }

  List<String> jvmOptions() {
    List<String> options = new ArrayList<>(JVM);
    properties.forEach((key, value) -> options.add("-D" + key + "=" + value));
    return options;
  }

  // The rest is for the children.

  static IdleStrategy idle() {
    return Boolean.getBoolean("bench.spin")
        ? BusySpinIdleStrategy.INSTANCE
        : new SleepingIdleStrategy(NAP_NS);
  }

  static boolean trimsCache() {
    return Boolean.getBoolean("bench.trim");
  }

  static long lingerNs() {
    return SystemUtil.getDurationInNanos("bench.linger", 0);
  }

  static long warmUpNs() {
    return SystemUtil.getDurationInNanos("bench.warm.up", 0);
  }

  /** A ballot must outlast the longest round trip, and a heartbeat timeout the joining of a log. */
  private void fitTimeouts(Scenario.Links links) {
    long longestNs =
        Math.max(links.northSouthNs(), Math.max(links.northWitnessNs(), links.southWitnessNs()));
    long electionNs = Math.max(LEAST_ELECTION_NS, 3 * (longestNs + links.jitterNs()));
    properties.put("aeron.cluster.election.timeout", electionNs + "ns");
    properties.put("aeron.cluster.leader.heartbeat.timeout", JOIN_NS + electionNs + "ns");
  }

  /** Linux cuts a socket's buffer down without a word, and Aeron would then lose packets. */
  private void checkSocketBuffers() throws IOException {
    String asked = properties.getProperty(RECEIVE_BUFFER);
    long bytes;
    try {
      bytes = SystemUtil.parseSize(RECEIVE_BUFFER, asked);
    } catch (NumberFormatException | IndexOutOfBoundsException e) {
      throw new BadInputException("--set: " + RECEIVE_BUFFER + " must be a size, such as 4m");
    }
    if (bytes > Long.parseLong(Files.readAllLines(Path.of("/proc/sys/net/core/rmem_max")).get(0))) {
      throw new BadInputException(
          "Aeron needs larger socket buffers; run sysctl net.core.rmem_max="
              + bytes
              + " net.core.wmem_max="
              + bytes);
    }
  }

  private void load(String name) throws IOException {
    try (InputStream text = Tuning.class.getResourceAsStream(name + ".properties")) {
      properties.load(Objects.requireNonNull(text, name));
    }
  }
}
