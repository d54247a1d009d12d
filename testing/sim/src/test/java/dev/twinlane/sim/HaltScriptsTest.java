package dev.twinlane.sim;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static dev.twinlane.fakes.World.SECOND_NS;
import static dev.twinlane.sim.Script.NORTH_LOG;
import static dev.twinlane.sim.Script.NORTH_WORKER;
import static dev.twinlane.sim.Script.SOUTH_LOG;
import static dev.twinlane.sim.Script.SOUTH_WORKER;
import static dev.twinlane.wire.Entry.Halt.ALL;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.admin.BooksMessage;
import dev.twinlane.node.admin.DeployMessage;
import dev.twinlane.node.admin.HaltMessage;
import dev.twinlane.node.admin.HaltMessage.HaltStage;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.VenueMessage;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One lane, led from South, whose strategies trade from North until an operator halts them. */
class HaltScriptsTest {
  private static final int CANCEL_ALL = VenueMessage.CODEC.tagOf(VenueMessage.CancelAll.class);
  private static final String[] EVERY_NODE = {NORTH_LOG, SOUTH_LOG, NORTH_WORKER, SOUTH_WORKER};

  private long halts;

  @Seeds
  void haltFromTheMinoritySurvivesARebootAndBindsTheOtherSideOnHealing(long seed) {
    Script script = script(seed);
    split(script);
    script.awaitTradingFrom(Site.SOUTH);
    halt(script, ALL, false, NORTH_WORKER);
    script.runMs(200);
    assertThat(script.worker(NORTH_WORKER).replicas())
        .allMatch(r -> r.latch().equals("by ann: test"));
    script.powerOff(100, NORTH_WORKER);
    script.runMs(1000);
    assertThat(script.worker(NORTH_WORKER).replicas())
        .isNotEmpty()
        .allMatch(r -> r.latch().equals("by ann: test"));
    script.awaitTradingFrom(Site.SOUTH);

    script.network.healAll();
    script.runUntil(() -> script.count("entry Halt") == 1);
    script.runMs(200);
    assertSilentFor(script, 3000);
    assertThat(script.lane(SOUTH_LOG).strategies()).allMatch(s -> s.stopped().equals("halted"));
    liftAndFinish(script);
  }

  @Test
  void workerThatReturnsAfterManyHaltsDoesNotHaltAgain() {
    Setting setting = setting(1);
    setting.marketNs = 60 * SECOND_NS;
    Script script = new Script(setting);
    script.network.cut(NORTH_WORKER, NORTH_LOG);
    Entry.Halt first = order(ALL, false);
    new HaltFaults(script.stage).give(0, first, List.of(NORTH_WORKER, SOUTH_LOG));
    script.runMs(200);
    for (int more = 0; more < 1100; more++) {
      halt(script, ALL, false, SOUTH_LOG);
      script.runMs(2);
    }
    script.runUntil(() -> script.count("entry Halt") == 1101);
    lift(script, ALL, Long.MAX_VALUE);

    script.network.healAll();
    script.awaitTradingFrom(Site.NORTH);
    assertThat(script.count("entry Halt")).isEqualTo(1101);
  }

  @Seeds
  void witnessCarriesAHaltFromTheSideThatLostTheTieBreak(long seed) {
    Script script = script(seed);
    script.network.cut(NORTH_LOG, SOUTH_LOG);
    script.runMs(1500);
    long fromNs = script.nowNs();
    script.runMs(300);
    Site loser = orders(script, fromNs).get(0).site().other();
    var halt = order(ALL, false);
    new HaltFaults(script.stage).give(0, halt, List.of(Names.logNode(loser)));
    script.runMs(100);
    assertSilentFor(script, 1000);
    assertThat(
            script.ask(Names.endpoint(Names.logNode(loser), 0), new HaltMessage.Latch(halt, false)))
        .usingRecursiveComparison()
        .ignoringFields("lanes")
        .isEqualTo(new HaltMessage.Latched(HaltStage.LOGGED, true, false, false, ""));
    script.network.healAll();
    script.awaitHealth();
    assertSilentFor(script, 500);
    liftAndFinish(script);
  }

  @Seeds
  void logNodeKeepsAHaltForAWorkerThatLosesItsDisk(long seed) {
    Script script = script(seed);
    split(script);
    halt(script, ALL, false, NORTH_LOG, NORTH_WORKER);
    script.runMs(200);
    script.stage.keepDown(script.node(NORTH_LOG), 100 * MILLISECOND_NS);
    script.node(NORTH_LOG).crashSilently();
    script.powerOff(100, NORTH_WORKER);
    script.node(NORTH_WORKER).data().wipe();
    long fromNs = script.nowNs();
    script.runMs(500);
    script.network.healAll();
    script.awaitHealth();
    assertSilentFor(script, 1000);
    assertThat(orders(script, fromNs)).allMatch(seen -> seen.site() == Site.SOUTH);
    liftAndFinish(script);
  }

