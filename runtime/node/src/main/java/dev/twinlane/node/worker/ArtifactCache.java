package dev.twinlane.node.worker;

import dev.twinlane.api.DataSet;
import dev.twinlane.engine.artifact.Artifacts;
import dev.twinlane.engine.artifact.LoadedData;
import dev.twinlane.io.Agent;
import dev.twinlane.io.Background;
import dev.twinlane.io.Environment;
import dev.twinlane.node.WorkerHooks;
import dev.twinlane.node.link.DataClient;
import dev.twinlane.node.link.DataIntake;
import dev.twinlane.node.link.JarClient;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Topology;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The jars and data sets that one lane of a worker has fetched. Its strategies share them. */
final class ArtifactCache implements Agent {
  /** How long a file is kept that nothing uses, such as one whose entry is still to come. */
  static final long UNUSED_NS = 120_000_000_000L;

  /** How long a data set is sent for after it was last missed. */
  private static final long WANTED_NS = 5_000_000_000L;

  /** A replica that waits for one of its data sets asks for the others more often than this. */
  private static final long JUST_NOW_NS = 1_000_000_000L;

  private final Environment environment;
  private final WorkerHooks hooks;
  private final Predicate<String> inUse;
  private final Predicate<LoadedData> isRead;
  private final Background background;
  private final JarClient jarClient;
  private final DataIntake intake;
  private final DataClient dataClient;
  private final Map<String, Held<OpenedJar>> jars = new HashMap<>();
  private final Map<String, Held<LoadedData>> data = new TreeMap<>();

  /** Copies of data sets that are freed once their readers are gone. */
  private final List<LoadedData> damaged = new ArrayList<>();

  private final Map<String, Long> missedNs = new TreeMap<>();

  private long tidyAtNs;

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

  /**
   * {@code inUse} says whether a replica may still need the jar or data set with some hash, and
   * {@code isRead} whether it may read one copy.
   */
  ArtifactCache(
      Environment environment,
      Topology topology,
      Supplier<String> log,
      WorkerHooks hooks,
      Predicate<String> inUse,
      Predicate<LoadedData> isRead) {
    this.isRead = isRead;
    this.environment = environment;
    this.hooks = hooks;
    this.inUse = inUse;
    background = environment.bulkBackground("data");
    jarClient = new JarClient(environment, log, this::onJar);
    intake =
        new DataIntake(
            environment, background, topology.settings().snapshotBytesPerSecond(), new Incoming());
    dataClient = new DataClient(environment, log, intake);
  }

  private void onJar(String hash, byte[] bytes) {
    try {
      LoadedData content = LoadedData.of(bytes);
      jars.computeIfAbsent(hash, any -> new Held<>(new OpenedJar(hooks))).use().supply(content);
      jarClient.forget(hash);
    } catch (OutOfMemoryError e) {
      environment.note("the jar " + hash + " will be fetched again: " + e.getMessage());
    }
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
              if (found != null && found.content.isDamaged()) {
                environment.alarm(
                    "the data set " + hash + " is damaged in memory, and is fetched again");
                damaged.add(found.content);
                data.remove(hash);
                found = null;
              }
              if (found == null) {
                missedNs.put(hash, environment.nowNs());
                dataClient.want(hash);
              } else {
                sets.put(name, found.use());
              }
            });
    Held<OpenedJar> held = jars.get(deployment.jarHash());
    if (held == null || !held.use().promise(deployment.className())) {
      jarClient.want(deployment.jarHash());
      return null;
    }
    OpenedJar jar = held.content;
    return sets.size() < deployment.data().size()
        ? null
        : new Artifacts(() -> jar.createWarm(deployment, sets), sets);
  }

  /** Returns the size of those data sets here whose hashes pass a test. */
  long dataBytes(Predicate<String> counts) {
    return data.entrySet().stream()
        .filter(held -> counts.test(held.getKey()))
        .mapToLong(held -> held.getValue().content.bytes())
        .sum();
  }

  /** Returns why a data set that a deployment names could lately not be loaded, or empty. */
  String refusal(Deployment deployment) {
    return deployment.data().values().stream()
        .map(dataClient::refusal)
        .filter(why -> !why.isEmpty())
        .findFirst()
        .orElse("");
  }

  boolean lacksMemoryFor(Deployment deployment) {
    return deployment.data().values().stream().anyMatch(dataClient::lackedRoomFor);
  }

  @Override
  public long poll(long nowNs) {
    if (!damaged.isEmpty()) {
      damaged.removeIf(copy -> freeIfUnread(copy, "a damaged copy of a data set"));
    }
    if (!missedNs.isEmpty()) {
      missedNs
          .entrySet()
          .removeIf(missed -> forgetIfStale(missed.getKey(), missed.getValue(), nowNs));
    }
    if (nowNs >= tidyAtNs) {
      tidyAtNs = nowNs + UNUSED_NS / 8;
      jars.entrySet().removeIf(held -> closeIfUnused(held.getKey(), held.getValue(), nowNs));
      data.entrySet().removeIf(held -> freeIfUnused(held.getKey(), held.getValue(), nowNs));
    }
    return Math.min(jarClient.poll(nowNs), dataClient.poll(nowNs));
  }

  /**
   * Frees now the data sets that no replica reads or has just asked for, unless they are wanted.
   */
  void freeUnread(Predicate<String> wanted) {
    long nowNs = environment.nowNs();
    data.entrySet()
        .removeIf(
            held ->
                nowNs - held.getValue().usedNs > JUST_NOW_NS
                    && !wanted.test(held.getKey())
                    && freeIfUnread(held.getValue().content, "the data set " + held.getKey()));
  }

  private boolean freeIfUnread(LoadedData copy, String what) {
    boolean unread = !isRead.test(copy);
    if (unread) {
      free(copy, what);
    }
    return unread;
  }

  /** A transfer that is under way goes on, since its command may be repeated. */
  private boolean forgetIfStale(String hash, long sinceNs, long nowNs) {
    boolean stale = nowNs - sinceNs > WANTED_NS && intake.received(hash) == 0;
    if (stale) {
      dataClient.forget(hash);
    }
    return stale;
  }

  private boolean closeIfUnused(String hash, Held<OpenedJar> held, long nowNs) {
    boolean unused = held.isUnused(hash, nowNs);
    if (unused) {
      held.content.close();
    } else {
      held.content.shed();
    }
    return unused;
  }

  private void free(LoadedData content, String what) {
    background.submit(
        () -> {
          content.free();
          return what;
        },
        freed -> environment.note(freed + " is no longer held"));
  }

  private boolean freeIfUnused(String hash, Held<LoadedData> held, long nowNs) {
    boolean unused = held.isUnused(hash, nowNs);
    if (unused) {
      free(held.content, "the data set " + hash);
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
