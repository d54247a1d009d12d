package dev.twinlane.bench;

import dev.twinlane.api.Prices;
import dev.twinlane.api.TickKind;
import dev.twinlane.engine.Replica;
import dev.twinlane.engine.artifact.Artifacts;
import dev.twinlane.engine.sandbox.StrategyCode;
import dev.twinlane.host.Host;
import dev.twinlane.io.*;
import dev.twinlane.node.WorkerHooks;
import dev.twinlane.node.link.Streaming;
import dev.twinlane.node.worker.replay.*;
import dev.twinlane.wire.*;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.*;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** An experiment: two lanes of the reference mix, with orders, on the real replay with no pool. */
final class LaneBenchmark implements Environment, JobPool, Network, Replay.Owner, WorkerHooks {
  record Group(String kind, int count, int symbols, int hot, int kb) {}

  static final boolean CROWD = Boolean.getBoolean("crowd");
  static final List<Group> MIX =
      CROWD
          ? List.of(new Group("MarketMaker", 200, 12, 0, 1000), new Group("Momentum", 200, 12, 0, 1000), new Group("PairsHedger", 100, 12, 0, 1000))
          : List.of(
              new Group("MarketMaker", 20, 40, 1, 8000), new Group("Momentum", 17, 40, 0, 8000),
              new Group("PairsHedger", 8, 40, 1, 8000), new Group("Twap", 2, 10, 0, 8000),
              new Group("Momentum", 3, 100, 0, 64000));
  static final int SYMBOLS = CROWD ? 16000 : 8000;
  static final int FRAME_NS = Integer.getInteger("frame", 400) * 1000;
  static final int FEED_TICKS = FRAME_NS / (CROWD ? 250 : 500);
  static final int FRAMES = 40_000_000 / FRAME_NS;
  static final int AT = Streaming.CHUNK_HEADER_BYTES;

  final ArrayDeque<Job> jobs = new ArrayDeque<>();
  final List<Stream> streams = new ArrayList<>();
  final List<Replica> replicas = new ArrayList<>();
  final Replay replay = new Replay(this, () -> "log", Settings.DEFAULTS, this, this);
  final UnsafeBuffer chunk = new UnsafeBuffer(new byte[1 << 18]);
  final UnsafeBuffer reports = new UnsafeBuffer(new byte[1 << 18]);
  final UnsafeBuffer[] runs = new UnsafeBuffer[997];
  final Report report = new Report();
  final Random random = new Random(1);
  int reportBytes;
  int length;
  int frames;
  long position = 2;
  long timeNs = 1_700_000_000_000_000_000L;

  void load(StrategyCode code, Group group, BitSet wanted, int nth) {
    int i = replicas.size();
    int[] symbols = random.ints(10, SYMBOLS).distinct().limit(group.symbols + group.hot).toArray();
    if (group.hot > 0) {
      symbols[0] = nth % 10;
    }
    Arrays.sort(symbols);
    Arrays.stream(symbols).forEach(wanted::set);
    String name = "dev.twinlane.examples." + group.kind;
    Map<String, String> parameters = Map.of("orders_per_second", "7.5", "model_bytes", "" + group.kb * 1000L, "seed", "" + i);
    Deployment deployment = new Deployment(i, "s" + i, 0, Site.NORTH, 1, "", name, parameters, symbols, group.kb * 1000L + (64 << 10), Deployment.Limits.DEFAULTS);
    if (nth == 0) {
      warm(deployment, new Artifacts(() -> code.create(name), Map.of()));
    }
    replicas.add(Replica.start(deployment, 1, code.create(name)));
    replicas.get(i).runner().setRunsTwice(true);
    ReplayTask task = replay.start(replicas.get(i), new CostMeter(), false, (any, nowNs) -> replicas.get(i).damage());
    task.setEmits(true);
    task.setSends(true);
  }

