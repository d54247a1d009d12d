package dev.twinlane.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.log.Limits;
import dev.twinlane.wire.Settings;
import dev.twinlane.wire.Topology;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A full collection outlasts a lease, so every emitter that depends on the node moves. */
class NodeJvmTest {
  private static final int LANES = 2;
  private static final int SLABS = LANES * Settings.DEFAULTS.logMemoryBytes() / Limits.SLAB_BYTES;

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

  private static List<String> collections(String name, int kept, int keptBytes, int buffers)
      throws Exception {
    Topology topology = new Topology(1, 1, Topology.crossedLanes(LANES), Settings.DEFAULTS);
    Process node =
        NodeJvm.process(
                topology, name, Allocator.class, List.of("" + kept, "" + keptBytes, "" + buffers))
            .redirectErrorStream(true)
            .start();
    List<String> lines = node.inputReader(UTF_8).lines().toList();
    assertThat(node.waitFor()).as("%s", lines).isZero();
    return lines;
  }

  /** Keeps some arrays, and then makes buffers as large as summaries and disk reads are. */
  static final class Allocator {
    static final List<byte[]> kept = new ArrayList<>();
    static volatile byte[] buffer = new byte[0];

    private Allocator() {}

    public static void main(String[] arguments) {
      while (kept.size() < Integer.parseInt(arguments[0])) {
        kept.add(new byte[Integer.parseInt(arguments[1])]);
      }
      for (int i = Integer.parseInt(arguments[2]); i > 0; i--) {
        buffer = new byte[(256 << 10) << (i % 4)];
      }
      ManagementFactory.getGarbageCollectorMXBeans()
          .forEach(one -> System.out.println(one.getName() + ": " + one.getCollectionCount()));
    }
  }
}
