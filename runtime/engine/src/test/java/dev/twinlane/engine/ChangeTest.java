package dev.twinlane.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.api.Cell;
import dev.twinlane.api.Context;
import dev.twinlane.api.DataSet;
import dev.twinlane.api.DoubleCell;
import dev.twinlane.api.LongMap;
import dev.twinlane.api.OldState;
import dev.twinlane.api.Ring;
import dev.twinlane.api.Setup;
import dev.twinlane.api.Strategy;
import dev.twinlane.api.Table;
import dev.twinlane.api.Tick;
import dev.twinlane.engine.artifact.Artifacts;
import dev.twinlane.engine.artifact.LoadedData;
import dev.twinlane.state.Memory;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Draft;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Entry.Change.Action;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.Sequences;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;

class ChangeTest implements Replayer.Listener {
  private enum Before {
    LAST,
    COUNT
  }

  private enum After {
    COUNT,
    HIGH
  }

  private final TestLog log = new TestLog();
  private final List<Order> intents = new ArrayList<>();
  private final List<String> heard = new ArrayList<>();
  private Deployment deployment = TestLog.deployment(0, Deployment.Limits.DEFAULTS, 70, 20);
  private Supplier<Strategy> code = First::new;
  private Map<String, DataSet> data = Map.of();
  private Replica replica = Replica.start(deployment, 1, new First());
  private Replayer replayer = new Replayer(List.of(replica), this);

  /** Buys at every tick, and throws at the price that the parameter {@code bug} names. */
  private class First implements Strategy {
    Cell ticks;
    Table<Before> table;
    LongMap map;
    Ring ring;

    @Override
    public void declare(Setup setup) {
      ticks = setup.cell("ticks");
      table = setup.table("table", Before.class, setup.symbolCount());
      map = setup.map("map", (int) setup.parameters().whole("keys", 4));
      ring = setup.ring("ring", 3);
    }

    @Override
    public void onReconfigure(Context context) {
      ticks.add(100 / context.parameters().whole("divisor", 1));
    }

    @Override
    public void onOpen(Context context) {
      heard.add("open");
    }

    @Override
    public void onTick(Context context, Tick tick) {
      ticks.add(1);
      table.add(tick.symbol(), Before.COUNT, 1);
      map.put(tick.price(), tick.symbol());
      ring.add(tick.price());
      context.setTimer(3, 5_000);
      heard.add(context.buy(tick.symbol(), 10, tick.price()).denial().name());
      if (tick.price() == context.parameters().whole("bug", -1)) {
        throw new IllegalStateException("bug");
      }
    }

    @Override
    public void onTimer(Context context, int timer) {
      throw new IllegalStateException("timer");
    }
  }

  /** The first's layout. It adds to its count from the old one, or else by itself. */
  private class Alike extends First {
    private final boolean reads;

    Alike(boolean reads) {
      this.reads = reads;
    }

    @Override
    public void onUpgrade(Context context, OldState old) {
      long before = ticks.get();
      ticks.set(10);
      ticks.add(reads ? old.cell("ticks").get() : before);
    }
  }

  private class Second implements Strategy {
    DoubleCell half;

    @Override
    public void declare(Setup setup) {
      setup.ring("ring", 2);
      setup.map("map", 9);
      setup.table("table", After.class, setup.symbolCount());
      half = setup.doubleCell("ticks");
    }

    @Override
    public void onUpgrade(Context context, OldState old) {
      half.set((double) old.cell("ticks").get() / 2 + (double) old.field("table", 1, "COUNT"));
      if (context.parameters().has("vandal")) {
        old.cell("ticks").set(0);
      }
    }

    @Override
    public void onOpen(Context context) {
      heard.add("second open");
    }

    @Override
    public void onClose(Context context) {
      heard.add("second close");
    }

    @Override
    public void onTimer(Context context, int timer) {
      heard.add("second timer " + timer);
    }
  }

  @Override
  public void onIntent(Replica source, Order order) {
    intents.add(Rig.copy(order));
  }

  private void tick(int symbol, long price) {
    replayer.apply(log.ticks(List.of(new TestLog.Quote(symbol, price))), 0);
  }

  private void apply(Entry entry) {
    replayer.apply(log.entry(entry), 0);
  }

  private void change(Action action, Consumer<Draft> edit) {
    deployment = deployment.with(edit);
    apply(new Entry.Change(action, deployment, 1, "kim"));
    if (replica.stoppedBy().isPresent()) {
      replica = replica.revise(new Artifacts(code, data));
      replayer = new Replayer(List.of(replica), this);
    }
    assertThat(replica.position()).isEqualTo(log.position);
  }