  @Seeds
  void haltOutlastsAFailoverAMoveAndABlackout(long seed) {
    Setting setting = setting(seed);
    setting.workers = 2;
    Script script = new Script(setting);
    halt(script, ALL, false, NORTH_WORKER);
    script.runMs(200);
    long fromNs = script.nowNs();
    script.powerOff(1000, NORTH_LOG, NORTH_WORKER);
    script.runUntil(() -> script.count("grant") >= 2L * Setting.KINDS.size());
    script.awaitHealth();
    script.command(new Entry.Move(0, 2));
    script.runUntil(() -> script.count("entry Moved") == 1 && script.count("log trimmed") > 0);
    script.powerOff(300, EVERY_NODE);
    script.awaitHealth();
    script.runMs(500);
    assertThat(orders(script, fromNs)).isEmpty();
    liftAndFinish(script);
  }

  @Seeds
  void intentsThatWaitedThroughAHaltAreCancelledThoughTheEmitterNeverSawItStand(long seed) {
    Setting setting = setting(seed);
    setting.maxAgeNs = 60 * SECOND_NS;
    Script script = new Script(setting);
    List.of(NORTH_WORKER, SOUTH_WORKER).forEach(w -> script.network.cut(w, Names.EXCHANGE));
    script.runMs(1000);
    halt(script, ALL, false, SOUTH_LOG);
    script.runUntil(() -> script.count("entry Halt") == 1);
    long haltedAt = script.stage.checks.facts().position(0);
    lift(script, ALL, haltedAt);
    long fromNs = script.nowNs();
    script.network.healAll();
    script.finish();
    assertThat(script.count("must-send cancelled by a halt or as its day ended")).isPositive();
    assertThat(script.node(NORTH_WORKER).notes())
        .anyMatch(note -> note.endsWith("a must-send order or later leg: check its positions"))
        .anyMatch(note -> note.matches(".*cancelled unsent: order \\S+ of \\S+"));
    assertThat(orders(script, fromNs))
        .allMatch(seen -> OrderIds.position(seen.order().id) > haltedAt);
  }

