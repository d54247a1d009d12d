package dev.twinlane.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.admin.client.LaneMove;
import dev.twinlane.admin.health.Health;
import dev.twinlane.engine.CarriedState;
import dev.twinlane.engine.Replica;
import dev.twinlane.engine.orders.Holding;
import dev.twinlane.exchange.ExchangeControl;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Names;
import dev.twinlane.node.admin.HaltMessage;
import dev.twinlane.node.admin.LaneChangeMessage;
import dev.twinlane.node.admin.SignalMessage;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.LaneChange;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.SignalBatch;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Strategy 0 goes from lane 0 to lane 1, where it has the number 4, and may come back as 5. */
class LaneChangeScriptsTest {
  private static final String NAME = "juggler-0";

  @ParameterizedTest(name = "seed {0}, FIX {1}")
  @CsvSource({"1, false", "2, false", "3, false", "4, true", "5, true"})
  void moveThatIsCutOffAgainAndAgainAmongFaultsLosesNothing(long seed, boolean fix) {
    Script script = duringTheDay(seed, fix);
    for (int look = 0;
        look < 100
            && replica(script, 0).holdings().stream().noneMatch(held -> held.realizedPnl() != 0);
        look++) {
      script.runMs(100);
    }
    close(script);
    Rolling faults = new Rolling(script, script.stage.plan.topology(), true);
    ScriptedMover mover =
        new ScriptedMover(
            script,
            () -> {
              if (script.stage.dice.oneIn(8)) {
                faults.strike();
              } else if (script.stage.dice.oneIn(20)) {
                throw new IOException("cut off");
              }
            });
    byte[] carriedState = carriedState(replica(script, 0));
    List<Holding> books = replica(script, 0).holdings();
    assertThat(books).anyMatch(held -> held.quantity() != 0 && held.realizedPnl() != 0);
    assertThat(replica(script, 0).ledger().groups().list()).isNotEmpty();

    moveUntilDone(script, mover, 0, 4);
    moveUntilDone(script, mover, 4, 5);
    script.runUntil(script.stage::calm);
    script.awaitHealth();
    script.runMs(600);

    assertThat(replica(script, 5).holdings()).isEqualTo(books);
    assertThat(carriedState(replica(script, 5))).isEqualTo(carriedState);
    assertThat(replica(script, 0).holdings())
        .allMatch(held -> held.quantity() == 0 && held.realizedPnl() == 0);
    assertThat(names(script)).containsOnlyOnce(NAME).hasSize(Setting.KINDS.size());
    openNextDay(script);
    awaitOrdersOf(script, 5);
    faults.finish(2);
  }

  @Test
  void moveThatIsPastCallingOffIsFinishedAfterTheOpen() throws IOException {
    Script script = afterTheClose(6, false);
    cutOffAfter(script, "entry Left");
    ScriptedMover mover = new ScriptedMover(script, () -> {});
    assertThatThrownBy(new LaneMove(mover, 0, 0, 0, "ann")::run)
        .hasMessageContaining("is on its way to lane 1");
    assertThat(script.health().alerts())
        .anyMatch(alert -> alert.line().contains("on its way to lane 1"));
    long openNs = script.nowNs();
    openNextDay(script);
    script.runMs(1500);
    assertThat(script.health().ready()).isFalse();
    assertThat(names(script)).contains(NAME + "~0");

    moveUntilDone(script, mover, 0, 4);
    awaitOrdersOf(script, 4);
    assertThat(script.tap.sentSince(openNs)).noneMatch(seen -> seen.order().strategy == 0);
    new Rolling(script, script.stage.plan.topology(), false).finish(2);
  }

  @Test
  void frozenStrategyTakesNoChangeOrSignalAndTradesOnWhenTheMoveIsCalledOff() throws IOException {
    Script script = afterTheClose(7, false);
    cutOffAfter(script, "entry Leave");
    ScriptedMover mover = new ScriptedMover(script, () -> {});
    assertThatThrownBy(() -> mover.command(0, script.change(draft -> {}), false))
        .hasMessageContaining("on its way");
    assertThatThrownBy(() -> signal(mover, 0, 0)).hasMessageContaining("on its way");
    openNextDay(script);
    script.runMs(500);

    new LaneMove(mover, 0, 0, 0, "ann").run();
    awaitOrdersOf(script, 0);
    assertThatThrownBy(new LaneMove(mover, 0, 0, 1, "ann")::run)
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("only while the market is closed");
    new Rolling(script, script.stage.plan.topology(), false).finish(2);
  }

