package dev.twinlane.bench;

import com.sun.management.OperatingSystemMXBean;
import dev.twinlane.api.Prices;
import dev.twinlane.api.TickKind;
import dev.twinlane.engine.Replica;
import dev.twinlane.engine.sandbox.StrategyCode;
import dev.twinlane.host.Console;
import dev.twinlane.host.Host;
import dev.twinlane.host.HostConfig;
import dev.twinlane.host.HostEnvironment;
import dev.twinlane.io.Agent;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.io.Network;
import dev.twinlane.io.Site;
import dev.twinlane.node.WorkerHooks;
import dev.twinlane.node.link.Streaming;
import dev.twinlane.node.worker.replay.CostMeter;
import dev.twinlane.node.worker.replay.Replay;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Records;
import dev.twinlane.wire.Settings;
import dev.twinlane.wire.Ticks;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Predicate;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Counts the deliveries a second of a worker's two lanes, whose streams never run dry. It uses the
 * real replay and threads, with no sockets or orders. Run it with a worker's JVM options under
 * {@code taskset}, and give it the examples' jar, the strategies a lane and their work rounds.
 */
final class ScalingBenchmark implements Agent, Network, Replay.Owner {
  private static final String[] KINDS = {"MarketMaker", "Momentum", "PairsHedger"};
  private static final int SYMBOLS = 8000;
  private static final int RUN_TICKS = 256;
  private static final int RUNS = 400;
  private static final long WARM_MS = 6000;
  private static final long MEASURE_MS = 3000;
  private static final long MODEL_BYTES = 8 << 20;
  private static final int RECORD = Streaming.CHUNK_HEADER_BYTES;

  private final List<UnsafeBuffer> chunks = new ArrayList<>();
  private final List<Stream> streams = new ArrayList<>();
  private final Replay replay;
  private volatile long deliveries;