  private void set(String key, String value) {
    change(Action.REVISE, draft -> draft.parameters.put(key, value));
  }

  private void upgrade() {
    code = Second::new;
    change(Action.REVISE, draft -> draft.className = "Second");
  }

  private List<String> dump() {
    List<String> lines = new ArrayList<>();
    for (NamedState piece : replica.state()) {
      piece.forEach((place, value) -> lines.add(piece.name() + place + "=" + value));
    }
    return lines;
  }

  @Test
  void aReplicaStopsJustShortOfAChangeHoweverFarItsReplayerGoes() {
    tick(70, 11);
    long hash = replica.hash();
    apply(new Entry.Change(Action.REVISE, deployment, 1, "kim"));
    tick(70, 12);
    replayer = new Replayer(List.of(replica), this);
    apply(new Entry.Clock(9_000, 0, 0));

    assertThat(replica.position()).isEqualTo(2);
    assertThat(replica.hash()).isEqualTo(hash);
  }

  /** Both twins wait for a change, and its work grows with the objects that it makes. */
  @Test
  void aFurtherSymbolBesideFortyThousandCostsFewBytesForEach() {
    int symbols = 40_000;
    deployment =
        deployment.with(
            draft -> {
              draft.stateBytes = 4 << 20;
              IntStream.range(100, 100 + symbols).forEach(draft::subscribe);
              draft.describeSymbols(symbol -> Optional.of(Instrument.numbered(symbol)));
            });
    replica = Replica.start(deployment, 1, new First());
    Deployment next = deployment.with(draft -> draft.subscribe(99));
    Trials.practiseChange(next);
    var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();

    long before = threads.getCurrentThreadAllocatedBytes();
    Replica.Rehearsal tried = replica.rehearse(Action.REVISE, next, new Artifacts(code, data));
    long bytes = threads.getCurrentThreadAllocatedBytes() - before;

    assertThat(tried.problem()).isEmpty();
    assertThat(bytes / symbols).isLessThan(1000);
  }

  @Test
  void newParametersCopyNothingAndASnapshotNamesThem() {
    tick(70, 11);
    Memory memory = replica.memory();
    set("divisor", "4");

    assertThat(replica.memory()).isSameAs(memory);
    assertThat(dump()).contains("ticks=26");
    assertThat(DeploymentRecord.read(memory).parameters()).containsEntry("divisor", "4");
    assertThat(TestLog.resumeCopy(replica, new First()).hash()).isEqualTo(replica.hash());
  }

  @Test
  void anUpgradeCopiesOnlyIfItReadsTheOldStateAndGivesTheSameHashEitherWay() {
    tick(70, 11);
    Replica twin = TestLog.resumeCopy(replica, new First());
    Memory memory = replica.memory();
    Memory twins = twin.memory();
    Deployment next = deployment.with(draft -> draft.className = "Alike");
    DirectBuffer change = log.entry(new Entry.Change(Action.REVISE, next, 1, "kim"));
    replayer.apply(change, 0);
    new Replayer(List.of(twin), this).apply(change, 0);

    replica = replica.revise(new Artifacts(() -> new Alike(false), data));
    twin = twin.revise(new Artifacts(() -> new Alike(true), data));

    assertThat(replica.memory()).isSameAs(memory);
    assertThat(twin.memory()).isNotSameAs(twins);
    assertThat(dump()).contains("ticks=11");
    assertThat(twin.hash()).isEqualTo(replica.hash());
  }

  @Test
  void anUpgradeKeepsStateByNameAndOrdersAndTimers() {
    tick(70, 11);
    tick(20, 12);
    tick(20, 13);
    upgrade();
    apply(new Entry.Clock(9_000, 0, 0));

    assertThat(dump())
        .containsExactlyInAnyOrder(
            "ring[0]=12",
            "ring[1]=13",
            "map[11]=0",
            "map[12]=1",
            "map[13]=1",
            "table[0].COUNT=1",
            "table[0].HIGH=0",
            "table[1].COUNT=2",
            "table[1].HIGH=0",
            "ticks=3.5");
    assertThat(List.of(replica.openOrderCount(), replica.outbox().size())).containsOnly(3);
    assertThat(heard).endsWith("second timer 3");
  }