  @Test
  void moveThatAnotherOperatorHasRedirectedGoesNoFurther() {
    Script script = afterTheClose(10, false);
    ScriptedMover other = new ScriptedMover(script, () -> {});
    ScriptedMover mover =
        new ScriptedMover(
            script,
            () -> {
              if (script.count("entry Leave") == 1) {
                other.command(0, new LaneChange.Leave(0, 0, "bob"), false);
                other.command(0, new LaneChange.Leave(0, 2, "bob"), false);
              }
              assertThat(script.count("entry Arrive")).as("arrivals in the wrong lane").isZero();
            });
    assertThatThrownBy(new LaneMove(mover, 0, 0, 1, "ann")::run).hasMessageContaining("overtaken");
    assertThat(script.count("entry Left")).isZero();
  }

  @Test
  void restraintsAndTheKeysOfSignalsGoAlong() throws IOException {
    Script script = afterTheClose(8, false);
    ScriptedMover mover = new ScriptedMover(script, () -> {});
    Entry.Halt halt = new Entry.Halt(9, NAME, false, "ann", "a doubt");
    assertThat(signal(mover, 0, 0).through()).isOne();
    mover.askLane(0, new HaltMessage.Latch(halt, false), HaltMessage.Latched.class);
    mover.command(0, new Entry.ReduceOnly(NAME, true, false, "ann"), false);
    mover.command(
        0,
        new Entry.Change(
            Entry.Change.Action.PAUSE, script.stage.plan.deployments().get(0), 1, "ann"),
        false);

    cutOffAfter(script, "entry Arrive");
    LaneChange.Baggage arrived =
        mover
            .askLane(1, new LaneChangeMessage.GetPassage(4), LaneChangeMessage.Passage.class)
            .baggage();
    assertThat(arrived.halts()).containsExactly(halt);
    assertThat(arrived.paused() && arrived.reduceOnly()).isTrue();
    assertThat(signal(mover, 1, 4).through()).as("the number of a repeat").isOne();
    moveUntilDone(script, mover, 0, 4);
    assertThat(replica(script, 4).ledger().signals.hasPassed(1)).isTrue();
    var restraints = replica(script, 4).ledger().restraints;
    assertThat(List.of(restraints.isHalted(), restraints.isReduceOnly(), restraints.awaitsResume()))
        .containsOnly(true);
  }

  @Test
  void strategyThatWasFreedFromTheRestraintsOfAllStaysFree() throws IOException {
    Script script = afterTheClose(9, false);
    ScriptedMover mover = new ScriptedMover(script, () -> {});
    var latch = new HaltMessage.Latch(new Entry.Halt(9, Entry.Halt.ALL, false, "ann", ""), false);
    mover.askLane(0, latch, HaltMessage.Latched.class);
    mover.askLane(1, latch, HaltMessage.Latched.class);
    script.command(new Entry.ReduceOnly(Entry.Halt.ALL, true, false, "ann").withId(7));
    script.submit(
        new Entry.Lift(NAME, script.stage.checks.facts().position(0), "ann"), Operator.Files.NONE);
    script.submit(new Entry.ReduceOnly(NAME, false, false, "ann"), Operator.Files.NONE);

    moveUntilDone(script, mover, 0, 4);
    assertThat(replica(script, 4).ledger().restraints.isReduceOnly()).isFalse();
    openNextDay(script);
    awaitOrdersOf(script, 4);
  }

