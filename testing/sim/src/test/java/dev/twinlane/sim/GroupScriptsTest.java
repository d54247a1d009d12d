package dev.twinlane.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.admin.client.LaneMove;
import dev.twinlane.api.Denial;
import dev.twinlane.api.Prices;
import dev.twinlane.api.Side;
import dev.twinlane.engine.sandbox.StrategyCode;
import dev.twinlane.exchange.ExchangeControl;
import dev.twinlane.fakes.World;
import dev.twinlane.io.Names;
import dev.twinlane.node.lane.limits.GroupBook;
import dev.twinlane.node.lane.limits.LimitMessage;
import dev.twinlane.node.lane.limits.Membership;
import dev.twinlane.node.lane.state.GroupStake;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Draft;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.LimitEntry;
import dev.twinlane.wire.Measures;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.RiskGroup;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Limits over four strategies in two lanes. The seeds of {@link Sim} put them under all other
 * faults.
 */
class GroupScriptsTest {
  private static final List<String> ALL = List.of("*");
  private static final long AMPLE = 1_000_000_000;

  @Seeds
  void aLoweredLimitHoldsThroughTheLossOfTheAllotter(long seed) {
    Script script = start(seed);
    set(script, group(ALL, 100_000_000, 0));
    script.runMs(1000);

    RiskGroup lower = group(ALL, 700_000, 0);
    set(script, lower);
    script.powerOff(1500, Script.SOUTH_LOG, Script.SOUTH_WORKER);
    await(script, books -> books.get(0).holds(Measures.GROSS, lower.maxGross() * Prices.UNIT));
    long inForceNs = script.stage.checks.facts().groups().lastReportNs();
    long raised = script.count("share raised");
    script.runMs(3000);
    script.powerOff(500, Script.NORTH_LOG, Script.SOUTH_LOG);
    script.finish();

    assertThat(script.count("share raised")).isGreaterThan(raised);
    // What was saved before may still be on its way for as long as an intent lasts.
    require(script, lower, inForceNs + World.SECOND_NS);
    assertThatThrownBy(
            () -> require(script, group(ALL, lower.maxGross() / 2, 0), inForceNs + World.SECOND_NS))
        .hasMessageContaining("takes measure -1");
  }

  @Test
  void aShareThatNobodyReleasedIsCaught() {
    Script script = start(1);
    set(script, group(ALL, 100_000_000, 0));
    script.runMs(500);
    Entry planted = new LimitEntry.Share(1, Map.of(Measures.GROSS, 90_000_000 * Prices.UNIT));

    assertThatThrownBy(
            () -> script.stage.checks.facts().readEntry(1, "north.log/1", Long.MAX_VALUE, planted))
        .hasMessageContaining("are given out");
  }

  @Test
  void ampleLimitsDenyNothingOnceTheyAreSharedOutAndMoveFewShares() {
    Script script = start(1);
    set(script, group(ALL, 1_000_000_000, 0));
    script.runMs(1500);
    for (int look = 0; look < 20; look++) {
      script.runMs(100);
      assertThat(books(script).get(0).members())
          .allMatch(
              one ->
                  one.usage().wanted().values().stream()
                      .allMatch(level -> level < one.share(Measures.GROSS)));
    }

    assertThat(script.count("share raised") + script.count("share lowered")).isEqualTo(4);
  }

  @Test
  void aStrategyThatIsDeployedIntoAGroupIsBoundFromItsFirstOrder() {
    Setting setting = new Setting(1);
    setting.leftOut = 1;
    Script script = new Script(setting);
    Deployment late = script.stage.plan.deployments().get(3);
    RiskGroup own = group(List.of(late.name()), 50_000, 0);
    set(script, own);
    script.runMs(300);
    script.stage.operator.deploy(late, Strategies.jar(), () -> {});
    await(script, books -> books.get(0).used(Measures.GROSS) > 0);

    require(script, own, 0);
    assertThat(script.count("order took a group over three quarters of a limit")).isPositive();
  }