  void prepare(BitSet wanted) {
    double[] sums = new double[SYMBOLS];
    for (int i = 0; i < SYMBOLS; i++) {
      sums[i] = (i == 0 ? 0 : sums[i - 1]) + Math.pow(i + 1, CROWD ? -0.9 : -1);
    }
    for (int r = 0; r < runs.length; r++) {
      int n = 0;
      for (int t = 0; t < FEED_TICKS; t++) {
        int symbol = -Arrays.binarySearch(sums, random.nextDouble() * sums[SYMBOLS - 1]) - 1;
        if (wanted.get(symbol)) {
          long price = 50 * Prices.UNIT + (random.nextInt(4) == 0 ? Prices.CENT : 0);
          chunk.putLong(16 * n, Ticks.firstWord(TickKind.values()[random.nextInt(3)], symbol, price));
          chunk.putLong(16 * n + 8, Ticks.secondWord(100, t * (FRAME_NS / FEED_TICKS), n++));
        }
      }
      runs[r] = new UnsafeBuffer(Arrays.copyOf(chunk.byteArray(), 16 * n));
    }
    for (long end = System.nanoTime() + 300_000_000; System.nanoTime() < end; ) {
      replay.poll(nowNs());
      for (Stream stream : List.copyOf(streams)) {
        if (!stream.open) {
          stream.open = true;
          stream.handler.onOpen(stream);
        }
      }
    }
  }

  void add(int bodyLength, int positions) {
    length = Records.putHeader(chunk, length, position, bodyLength);
    position += positions;
  }

  void add(Entry entry) {
    add(Entry.CODEC.encode(entry, chunk, Records.body(length)), 1);
  }

  void frame() {
    length = AT;
    if (frames++ == 0) {
      add(new Entry.Rules(Entry.Rules.LATEST, timeNs));
      add(new Entry.Session(0, timeNs, true));
    }
    for (int at = 0; at < reportBytes; at += Report.BYTES) {
      chunk.putBytes(Records.body(length), reports, at, Report.BYTES);
      add(Report.BYTES, 1);
    }
    reportBytes = 0;
    UnsafeBuffer run = runs[frames % runs.length];
    int count = run.capacity() / 16;
    Ticks.putHeader(chunk, Records.body(length), timeNs, position, count);
    chunk.putBytes(Ticks.at(Records.body(length), 0), run, 0, run.capacity());
    add(Ticks.at(0, count), count);
    timeNs += FRAME_NS;
    if (frames % (5_000_000 / FRAME_NS) == 0) {
      add(new Entry.Clock(timeNs, 0, 0));
    }
    chunk.putByte(0, (byte) Streaming.CHUNK_TAG);
    for (int i = 0; i < streams.size(); i++) {
      Stream stream = streams.get(i);
      if (stream.wants) {
        chunk.putInt(1, stream.number);
        stream.handler.onFrame(stream, chunk, 0, length);
      }
    }
    for (long nowNs = nowNs(); replay.poll(nowNs) <= nowNs; ) {
      nowNs = nowNs();
    }
  }

  double pass() {
    long count = replay.deliveries();
    long startNs = cpuNs();
    for (int i = 0; i < FRAMES; i++) {
      frame();
    }
    return (double) (cpuNs() - startNs) / (replay.deliveries() - count);
  }