  @Test
  void haltOfAllThatWasLiftedForAStrategyDoesNotReturnBesideItsOwn() throws IOException {
    Script script = afterTheClose(9, false);
    ScriptedMover mover = new ScriptedMover(script, () -> {});
    var latch =
        new HaltMessage.Latch(new Entry.Halt(9, Entry.Halt.ALL, false, "ann", "firm"), false);
    mover.askLane(0, latch, HaltMessage.Latched.class);
    mover.askLane(1, latch, HaltMessage.Latched.class);
    script.runMs(200);
    script.submit(
        new Entry.Lift(NAME, script.stage.checks.facts().position(0), "ann"), Operator.Files.NONE);
    var own = new HaltMessage.Latch(new Entry.Halt(10, NAME, false, "ann", "own"), false);
    mover.askLane(0, own, HaltMessage.Latched.class);
    script.runMs(200);

    moveUntilDone(script, mover, 0, 4);

    var now =
        mover.askLane(1, new LaneChangeMessage.GetPassage(4), LaneChangeMessage.Passage.class);
    assertThat(now.baggage().halts()).map(Entry.Halt::reason).containsExactly("own");
    assertThat(replica(script, 4).ledger().restraints.isHalted()).isTrue();
  }

  /** The halts 7 and 8 are of all, and 9 is its own. */
  @ParameterizedTest(name = "{0} ended")
  @CsvSource({"7 8, 9", "7, 8 9", "8, 7 9", "8 9, 7"})
  void haltThatWasEndedForAStrategyStaysEndedBesideOthers(String ended, String left)
      throws IOException {
    Script script = afterTheClose(9, false);
    ScriptedMover mover = new ScriptedMover(script, () -> {});
    for (long id = 7; id <= 9; id++) {
      var halt = new Entry.Halt(id, id == 9 ? NAME : Entry.Halt.ALL, false, "ann", "doubt " + id);
      for (int lane = 0; lane < (id == 9 ? 1 : 2); lane++) {
        mover.askLane(lane, new HaltMessage.Latch(halt, false), HaltMessage.Latched.class);
      }
    }
    script.runMs(300);
    mover.command(0, new Entry.EndHalts(NAME, ids(ended), "ann"), false);

    moveUntilDone(script, mover, 0, 4);

    var arrived =
        mover.askLane(1, new LaneChangeMessage.GetPassage(4), LaneChangeMessage.Passage.class);
    assertThat(arrived.baggage().halts()).extracting(Entry.Halt::id).isEqualTo(ids(left));
    assertThat(replica(script, 4).ledger().restraints.isHalted()).isTrue();
  }

  private static List<Long> ids(String words) {
    return Stream.of(words.split(" ")).map(Long::valueOf).toList();
  }

  @Test
  void laneThatAStrategyHasVacatedNoLongerAnswersForItsHalt() throws IOException {
    Script script = afterTheClose(11, false);
    ScriptedMover mover = new ScriptedMover(script, () -> {});
    moveUntilDone(script, mover, 0, 4);

    var latch = new HaltMessage.Latch(new Entry.Halt(9, NAME, false, "ann", ""), false);

    assertThat(mover.askLane(0, latch, HaltMessage.Latched.class).known()).isFalse();
    assertThat(mover.askLane(1, latch, HaltMessage.Latched.class).known()).isTrue();
  }

  @Test
  void haltThatOnlyTheOldLaneHasLoggedBindsTheSuccessorFromItsStart() throws IOException {
    Script script = afterTheClose(12, false);
    ScriptedMover mover = new ScriptedMover(script, () -> {});
    cutOffAfter(script, "entry Arrive");
    var latch = new HaltMessage.Latch(new Entry.Halt(9, NAME, false, "ann", ""), false);
    script.stage.checks.facts().halts().given(1, latch.halt());
    mover.askLane(0, latch, HaltMessage.Latched.class);

    openNextDay(script);
    script.runMs(3000);
    moveUntilDone(script, mover, 0, 4);
    script.runMs(1000);

    assertThat(script.tap.sent)
        .noneMatch(seen -> seen.order().strategy == 4 && seen.order().kind != Order.Kind.CANCEL);
    assertThat(replica(script, 4).ledger().restraints.isHalted()).isTrue();
  }

  @Test
  void exemptionThatWasReadBeforeANewReduceOnlyOfAllDoesNotOutlastIt() throws IOException {
    Script script = afterTheClose(13, false);
    script.command(new Entry.ReduceOnly(Entry.Halt.ALL, true, false, "ann").withId(7));
    script.submit(new Entry.ReduceOnly(NAME, false, false, "ann"), Operator.Files.NONE);
    ScriptedMover mover = new ScriptedMover(script, () -> {});
    mover.beforeArrival =
        () -> script.command(new Entry.ReduceOnly(Entry.Halt.ALL, true, false, "ann"));

    moveUntilDone(script, mover, 0, 4);

    assertThat(replica(script, 4).ledger().restraints.isReduceOnly()).isTrue();
  }