  @Test
  void aSymbolThatAFailedChangeNamedGetsItsShareWhenItIsAddedAfterAll() {
    Setting setting = new Setting(1);
    setting.subscribed = 3;
    Script script = new Script(setting);
    set(
        script,
        new RiskGroup(
            "own",
            List.of("juggler-0"),
            0,
            0,
            Map.of(3, 100_000L),
            0,
            List.of(),
            RiskGroup.SelfTrade.UNSAID,
            RiskGroup.LossStop.NONE));
    Deployment wider = script.change(draft -> draft.subscribe(3)).deployment();
    byte[] jar = {1};
    Deployment failing =
        wider.with(
            draft -> {
              draft.jarHash = StrategyCode.hash(jar);
              draft.parameters.put(Juggler.BUG, "upgrade");
            });
    script.submit(
        new Entry.Change(Entry.Change.Action.REVISE, failing, 1, "kim"),
        new Operator.Files(List.of(jar), List.of()));
    script.runMs(1000);
    assertThat(script.count("change failed")).isOne();
    script.submit(
        new Entry.Change(Entry.Change.Action.RESUME, wider, 2, "kim"), Operator.Files.NONE);

    // Either side needs a share, and it is chance which of them its fills leave it on.
    await(
        script,
        books ->
            Stream.of(Side.BUY, Side.SELL)
                .anyMatch(side -> books.get(0).used(Measures.position(3, side)) > 0));
  }

  @Test
  void aStopForLossOutlastsABlackoutAndLetsNoPositionGrow() {
    Script script = start(2);
    set(script, group(ALL, 0, 1));
    await(script, books -> books.get(0).group().lossStop().stopped());
    script.powerOff(
        300, Script.NORTH_LOG, Script.SOUTH_LOG, Script.NORTH_WORKER, Script.SOUTH_WORKER);
    script.runMs(500);
    script.awaitHealth();
    script.runMs(1500);
    long gross = books(script).get(0).used(Measures.GROSS);
    script.runMs(2000);

    assertThat(books(script).get(0).group().lossStop().stopped()).isTrue();
    assertThat(books(script).get(0).used(Measures.GROSS)).isLessThanOrEqualTo(gross + gross / 100);
    assertThat(script.worker(Script.NORTH_WORKER).replicas())
        .anyMatch(replica -> replica.denials().last() == Denial.GROUP_LOSS);
  }

  @Test
  void aRetiredStrategyGivesUpItsShareButItsPositionsStillCount() {
    Script script = start(1);
    script.submit(script.change(Draft::retire), Operator.Files.NONE);
    script.runMs(1000);
    set(script, group(ALL, 100_000_000, 0));
    script.runMs(1000);

    GroupStake retired =
        books(script).get(0).members().stream()
            .filter(one -> one.strategy() == 0)
            .findAny()
            .orElseThrow();
    assertThat(retired.ceiling(Measures.GROSS)).isZero();
    assertThat(retired.used(Measures.GROSS)).isPositive();
    assertThat(script.count("share raised")).isGreaterThanOrEqualTo(3);
  }

  @Test
  void aRetiredStrategysPositionsGoByTheLivePrices() {
    Setting setting = new Setting(1);
    setting.symbols = strategy -> strategy == 0 ? new int[] {0, 1} : new int[] {2, 3};
    Script script = new Script(setting);
    set(script, group(List.of("juggler-0"), 100_000_000, AMPLE));
    script.submit(script.change(Draft::retire), Operator.Files.NONE);
    script.runMs(1500);
    Set<Long> values = new HashSet<>();
    for (int look = 0; look < 4; look++) {
      values.add(books(script).get(0).used(Measures.GROSS));
      script.runMs(600);
    }

    assertThat(values).hasSizeGreaterThan(2);
  }

  @Test
  void theLossOfMembersThatReportNothingGoesByTheLivePricesAndHoldsNobody() {
    Script script = start(1);
    set(script, group(ALL, 0, AMPLE));
    script.runMs(1200);
    script.powerOff(7000, Script.NORTH_WORKER, Script.SOUTH_WORKER);
    Set<Long> profits = new HashSet<>();
    for (int look = 0; look < 5; look++) {
      script.runMs(1000);
      profits.add(books(script).get(0).dayPnl());
    }

    assertThat(profits).hasSizeGreaterThan(2);
    assertThat(books(script).get(0).members()).noneMatch(GroupStake::held);
  }

  @Test
  void theValuesOfMembersThatReportNothingRiseWithThePrices() {
    Script script = start(1);
    set(script, group(ALL, AMPLE, 0));
    script.runMs(1200);
    script.powerOff(7000, Script.NORTH_WORKER, Script.SOUTH_WORKER);
    Set<List<Map<Integer, Long>>> values = new HashSet<>();
    for (int look = 0; look < 24; look++) {
      script.runMs(250);
      values.add(books(script).get(0).members().stream().map(one -> one.usage().used()).toList());
    }

    assertThat(values).hasSizeGreaterThan(2);
  }

