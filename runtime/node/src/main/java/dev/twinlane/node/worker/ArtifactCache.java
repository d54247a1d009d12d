package dev.twinlane.node.worker;

import dev.twinlane.api.DataSet;
import dev.twinlane.api.Strategy;
import dev.twinlane.engine.Warmup;
import dev.twinlane.engine.artifact.Artifacts;
import dev.twinlane.engine.artifact.LoadedData;
import dev.twinlane.io.Agent;
import dev.twinlane.io.Background;
import dev.twinlane.io.Environment;
import dev.twinlane.node.WorkerHooks;
import dev.twinlane.node.WorkerSeat;
import dev.twinlane.node.link.DataClient;
import dev.twinlane.node.link.DataIntake;
import dev.twinlane.node.link.JarClient;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Topology;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The jars and data sets that one lane of a worker has fetched. Its strategies share them. */
final class ArtifactCache implements Agent {
  /** How long a file is kept that nothing uses, such as one whose entry is still to come. */
  private static final long UNUSED_NS = 120_000_000_000L;

  private final Environment environment;
  private final WorkerHooks hooks;
  private final Predicate<String> inUse;
  private final Background background;
  private final JarClient jarClient;
  private final DataClient dataClient;
  private final Map<String, Held<Jar>> jars = new HashMap<>();
  private final Map<String, Held<LoadedData>> data = new TreeMap<>();
  private long tidyAtNs;

  /** A jar, opened on first use. Only the loader's thread touches it. */
  private final class Jar {
    private final byte[] bytes;
    private final Set<String> warmed = new HashSet<>();
    private @Nullable Function<String, Strategy> code;

    Jar(byte[] bytes) {
      this.bytes = bytes;
    }

    Strategy createWarm(Deployment deployment, Map<String, DataSet> sets) {
      if (deployment.stateBytes() <= Warmup.MAX_STATE_BYTES && warmed.add(deployment.className())) {
        hooks.warm(deployment, new Artifacts(() -> create(deployment.className()), sets));
      }
      return create(deployment.className());
    }

    private Strategy create(String className) {
      if (code == null) {
        code = hooks.load(bytes);
      }
      return code.apply(className);
    }
  }

  /** A jar or a data set, and when it was last wanted. */
  private final class Held<T> {
    private final T content;
    private long usedNs = environment.nowNs();

    Held(T content) {
      this.content = content;
    }

    T use() {
      usedNs = environment.nowNs();
      return content;
    }

    boolean isUnused(String hash, long nowNs) {
      usedNs = inUse.test(hash) ? nowNs : usedNs;
      return nowNs - usedNs > UNUSED_NS;
    }
  }

  /** {@code inUse} says whether a replica may still need the jar or data set with some hash. */
  ArtifactCache(
      Environment environment,
      Topology topology,
      WorkerSeat seat,
      WorkerHooks hooks,
      Predicate<String> inUse) {
    this.environment = environment;
    this.hooks = hooks;
    this.inUse = inUse;
    String log = seat.logEndpoint(topology);
    background = environment.bulkBackground("data");
    jarClient = new JarClient(environment, log, this::onJar);
    dataClient =
        new DataClient(
            environment,
            log,
            new DataIntake(
                environment,
                background,
                topology.settings().snapshotBytesPerSecond(),
                new Incoming()));
  }

  private void onJar(String hash, byte[] bytes) {
    jars.put(hash, new Held<>(new Jar(bytes)));
    jarClient.forget(hash);
  }

  /** Returns all that a deployment names, or else sends for what is missing. */
  @Nullable Artifacts find(Deployment deployment) {
    if (deployment.retired()) {
      return Artifacts.NONE;
    }
    Map<String, DataSet> sets = new TreeMap<>();
    deployment
        .data()
        .forEach(
            (name, hash) -> {
              Held<LoadedData> found = data.get(hash);
              if (found == null) {
                dataClient.want(hash);
              } else {
                sets.put(name, found.use());
              }
            });
    Held<Jar> held = jars.get(deployment.jarHash());
    if (held == null) {
      jarClient.want(deployment.jarHash());
      return null;
    }
    Jar jar = held.use();
    return sets.size() < deployment.data().size()
        ? null
        : new Artifacts(() -> jar.createWarm(deployment, sets), sets);
  }

  @Override
  public long poll(long nowNs) {
    if (nowNs >= tidyAtNs) {
      tidyAtNs = nowNs + UNUSED_NS / 8;
      jars.entrySet().removeIf(held -> held.getValue().isUnused(held.getKey(), nowNs));
      data.entrySet().removeIf(held -> freeIfUnused(held.getKey(), held.getValue(), nowNs));
    }
    return Math.min(jarClient.poll(nowNs), dataClient.poll(nowNs));
  }

  private boolean freeIfUnused(String hash, Held<LoadedData> held, long nowNs) {
    boolean unused = held.isUnused(hash, nowNs);
    if (unused) {
      background.submit(
          () -> {
            held.content.free();
            return hash;
          },
          freed -> environment.note("the data set " + freed + " is no longer held"));
    }
    return unused;
  }

  private final class Incoming implements DataIntake.Destination {
    private @Nullable LoadedData content;

    @Override
    public void begin(long bytes) {
      abandon();
      content = new LoadedData(bytes);
    }

    @Override
    public void write(long offset, ByteBuffer piece) {
      Objects.requireNonNull(content).append(piece);
    }

    @Override
    public void finish(String hash, long bytes) {}

    @Override
    public void abandon() {
      if (content != null) {
        content.free();
        content = null;
      }
    }

    @Override
    public void onArrived(String hash) {
      data.put(hash, new Held<>(Objects.requireNonNull(content)));
      content = null;
      dataClient.forget(hash);
    }
  }
}
