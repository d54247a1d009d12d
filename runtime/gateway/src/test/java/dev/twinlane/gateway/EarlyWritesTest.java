package dev.twinlane.gateway;

import static dev.twinlane.gateway.Rig.MS;
import static dev.twinlane.gateway.Rig.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.Side;
import dev.twinlane.gateway.GatewayControl.LoginStage;
import dev.twinlane.gateway.state.EarlyWrites;
import dev.twinlane.gateway.state.GatewayState;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.wire.CancelScope;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Strategy 0 emits at South, which holds the login A. North holds B, and leads the log. */
class EarlyWritesTest {
  private final Rig rig = Rig.scripted("A", "B");

  @BeforeEach
  void separateTheSites() {
    rig.world.network().delay("south.log", "north.log", 4 * MS, 0);
    rig.world.network().delay("south.log", Names.WITNESS, 5 * MS, 0);
    rig.world.network().delay("north.log", Names.WITNESS, 5 * MS, 0);
    rig.grant(1, Site.NORTH);
    rig.world.runFor(200 * MS);
  }

  @Test
  void eachSiteWritesItsOwnOrdersOnItsOwnLoginBeforeAnyCommit() {
    rig.save(Order.Kind.NEW, "", 100);
    saveFor(1);
    rig.world.runFor(3 * MS);
    assertThat(rig.session("A").heard("D")).hasSize(1);
    assertThat(rig.session("B").heard("D")).hasSize(1);
  }

  @Test
  void anUnloggedOrderIsBookedByItsAnswerHoweverLateAndNeverSentAgain() {
    String id = writeUnlogged();
    rig.grant(0, Site.NORTH);
    awaitTakeover();
    rig.world.runFor(SECOND);
    assertThat(rig.status(Site.NORTH).held()).containsExactly(new GatewayState.Held(0, 0));
    accept(id);
    rig.await(() -> rig.lane.strategy(0).isFenced());
    String next = rig.place(Order.Kind.NEW, "", 100);
    assertThat(rig.lane.story).containsExactly("ACCEPTED NEW, leaves 100");
    assertThat(consumed()).containsExactly(id, next);
  }