  @Test
  void withoutLaneZeroOnlyTheGroupsThatReachIntoItAreHeldAndOnlyUntilItIsBack() {
    Setting setting = new Setting(1);
    setting.marketNs = 30 * World.SECOND_NS;
    Script script = new Script(setting);
    set(script, losing("both", AMPLE, "juggler-*"), losing("apart", AMPLE, "market-*"));
    script.runMs(1000);
    stallLaneZero(script, 6);
    script.runMs(4500);

    assertThat(view(script, 1).losses().orElseThrow().unjudged()).containsOnlyKeys("both");
    assertThat(view(script, 1).stakes())
        .filteredOn(GroupStake::held)
        .extracting(GroupStake::name)
        .containsExactly("juggler-1");
    assertThat(script.health().alerts())
        .anyMatch(alert -> alert.line().contains("cannot be judged"));
    stallLaneZero(script, 0);
    script.runMs(3000);
    await(script, books -> books.get(0).members().stream().noneMatch(GroupStake::held));
  }

  @Test
  void aLaneStopsAGroupWithoutLaneZeroWhichAdoptsTheStopLater() {
    Setting setting = new Setting(2);
    setting.marketNs = 30 * World.SECOND_NS;
    Script script = new Script(setting);
    script.runMs(2000);
    set(script, losing("own", 1, "juggler-1"));
    script.runMs(100);
    assertThat(view(script, 1).policyNumber()).isOne();
    stallLaneZero(script, 4);
    script.runMs(3000);

    assertThat(view(script, 1).policyNumber()).isOne();
    assertThat(view(script, 1).stakes())
        .filteredOn(GroupStake::stopped)
        .extracting(GroupStake::name)
        .containsExactly("juggler-1");
    stallLaneZero(script, 0);
    script.runMs(2000);
    await(script, books -> books.get(0).group().lossStop().stopped());
  }

  @Seeds
  void theLossOfASiteHoldsNoGroup(long seed) {
    Script script = new Script(Setting.longDay(seed, false));
    set(script, group(ALL, 0, AMPLE));
    script.runMs(1000);
    long bindings = script.count("entry Binding");
    script.powerOff(4000, Script.SOUTH_LOG, Script.SOUTH_WORKER);
    script.runMs(4000);
    script.awaitHealth();
    script.powerOff(4000, Script.NORTH_LOG, Script.NORTH_WORKER);
    script.runMs(4000);

    assertThat(script.count("entry Binding")).isPositive().isEqualTo(bindings);
  }

  @Test
  void aStrategyThatHasChangedLanesCountsOnceAndLeavesNoStakeBehind() throws IOException {
    Setting setting = Setting.longDay(1, false);
    setting.successorLanes = List.of(1);
    setting.leftOut = 1;
    Script script = new Script(setting);
    set(script, group(List.of("juggler-0"), 100_000_000, AMPLE));
    script.stage.operator.askExchange(new ExchangeControl.Close(1), status -> {});
    script.runMs(3000);
    long profit = books(script).get(0).dayPnl();
    new LaneMove(new ScriptedMover(script, () -> {}), 0, 0, 1, "ann").run();
    script.stage.operator.onChangedLanes(0, script.stage.plan.deployments().get(4));
    script.runMs(2000);

    assertThat(books(script).get(0).dayPnl()).isNotZero().isEqualTo(profit);
    assertThat(books(script).get(0).members())
        .filteredOn(GroupStake::limited)
        .extracting(GroupStake::strategy)
        .containsExactly(4);
  }

  @Test
  void aStrategyThatIsDeployedWithPositionsAfterTheCloseLeavesItsGroupJudged() {
    Setting setting = Setting.longDay(1, false);
    setting.leftOut = 2;
    Script script = new Script(setting);
    set(script, group(ALL, 0, AMPLE));
    script.stage.operator.askExchange(new ExchangeControl.Close(1), status -> {});
    script.runMs(3000);
    long profit = books(script).get(0).dayPnl();
    script.stage.operator.deploy(
        script.stage.plan.deployments().get(2), Strategies.jar(), () -> {});
    script.runMs(1500);
    var held = List.of(new Deployment.Carried(0, 632, Prices.UNIT));
    Deployment holding = script.change(2, draft -> draft.carry(held)).deployment();
    script.submit(
        new Entry.Change(Entry.Change.Action.SET_POSITIONS, holding, 1, "kim"),
        Operator.Files.NONE);

    for (int restarts = 0; restarts < 2; restarts++) {
      script.runMs(6000);
      assertThat(view(script, 0).losses().orElseThrow().unjudged()).isEmpty();
      assertThat(books(script).get(0).members())
          .noneMatch(GroupStake::held)
          .anyMatch(one -> one.strategy() == 2 && one.used(Measures.GROSS) > 0);
      assertThat(books(script).get(0).dayPnl()).isEqualTo(profit);
      script.powerOff(300, Script.NORTH_LOG, Script.SOUTH_LOG);
    }
  }