  @Test
  void everySourceOfSignalsGoesAlong() throws IOException {
    Script script = afterTheClose(14, false);
    ScriptedMover mover = new ScriptedMover(script, () -> {});
    signal(mover, 0, 0);
    for (int source = 0; source < LaneChange.Baggage.MOST_SOURCES; source++) {
      var batch =
          new SignalBatch(0, "ann", "other-" + source, 1, List.of(Map.of("id", "" + (source + 2))));
      mover.askLane(0, new SignalMessage.Publish(batch), SignalMessage.Signalled.class);
    }

    moveUntilDone(script, mover, 0, 4);

    assertThat(signal(mover, 1, 4).through()).as("the number of a repeat").isOne();
  }

  @Test
  void recordThatIsLeftOnADrainedWorkerNeedsNoLog() {
    Script script = afterTheClose(15, false);
    moveUntilDone(script, new ScriptedMover(script, () -> {}), 0, 4);

    script.command(new Entry.DrainWorker(1, true));
    script.runMs(2000);

    assertThat(script.count("entry Abandon")).isPositive();
    assertThat(script.lane(Script.SOUTH_LOG).strategies())
        .allMatch(one -> one.suspended().isEmpty());
  }

  private static SignalMessage.Signalled signal(ScriptedMover mover, int lane, int strategy)
      throws IOException {
    var batch = new SignalBatch(strategy, "ann", "model", 1, List.of(Map.of("id", "1")));
    return mover.askLane(lane, new SignalMessage.Publish(batch), SignalMessage.Signalled.class);
  }

  private static Script afterTheClose(long seed, boolean fix) {
    Script script = duringTheDay(seed, fix);
    close(script);
    return script;
  }

  private static Script duringTheDay(long seed, boolean fix) {
    Setting setting = Setting.longDay(seed, fix);
    setting.successorLanes = List.of(1, 0);
    setting.leftOut = 2;
    return new Script(setting);
  }

  private static void close(Script script) {
    script.stage.operator.askExchange(new ExchangeControl.Close(1), status -> {});
    script.runMs(3000);
  }

  private static void openNextDay(Script script) {
    script.stage.operator.askExchange(new ExchangeControl.Open(2), status -> {});
  }

  private static void cutOffAfter(Script script, String event) {
    ScriptedMover mover =
        new ScriptedMover(
            script,
            () -> {
              if (script.count(event) > 0) {
                throw new IOException("cut off");
              }
            });
    assertThatThrownBy(new LaneMove(mover, 0, 0, 1, "ann")::run).hasMessage("cut off");
  }

  private static void moveUntilDone(Script script, ScriptedMover mover, int number, int next) {
    List<Deployment> plan = script.stage.plan.deployments();
    while (true) {
      try {
        new LaneMove(mover, number, plan.get(number).lane(), plan.get(next).lane(), "ann").run();
        script.stage.operator.onChangedLanes(number, plan.get(next));
        return;
      } catch (IOException cutOff) {
        mover.await(cutOff.toString());
      }
    }
  }

  private static void awaitOrdersOf(Script script, int number) {
    long fromNs = script.nowNs();
    for (int look = 0;
        script.tap.sentSince(fromNs).stream()
                .filter(seen -> seen.order().strategy == number)
                .count()
            < 20;
        look++) {
      assertThat(look).isLessThan(100);
      script.runMs(100);
    }
  }

  private static List<String> names(Script script) {
    return script.health().strategies().stream().map(Health.StrategyHealth::name).toList();
  }

  private static Replica replica(Script script, int number) {
    int lane = script.stage.plan.deployments().get(number).lane();
    return script
        .stage
        .checks
        .replicas()
        .running(Names.endpoint(Script.NORTH_WORKER, lane), number)
        .orElseThrow();
  }

  private static byte[] carriedState(Replica replica) {
    CarriedState carriedState = new CarriedState(replica);
    return carriedState.piece(0, (int) carriedState.bytes());
  }
}
