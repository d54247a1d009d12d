package dev.twinlane.server;

import dev.twinlane.io.Names;
import dev.twinlane.wire.Topology;
import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** How the JVM of a node is started. */
public final class NodeJvm {
  /** A small nursery keeps the simulated exchange's pauses to a millisecond or two. */
  private static final List<String> EXCHANGE_COLLECTOR =
      List.of(
          "-XX:+UseSerialGC",
          "-Xmn16m",
          "-XX:MaxTenuringThreshold=1",
          "-XX:PretenureSizeThreshold=128k");

  private NodeJvm() {}

  /** Returns a process that runs {@code main} with a node's options, on this JVM's class path. */
  public static ProcessBuilder process(
      Topology topology, String node, Class<?> main, List<String> arguments) {
    ProcessBuilder process =
        new ProcessBuilder(command(topology, node, classPath(), main, arguments));
    process.environment().putAll(environment(node));
    return process;
  }

  /** Returns the command line of {@link #process}. */
  public static List<String> command(
      Topology topology, String node, String classPath, Class<?> main, List<String> arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(options(topology, node));
    command.addAll(List.of("-cp", classPath, main.getName()));
    command.addAll(arguments);
    return command;
  }

  /** Returns the variables that a node adds to its environment. */
  public static Map<String, String> environment(String node) {
    // Strategy state is read at random, so huge pages save most of its address translations.
    return Names.workerOf(node) > 0 ? Map.of("GLIBC_TUNABLES", "glibc.malloc.hugetlb=1") : Map.of();
  }

  public static List<String> options(Topology topology, String node) {
    List<String> options = new ArrayList<>();
    options.add("--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED");
    options.add("--enable-native-access=ALL-UNNAMED");
    if (Runtime.version().feature() >= 23) {
      options.add("--sun-misc-unsafe-memory-access=allow");
    }
    if (Names.isDesk(node)) {
      // No order waits for a desk, so it takes as little of its machine as it can.
      options.addAll(List.of("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-Xms32m", "-Xmx512m"));
      return options;
    }
    // Growing metaspace would take a collection.
    options.add("-XX:MetaspaceSize=256m");
    long startMb = usualMb(topology, node);
    options.addAll(node.equals(Names.EXCHANGE) ? EXCHANGE_COLLECTOR : collector(startMb));
    // Compiled code would throw a strategy's commonest exceptions with no stack trace.
    options.add("-XX:-OmitStackTraceInFastThrow");
    // The first touch of a page can take milliseconds in a virtual machine.
    options.addAll(List.of("-XX:+AlwaysPreTouch", "-XX:+UseTransparentHugePages"));
    if (Names.workerOf(node) > 0) {
      // A collection can put two lanes' counters in one cache line, and both then run at a third of
      // their speed.
      options.add("-XX:ObjectAlignmentInBytes=64");
    }
    // Code compiled for the branches seen so far is thrown away at the open or in a failover, just
    // when it is needed. Compiling early lets the quiet traffic before an open do the warming.
    options.addAll(List.of("-XX:PerMethodTrapLimit=0", "-XX:PerBytecodeTrapLimit=0"));
    options.add("-XX:CompileThresholdScaling=0.25");
    // A busy compiler drops the methods that have not run lately, which is all that was warmed.
    options.add("-XX:TieredCompileTaskTimeout=600000");
    options.addAll(List.of("-XX:Tier3DelayOn=100000", "-XX:Tier4LoadFeedback=100000"));
    // A periodic safepoint would make strategies wait for a snapshot thread's page faults.
    options.addAll(List.of("-XX:+UnlockDiagnosticVMOptions", "-XX:GuaranteedSafepointInterval=0"));
    options.addAll(List.of("-Xms" + startMb + "m", "-Xmx" + heapMb(topology, node) + "m"));
    options.add("-XX:MaxDirectMemorySize=" + directMb(topology, node) + "m");
    options.add("-Dtwinlane.offHeap=true");
    // The JVM's counters are a mapped file, and a write to one can stall behind a busy disk.
    options.add("-XX:+PerfDisableSharedMem");
    return options;
  }

  /**
   * Both collectors work beside the node's threads, and stop them for about 0.2 ms. ZGC maps its
   * heap three times on Java 17, so it serves only where Shenandoah is left out. The heap passes
   * its usual size only if it must, as new pages are slow.
   */
  private static List<String> collector(long usualMb) {
    List<String> options =
        new ArrayList<>(List.of("-XX:ConcGCThreads=1", "-XX:ParallelGCThreads=1"));

    if (System.getProperty("java.vendor", "").startsWith("Oracle")) {
      options.addAll(List.of("-XX:+UseZGC", "-XX:-ZUncommit", "-XX:-ZProactive"));
      options.add("-XX:SoftMaxHeapSize=" + usualMb + "m");
    } else {
      options.addAll(List.of("-XX:+UseShenandoahGC", "-XX:+UnlockExperimentalVMOptions"));
      options.addAll(List.of("-XX:-ShenandoahUncommit", "-XX:-ShenandoahPacing"));
      // A cycle follows about 60 MB of garbage, however much is live.
      options.addAll(
          List.of("-XX:ShenandoahGCHeuristics=compact", "-XX:ShenandoahAllocationThreshold=7"));
      options.add("-XX:ShenandoahGuaranteedGCInterval=0");
      // The log's chunks would waste half of a smaller region.
      options.add("-XX:ShenandoahRegionSize=2m");
    }
    return options;
  }

  /** Returns the most that a node's heap may take. */
  public static long heapMb(Topology topology, String node) {
    return usualMb(topology, node) + (node.equals(Names.EXCHANGE) ? 2048 : 640);
  }

  /** Returns what a node usually keeps on the heap, with room for its garbage. */
  private static long usualMb(Topology topology, String node) {
    int lanes =
        node.equals(Names.WITNESS)
            ? topology.lanes()
            : ClusterConfig.endpointsOf(topology, node).size();
    boolean cachesLog = Names.workerOf(node) == 0 && !node.equals(Names.EXCHANGE);
    long laneMb = topology.settings().logMemoryBytes() >> 20;
    long cacheMb = node.equals(Names.WITNESS) ? Math.min(laneMb, 16) : laneMb;
    return 160 + (cachesLog ? lanes * (cacheMb + cacheMb / 4) : 0);
  }

  private static long directMb(Topology topology, String node) {
    if (Names.workerOf(node) > 0) {
      return 1L << 24; // strategy state, which the deployments bound
    }
    long logsMb = (long) topology.lanes() * (topology.settings().logMemoryBytes() >> 20);
    return logsMb + (node.equals(Names.WITNESS) ? 512 : 4096);
  }

  /** Returns this JVM's class path. */
  public static String classPath() {
    return Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator, -1))
        .filter(entry -> !entry.isEmpty())
        .map(entry -> Path.of(entry).toAbsolutePath().toString())
        .collect(Collectors.joining(File.pathSeparator));
  }
}
