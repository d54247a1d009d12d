package dev.twinlane.log;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static dev.twinlane.fakes.World.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.FakeEndpoint;
import dev.twinlane.fakes.World;
import dev.twinlane.io.Agent;
import dev.twinlane.io.Environment;
import dev.twinlane.log.store.LogStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class SlowDiskTest {
  private static final int BATCHES = 100;

  @Test
  void oneWriteTakesAllThatHasGatheredThoughThatIsManyUsualWrites() {
    World world = new World(1);
    FakeEndpoint<Writer> endpoint = world.start(Cluster.NORTH, Writer::new);
    endpoint.node().setSyncNs(100 * MILLISECOND_NS);
    LogStore store = endpoint.agent().store;
    UnsafeBuffer payload = new UnsafeBuffer(new byte[1_000]);
    endpoint.call(
        writer -> {
          for (int i = 0; i < BATCHES; i++) {
            store.append(1, payload, 0, payload.capacity(), 1);
          }
        });

    assertThat(world.tryRunUntil(() -> store.durable() > 0, SECOND_NS)).isTrue();
    assertThat(store.durable()).isEqualTo(BATCHES);
    assertThat(store.bytes()).isGreaterThan(6L * endpoint.agent().limits.transferBytes);
  }

  @Test
  void aSegmentStaysUntilItsSuccessorIsOnTheDisk() {
    World world = new World(1);
    var endpoint = world.start(Cluster.WITNESS, Writer::new);
    LogStore store = endpoint.agent().store;
    endpoint.call(writer -> store.append(1, new UnsafeBuffer(new byte[8]), 0, 8, 1));
    world.runFor(World.SECOND_NS);
    world.node(Cluster.WITNESS).stallDisk(true);
    endpoint.call(
        writer -> {
          store.commit(1);
          store.raiseFloor(1);
          store.writer.seal();
          store.append(1, new UnsafeBuffer(new byte[8]), 0, 8, 1);
          store.writer.write();
        });
    world.runFor(World.SECOND_NS);
    assertThat(store.archive.oldestMayGo(Long.MAX_VALUE)).isFalse();

    world.node(Cluster.WITNESS).stallDisk(false);
    world.runFor(World.SECOND_NS);
    assertThat(store.archive.oldestMayGo(Long.MAX_VALUE)).isTrue();
  }

  private static final class Writer implements Agent {
    final Limits limits = new Limits(Cluster.TIMEOUT_NS, 1 << 20, 64 << 10, 1);
    final LogStore store;

    Writer(Environment environment) {
      try {
        store = new LogStore(environment, limits, 0, null);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public long poll(long nowNs) {
      return store.writer.poll(nowNs);
    }
  }
}