  private ScalingBenchmark(Host host, StrategyCode code, int count, String rounds) {
    Environment real = new HostEnvironment(host, "bench", null, new Console(System.err));
    Environment environment =
        (Environment)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Environment.class},
                (proxy, method, arguments) ->
                    switch (method.getName()) {
                      case "nowNs" -> Host.nowNs();
                      case "network" -> this;
                      default -> method.invoke(real, arguments);
                    });
    replay = new Replay(environment, () -> "log", Settings.DEFAULTS, new WorkerHooks() {}, this);
    Random random = new Random(1);
    BitSet wanted = new BitSet();
    for (int i = 0; i < count; i++) {
      int[] symbols = random.ints(41, 0, SYMBOLS).toArray();
      symbols[0] = random.nextInt(10);
      Arrays.stream(symbols).forEach(wanted::set);
      String name = "dev.twinlane.examples." + KINDS[i % KINDS.length];
      Map<String, String> parameters =
          Map.of("orders_per_second", "0", "model_bytes", "" + MODEL_BYTES, "work_rounds", rounds);
      Deployment deployment =
          new Deployment(
              i,
              "s" + i,
              0,
              Site.NORTH,
              1,
              "",
              name,
              parameters,
              symbols,
              MODEL_BYTES + (256 << 10),
              Deployment.Limits.DEFAULTS);
      replay
          .start(
              Replica.start(deployment, 1, code.create(name)),
              new CostMeter(),
              true,
              (task, nowNs) -> {})
          .setEmits(true);
    }
    while (chunks.size() < RUNS) {
      chunks.add(run(random, wanted));
    }
  }

  private static UnsafeBuffer run(Random random, BitSet wanted) {
    UnsafeBuffer chunk = new UnsafeBuffer(new byte[Ticks.at(Records.body(RECORD), RUN_TICKS)]);
    for (int tick = 0; tick < RUN_TICKS; ) {
      // A log-uniform draw is close to Zipf's law with exponent 1.
      int symbol = (int) Math.pow(SYMBOLS, random.nextDouble()) - 1;
      if (wanted.get(symbol)) {
        int at = Ticks.at(Records.body(RECORD), tick);
        long price = 50 * Prices.UNIT + random.nextInt(4) * Prices.CENT;
        chunk.putLong(at, Ticks.firstWord(TickKind.values()[random.nextInt(3)], symbol, price));
        chunk.putLong(at + Long.BYTES, Ticks.secondWord(100, tick * 1000, tick));
        tick++;
      }
    }
    return chunk;
  }

  @Override
  public long poll(long nowNs) {
    streams.forEach(Stream::fill);
    long deadlineNs = replay.poll(nowNs);
    deliveries = replay.deliveries();
    return streams.stream().anyMatch(Stream::hasNews) ? nowNs : deadlineNs;
  }

  @Override
  public void listen(String service, Predicate<String> allowed, LinkHandler handler) {}

  @Override
  public Link connect(String endpoint, String service, LinkHandler handler) {
    streams.add(new Stream(handler));
    return streams.get(streams.size() - 1);
  }

  @Override
  public void afterTurns() {}

  @Override
  public void onArrived(long logTimeNs) {}

  @Override
  public void onTrimmed(List<Integer> strategies, long logStart) {}

  /** A log that opens the market and then holds nothing but ticks. */
  private final class Stream implements Link {
    private final LinkHandler handler;
    private boolean open;
    private int number;
    private long position;
    private long creditBytes;

    Stream(LinkHandler handler) {
      this.handler = handler;
    }

    boolean hasNews() {
      return !open || creditBytes > 0;
    }

    void fill() {
      if (!open) {
        open = true;
        handler.onOpen(this);
      }
      while (creditBytes > 0) {
        if (position < RUN_TICKS) {
          give(new Entry.Rules(Entry.Rules.LATEST, 1), 2);
          give(new Entry.Session(0, 1, true), 3);
          position = RUN_TICKS;
        }
        UnsafeBuffer chunk = chunks.get((int) (position / RUN_TICKS % RUNS));
        Ticks.putHeader(chunk, Records.body(RECORD), position * 1000, position, RUN_TICKS);
        give(chunk, position, Ticks.at(0, RUN_TICKS));
        position += RUN_TICKS;
      }
    }

    private void give(Entry entry, long at) {
      UnsafeBuffer chunk = new UnsafeBuffer(new byte[256]);
      give(chunk, at, Entry.CODEC.encode(entry, chunk, Records.body(RECORD)));
    }

    private void give(UnsafeBuffer chunk, long at, int bodyLength) {
      chunk.putByte(0, (byte) Streaming.CHUNK_TAG);
      chunk.putInt(1, number);
      int length = Records.putHeader(chunk, RECORD, at, bodyLength);
      creditBytes -= length - RECORD;
      handler.onFrame(this, chunk, 0, length);
    }

    @Override
    public void send(DirectBuffer buffer, int offset, int length) {
      Streaming message = Streaming.CODEC.decode(buffer, offset, length);
      if (message instanceof Streaming.Subscribe request) {
        number = request.number();
        position = request.from() / RUN_TICKS * RUN_TICKS;
        creditBytes = request.strategies().length == 0 ? 0 : request.windowBytes();
      } else if (message instanceof Streaming.Credit credit) {
        creditBytes += credit.bytes();
      }
    }

    @Override
    public String peer() {
      return "log";
    }

    @Override
    public void flush() {}

    @Override
    public long backlogBytes() {
      return 0;
    }

    @Override
    public void close() {}
  }

  public static void main(String[] args) throws IOException, InterruptedException {
    StrategyCode code = new StrategyCode(Files.readAllBytes(Path.of(args[0])));
    BlockingQueue<ScalingBenchmark> started = new LinkedBlockingQueue<>();
    for (String name : List.of("lane 0", "lane 1")) {
      Host.start(
          new HostConfig(
              name,
              null,
              null,
              any -> null,
              false,
              System.err::println,
              Throwable::printStackTrace),
          host -> {
            ScalingBenchmark lane =
                new ScalingBenchmark(host, code, Integer.parseInt(args[1]), args[2]);
            started.add(lane);
            return lane;
          });
    }
    List<ScalingBenchmark> lanes = List.of(started.take(), started.take());
    var process = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    Thread.sleep(WARM_MS);
    long cpuNs = -process.getProcessCpuTime();
    long count = -lanes.stream().mapToLong(lane -> lane.deliveries).sum();
    Thread.sleep(MEASURE_MS);
    cpuNs += process.getProcessCpuTime();
    count += lanes.stream().mapToLong(lane -> lane.deliveries).sum();
    System.out.printf(
        "%.2f million deliveries/s on %d cores, at %d ns of processor time each%n",
        count / 1e3 / MEASURE_MS, Runtime.getRuntime().availableProcessors(), cpuNs / count);
  }
}
