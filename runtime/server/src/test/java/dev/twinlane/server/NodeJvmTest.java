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

/** A collection that copies the log's cache outlasts the leases, and every emitter moves. */
class NodeJvmTest {
  private static final int LANES = 2;

  @Test
  void shortLivedBuffersCauseNoFullCollectionAtALogNode() throws Exception {
    assertThat(collections(2000)).contains("MarkSweepCompact: 0").doesNotContain("Copy: 0");
  }

  @Test
  void logsCacheSkipsTheNursery() throws Exception {
    assertThat(collections(0)).contains("MarkSweepCompact: 0", "Copy: 0");
  }

  private static List<String> collections(int buffers) throws Exception {
    Topology topology = new Topology(1, 1, Topology.crossedLanes(LANES), Settings.DEFAULTS);
    Process node =
        NodeJvm.process(topology, "north.log", Allocator.class, List.of("" + buffers))
            .redirectErrorStream(true)
            .start();
    List<String> lines = node.inputReader(UTF_8).lines().toList();
    assertThat(node.waitFor()).as("%s", lines).isZero();
    return lines;
  }

  /** Fills the cache, and then makes buffers as large as summaries and disk reads are. */
  static final class Allocator {
    static final List<byte[]> cache = new ArrayList<>();
    static volatile byte[] buffer = new byte[0];

    private Allocator() {}

    public static void main(String[] arguments) {
      while (cache.size() < LANES * Settings.DEFAULTS.logMemoryBytes() / Limits.SLAB_BYTES) {
        cache.add(new byte[Limits.SLAB_BYTES]);
      }
      for (int i = Integer.parseInt(arguments[0]); i > 0; i--) {
        buffer = new byte[(256 << 10) << (i % 4)];
      }
      ManagementFactory.getGarbageCollectorMXBeans()
          .forEach(one -> System.out.println(one.getName() + ": " + one.getCollectionCount()));
    }
  }
}
