package dev.twinlane.state.snapshot;

import static dev.twinlane.state.snapshot.Twins.NORTH;
import static dev.twinlane.state.snapshot.Twins.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.host.Certificates;
import dev.twinlane.io.Names;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class RealSnapshotTest {
  private static final long BYTES = (16 << 20) + 808;

  @TempDir Path root;

  static Snapshots.Config config(String twin) {
    return new Snapshots.Config(1, Names.endpoint(twin, 0), Long.MAX_VALUE, 100 << 20);
  }

  @Test
  void snapshotsOfABusyStrategyReachTheTwinIntact() throws IOException {
    Certificates.generate(root, 1, List.of(NORTH, SOUTH));
    try (RealWorker north = new RealWorker(root, NORTH, config(SOUTH), BYTES, null);
        RealWorker south = new RealWorker(root, SOUTH, config(NORTH), BYTES, north.address)) {
      north.run(500_000);
      long position = 0;
      for (int i = 0; i < 3; i++) {
        position = north.snapshot(() -> {});
      }
      assertThat(north.<Integer>ask(owner -> owner.damages)).isZero();
      Snapshots.Restored fetched = south.restore();
      Snapshots.Restored local = north.restore();
      assertThat(fetched.position()).isPositive().isEqualTo(local.position()).isEqualTo(position);
      for (long at = 0; at < BYTES; at += 808) {
        assertThat(fetched.memory().getLong(at)).isEqualTo(local.memory().getLong(at)).isNotZero();
      }
    }
  }
}
