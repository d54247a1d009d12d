package dev.twinlane.examples;

import dev.twinlane.api.Prices;
import dev.twinlane.api.Side;
import dev.twinlane.api.TickKind;
import dev.twinlane.engine.Replayer;
import dev.twinlane.engine.Replica;
import dev.twinlane.engine.sandbox.StrategyCode;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Records;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.Ticks;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * One example strategy, loaded from a jar, trading against a random walk. Orders are answered 4 ms
 * later, and fill when the price reaches them.
 */
final class ToyMarket implements Replayer.Listener {
  static final long SECOND_NS = 1_000_000_000;
  static final StrategyCode CODE = new StrategyCode(examplesJar());

  private static final long CLOCK_NS = 5_000_000;
  private static final long ANSWER_NS = 4_000_000;

  private static final class Resting {
    final Order root = new Order();
    long price;
    long leaves;
  }

  final List<Order> saved = new ArrayList<>();
  final Replica replica;
  double rejectRatio = 0.001;
  double unsentRatio;
  double unsolicitedRatio;
  boolean bidsOnly;
  int driftCents;
  int mostOpenOrders;
  long largestPosition;

  private final Random random = new Random(7);
  private final UnsafeBuffer buffer = new UnsafeBuffer(new byte[256]);
  private final Replayer replayer;
  private final Map<Long, Resting> book = new TreeMap<>();
  private final long[] bids;
  private final long[] positions;
  private final Report report = new Report();
  private final Order next = new Order();
  private long nowNs = 1_700_000_000 * SECOND_NS;
  private long nextClockNs = nowNs;
  private long position = 1;

  ToyMarket(String kind, int symbols, String ordersPerSecond, Deployment.Limits limits) {
    replica = start(0, kind, IntStream.range(0, symbols).toArray(), ordersPerSecond, 4096, limits);
    replayer = new Replayer(List.of(replica), this);
    bids = new long[symbols];
    positions = new long[symbols];
    Arrays.setAll(bids, symbol -> (50 + symbol) * Prices.UNIT);
    session(true);
  }

  ToyMarket(String kind, int symbols, String ordersPerSecond) {
    this(kind, symbols, ordersPerSecond, Deployment.Limits.DEFAULTS);
  }

  static Replica start(
      int strategy,
      String kind,
      int[] symbols,
      String rate,
      long modelBytes,
      Deployment.Limits limits) {
    String name = "dev.twinlane.examples." + kind;
    Map<String, String> parameters =
        Map.of("orders_per_second", rate, "model_bytes", "" + modelBytes, "seed", "" + strategy);
    Deployment deployment =
        new Deployment(
            strategy,
            kind,
            0,
            Site.NORTH,
            1,
            "",
            name,
            parameters,
            symbols,
            modelBytes + (256 << 10),
            limits);
    return Replica.start(deployment, 1, CODE.create(name));
  }

  @Override
  public void onIntent(Replica source, Order order) {
    Order copy = new Order();
    copy.copyFrom(order);
    saved.add(copy);
  }

  void session(boolean open) {
    log(new Entry.Rules(Entry.Rules.LATEST, nowNs));
    log(new Entry.Session(0, nowNs, open));
  }

  /** Runs with ticks at random times, busier in the lower symbols. */
  ToyMarket run(double seconds, double ticksPerSecond) {
    long endNs = nowNs + (long) (seconds * SECOND_NS);
    long tickNs = nowNs;
    while (nowNs < endNs) {
      tickNs += (long) (random.nextExponential() / ticksPerSecond * SECOND_NS);
      while (nextClockNs <= Math.min(tickNs, endNs)) {
        nowNs = nextClockNs;
        nextClockNs += CLOCK_NS;
        answer();
        log(new Entry.Clock(nowNs, 0, 0));
      }
      nowNs = Math.min(tickNs, endNs);
      tick(random.nextInt(1 + random.nextInt(bids.length)));
    }
    return this;
  }

