package dev.twinlane.node.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.DataSet;
import dev.twinlane.api.Strategy;
import dev.twinlane.engine.Replica;
import dev.twinlane.engine.artifact.Artifacts;
import dev.twinlane.engine.artifact.LoadedData;
import dev.twinlane.engine.sandbox.StrategyCode;
import dev.twinlane.fakes.FakeEndpoint;
import dev.twinlane.fakes.World;
import dev.twinlane.io.Agent;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Site;
import dev.twinlane.node.WorkerHooks;
import dev.twinlane.node.link.DataClient;
import dev.twinlane.node.link.DataIntake;
import dev.twinlane.node.link.DataMessage;
import dev.twinlane.node.link.JarClient;
import dev.twinlane.state.Lines;
import dev.twinlane.state.Memory;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Settings;
import dev.twinlane.wire.Topology;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A worker fetches jars and data sets from a log node that has them all. */
class FetchingTest {
  private static final byte[] JAR = {1};
  private static final byte[] SMALL = new byte[24];
  private static final byte[] LARGE = new byte[1000];
  private static final String LOG = "north.log/0";

  private final World world = new World(1);
  private final List<String> askedJars = new ArrayList<>();
  private boolean answersJars = true;

  FetchingTest() {
    world.start(LOG, this::logNode);
  }

  @Test
  void dataSetThatDoesNotFitBlocksNoOther() {
    List<String> arrived = new ArrayList<>();
    FakeEndpoint<DataClient> client =
        world.start(
            "north.worker1/0",
            env ->
                new DataClient(
                    env,
                    () -> LOG,
                    new DataIntake(env, env.background("data"), 1 << 20, new Cramped(arrived))));
    client.call(one -> one.want(StrategyCode.hash(LARGE)));
    world.runFor(2 * World.SECOND_NS);
    assertThat(client.agent().refusal(StrategyCode.hash(LARGE))).contains("cannot be stored");
    client.call(one -> one.want(StrategyCode.hash(SMALL)));
    world.runFor(2 * World.SECOND_NS);
    assertThat(arrived).contains(StrategyCode.hash(SMALL));
  }

  @Test
  void fewJarsAreAskedForAtOnceAndEachInTurn() {
    answersJars = false;
    FakeEndpoint<JarClient> client =
        world.start("north.worker1/0", env -> new JarClient(env, () -> LOG, (hash, bytes) -> {}));
    client.call(one -> IntStream.range(0, 40).forEach(i -> one.want("jar" + i)));
    world.runFor(World.SECOND_NS / 4);
    assertThat(askedJars).hasSizeBetween(1, 4);
    world.runFor(10 * World.SECOND_NS);
    assertThat(Set.copyOf(askedJars)).hasSize(40);
  }

  private static Deployment reader() {
    return new Deployment(
            0,
            "s",
            0,
            Site.NORTH,
            1,
            StrategyCode.hash(JAR),
            "S",
            Map.of(),
            new int[0],
            0,
            Deployment.Limits.DEFAULTS)
        .with(draft -> draft.data.put("weights", StrategyCode.hash(SMALL)));
  }

  private FakeEndpoint<ArtifactCache> startCache() {
    return world.start(
        "north.worker1/0",
        env ->
            new ArtifactCache(
                env,
                new Topology(1, 1, List.of(Site.SOUTH), Settings.DEFAULTS),
                () -> LOG,
                new WorkerHooks() {},
                hash -> true,
                copy -> false));
  }

  @Test
  void dataSetThatNobodyReadsGivesWayAtOnce() {
    FakeEndpoint<ArtifactCache> cache = startCache();
    await(cache, reader());
    cache.call(one -> one.freeUnread(StrategyCode.hash(SMALL)::equals));
    assertThat(cache.agent().dataBytes(hash -> true)).as("prepared").isEqualTo(SMALL.length);
    cache.call(one -> one.freeUnread(hash -> false));
    assertThat(cache.agent().dataBytes(hash -> true)).isZero();
  }

  @Test
  void damagedDataSetSpoilsItsReadersAndIsFetchedAgain() throws ReflectiveOperationException {
    Deployment deployment = reader();
    FakeEndpoint<ArtifactCache> cache = startCache();
    Map<String, DataSet> data = await(cache, deployment);
    Replica reader = Replica.start(deployment, 1, new Strategy() {}, data);

    var memory = LoadedData.class.getDeclaredField("memory");
    memory.setAccessible(true);
    Lines lines = ((Memory) memory.get(data.get("weights"))).retain();
    lines.put(8, 1024);
    lines.release();
    assertThat(data.get("weights").longAt(1)).isEqualTo(1024);

    assertThat(reader.damage()).contains("data set");
    assertThat(await(cache, deployment).get("weights").longAt(1)).isZero();
  }

  private Map<String, DataSet> await(FakeEndpoint<ArtifactCache> cache, Deployment deployment) {
    List<Artifacts> found = new ArrayList<>();
    for (int i = 0; i < 2; i++) {
      cache.call(one -> found.add(one.find(deployment)));
      world.runFor(2 * World.SECOND_NS);
    }
    return found.get(1).data();
  }

  private Agent logNode(Environment environment) {
    environment
        .network()
        .listen(
            JarClient.SERVICE,
            node -> true,
            (link, buffer, offset, length) -> {
              askedJars.add(
                  ((JarClient.Get) JarClient.CODEC.decode(buffer, offset, length)).hash());
              if (answersJars) {
                JarClient.CODEC.send(link, new JarClient.Jar(JAR));
              }
            });
    environment
        .network()
        .listen(
            DataMessage.SERVICE,
            node -> true,
            (link, buffer, offset, length) -> {
              String hash =
                  ((DataMessage.Get) DataMessage.CODEC.decode(buffer, offset, length)).hash();
              byte[] content = hash.equals(StrategyCode.hash(SMALL)) ? SMALL : LARGE;
              DataMessage.CODEC.send(link, new DataMessage.Piece(hash, content.length, 0, content));
            });
    return nowNs -> Long.MAX_VALUE;
  }

  private record Cramped(List<String> arrived) implements DataIntake.Destination {
    @Override
    public void begin(long bytes) {
      if (bytes > SMALL.length) {
        throw new OutOfMemoryError("no room");
      }
    }

    @Override
    public void write(long offset, ByteBuffer piece) {}

    @Override
    public void finish(String hash, long bytes) {}

    @Override
    public void abandon() {}

    @Override
    public void onArrived(String hash) {
      arrived.add(hash);
    }
  }
}
