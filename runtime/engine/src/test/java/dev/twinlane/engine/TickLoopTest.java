package dev.twinlane.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.Context;
import dev.twinlane.api.LongArray;
import dev.twinlane.api.Prefetch;
import dev.twinlane.api.Setup;
import dev.twinlane.api.Side;
import dev.twinlane.api.Strategy;
import dev.twinlane.api.Tick;
import dev.twinlane.api.TickKind;
import dev.twinlane.state.Lines;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Records;
import dev.twinlane.wire.Ticks;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A worker's way to deliver ticks, which takes runs of them in one loop. */
class TickLoopTest implements Replayer.Listener {
  private static final long ORDERS_AT = 1001;
  private static final long CANCELS_NOTHING_AT = 1002;
  private static final long WRITES_MUCH_AT = 1003;
  private static final long THROWS_AT = 1004;

  private static final class Counter implements Strategy {
    private LongArray state;

    @Override
    public void declare(Setup setup) {
      state = setup.array(4);
    }

    @Override
    public void prefetch(Tick tick, Prefetch prefetch) {
      // Undoing a write checks its line, which would find a flip ahead of the order.
      if (tick.price() != ORDERS_AT) {
        state.set(1, 99);
      }
      prefetch.word(state, tick.price() - 1000);
    }

    @Override
    public void onTick(Context context, Tick tick) {
      long seen = tick.price() + tick.size() + tick.timeNs() + context.lastPrice(tick.symbol());
      state.set(0, state.get(0) * 31 + state.get(1) + seen + context.timeNs());
      if (tick.price() == ORDERS_AT) {
        context.order(Side.BUY, tick.symbol(), 100 + state.get(2), tick.price()).send();
      } else if (tick.price() == CANCELS_NOTHING_AT) {
        context.cancel(1);
      } else if (tick.price() == WRITES_MUCH_AT) {
        IntStream.range(0, 500).forEach(i -> state.add(3, i));
      } else if (tick.price() == THROWS_AT) {
        throw new IllegalStateException("a bug");
      }
    }
  }

  private final TestLog log = new TestLog();
  private final List<String> damageAtIntents = new ArrayList<>();
  private final Replica replica = start();
  private final Backlog backlog = new Backlog(replica, new Backlog.Blocks(), () -> {});
  private final RecordRouter router = new RecordRouter(List.of(backlog));
  private final BacklogReader reader = new BacklogReader(replica, backlog, this);
  private final Prefetcher prefetcher = new Prefetcher();
  private int replayed;

  private static Replica start() {
    return Replica.start(TestLog.deployment(0, Deployment.Limits.DEFAULTS, 7, 8), 1, new Counter());
  }

  TickLoopTest() {
    log.entry(new Entry.Rules(Entry.Rules.LATEST, 1));
    log.entry(new Entry.Session(0, 1, true));
  }

  @Override
  public void onIntent(Replica source, Order order) {
    damageAtIntents.add(source.knownDamage());
    reader.interrupt();
  }

  private void deal() {
    while (replayed < log.records.size()) {
      UnsafeBuffer record = new UnsafeBuffer(log.records.get(replayed));
      replayed += router.deal(record, 0, router.dealt() + 50) ? 1 : 0;
    }
    reader.refill();
  }

  private void replayAll() {
    deal();
    while (reader.size() > 0) {
      reader.replay(37, prefetcher);
    }
  }

  private void ticks(long... prices) {
    log.ticks(IntStream.range(0, prices.length).mapToObj(i -> quote(7, prices[i])).toList());
  }

  private static TestLog.Quote quote(int symbol, long price) {
    return new TestLog.Quote(symbol, price);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void endsLikeOneTickAtATime(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    for (int i = 0; i < 2000; i++) {
      long price = random.nextInt(20) == 0 ? random.nextLong(1, 1000) : random.nextLong(990, 1004);
      TickKind kind = TickKind.values()[random.nextInt(3)];
      log.tick(kind, random.nextInt(6, 10), price, random.nextInt(20));
      if (random.nextInt(200) == 0) {
        log.entry(new Entry.Clock(log.timeNs, 0, 0));
        log.ticks(random.ints(700, 6, 10).mapToObj(symbol -> quote(symbol, 995)).toList());
      }
    }
    ticks(1000, THROWS_AT, 1000, ORDERS_AT);
    Replica twin = start();
    Replayer replayer = new Replayer(List.of(twin), new Replayer.Listener() {});
    log.records.forEach(record -> replayer.apply(new UnsafeBuffer(record), 0));

    replayAll();

    assertThat(damageAtIntents).isNotEmpty().containsOnly("");
    assertThat(reader.deliveries()).isEqualTo(replayer.deliveries());
    assertThat(replica.fault()).contains("a bug").isEqualTo(twin.fault());
    assertThat(replica.hash()).isEqualTo(twin.hash());
    assertThat(replica.faultTrace()).isEqualTo(twin.faultTrace());
  }

  @Test
  void anInterruptionEndsARun() {
    ticks(1000, 1000, ORDERS_AT, 1000, 1000);
    deal();

    reader.replay(Integer.MAX_VALUE, prefetcher);

    assertThat(reader.size()).isEqualTo(2);
  }

  @Test
  void aTickThatRepeatsAPositionIsSkipped() {
    ticks(1000, 1000, 1000, 1000);
    UnsafeBuffer run = new UnsafeBuffer(log.records.get(log.records.size() - 1));
    int second = Ticks.at(Records.body(0), 2) + Long.BYTES;
    run.putLong(second, Ticks.withIndex(run.getLong(second), 0));

    replayAll();

    assertThat(reader.deliveries()).isEqualTo(3);
  }

  @Test
  void aReplicaThatAChangeHasStoppedGetsNoTicks() {
    ticks(1000, 1000);
    log.entry(new Entry.Change(Entry.Change.Action.REVISE, replica.deployment(), 1, ""));
    ticks(1000, 1000);

    replayAll();

    assertThat(reader.deliveries()).isEqualTo(2);
  }

  /** Flips a bit of a word that the strategy reads only for an order, once reads go unchecked. */
  private void flipWhileChecksAreOwed() {
    Lines lines = replica.memory().retain();
    ticks(1000, 1000, 1000);
    replayAll();
    long offset = Ledger.headBytes(replica.deployment()) + 2 * Long.BYTES;
    lines.put(offset, lines.get(offset) ^ 1024);
    lines.release();
  }

  @Test
  void aFlipIsKnownBeforeTheOrderThatItTouchedIsAnnounced() {
    flipWhileChecksAreOwed();
    ticks(ORDERS_AT);

    replayAll();

    assertThat(damageAtIntents).singleElement().asString().contains("flipped");
    assertThat(replica.outbox().next(0, new Order())).isFalse();
  }

  @Test
  void aFlipIsKnownToWhoeverReadsGaugesOrNotes() {
    flipWhileChecksAreOwed();

    assertThat(replica.knownDamage()).isEmpty();
    assertThat(replica.damage()).contains("flipped");
  }

  @Test
  void aFlipIsKnownBeforeASnapshotOrAHash() {
    flipWhileChecksAreOwed();

    assertThat(replica.memory().damage()).contains("flipped");
  }
}