  private static void stallLaneZero(Script script, long seconds) {
    Stream.of(Script.NORTH_LOG, Script.SOUTH_LOG)
        .forEach(node -> script.firstLane(node).slow(seconds * World.SECOND_NS));
  }

  private static RiskGroup losing(String name, long maxDayLoss, String pattern) {
    return new RiskGroup(
        name,
        List.of(pattern),
        0,
        0,
        Map.of(),
        maxDayLoss,
        List.of(),
        RiskGroup.SelfTrade.UNSAID,
        RiskGroup.LossStop.NONE);
  }

  @Test
  void ordersAreMarkedAgainstSelfTradesUnlessOnlyAllowingGroupsHaveTheirStrategy() {
    Script script = start(1);
    assertThat(marks(script, 0))
        .isEqualTo(Map.of(0, Set.of(1), 1, Set.of(1), 2, Set.of(1), 3, Set.of(1)));

    set(
        script,
        saying(RiskGroup.SelfTrade.ALLOW, "juggler-0", "juggler-1"),
        saying(RiskGroup.SelfTrade.DENY, "juggler-1"));
    script.runMs(500);
    int from = script.tap.sent.size();
    script.runMs(1000);
    assertThat(marks(script, from))
        .isEqualTo(Map.of(0, Set.of(0), 1, Set.of(1), 2, Set.of(1), 3, Set.of(1)));
  }

  private static Map<Integer, Set<Integer>> marks(Script script, int from) {
    return script.tap.sent.stream()
        .skip(from)
        .map(seen -> seen.order())
        .filter(order -> order.kind == Order.Kind.NEW)
        .collect(
            Collectors.groupingBy(
                order -> order.strategy,
                Collectors.mapping(order -> order.selfTradeGroup, Collectors.toSet())));
  }

  private static Script start(long seed) {
    Setting setting = new Setting(seed);
    setting.marketNs = 12 * World.SECOND_NS;
    return new Script(setting);
  }

  private static RiskGroup group(List<String> members, long maxGross, long maxDayLoss) {
    return new RiskGroup(
        "firm",
        members,
        maxGross,
        0,
        Map.of(),
        maxDayLoss,
        List.of(),
        RiskGroup.SelfTrade.UNSAID,
        RiskGroup.LossStop.NONE);
  }

  private static RiskGroup saying(RiskGroup.SelfTrade word, String... members) {
    return new RiskGroup(
        word.name(), List.of(members), 0, 0, Map.of(), 0, List.of(), word, RiskGroup.LossStop.NONE);
  }

  private static void set(Script script, RiskGroup... groups) {
    long number = view(script, 0).policyNumber() + 1;
    script.submit(new LimitEntry.Policy(number, List.of(groups), "kim"), Operator.Files.NONE);
  }

  private static void require(Script script, RiskGroup group, long sinceNs) {
    script.stage.checks.facts().groups().require(group, sinceNs, script.stage.checks.orders());
  }

  private static void await(Script script, Predicate<List<GroupBook>> goal) {
    for (int looks = 0; !goal.test(books(script)); looks++) {
      assertThat(looks).isLessThan(100);
      script.runMs(50);
    }
  }

  private static List<GroupBook> books(Script script) {
    LimitMessage.View first = view(script, 0);
    return new Membership(first.policy().orElseThrow())
        .books(Stream.concat(first.stakes().stream(), view(script, 1).stakes().stream()).toList());
  }

  private static LimitMessage.View view(Script script, int lane) {
    List<LimitMessage> answers = new ArrayList<>();
    script
        .world
        .start(
            script.extraEndpoint(Names.OPERATOR),
            env ->
                new AdminLine<>(
                    env,
                    Names.endpoint(Script.NORTH_LOG, lane),
                    LimitMessage.SERVICE,
                    LimitMessage.CODEC))
        .call(line -> line.ask(LimitMessage.Look.AT_ALL, answers::add));
    script.runUntil(() -> !answers.isEmpty());
    return (LimitMessage.View) answers.get(0);
  }
}