  @Test
  void aRehearsalLeavesNoTraceAndSaysWhatWouldHappen() {
    tick(70, 11);
    long hash = replica.hash();
    Replica.Rehearsal upgrade =
        replica.rehearse(
            Entry.Change.Action.REVISE,
            deployment.with(draft -> draft.className = "Second"),
            new Artifacts(Second::new, data));
    Replica.Rehearsal good =
        replica.rehearse(
            Entry.Change.Action.REVISE,
            deployment.with(draft -> draft.parameters.put("divisor", "2")),
            new Artifacts(code, data));
    Replica.Rehearsal bad =
        replica.rehearse(
            Entry.Change.Action.REVISE,
            deployment.with(draft -> draft.parameters.put("divisor", "0")),
            new Artifacts(code, data));

    assertThat(upgrade)
        .isEqualTo(
            new Replica.Rehearsal(
                "",
                "state kept [ring, map, table], new [ticks], dropped [ticks]",
                List.of(),
                true,
                List.of()));
    assertThat(good.problem()).isEmpty();
    assertThat(bad.problem()).isEqualTo("onReconfigure threw java.lang.ArithmeticException");
    assertThat(replica.hash()).isEqualTo(hash);
  }

  @Test
  void aChangeThatFailsFaultsTheStrategyAndKeepsItsStateForTheNext() {
    tick(70, 11);
    tick(70, 12);
    List<String> before = dump();
    set("keys", "1");
    assertThat(replica.fault()).contains("the map map has 2 keys, more than its new capacity");
    deployment = deployment.with(draft -> draft.parameters.put("vandal", "yes"));
    upgrade();
    assertThat(replica.fault()).startsWith("onUpgrade at position 5").endsWith("cannot be written");
    assertThat(dump()).isEqualTo(before);

    replica = TestLog.resumeCopy(replica, new First());
    replayer = new Replayer(List.of(replica), this);
    change(Action.REVISE, draft -> draft.parameters.remove("vandal"));
    assertThat(replica.fault()).isEmpty();
    assertThat(dump()).contains("ticks=1.0");
  }

  /** The next change may be logged before this one's outcome, which the log then never gets. */
  @Test
  void aCancelAfterAFailedChangeSaysThatItFailed() {
    apply(new Entry.Rules(Entry.Rules.LATEST, 1));
    tick(70, 11);
    set("divisor", "0");
    apply(new Entry.Clock(2_000, 0, 0));
    set("divisor", "1");

    assertThat(intents)
        .filteredOn(intent -> intent.kind == Order.Kind.CANCEL)
        .extracting(cancel -> cancel.failedChanges)
        .containsExactly(1);
  }

  @Test
  void fixedCodeGetsTheTimerThatThrewAndTheOpenThatItMissed() {
    tick(70, 11);
    apply(new Entry.Clock(9_000, 0, 0));
    apply(new Entry.Session(0, 9_500, true));
    set("divisor", "5");
    assertThat(replica.fault()).startsWith("onTimer");

    upgrade();
    apply(new Entry.Clock(10_000, 0, 0));
    assertThat(heard).containsExactly("NONE", "second open", "second timer 3");
  }

  @Test
  void fixedCodeHearsOfTheNightThatItMissed() {
    apply(new Entry.Session(0, 100, true));
    tick(70, 11);
    apply(new Entry.Clock(9_000, 0, 0));
    apply(new Entry.Session(1, 9_100, false));
    apply(new Entry.Session(Sequences.first(2), 9_500, true));

    upgrade();
    apply(new Entry.Clock(10_000, 0, 0));
    assertThat(heard).endsWith("second close", "second open", "second timer 3");
  }

  @Test
  void fixedCodeHearsOfTheNightBeforeItsNextTick() {
    apply(new Entry.Rules(Entry.Rules.LATEST, 0));
    apply(new Entry.Session(0, 100, true));
    tick(70, 11);
    apply(new Entry.Clock(9_000, 0, 0));
    apply(new Entry.Session(1, 9_100, false));
    apply(new Entry.Session(Sequences.first(2), 9_500, true));

    upgrade();
    tick(70, 12);
    assertThat(heard).containsSubsequence("second close", "second open");
    apply(new Entry.Clock(10_000, 0, 0));
    assertThat(heard).containsOnlyOnce("second close", "second open");
  }

  @Test
  void aStrategyThatNeverStartedStartsOnceItIsFixed() {
    deployment = deployment.with(draft -> draft.parameters.put("keys", "many"));
    replica = Replica.start(deployment, 1, new First());
    replayer = new Replayer(List.of(replica), this);
    assertThat(replica.fault()).contains("must be a whole number");

    set("keys", "2");
    tick(70, 11);
    assertThat(dump()).contains("ticks=1");
  }

  @Test
  void aPausedStrategyHearsEverythingAndOnlyResumingEndsAPauseOrAFault() {
    set("bug", "13");
    change(Action.PAUSE, draft -> {});
    tick(70, 11);
    set("divisor", "2");
    tick(70, 13);
    tick(70, 14);
    change(Action.RESUME, draft -> {});
    tick(70, 15);

    assertThat(heard).containsExactly("PAUSED", "PAUSED", "NONE");
    assertThat(intents).extracting(order -> order.price).containsExactly(15L);
  }

