package dev.twinlane.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.twinlane.log.Limits;
import dev.twinlane.node.WorkerHooks;
import dev.twinlane.wire.Settings;
import dev.twinlane.wire.Topology;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A full collection outlasts a lease, so every emitter that depends on the node moves. */
class NodeJvmTest {
  private static final int LANES = 2;
  private static final int SLABS = LANES * Settings.DEFAULTS.logMemoryBytes() / Limits.SLAB_BYTES;
  private static final Topology TOPOLOGY =
      new Topology(1, 1, Topology.crossedLanes(LANES), Settings.DEFAULTS);

  @Test
  @Timeout(120)
  void membersOfTheLogCollectWhileTheyRun() throws Exception {
    assumeTrue(NodeJvm.hasShenandoah());
    for (String member : List.of("north.log", "witness")) {
      ProcessBuilder node = allocator(member, 0, 0, 300);
      node.command().add(1, "-Xlog:gc");
      assertThat(String.join("\n", output(node)))
          .contains("Concurrent marking")
          .doesNotContain("Pause Young", "Pause Full", "Pause Degenerated");
    }
  }

  @Test
  void shortLivedBuffersCauseNoFullCollectionAtALogNode() throws Exception {
    assertThat(collections("north.log", SLABS, Limits.SLAB_BYTES, 2000))
        .contains("MarkSweepCompact: 0")
        .doesNotContain("Copy: 0");
  }

  @Test
  void logsCacheSkipsTheNursery() throws Exception {
    assertThat(collections("north.log", SLABS, Limits.SLAB_BYTES, 0))
        .contains("MarkSweepCompact: 0", "Copy: 0");
  }

  /** A worker with 1,000 small strategies keeps about 115 MB when it is behind. */
  @Test
  void thousandStrategiesCauseNoFullCollectionAtAWorker() throws Exception {
    assertThat(collections("north.worker1", 1000, 128 << 10, 0)).contains("MarkSweepCompact: 0");
  }

  /** With a heap as small as for two lanes, each stood still for over 300 ms under such a load. */
  @Test
  void backlogsAndOrdersOfEightLanesCauseNoFullCollection() throws Exception {
    Topology wide = new Topology(1, 1, Topology.crossedLanes(8), Settings.DEFAULTS);
    List<String> load = List.of("2400", "" + (128 << 10), "0");
    for (String node : List.of("north.worker1", "exchange")) {
      assertThat(output(NodeJvm.process(wide, node, Allocator.class, load)))
          .contains("MarkSweepCompact: 0");
    }
  }

  @Test
  void workerCollectsWhileItLoadsAndThenHasRoomForTrading() throws Exception {
    assertThat(output(NodeJvm.process(TOPOLOGY, "north.worker1", Loader.class, List.of())))
        .containsExactly("while loading: 1", "while trading: 0");
  }

  /** Makes more garbage than a nursery of 16 MB holds, before and after it loads a strategy. */
  static final class Loader {
    private Loader() {}

    public static void main(String[] arguments) {
      WorkerHooks hooks = new WorkerHooks() {};
      count("loading", () -> hooks.requireHeapBelow(90, true));
      count("trading", () -> {});
    }

    private static void count(String phase, Runnable afterGarbage) {
      long before = collections();
      for (int i = 0; i < 14 << 10; i++) {
        Allocator.buffer = new byte[1 << 10];
      }
      afterGarbage.run();
      afterGarbage.run();
      System.out.println("while " + phase + ": " + (collections() - before));
    }

    private static long collections() {
      return ManagementFactory.getGarbageCollectorMXBeans().stream()
          .mapToLong(GarbageCollectorMXBean::getCollectionCount)
          .sum();
    }
  }

  /** Counts them on a JDK that has no concurrent collector. */
  private static List<String> collections(String name, int kept, int keptBytes, int buffers)
      throws Exception {
    ProcessBuilder node = allocator(name, kept, keptBytes, buffers);
    node.command().removeAll(NodeJvm.collector(TOPOLOGY, name, true));
    node.command().addAll(1, NodeJvm.collector(TOPOLOGY, name, false));
    return output(node);
  }

  private static ProcessBuilder allocator(String name, int kept, int keptBytes, int buffers) {
    return NodeJvm.process(
        TOPOLOGY, name, Allocator.class, List.of("" + kept, "" + keptBytes, "" + buffers));
  }

  private static List<String> output(ProcessBuilder command) throws Exception {
    Process node = command.redirectErrorStream(true).start();
    List<String> lines = node.inputReader(UTF_8).lines().toList();
    assertThat(node.waitFor()).as("%s", lines).isZero();
    return lines;
  }

  /** Keeps some arrays, and then makes buffers as large as summaries and disk reads are. */
  static final class Allocator {
    static final List<byte[]> kept = new ArrayList<>();
    static volatile byte[] buffer = new byte[0];

    private Allocator() {}

    public static void main(String[] arguments) throws InterruptedException {
      while (kept.size() < Integer.parseInt(arguments[0])) {
        kept.add(new byte[Integer.parseInt(arguments[1])]);
      }
      for (int i = Integer.parseInt(arguments[2]); i > 0; i--) {
        buffer = new byte[(256 << 10) << (i % 4)];
      }
      // A concurrent collection may not have begun yet.
      while (buffer.length > 0
          && ManagementFactory.getGarbageCollectorMXBeans().stream()
              .allMatch(one -> one.getCollectionCount() < 2)) {
        Thread.sleep(10);
      }
      ManagementFactory.getGarbageCollectorMXBeans()
          .forEach(one -> System.out.println(one.getName() + ": " + one.getCollectionCount()));
    }
  }
}