  @Seeds
  void restingOrdersAreCancelledByAWorkerWithNoGrantAndNoMajority(long seed) {
    Script script = script(seed);
    List.of(NORTH_LOG, SOUTH_LOG).forEach(log -> script.network.cut(log, Names.WITNESS));
    script.network.cut(NORTH_LOG, SOUTH_LOG);
    script.runMs(500);
    long fromNs = script.nowNs();
    var halt = order(ALL, true);
    script.stage.checks.facts().halts().given(0, halt);
    assertThat(script.ask(Names.endpoint(SOUTH_WORKER, 0), new HaltMessage.Latch(halt, false)))
        .usingRecursiveComparison()
        .ignoringFields("lanes")
        .isEqualTo(new HaltMessage.Latched(HaltStage.LATCHED, true, false, true, ""));
    script.runMs(200);
    long cancelledNs = script.nowNs();
    script.network.healAll();
    script.awaitHealth();
    script.runMs(500);
    assertThat(script.tap.reports)
        .filteredOn(heard -> heard.report().timeNs > 0 && heard.timeNs() > fromNs)
        .anyMatch(heard -> heard.report().type == Report.Type.CANCELLED);
    assertThat(script.tap.sentSince(fromNs)).noneMatch(seen -> seen.timeNs() < cancelledNs);
    for (int strategy = 0; strategy < Setting.KINDS.size(); strategy++) {
      var books = script.ask(Names.endpoint(NORTH_WORKER, 0), new DeployMessage.Describe(strategy));
      assertThat(((BooksMessage.Books) books).openOrders()).isZero();
    }
    liftAndFinish(script);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aStandbyThatIsLateWithALiftedHaltCancelsNothing(boolean paused) {
    Script script = script(1);
    script.runMs(500);
    Entry.Halt halt = order(ALL, true);
    new HaltFaults(script.stage).give(0, halt, List.of(EVERY_NODE));
    script.tap.strikeAt(
        frame ->
            frame.route().to().startsWith(SOUTH_WORKER)
                && frame.is(
                    AdminMessage.SERVICE, AdminMessage.CODEC.tagOf(HaltMessage.Latch.class)),
        frame -> {
          if (paused) {
            script.node(SOUTH_WORKER).pauseFor(2 * SECOND_NS);
          } else {
            script.network.hiccup(SOUTH_WORKER, Names.EXCHANGE, 2 * SECOND_NS);
          }
        });
    script.runMs(500);
    lift(script, ALL, Long.MAX_VALUE);
    script.awaitTradingFrom(Site.NORTH);

    assertThatTheNextMassCancelSparesWhatRests(script);
    script.tap.watch(frame -> assertThat(frame.is(VenueMessage.SERVICE, CANCEL_ALL)).isFalse());
    script.finish();
  }

  @Test
  void aWorkerThatReachesTheExchangeOnlyAfterTheLiftingCancelsNothingNewer() {
    Setting setting = setting(1);
    setting.marketNs = 60 * SECOND_NS;
    Script script = new Script(setting);
    List.of(NORTH_LOG, SOUTH_LOG, Names.EXCHANGE)
        .forEach(node -> script.network.cut(node, SOUTH_WORKER));
    script.runMs(20_000);
    halt(script, ALL, true, EVERY_NODE);
    script.runMs(2000);
    lift(script, ALL, Long.MAX_VALUE);
    script.awaitTradingFrom(Site.NORTH);
    script.network.heal(Names.EXCHANGE, SOUTH_WORKER);

    assertThatTheNextMassCancelSparesWhatRests(script);
  }

  @Test
  void aMassCancelOnASteadilySlowLinkTakesNothingFromAfterTheLifting() {
    Script script = script(1);
    script.network.slowOneWay(SOUTH_WORKER, Names.EXCHANGE, 3 * SECOND_NS);
    script.runMs(8000);
    halt(script, ALL, true, EVERY_NODE);
    script.runMs(500);
    lift(script, ALL, Long.MAX_VALUE);
    script.awaitTradingFrom(Site.NORTH);

    assertThatTheNextMassCancelSparesWhatRests(script);
  }

  private static void assertThatTheNextMassCancelSparesWhatRests(Script script) {
    script.tap.strikeAt(
        frame -> frame.arriving() && frame.is(VenueMessage.SERVICE, CANCEL_ALL), frame -> {});
    var resting = script.tap.resting();
    script.runMs(10);
    assertThat(script.tap.resting())
        .filteredOn(resting::contains)
        .hasSizeGreaterThan(resting.size() / 2);
  }

  @Test
  void aStandbyThatIsCutOffCancelsTheOrdersThatItNeverSaw() {
    Script script = script(1);
    List.of(NORTH_LOG, SOUTH_LOG).forEach(log -> script.network.cut(log, SOUTH_WORKER));
    script.runMs(2000);
    script.node(NORTH_WORKER).pauseFor(5 * SECOND_NS);
    script.runMs(100);
    assertThat(script.tap.resting()).isNotEmpty();
    halt(script, ALL, true, SOUTH_WORKER);
    script.runMs(1500);

    assertThat(script.tap.resting()).isEmpty();
  }

  @Test
  void oneStrategyIsHaltedAndLiftedAloneAndAnOldLiftingLeavesANewHalt() {
    Script script = script(1);
    halt(script, "juggler-1", false, EVERY_NODE);
    script.runMs(200);
    long fromNs = script.nowNs();
    long seen = script.stage.checks.facts().position(0);
    script.runMs(1000);
    assertThat(trading(script, fromNs)).containsExactly(0, 2, 3);

    halt(script, ALL, false, EVERY_NODE);
    script.runMs(200);
    lift(script, ALL, seen);
    assertSilentFor(script, 500);
    fromNs = script.nowNs();
    lift(script, "juggler-1", Long.MAX_VALUE);
    script.runMs(1000);
    assertThat(trading(script, fromNs)).containsExactly(1);
    assertThat(script.count("entry Halt")).isEqualTo(2);
    liftAndFinish(script);
  }

  @Test
  void aHaltOfAllHidesNoOtherAndEndsAlone() {
    Script script = script(1);
    halt(script, "juggler-1", false, EVERY_NODE);
    script.runMs(200);
    halt(script, ALL, false, EVERY_NODE);
    script.runMs(200);
    assertThat(script.lane(SOUTH_LOG).strategies())
        .extracting(one -> one.strategy() + " under " + one.halts().size())
        .containsExactlyInAnyOrder("0 under 1", "1 under 2", "2 under 1", "3 under 1");

    script.command(new Entry.EndHalts(ALL, List.of(2L), "bob"));
    long fromNs = script.nowNs();
    script.runMs(1000);
    assertThat(trading(script, fromNs)).containsExactly(0, 2, 3);
    assertThat(script.lane(SOUTH_LOG).strategies().stream().flatMap(one -> one.halts().stream()))
        .extracting(Entry.Halt::id)
        .containsExactly(1L);

    script.command(new Entry.EndHalts("juggler-1", List.of(1L), "ann"));
    script.awaitTradingFrom(Site.NORTH);
    script.finish();
  }

  @Seeds
  void haltsInQuickSuccessionCancelNoLaterHedge(long seed) {
    Script script = script(seed);
    for (int round = 0; round < 20; round++) {
      halt(script, ALL, false, EVERY_NODE);
      script.runMs(150);
      lift(script, ALL, Long.MAX_VALUE); // the checks refuse a hedge that is cancelled after this
      script.runMs(150);
    }
    assertThat(script.count("entry Halt")).isEqualTo(20);
    script.finish();
  }

  @Test
  void aHaltThatWasLiftedDoesNotPassForOneThatBinds() {
    Script script = script(1);
    Entry.Halt halt = order(ALL, false);
    new HaltFaults(script.stage).give(0, halt, List.of(EVERY_NODE));
    script.runMs(200);
    assertThat(stages(script, halt, false)).containsOnly(HaltStage.LOGGED);

    lift(script, "juggler-1", Long.MAX_VALUE);
    script.runMs(200);
    assertThat(stages(script, halt, false)).containsOnly(HaltStage.LIFTED);
    liftAndFinish(script);
  }

  @Seeds
  void aHaltByNameIsLatchedBeforeTheLogIsReadBack(long seed) {
    Script script = script(seed);
    script.powerOff(2000, Names.WITNESS);
    script.powerOff(100, EVERY_NODE);
    script.runMs(1000);
    Entry.Halt halt = order("juggler-1", false);
    script.stage.checks.facts().halts().given(0, halt);
    long fromNs = script.nowNs();

    assertThat(stages(script, halt, true)).containsOnly(HaltStage.LATCHED);
    script.awaitHealth();
    script.runMs(1000);
    assertThat(trading(script, fromNs)).containsExactly(0, 2, 3);
    liftAndFinish(script);
  }

  private static List<HaltStage> stages(Script script, Entry.Halt halt, boolean anyName) {
    return Stream.of(EVERY_NODE)
        .map(node -> script.ask(Names.endpoint(node, 0), new HaltMessage.Latch(halt, anyName)))
        .map(answer -> ((HaltMessage.Latched) answer).stage())
        .toList();
  }

  @Test
  void wrongHaltChangesNothing() {
    Script script = script(1);
    for (String node : List.of(NORTH_LOG, NORTH_WORKER)) {
      String endpoint = Names.endpoint(node, 0);
      assertThat(script.ask(endpoint, new HaltMessage.Latch(order("nobody", true), false)))
          .usingRecursiveComparison()
          .ignoringFields("lanes")
          .isEqualTo(new HaltMessage.Latched(HaltStage.IGNORED, false, false, false, ""));
      var nameless = new Entry.Halt(9, ALL, false, " ", "");
      assertThat(script.ask(endpoint, new HaltMessage.Latch(nameless, false)).toString())
          .contains("needs its operator's name");
    }
    script.awaitTradingFrom(Site.NORTH);
    assertThat(script.count("entry Halt")).isZero();
  }

  private static Setting setting(long seed) {
    Setting setting = Setting.northTrades(seed);
    setting.marketNs = 16 * SECOND_NS;
    return setting;
  }

  private static Script script(long seed) {
    return new Script(setting(seed));
  }

  private static void split(Script script) {
    script.network.cut(NORTH_LOG, SOUTH_LOG);
    script.network.cut(NORTH_LOG, Names.WITNESS);
  }

  private Entry.Halt order(String strategy, boolean cancelOrders) {
    return new Entry.Halt(++halts, strategy, cancelOrders, "ann", "test");
  }

  private void halt(Script script, String strategy, boolean cancelOrders, String... nodes) {
    new HaltFaults(script.stage).give(0, order(strategy, cancelOrders), List.of(nodes));
  }

  private static void lift(Script script, String strategy, long through) {
    script.command(new Entry.Lift(strategy, through, "ann"));
  }

  private static void liftAndFinish(Script script) {
    lift(script, ALL, Long.MAX_VALUE);
    script.awaitTradingFrom(Site.NORTH);
    script.finish();
  }

  private static void assertSilentFor(Script script, long durationMs) {
    long fromNs = script.nowNs();
    script.runMs(durationMs);
    assertThat(orders(script, fromNs)).isEmpty();
  }

  private static List<Tap.Seen> orders(Script script, long fromNs) {
    return script.tap.sentSince(fromNs).stream()
        .filter(seen -> seen.order().kind != Order.Kind.CANCEL)
        .toList();
  }

  private static List<Integer> trading(Script script, long fromNs) {
    return orders(script, fromNs).stream()
        .map(s -> s.order().strategy)
        .distinct()
        .sorted()
        .toList();
  }
}