  @Test
  void aFaultedStrategysOrdersAreCancelledHoweverManyAndEvenIfACancelIsRejected() {
    set("bug", "999");
    IntStream.range(0, 300).forEach(i -> tick(70, 11));
    tick(70, 999);
    intents.clear();
    change(Action.CANCEL_ORDERS, draft -> {});
    apply(new Entry.Clock(4_000, 0, 0));
    assertThat(intents).hasSize(OrderIds.FORMER_ORDINALS);
    replayer.apply(log.report(Report.Type.REJECTED, intents.get(0), 0, 0, 10), 0);
    apply(new Entry.Clock(4_500, 0, 0));

    assertThat(intents).hasSize(301).allMatch(order -> order.kind == Order.Kind.CANCEL);
    assertThat(intents.stream().map(order -> order.rootId).distinct()).hasSize(300);
  }

  @Test
  void symbolsKeepTheirIndexesAndADroppedOneStillBooksFills() {
    tick(20, 11);
    Order order = intents.get(0);
    change(
        Action.REVISE,
        draft -> {
          draft.subscribe(5);
          draft.unsubscribe(20);
        });
    tick(20, 12);
    tick(5, 13);
    replayer.apply(log.report(Report.Type.FILL, order, 0, 4, 6), 0);

    assertThat(dump()).contains("table[1].COUNT=1", "table[2].COUNT=1");
    assertThat(replica.positions()).isEqualTo(Map.of(70, 0L, 20, 4L, 5, 0L));
  }

  @Test
  void startOfDayPositionsReplaceEachOtherAndFillsAddToThem() {
    tick(70, 100);
    change(Action.REVISE, draft -> draft.carry(List.of(new Deployment.Carried(70, 999, 7))));
    replayer.apply(log.report(Report.Type.FILL, intents.get(0), 0, 10, 0), 0);
    for (int repeat = 0; repeat < 2; repeat++) {
      change(Action.REVISE, draft -> draft.carry(List.of(new Deployment.Carried(70, -30, 110))));
    }

    assertThat(replica.holdings().get(0).quantity()).isEqualTo(-20);
    assertThat(replica.holdings().get(0).pnl(100)).isEqualTo(300);
    assertThat(replica.positions()).containsEntry(70, 10L);
  }

  @Test
  void dataIsReadByTypeAndIsNoPartOfTheMemory() {
    long bytes = replica.memory().bytes();
    byte[] content = new byte[1 << 20 | 5];
    ByteBuffer.wrap(content)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putDouble(8, 2.5)
        .putFloat(1 << 20, -1.5f)
        .put(1 << 20 | 4, (byte) -3);
    data = Map.of("weights", LoadedData.of(content));
    code =
        () ->
            new First() {
              @Override
              public void declare(Setup setup) {
                super.declare(setup);
                DataSet weights = setup.data("weights");
                heard.add(
                    weights.doubleAt(1)
                        + " "
                        + weights.floatAt(1 << 18)
                        + " "
                        + weights.byteAt(weights.bytes() - 1));
                assertThatThrownBy(() -> weights.longAt(1 << 17))
                    .isInstanceOf(IndexOutOfBoundsException.class);
              }
            };
    change(Action.REVISE, draft -> draft.data.put("weights", "hash"));

    assertThat(replica.fault()).isEmpty();
    assertThat(heard).containsExactly("2.5 -1.5 -3");
    assertThat(replica.memory().bytes()).isEqualTo(bytes);
  }

  @Test
  void aRetiredStrategyLosesItsStateAndHasItsOrdersCancelled() {
    tick(70, 11);
    code = Artifacts.NONE.code();
    change(Action.REVISE, Draft::retire);
    tick(70, 12);
    apply(new Entry.Clock(9_000, 0, 0));

    assertThat(dump()).isEmpty();
    assertThat(replayer.deliveries()).isZero();
    assertThat(intents)
        .extracting(order -> order.kind)
        .containsExactly(Order.Kind.NEW, Order.Kind.CANCEL);
    assertThatThrownBy(
            () -> deployment.with(draft -> draft.className = "Back").checkFollows(deployment))
        .hasMessageEndingWith("it is retired");
  }

  @Test
  void aWarmUpGoesOnTradingThroughItsOwnFaults() {
    long delivered = Warmup.run(deployment, Artifacts.NONE, 1, () -> 0);

    assertThat(delivered).isEqualTo(20_000 * 16);
  }
}