  long count(Predicate<Order> which) {
    return saved.stream().filter(which).count();
  }

  long[] exchangePositions() {
    return positions.clone();
  }

  private void tick(int symbol) {
    bids[symbol] =
        Math.max(Prices.UNIT, bids[symbol] + (random.nextInt(3) - 1 + driftCents) * Prices.CENT);
    TickKind kind = bidsOnly ? TickKind.BID : TickKind.values()[random.nextInt(3)];
    long price = bids[symbol] + (kind == TickKind.ASK ? Prices.CENT : 0);
    int run = Records.body(0);
    Ticks.putHeader(buffer, run, nowNs, 0, 1);
    buffer.putLong(Ticks.at(run, 0), Ticks.firstWord(kind, symbol, price));
    buffer.putLong(Ticks.at(run, 0) + 8, Ticks.secondWord(100, 0, 0));
    apply(Ticks.HEADER_BYTES + Ticks.TICK_BYTES);
  }

  private void answer() {
    mostOpenOrders = Math.max(mostOpenOrders, replica.openOrderCount());
    while (replica.outbox().next(0, next) && next.causeTimeNs + ANSWER_NS <= nowNs) {
      if (next.maxAgeNs != Order.NEVER_EXPIRES && random.nextDouble() < unsentRatio) {
        report(Report.Type.CANCELLED_UNSENT, next);
      } else {
        boolean known = next.kind == Order.Kind.NEW || book.containsKey(next.rootId);
        boolean accepted = known && random.nextDouble() >= rejectRatio;
        if (accepted) {
          accept(next);
        }
        report(accepted ? Report.Type.ACCEPTED : Report.Type.REJECTED, next);
      }
    }
    book.values().removeIf(this::match);
  }

  private void accept(Order order) {
    Resting resting = book.computeIfAbsent(order.rootId, id -> new Resting());
    resting.price = order.price;
    resting.leaves = order.quantity;
    report.leavesQuantity = order.kind == Order.Kind.CANCEL ? 0 : order.quantity;
    if (order.kind == Order.Kind.NEW) {
      resting.root.copyFrom(order);
    } else if (order.kind == Order.Kind.CANCEL) {
      book.remove(order.rootId);
    }
  }

  /** Returns whether the order is done. */
  private boolean match(Resting order) {
    int symbol = order.root.symbol;
    if (unsolicitedRatio > 0 && random.nextDouble() < unsolicitedRatio) {
      report(Report.Type.CANCELLED, order.root);
      return true;
    }
    boolean buying = order.root.side == Side.BUY;
    if (buying ? !bidsOnly && order.price > bids[symbol] : order.price <= bids[symbol]) {
      report.fillQuantity = random.nextInt(4) == 0 ? (order.leaves + 1) / 2 : order.leaves;
      report.fillPrice = order.price;
      order.leaves -= report.fillQuantity;
      report.leavesQuantity = order.leaves;
      positions[symbol] += order.root.side.sign() * report.fillQuantity;
      largestPosition = Math.max(largestPosition, Math.abs(positions[symbol]));
      report(Report.Type.FILL, order.root);
    }
    return order.leaves == 0;
  }

  private void report(Report.Type type, Order order) {
    report.type = type;
    report.timeNs = nowNs;
    report.order.copyFrom(order);
    report.write(buffer, Records.body(0));
    apply(Report.BYTES);
  }

  private void log(Entry entry) {
    apply(Entry.CODEC.encode(entry, buffer, Records.body(0)));
  }

  private void apply(int bodyLength) {
    Records.putHeader(buffer, 0, ++position, bodyLength);
    replayer.apply(buffer, 0);
  }

  private static byte[] examplesJar() {
    Path classes = Path.of("target", "classes");
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (JarOutputStream jar = new JarOutputStream(bytes);
        Stream<Path> files = Files.walk(classes)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        jar.putNextEntry(new JarEntry(classes.relativize(file).toString()));
        Files.copy(file, jar);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }
}