  public static void main(String[] args) throws Exception {
    var pages = Class.forName("dev.twinlane.server.KernelPages").getDeclaredConstructor();
    pages.setAccessible(true);
    dev.twinlane.state.PageSupply.install((dev.twinlane.state.PageSupply) pages.newInstance());
    dev.twinlane.state.Rehearsal.require();
    StrategyCode code = new StrategyCode(Files.readAllBytes(Path.of(args[0])));
    List<LaneBenchmark> lanes = List.of(new LaneBenchmark(), new LaneBenchmark());
    BitSet wanted = new BitSet();
    for (Group group : MIX) {
      for (int i = 0; i < group.count; i++) {
        for (LaneBenchmark lane : lanes) {
          lane.load(code, group, wanted, i);
        }
      }
    }
    List<Double> all = Collections.synchronizedList(new ArrayList<>());
    long[] hash = {0};
    long fromMs = Math.max(Long.parseLong(args[1]) * 1000, System.currentTimeMillis() + 4000);
    List<Thread> threads = lanes.stream().map(lane -> new Thread(() -> {
      lane.prepare(wanted);
      for (int i = 0; System.currentTimeMillis() < fromMs + 6000; i++) {
        double ns = lane.pass();
        if (i == 9) {
          hash[0] += lane.replicas.stream().mapToLong(Replica::hash).sum();
        }
        if (System.currentTimeMillis() > fromMs) {
          all.add(ns);
        }
      }
    }, "lane")).toList();
    threads.forEach(Thread::start);
    for (Thread thread : threads) {
      thread.join();
    }
    Collections.sort(all);
    LaneBenchmark one = lanes.get(0);
    System.out.printf("%.1f %.1f ns, %d a frame, hash %x, faults %d, open %d%n", all.get(all.size() / 2), all.get(all.size() / 20),
        one.replay.deliveries() / one.frames, hash[0], one.replicas.stream().filter(r -> !r.fault().isEmpty()).count(), one.replicas.get(0).openOrderCount());
  }

  @Override public void onIntent(Replica replica, Order order) {
    report.order.copyFrom(order);
    answer(Report.Type.ACCEPTED, order.kind == Order.Kind.CANCEL ? 0 : order.quantity, 0);
    if (order.kind == Order.Kind.NEW && random.nextInt(4) > 0) {
      answer(Report.Type.FILL, 0, order.quantity);
    }
  }

  void answer(Report.Type type, long leaves, long filled) {
    report.type = type;
    report.timeNs = timeNs;
    report.leavesQuantity = leaves;
    report.fillQuantity = filled;
    report.fillPrice = report.order.price;
    report.write(reports, reportBytes);
    reportBytes += Report.BYTES;
  }

  final class Stream implements Link {
    final LinkHandler handler;
    boolean open;
    boolean wants;
    int number;
    Stream(LinkHandler handler) { this.handler = handler; }
    @Override public void send(DirectBuffer buffer, int offset, int length) {
      if (Streaming.CODEC.decode(buffer, offset, length) instanceof Streaming.Subscribe request) {
        number = request.number();
        wants = request.strategies().length > 0;
      }
    }
    @Override public String peer() { return "log"; }
    @Override public void flush() {}
    @Override public long backlogBytes() { return 0; }
    @Override public void close() {}
  }

  @Override public long nowNs() { return Host.nowNs(); }
  @Override public long wallClockNs() { return 0; }
  @Override public Network network() { return this; }
  @Override public ByteStream openStream(ByteStream.Target target, ByteStream.Handler handler) { return null; }
  @Override public Datagrams openDatagrams(Datagrams.Place at, String name, Datagrams.Handler handler) throws IOException { return null; }
  @Override public Disk disk() { return null; }
  @Override public Disk archive() { return null; }
  @Override public Disk scratch() { return null; }
  @Override public String machine() { return ""; }
  @Override public Background background(String name) { return null; }
  @Override public Runnable waker() { return null; }
  @Override public JobPool jobPool() { return this; }
  @Override public RandomGenerator random() { return new Random(); }
  @Override public void note(String message) {}
  @Override public void alarm(About about, String message) { System.err.println(message); }
  @Override public void submit(Job job, Priority priority) { jobs.add(job); }
  @Override public void offer(Job job, Priority priority) { jobs.add(job); }
  @Override public void recruit(Priority priority) {}
  @Override public Job takeBack() { return jobs.poll(); }
  @Override public void collect() {}
  @Override public void listen(String service, Predicate<String> allowed, LinkHandler handler) {}
  @Override public Link connect(String endpoint, String service, LinkHandler handler) {
    streams.add(new Stream(handler));
    return streams.get(streams.size() - 1);
  }
  @Override public void afterTurns() {}
  @Override public void onArrived(long logTimeNs) {}
  @Override public void onTrimmed(List<Integer> strategies, long logStart) {}
}