  @Test
  void anUnloggedOrderThatADivergedTwinLacksIsBookedOnceThatIsRebuilt() {
    String id = writeUnlogged();
    var outbox = rig.lane.strategy(0).outbox;
    Order lacked = outbox.pollLastEntry().getValue();
    rig.grant(0, Site.NORTH);
    awaitTakeover();
    outbox.put(lacked.id, lacked);
    rig.grant(0, Site.NORTH);
    rig.world.runFor(SECOND);
    accept(id);
    assertThat(consumed()).containsExactly(id);
    assertThat(rig.lane.story).containsExactly("ACCEPTED NEW, leaves 100");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anUnloggedOrderThatNoEmitterDeclaresIsBookedAsReportedAndCancelled(boolean fencedFirst) {
    String id = writeUnlogged();
    Order lacked = rig.lane.diverge(0);
    if (fencedFirst) {
      rig.grant(0, Site.NORTH);
    }
    awaitTakeover();
    rig.send("A", "8", "11=" + id + "|37=V1|55=BBB|54=2|150=0|14=0|151=100|");
    rig.send("A", "8", "11=" + id + "|17=E1|150=F|32=10|31=100|14=10|151=90|");
    if (!fencedFirst) {
      rig.grant(0, Site.NORTH);
    }
    rig.await(() -> !rig.session("A").heard("F").isEmpty());
    rig.world.runFor(100 * MS);

    assertThat(rig.session("A").heard("F")).extracting(one -> one.get(41)).containsExactly(id);
    assertThat(rig.lane.story).containsExactly("ACCEPTED NEW, leaves 100", "FILL 10, leaves 90");
    assertThat(rig.lane.reports.get(0).order.id).isEqualTo(lacked.id);
    assertThat(rig.lane.reports.get(1).order.symbol).isEqualTo(1);
    assertThat(rig.lane.filled).containsEntry(id, -10L);
    assertThat(rig.login("A").stage()).isEqualTo(LoginStage.OPEN);
  }

  @Test
  void anUnloggedOrderIsBookedOnTheVenuesSideWhateverATwinDeclares() {
    String id = writeUnlogged();
    Order twins = rig.lane.diverge(0);
    twins.side = Side.BUY;
    rig.lane.strategy(0).outbox.put(twins.id, twins);
    rig.grant(0, Site.NORTH);
    awaitTakeover();
    rig.send("A", "8", "11=" + id + "|55=AAA|54=2|17=E1|150=F|32=10|31=100|14=10|151=90|");
    rig.await(() -> rig.lane.strategy(0).isFenced());
    assertThat(rig.lane.filled).containsEntry(id, -10L);
    assertThat(consumed()).containsOnlyOnce(id);
  }

  @Test
  void aRebuiltTwinWaitsForWhatALivingHolderHasNotLogged() {
    rig.world.network().hiccup("south.log", "north.log", 250 * MS);
    rig.world.network().hiccup("south.log", Names.WITNESS, 250 * MS);
    String id = rig.place(Order.Kind.NEW, "", 100);
    Order lacked = rig.lane.diverge(0);
    rig.grant(0, Site.NORTH);
    rig.await(() -> rig.lane.strategy(0).isFenced());
    rig.lane.strategy(0).outbox.put(lacked.id, lacked);
    rig.grant(0, Site.NORTH);
    rig.world.runFor(SECOND);
    assertThat(rig.lane.strategy(0).isFenced()).isTrue();
    assertThat(consumed()).containsExactly(id);
  }

  @Test
  void anAnswerWaitsForTheNextEmitterAndAHaltMeanwhileCancelsItsOrder() {
    String id = writeUnlogged();
    accept(id);
    awaitTakeover();
    rig.worker(Site.NORTH).cancelAll(0);
    rig.world.runFor(6 * SECOND);
    assertThat(rig.lane.story).isEmpty();
    rig.world.network().healAll();
    rig.grant(0, Site.SOUTH);
    rig.await(() -> !rig.session("A").heard("F").isEmpty());
    assertThat(rig.session("A").heard("F").get(0).get(41)).isEqualTo(id);
    rig.await(() -> !rig.lane.story.isEmpty());
    assertThat(rig.lane.story).containsExactly("ACCEPTED NEW, leaves 100");
  }

  @ParameterizedTest
  @CsvSource({"NEW, true", "NEW, false", "REPLACE, true"})
  void aHaltOrTheCloseCancelsAnUnloggedOrderWithNoEmitter(Order.Kind kind, boolean byHalt) {
    String root = kind == Order.Kind.NEW ? "" : rig.resting();
    rig.world.runFor(50 * MS);
    rig.lane.story.clear();
    cutSouthFromTheLog();
    String id = rig.place(kind, root, 70);
    String news = root.isEmpty() ? "150=0" : "150=5|41=" + root;
    int side = rig.lane.strategy(0).outbox.lastEntry().getValue().side == Side.BUY ? 1 : 2;
    rig.send("A", "8", "11=" + id + "|37=V1|55=AAA|54=" + side + "|14=0|151=70|" + news + "|");
    rig.command(
        byHalt
            ? new GatewayControl.Recall("maker-0", CancelScope.ALL)
            : new GatewayControl.Close(1));
    awaitTakeover();
    rig.world.runFor(SECOND);

    var cancels =
        rig.session("A").heard("F").stream().filter(one -> one.get(41).equals(id)).toList();
    assertThat(cancels).singleElement().matches(one -> one.get(38).equals("70"));
    rig.send("A", "8", "11=" + id + "|17=E1|150=F|32=10|31=100|14=10|151=60|");
    rig.send("A", "8", "11=" + cancels.get(0).get(11) + "|41=" + id + "|150=4|14=10|151=0|");
    rig.grant(0, Site.NORTH);
    rig.await(() -> rig.lane.strategy(0).isFenced());
    assertThat(rig.lane.story)
        .map(line -> line.replaceAll("[ ,].*", ""))
        .containsExactly("ACCEPTED", "FILL", "CANCELLED");
    assertThat(consumed()).containsOnlyOnce(id);
  }

  @Test
  void anUnloggedOrderThatNeverArrivedIsSentOnceByTheNextEmitter() {
    rig.world.network().isolate("south.log");
    rig.world.network().heal("south.log", Names.worker(Site.SOUTH, 1));
    String id = rig.save(Order.Kind.NEW, "", 100);
    rig.world.runFor(3 * MS);
    rig.grant(0, Site.NORTH);
    rig.world.runFor(300 * MS);
    assertThat(consumed()).as("before the cut").isEmpty();
    awaitTakeover();
    rig.world.network().healAll();
    rig.world.runFor(SECOND);
    assertThat(consumed()).containsExactly(id);
  }

  @Test
  void aStrategyThatMovesStaysOnTheLoginWhereItsOrdersRest() {
    String id = rig.resting();
    rig.grant(0, Site.NORTH);
    String second = rig.place(Order.Kind.NEW, "", 100);
    assertThat(rig.session("A").heard("D")).hasSize(2);
    for (String ended : List.of(id, second)) {
      rig.send("A", "8", "11=" + ended + "|150=4|14=0|151=0|");
    }
    rig.place(Order.Kind.NEW, "", 100);
    assertThat(rig.session("B").heard("D")).hasSize(1);
  }

  @Test
  void whatIsDecidedAfterTheLossWaitsForNoTakeover() {
    String resting = rig.resting();
    rig.node(Site.SOUTH).pause();
    rig.world.runFor(25 * MS);
    String id = rig.save(Order.Kind.NEW, "", 100);
    rig.grant(0, Site.NORTH);
    rig.world.runFor(50 * MS);
    assertThat(consumed()).containsExactly(resting, id);
  }

  @Test
  void anUnloggedOrderWithoutAnAnswerHoldsOnlyItsStrategyUntilItIsSettled() {
    String id = writeUnlogged();
    rig.grant(0, Site.NORTH);
    awaitTakeover();
    String other = saveFor(1);
    rig.await(() -> consumed().contains(other));
    accept(other);
    rig.world.runFor(3 * SECOND);
    assertThat(rig.status(Site.NORTH).overdue())
        .extracting(GatewayControl.Overdue::clientOrderId)
        .containsExactly(id);
    rig.command(new GatewayControl.Settle(id, false));
    rig.await(() -> rig.lane.strategy(0).isFenced());
    rig.world.runFor(100 * MS);
    assertThat(rig.lane.outcomes).containsEntry(id, Report.Type.REJECTED);
    assertThat(consumed()).containsExactly(id, other);
  }

  @Test
  @ExpectedToFail("SETTLE: a settled intent counts as taken, so earlier ones are passed over")
  void settlingAnIntentInDoubtCancelsNoEarlierOne() {
    rig.grant(2, Site.SOUTH);
    String first = rig.place(Order.Kind.NEW, "", 100);
    String queued = rig.save(Order.Kind.REPLACE, first, 50);
    rig.world.runFor(100 * MS);
    cutSouthFromTheLog();
    saveFor(2);
    String inDoubt = saveFor(0);
    rig.world.runFor(3 * MS);
    rig.grant(0, Site.NORTH);
    awaitTakeover();
    accept(first);
    rig.world.runFor(3 * SECOND);
    rig.command(new GatewayControl.Settle(inDoubt, false));
    rig.world.runFor(SECOND);
    assertThat(consumed()).contains(queued);
  }

  @Test
  void aFenceWaitsForWhatTheOtherSiteHasWrittenAndNotLogged() {
    rig.world.network().hiccup("south.log", "north.log", 150 * MS);
    rig.world.network().hiccup("south.log", Names.WITNESS, 150 * MS);
    String id = rig.place(Order.Kind.NEW, "", 100);
    rig.grant(0, Site.NORTH);
    rig.world.runFor(400 * MS);
    assertThat(rig.lane.strategy(0).isFenced()).isTrue();
    assertThat(consumed()).containsExactly(id);
  }

  @Test
  void theGatewaysCancelThatAnEarlyReplaceHasPassedIsRepeated() {
    String id = rig.resting();
    rig.workers.get(Site.NORTH).call(worker -> worker.cancelAll(0));
    String replace = rig.place(Order.Kind.REPLACE, id, 50);
    rig.await(() -> !rig.session("A").heard("F").isEmpty());
    String missed = rig.session("A").heard("F").get(0).get(11);
    rig.send("A", "8", "11=" + replace + "|41=" + id + "|150=5|14=0|151=50|");
    rig.send("A", "9", "11=" + missed + "|41=" + id + "|39=8|102=1|");
    assertThat(rig.session("A").heard("F"))
        .extracting(one -> one.get(41))
        .containsExactly(id, replace);
  }

  @Test
  void aTakeoverCoversTheLargestBurstThatCanBeUnlogged() {
    cutSouthFromTheLog();
    List<String> ids =
        Stream.generate(() -> rig.save(Order.Kind.NEW, "", 100))
            .limit(EarlyWrites.MOST_UNLOGGED + 10)
            .toList();
    rig.market().answering = true;
    rig.world.runFor(10 * MS);
    assertThat(consumed()).hasSize(EarlyWrites.MOST_UNLOGGED);
    rig.grant(0, Site.NORTH);
    rig.await(() -> rig.lane.outcomes.size() == ids.size());
    assertThat(consumed()).isEqualTo(ids);
  }

  @Test
  void aFillOfAnEarlierLostConnectionsOrderBalancesNoLaterCount() {
    // An order rests on B, so that South gets A back.
    String onB = saveFor(1);
    rig.await(() -> consumed().contains(onB));
    rig.send("B", "8", "11=" + onB + "|150=0|14=0|151=100|");
    rig.world.runFor(200 * MS);
    String first = writeUnlogged();
    accept(first);
    awaitTakeover();
    rig.world.network().healAll();
    rig.await(() -> rig.login("A").holder().equals("south"));
    rig.awaitLogins();
    rig.grant(2, Site.SOUTH);
    rig.world.runFor(200 * MS);
    cutSouthFromTheLog();
    String second = saveFor(2);
    rig.await(() -> rig.session("A").heard("D").size() == 2);
    rig.grant(2, Site.NORTH);
    awaitTakeover();

    rig.send("A", "8", "11=" + first + "|17=E1|150=F|32=10|31=100|14=10|151=90|");
    rig.world.runFor(500 * MS);

    assertThat(consumed()).containsExactly(onB, first, second);
    accept(second);
    rig.await(() -> rig.lane.outcomes.containsKey(second));
  }

  @Test
  void aRefusedQuestionBalancesNoCount() {
    String resting = rig.resting();
    String unlogged = writeUnlogged();
    rig.workers.get(Site.NORTH).call(worker -> worker.cancelAll(0));
    rig.grant(0, Site.NORTH);
    rig.await(() -> !rig.session("A").heard("H").isEmpty());
    var question = rig.session("A").heard("H").get(0);

    rig.send("A", "j", "45=" + question.get(34) + "|372=H|379=" + question.get(11) + "|380=1|");
    rig.world.runFor(500 * MS);

    assertThat(consumed()).containsOnlyOnce(resting, unlogged);
    accept(unlogged);
    rig.await(() -> rig.lane.outcomes.containsKey(unlogged));
  }

  private String saveFor(int strategy) {
    return FakeLane.text(
        rig.lane.save(strategy, Order.Kind.NEW, 0, 100, rig.timeNs(), Order.NEVER_EXPIRES));
  }

  private void cutSouthFromTheLog() {
    rig.world.network().cut("south.log", "north.log");
    rig.world.network().cut("south.log", Names.WITNESS);
  }

  private String writeUnlogged() {
    cutSouthFromTheLog();
    return rig.place(Order.Kind.NEW, "", 100);
  }

  private void awaitTakeover() {
    rig.await(
        () -> rig.login("A").holder().equals("north") && rig.login("A").stage() == LoginStage.OPEN);
  }

  private void accept(String id) {
    rig.send("A", "8", "11=" + id + "|37=V" + id + "|150=0|14=0|151=100|");
  }

  private List<String> consumed() {
    return rig.market().consumed.stream().map(message -> message.get(11)).toList();
  }
}
