package dev.twinlane.engine;

import dev.twinlane.api.Prices;
import dev.twinlane.api.TickKind;
import dev.twinlane.engine.artifact.Artifacts;
import dev.twinlane.engine.sandbox.BudgetExceeded;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Records;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.Ticks;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Trades a throwaway replica on a made-up market, so that the strategy's class and the engine are
 * compiled before the first real tick. Interpreted, they are too slow for a market's open.
 */
public final class Warmup {
  /** A second replica of a larger strategy would take too much memory and time. */
  public static final long MAX_STATE_BYTES = 256 << 20;

  private static final int RUNS = 20_000;
  private static final int RUNS_A_FAULT = 500;
  private static final int RUN_TICKS = 16;
  private static final long RUN_NS = 100_000_000;
  private static final TickKind[] KINDS = TickKind.values();

  private final Artifacts artifacts;
  private final UnsafeBuffer record =
      new UnsafeBuffer(new byte[Records.body(0) + Ticks.at(0, RUN_TICKS) + Report.BYTES]);
  private final SplittableRandom random = new SplittableRandom(0);
  private final Report report = new Report();
  private Replica replica;
  private final Backlog.Blocks blocks = new Backlog.Blocks();
  private final Prefetcher prefetcher = new Prefetcher();
  private RecordRouter router;
  private BacklogReader reader;
  private long earlierDeliveries;
  private long position = 1;
  private long timeNs = RUN_NS;

  private Warmup(Replica replica, Artifacts artifacts) {
    this.artifacts = artifacts;
    this.replica = replica;
    connect();
  }

  /** The entries take the way that they take in a worker. */
  private void connect() {
    replica.runner().setRunsTwice(true);
    Backlog backlog = new Backlog(replica, blocks, () -> {});
    router = new RecordRouter(List.of(backlog));
    reader = new BacklogReader(replica, backlog, new Replayer.Listener() {});
  }

  private void replay(UnsafeBuffer one) {
    router.deal(one, 0, Long.MAX_VALUE);
    reader.refill();
    reader.replay(Integer.MAX_VALUE, prefetcher);
    reader.recycle();
  }

  /** Returns how many ticks the code got. They stop {@code limitNs} after it has started. */
  public static long run(
      Deployment deployment, Artifacts artifacts, long limitNs, LongSupplier clockNs) {
    Replica replica = Replica.start(deployment, 0, artifacts.code().get(), artifacts.data());
    try {
      long untilNs = clockNs.getAsLong() + limitNs;
      return new Warmup(replica, artifacts)
          .trade(deployment.symbols(), () -> clockNs.getAsLong() < untilNs);
    } finally {
      replica.memory().free();
    }
  }

  private long trade(int[] symbols, BooleanSupplier hasTime) {
    apply(new Entry.Rules(Entry.Rules.LATEST, timeNs));
    apply(new Entry.Session(0, timeNs, true));
    for (int run = 0; run < RUNS && symbols.length > 0 && hasTime.getAsBoolean(); run++) {
      timeNs += RUN_NS;
      applyTicks(symbols);
      apply(new Entry.Clock(timeNs, 0, 0));
      answerOrders();
      if (run % RUNS_A_FAULT == 0 && replica.fault().isEmpty()) {
        faultAndResume(symbols);
      }
    }
    return earlierDeliveries + reader.deliveries();
  }

  /** A real fault or change must not be the first: all of a thread's strategies would wait. */
  private void faultAndResume(int[] symbols) {
    replica.runner().fault("onTick", new BudgetExceeded("no time"));
    applyTicks(symbols);
    apply(new Entry.Clock(timeNs, 0, 0));
    byte[] change =
        Entry.CODEC.toBytes(
            new Entry.Change(Entry.Change.Action.RESUME, replica.deployment(), 1, ""));
    UnsafeBuffer large = new UnsafeBuffer(new byte[Records.body(change.length)]);
    large.putBytes(Records.body(0), change);
    Records.putHeader(large, 0, position++, change.length);
    replay(large);
    applyTicks(symbols);
    earlierDeliveries += reader.deliveries();
    replica = replica.revise(artifacts);
    connect();
  }

  private void applyTicks(int[] symbols) {
    int run = Records.body(0);
    Ticks.putHeader(record, run, timeNs, 0, RUN_TICKS);
    for (int i = 0; i < RUN_TICKS; i++) {
      int symbol = symbols[random.nextInt(symbols.length)];
      long price = (10_000 + random.nextInt(8)) * Prices.CENT;
      TickKind kind = KINDS[random.nextInt(KINDS.length)];
      record.putLong(Ticks.at(run, i), Ticks.firstWord(kind, symbol, price));
      record.putLong(Ticks.at(run, i) + Long.BYTES, Ticks.secondWord(100, i, i));
    }
    applyBody(Ticks.at(0, RUN_TICKS), RUN_TICKS);
  }

  /** Accepts what waits in the outbox, and fills half of the new orders. */
  private void answerOrders() {
    Order order = report.order;
    for (int left = replica.outbox().size(); left > 0 && replica.outbox().next(0, order); left--) {
      applyReport(Report.Type.ACCEPTED, order.kind == Order.Kind.CANCEL ? 0 : order.quantity, 0);
      if (order.kind == Order.Kind.NEW && random.nextBoolean()) {
        applyReport(Report.Type.FILL, 0, order.quantity);
      }
    }
  }

  private void applyReport(Report.Type type, long leavesQuantity, long fillQuantity) {
    report.type = type;
    report.timeNs = timeNs;
    report.leavesQuantity = leavesQuantity;
    report.fillQuantity = fillQuantity;
    report.fillPrice = report.order.price;
    report.write(record, Records.body(0));
    applyBody(Report.BYTES, 1);
  }

  private void apply(Entry entry) {
    applyBody(Entry.CODEC.encode(entry, record, Records.body(0)), 1);
  }

  private void applyBody(int length, int positions) {
    Records.putHeader(record, 0, position, length);
    position += positions;
    replay(record);
  }
}
