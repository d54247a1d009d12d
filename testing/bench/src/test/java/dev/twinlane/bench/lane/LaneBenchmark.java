package dev.twinlane.bench.lane;

import dev.twinlane.engine.Replica;
import dev.twinlane.engine.artifact.Artifacts;
import dev.twinlane.engine.sandbox.StrategyCode;
import dev.twinlane.host.Affinity;
import dev.twinlane.io.Site;
import dev.twinlane.node.WorkerHooks;
import dev.twinlane.node.worker.replay.CostMeter;
import dev.twinlane.node.worker.replay.Replay;
import dev.twinlane.node.worker.replay.ReplayTask;
import dev.twinlane.state.BarrierWarmup;
import dev.twinlane.state.PageSupply;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;

/**
 * Times the deliveries of one lane, orders and checkpoints included, on the real replay with no
 * sockets and no pool. {@code tools/speed/lane.py} starts one for each build, and gives them turns
 * on one core.
 *
 * <p>The arguments are the examples' jar, a {@link Mix}, the microseconds of a frame, "emitter" or
 * "standby", and the core. Once it is warm, it prints what a delivery cost in the first 0.1 s and
 * the next second, and the replicas' hash. For each line that it then reads, it prints the
 * processor time of a delivery.
 */
final class LaneBenchmark implements Replay.Owner, WorkerHooks {
  private static final int PASS_NS = 20_000_000;
  private static final int COLD_PASSES = 5;
  private static final int WARM_PASSES = 200;
  private static final int TIMED_PASSES = 2;
  private static final long JOINING_NS = 1_000_000_000;

  /** Which strategies of a class warm it, as in a worker. */
  private static final Set<Integer> WARMED_AT = Set.of(1, 6, 9, 12);

  private final int frameNs;
  private final MadeUpLog log;
  private final OneThread host;
  private final Replay replay;
  private final List<Replica> replicas = new ArrayList<>();
  private final Random random = new Random(1);
  private final BitSet wanted = new BitSet();
  private long checkpointHashes;

  private LaneBenchmark(StrategyCode code, Mix mix, int frameNs, boolean emits) {
    this.frameNs = frameNs;
    log = new MadeUpLog(frameNs);
    host = new OneThread(log);
    replay = new Replay(host, () -> "log", Settings.DEFAULTS, this, this);
    for (Mix.Group group : mix.groups) {
      for (int nth = 0; nth < group.count(); nth++) {
        start(code, deployment(mix, group, nth), WARMED_AT.contains(nth + 1), emits);
      }
    }
    log.prepare(mix, wanted, random);
    for (long endNs = host.nowNs() + JOINING_NS; host.nowNs() < endNs; ) {
      replay.poll(host.nowNs());
      log.openStreams();
    }
  }

  private Deployment deployment(Mix mix, Mix.Group group, int nth) {
    int[] symbols =
        random
            .ints(10, mix.symbols)
            .distinct()
            .limit(group.symbols() + group.hotSymbols())
            .toArray();
    for (int hot = 0; hot < group.hotSymbols(); hot++) {
      symbols[hot] = (nth + hot) % 10;
    }
    Arrays.sort(symbols);
    Arrays.stream(symbols).forEach(wanted::set);
    int number = replicas.size();
    long modelBytes = group.modelKb() * 1000;
    return new Deployment(
        number,
        "s" + number,
        0,
        Site.NORTH,
        1,
        "",
        "dev.twinlane.examples." + group.kind(),
        Map.of(
            "orders_per_second", "" + group.ordersPerSecond(),
            "model_bytes", "" + modelBytes,
            "seed", "" + number),
        symbols,
        modelBytes + (64 << 10) + 64L * symbols.length,
        Deployment.Limits.DEFAULTS);
  }

  private void start(StrategyCode code, Deployment deployment, boolean warms, boolean emits) {
    if (warms) {
      warm(deployment, new Artifacts(() -> code.create(deployment.className()), Map.of()));
    }
    Replica replica = Replica.start(deployment, 1, code.create(deployment.className()));
    replica.runner().setRunsTwice(true);
    replicas.add(replica);
    ReplayTask task =
        replay.start(
            replica,
            new CostMeter(),
            false,
            (ended, nowNs) -> {
              if (ended.events().atCheckpoint()) {
                checkpointHashes += replica.hash() + replica.damage().length();
              }
            });
    task.setEmits(emits);
    task.setSends(emits);
  }

  /** Returns the processor time of a delivery. */
  private double run(int passes) {
    long deliveries = replay.deliveries();
    long beganNs = cpuNs();
    for (int frames = passes * (PASS_NS / frameNs); frames > 0; frames--) {
      long nextFrameNs = host.nowNs() + frameNs;
      log.sendFrame();
      long nowNs = host.nowNs();
      while (replay.poll(nowNs) <= nowNs) {
        nowNs = host.nowNs();
      }
      host.skipTo(nextFrameNs);
    }
    return (double) (cpuNs() - beganNs) / (double) (replay.deliveries() - deliveries);
  }

  @Override
  public void onIntent(Replica replica, Order order) {
    log.answer(order);
  }

  @Override
  public void afterTurns() {}

  @Override
  public void onArrived(long logTimeNs) {}

  @Override
  public void onTrimmed(List<Integer> strategies, long logStart) {}

  public static void main(String[] args) throws IOException, ReflectiveOperationException {
    var pages = Class.forName("dev.twinlane.server.KernelPages").getDeclaredConstructor();
    pages.setAccessible(true);
    PageSupply.install((PageSupply) pages.newInstance());
    BarrierWarmup.require();
    LaneBenchmark lane =
        new LaneBenchmark(
            new StrategyCode(Files.readAllBytes(Path.of(args[0]))),
            Mix.valueOf(args[1].toUpperCase(Locale.ROOT)),
            Integer.parseInt(args[2]) * 1000,
            args[3].equals("emitter"));
    double coldNs = lane.run(COLD_PASSES);
    double coolNs = lane.run(10 * COLD_PASSES);
    lane.run(WARM_PASSES);
    System.out.printf(
        "first %.0f and then %.0f ns, hash %016x, %d faulted%n",
        coldNs,
        coolNs,
        lane.checkpointHashes,
        lane.replicas.stream().filter(replica -> !replica.fault().isEmpty()).count());
    BitSet core = new BitSet();
    core.set(Integer.parseInt(args[4]));
    Affinity.confineThisThread(core);
    while (System.in.read() >= 0) {
      // Another build has just had the core and its caches.
      lane.run(1);
      System.out.println(lane.run(TIMED_PASSES));
    }
  }
}
