package dev.twinlane.node.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.engine.sandbox.StrategyCode;
import dev.twinlane.fakes.FakeEndpoint;
import dev.twinlane.fakes.World;
import dev.twinlane.io.Agent;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Site;
import dev.twinlane.node.WorkerHooks;
import dev.twinlane.node.link.JarClient;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Settings;
import dev.twinlane.wire.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ArtifactCacheTest {
  private static final byte[] RUNNING = {1};
  private static final byte[] REPLACED = {2};

  private final World world = new World(1);

  @Test
  void aJarThatNoReplicaRunsIsLetGoAndFetchedAgainWhenNeeded() {
    world.start("north.log/0", ArtifactCacheTest::logNode);
    FakeEndpoint<ArtifactCache> worker = world.start("north.worker1/0", ArtifactCacheTest::cache);
    assertThat(holds(worker)).containsExactly(false, false);
    assertThat(holds(worker)).containsExactly(true, true);

    for (int second = 0; second < 180; second++) {
      worker.call(cache -> {}); // has it polled, as a worker's lease does
      world.runFor(World.SECOND_NS);
    }

    assertThat(holds(worker)).containsExactly(true, false);
    assertThat(holds(worker)).containsExactly(true, true);
  }

  /** Asks for both jars, and gives any that is missing time to come. */
  private List<Boolean> holds(FakeEndpoint<ArtifactCache> worker) {
    List<Boolean> held = new ArrayList<>();
    for (byte[] jar : List.of(RUNNING, REPLACED)) {
      worker.call(cache -> held.add(cache.find(deployment(jar)) != null));
    }
    world.runFor(World.SECOND_NS);
    return held;
  }

  private static Deployment deployment(byte[] jar) {
    String hash = StrategyCode.hash(jar);
    return new Deployment(
        0, "s", 0, Site.NORTH, 1, hash, "S", Map.of(), new int[0], 0, Deployment.Limits.DEFAULTS);
  }

  private static ArtifactCache cache(Environment environment) {
    return new ArtifactCache(
        environment,
        new Topology(1, 1, List.of(Site.SOUTH), Settings.DEFAULTS),
        () -> "north.log/0",
        new WorkerHooks() {},
        StrategyCode.hash(RUNNING)::equals,
        data -> false);
  }

  private static Agent logNode(Environment environment) {
    environment
        .network()
        .listen(
            JarClient.SERVICE,
            node -> true,
            (link, buffer, offset, length) ->
                List.of(RUNNING, REPLACED)
                    .forEach(jar -> JarClient.CODEC.send(link, new JarClient.Jar(jar))));
    return nowNs -> Long.MAX_VALUE;
  }
}
