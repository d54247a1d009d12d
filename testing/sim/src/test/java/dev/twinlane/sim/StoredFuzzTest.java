package dev.twinlane.sim;

import static dev.twinlane.fakes.World.SECOND_NS;

import dev.twinlane.fakes.FakeDisk;
import dev.twinlane.fakes.FakeEndpoint;
import dev.twinlane.io.DiskFile;
import dev.twinlane.io.Names;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/**
 * One node comes back with spoiled logs, snapshots, ballots, summaries or jars. It must not stop,
 * and the cluster must keep every promise and trade again.
 */
class StoredFuzzTest {
  private static final List<String> NODES =
      List.of(
          Script.NORTH_LOG,
          Script.SOUTH_LOG,
          Script.NORTH_WORKER,
          Script.SOUTH_WORKER,
          Names.WITNESS);

  @TestFactory
  Stream<DynamicTest> aNodeRepairsItsSpoiledFiles() {
    return Fuzz.seeds(10, StoredFuzzTest::trial);
  }

  private static void trial(Fuzz fuzz) throws IOException {
    Setting setting = Setting.northTrades(fuzz.seed);
    setting.marketNs = 10 * SECOND_NS;
    Script script = new Script(setting);
    script.runMs(fuzz.dice.between(1, 2000));
    String node = fuzz.dice.pick(NODES);
    if (fuzz.dice.oneIn(2)) {
      script.node(node).powerLoss();
    } else {
      script.node(node).crash();
    }
    FakeEndpoint<?> endpoint = script.firstLane(node);
    for (FakeDisk disk : List.of(endpoint.disk(), endpoint.archive(), endpoint.scratch())) {
      for (String name : disk.list()) {
        if (fuzz.dice.oneIn(2)) {
          spoil(fuzz, disk, name);
        }
      }
    }
    script.runMs(500);
    script.finish();
  }

  private static void spoil(Fuzz fuzz, FakeDisk disk, String name) throws IOException {
    try (DiskFile file = disk.open(name)) {
      ByteBuffer content = ByteBuffer.allocate((int) file.size());
      file.read(0, content);
      file.truncate(0);
      file.write(0, ByteBuffer.wrap(fuzz.spoil(content.array())));
      file.sync();
    }
  }
}
