package dev.twinlane.admin.health;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.admin.client.Survey;
import dev.twinlane.engine.TickRation;
import dev.twinlane.engine.orders.Denials;
import dev.twinlane.gateway.GatewayControl;
import dev.twinlane.gateway.GatewayControl.LoginStage;
import dev.twinlane.gateway.state.GatewayState;
import dev.twinlane.gateway.state.order.Uncancelled;
import dev.twinlane.io.Site;
import dev.twinlane.io.Versions;
import dev.twinlane.log.MemberStatus;
import dev.twinlane.log.Trouble;
import dev.twinlane.node.admin.Emission;
import dev.twinlane.node.admin.Mishaps;
import dev.twinlane.node.admin.Reported;
import dev.twinlane.node.admin.Retention;
import dev.twinlane.node.admin.StatusMessage.Hashes;
import dev.twinlane.node.admin.StatusMessage.LaneStatus;
import dev.twinlane.node.admin.StatusMessage.ReplicaStatus;
import dev.twinlane.node.admin.StatusMessage.StrategyStatus;
import dev.twinlane.node.admin.StatusMessage.Twins;
import dev.twinlane.node.admin.StatusMessage.WitnessStatus;
import dev.twinlane.node.admin.StatusMessage.WorkerStatus;
import dev.twinlane.wire.LimitEntry;
import dev.twinlane.wire.Settings;
import dev.twinlane.wire.Topology;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HealthTest {
  private Reported reported = new Reported(1, 0);
  private long timeNs;
  private static final Topology ONE_LANE =
      new Topology(1, 1, Topology.crossedLanes(1), Settings.DEFAULTS);

  private final Map<String, LaneStatus> lanes = new TreeMap<>();
  private boolean marketOpen = true;
  private boolean hasInputs = true;
  private long ticks;
  private int keptReports;
  private List<Uncancelled> uncancelled = List.of();
  private long calendarEndsNs;
  private String difference = "";
  private List<GatewayState.Held> held = List.of();

  @Test
  void readyWhenAllTradeWithStandbysThoughTheWitnessIsDown() throws IOException {
    lanes.put("south.log/0", lane("leader", 9, "", strategy(true, true, "")));
    Health health =
        Health.of(
            ONE_LANE, new Survey(lanes, Map.of(), null, Map.of("witness", "no answer in time")));
    assertThat(health.ready()).isTrue();
    assertThat(StatusText.lines(health))
        .startsWith(
            "READY: 1 of 1 known strategies trading (1 from north, 0 from south), 1 with a ready standby")
        .contains("ALERT    NodeUnreachable (warning) witness: no answer in time");
    assertThat(StatusText.json(health)).contains("\"ready\" : true");
  }

  @Test
  void ordersThatOutlastTheirCancelsRaiseAnAlert() {
    lanes.put("south.log/0", lane("leader", 9, "", strategy(true, true, "")));
    uncancelled = List.of(new Uncancelled("maker", 6, "ID", "A"));
    assertThat(throughGateway(LoginStage.OPEN, LoginStage.OPEN))
        .anyMatch(
            line -> line.contains("OrdersNotCancelled") && line.contains("6 orders of maker"));
  }

  @Test
  void theGatewaysTroublesAreNamedAndHoldBackWhomTheyConcern() {
    lanes.put("south.log/0", lane("leader", 9, "", strategy(true, true, "")));
    var stuck = new GatewayControl.Overdue("ID", 0, "A", 0);
    var foreign = new GatewayControl.Overdue("ID", 7, "A", 0);

    assertThat(throughGateway(LoginStage.OPEN, LoginStage.OPEN, foreign).get(0))
        .startsWith("READY");
    assertThat(throughGateway(LoginStage.OPEN, LoginStage.OPEN, stuck))
        .contains(
            "ALERT    OrderUnanswered (critical) ID: it was sent on A for maker",
            "waiting  maker: delayed: the venue has not answered ID")
        .anyMatch(line -> line.contains("1 of 1 known strategies trading"));
    held = List.of(new GatewayState.Held(0, 0));
    assertThat(throughGateway(LoginStage.OPEN, LoginStage.OPEN, stuck))
        .contains("waiting  maker: not trading: the venue has not answered ID");
    assertThat(throughGateway(LoginStage.STOPPED, LoginStage.OPEN))
        .contains(
            "ALERT    LoginStopped (critical) A: why",
            "waiting  maker: not trading: no login for orders is open");
    assertThat(throughGateway(LoginStage.OPEN, LoginStage.CONNECTING))
        .contains(
            "ALERT    LoginDown (warning) D: it is not logged on: why",
            "waiting  maker: not trading: no login for market data is open");
    keptReports = GatewayControl.MOST_KEPT_REPORTS / 2;
    assertThat(throughGateway(LoginStage.OPEN, LoginStage.OPEN))
        .anyMatch(line -> line.startsWith("ALERT    ReportsUnlogged"));
    Survey leaderless = new Survey(lanes, Map.of(), null, Map.of());
    assertThat(StatusText.lines(Health.of(ONE_LANE.withGateway(), leaderless)))
        .contains("waiting  maker: not trading: the gateway has no leader");
  }

  @Test
  void aCalendarThatEndsSoonRaisesAnAlert() {
    lanes.put("south.log/0", lane("leader", 9, "", strategy(true, true, "")));
    calendarEndsNs = 86_400_000_000_000L;
    assertThat(throughGateway(LoginStage.OPEN, LoginStage.OPEN))
        .anyMatch(line -> line.startsWith("ALERT    CalendarEnding"));
    calendarEndsNs *= 15;
    assertThat(throughGateway(LoginStage.IDLE, LoginStage.OPEN))
        .noneMatch(line -> line.contains("CalendarEnding") || line.contains("LoginDown"));
  }

  @Test
  void maintenanceWaitsForALoginUntilItIsOpenOrBothSitesHaveTriedInVain() {
    assertThat(awaitsLogin(LoginStage.CONNECTING, false)).isTrue();
    assertThat(awaitsLogin(LoginStage.SILENT, false)).isTrue();
    assertThat(awaitsLogin(LoginStage.OPEN, false)).isFalse();
    assertThat(awaitsLogin(LoginStage.CONNECTING, true)).isFalse();
  }

  /** South's last Logon has failed, which both members know from the log. */
  private boolean awaitsLogin(LoginStage stage, boolean northFails) {
    Topology topology = ONE_LANE.withGateway();
    Map<String, GatewayControl.Status> gateways =
        Map.of(
            topology.gatewayEndpoint(Site.NORTH),
            gateway(List.of(login("A", false, stage, northFails))),
            topology.gatewayEndpoint(Site.SOUTH),
            gateway(List.of(login("A", false, stage, true))));
    Survey survey = new Survey(lanes, Map.of(), null, Map.of(), gateways, Map.of());
    return new MaintenanceCover(topology, "north.log", survey)
        .stillOnIt()
        .contains("the login A is not open at south yet: why");
  }

  private static GatewayControl.LoginStatus login(
      String name, boolean forData, LoginStage stage, boolean fails) {
    return new GatewayControl.LoginStatus(
        0, name, forData, stage, "south", "why", 1, 1, 0, false, fails, false);
  }

  private List<String> throughGateway(
      LoginStage orders, LoginStage data, GatewayControl.Overdue... overdue) {
    var status =
        gateway(List.of(login("A", false, orders, false), login("D", true, data, false)), overdue);
    Survey survey =
        new Survey(lanes, Map.of(), null, Map.of(), Map.of("south.log/1", status), Map.of());
    return StatusText.lines(Health.of(ONE_LANE.withGateway(), survey));
  }

  private GatewayControl.Status gateway(
      List<GatewayControl.LoginStatus> logins, GatewayControl.Overdue... overdue) {
    return new GatewayControl.Status(
        member("leader", "", List.of()),
        true,
        0,
        1,
        true,
        0,
        false,
        0,
        0,
        0,
        0,
        keptReports,
        List.of("broker"),
        logins,
        List.of(overdue),
        held,
        calendarEndsNs,
        Versions.OWN.newest(),
        uncancelled,
        List.of(new GatewayControl.Cover(false, true, 30, difference)));
  }

  @Test
  void aDropCopyThatDiffersRaisesAnAlertAndStopsNothing() {
    lanes.put("south.log/0", lane("leader", 9, "", strategy(true, true, "")));
    difference = "it shows a fill";
    assertThat(String.join("\n", throughGateway(LoginStage.OPEN, LoginStage.OPEN)))
        .startsWith("READY")
        .containsPattern("DropCopyDiffers.*it shows a fill");
  }

  @Test
  void loginsThatOrdersKeepAtOneSiteRaiseAnAlertAndLeaveItReady() {
    lanes.put("south.log/0", lane("leader", 9, "", strategy(true, true, "")));
    var status =
        gateway(
            Stream.of("A", "B")
                .map(
                    name ->
                        new GatewayControl.LoginStatus(
                            0,
                            name,
                            false,
                            LoginStage.OPEN,
                            "south",
                            "",
                            1,
                            1,
                            0,
                            true,
                            false,
                            false))
                .toList());
    Survey survey =
        new Survey(
            lanes,
            Map.of(),
            null,
            Map.of(),
            Map.of("south.log/1", status, "north.log/1", status),
            Map.of());
    assertThat(String.join("\n", StatusText.lines(Health.of(ONE_LANE.withGateway(), survey))))
        .startsWith("READY")
        .containsPattern("LoginsAtOneSite.*south holds 2 of the 2");
  }

  @Test
  void isNotReadyWhileOneSiteHoldsBothLoginsAndSaysWhatItsLossWouldCost() {
    lanes.put("south.log/0", lane("leader", 9, "", strategy(true, true, "")));
    var logins =
        List.of(
            login("A", false, LoginStage.OPEN, false), login("B", false, LoginStage.OPEN, false));
    Survey survey =
        new Survey(
            lanes, Map.of(), null, Map.of(), Map.of("south.log/1", gateway(logins)), Map.of());
    assertThat(String.join("\n", StatusText.lines(Health.of(ONE_LANE.withGateway(), survey))))
        .startsWith("NOT READY")
        .contains(
            "south holds 2 of the 2 logins for orders",
            "keeps its login for about 90 s",
            "through another login");
  }

  @Test
  void aSiteThatIsBehindDoesNotSpeakForTheLane() {
    lanes.put("north.log/0", lane("follower", 5, "", strategy(true, true, "")));
    lanes.put("south.log/0", lane("leader", 9, "", strategy(true, false, "")));
    assertNotReady("waiting  maker: no standby: south.worker1/0 is unreachable");
  }

  @Test
  void aFollowerThatIsAheadSpeaksForTheLogAndTheLeaderForWhoCanSend() {
    lanes.put("south.log/0", lane("leader", 9, "", strategy(true, true, "")));
    lanes.put("north.log/0", lane("follower", 10, "", strategy(false, false, "")));
    assertThat(Health.of(ONE_LANE, new Survey(lanes, Map.of(), null, Map.of())).ready()).isTrue();

    lanes.put("north.log/0", lane("follower", 10, "", strategy(0, true, true, "paused", "")));
    assertOnly(StrategyState.PAUSED, Map.of());
  }

  @Test
  void aLaneWithoutALeaderIsNotReadyWhateverItLastKnew() {
    lanes.put(
        "north.log/0",
        lane("recovering", 5, "the witness has not answered", strategy(true, true, "")));
    assertNotReady("waiting  north.log/0: the witness has not answered");
  }

  @Test
  void aSuspensionIsShown() {
    lanes.put("south.log/0", lane("leader", 9, "", strategy(false, true, "hashes differ")));
    assertNotReady("waiting  maker: suspended: hashes differ");
  }

  @Test
  void anEmptyOrSilentClusterIsNotReady() {
    assertNotReady("waiting  lane 0: neither log node answers");
    lanes.put("south.log/0", lane("leader", 9, ""));
    assertNotReady("waiting  no strategy is deployed");
  }

  @Test
  void theWitnesssAlarmsAreShown() {
    WitnessStatus witness =
        new WitnessStatus(
            List.of(
                member(
                    "follower",
                    "",
                    List.of(Trouble.of(Trouble.Kind.QUOTA_HALF_USED, "near its quota")))));
    assertThat(Health.of(ONE_LANE, new Survey(lanes, Map.of(), witness, Map.of())).alerts())
        .contains(Alert.of(AlertKind.WITNESS_FILLING, "witness", "near its quota"));
  }

  @Test
  void theStatusSaysHowLongTheWitnessWouldLastCountingEachLaneOnce() throws IOException {
    lanes.put("north.log/0", lane("follower", 9, ""));
    lanes.put("south.log/0", lane("leader", 9, ""));
    WitnessStatus witness = new WitnessStatus(List.of(member("follower", "", List.of())));
    Health health = Health.of(ONE_LANE, new Survey(lanes, Map.of(), witness, Map.of()));
    assertThat(StatusText.lines(health))
        .contains(
            "witness  has room for 6,144 MB: with a site down, 102 min at the present pace and 10 min at the busiest seen");
    assertThat(StatusText.json(health)).contains("\"lastsSeconds\" : 6144");
  }

  @Test
  void aSiteThatIsGoneAndDrainsAreShown() {
    MemberStatus leader = member("leader", "", List.of());
    lanes.put(
        "south.log/0",
        new LaneStatus(
            leader,
            true,
            true,
            9,
            0,
            0,
            0,
            reported,
            0,
            0,
            "",
            List.of(),
            "north",
            List.of("north.worker1"),
            List.of("north.worker1"),
            List.of(),
            List.of(),
            Retention.NONE,
            Long.MAX_VALUE,
            List.of(),
            List.of(),
            Map.of(),
            LimitEntry.Losses.NONE));
    Health health = Health.of(ONE_LANE, new Survey(lanes, Map.of(), null, Map.of()));
    assertThat(health.alerts())
        .filteredOn(alert -> alert.name() == AlertKind.SITE_DECLARED_GONE)
        .extracting(Alert::subject)
        .containsExactly("north");
    assertThat(StatusText.lines(health)).contains("drained  north.worker1");
  }

  @Test
  void aStoppedStrategyDoesNotCountAsTrading() {
    for (StrategyState state : List.of(StrategyState.HALTED, StrategyState.PAUSED)) {
      lanes.put("south.log/0", lane("leader", 9, "", strategy(0, true, true, state.label(), "")));
      assertOnly(state, Map.of());
    }
  }

  @Test
  void aFaultedStrategyDoesNotCountAsTradingThoughItHoldsAGrant() {
    lanes.put("south.log/0", lane("leader", 9, "", strategy(true, true, "")));
    var replica =
        new ReplicaStatus(
            0,
            9,
            0,
            0,
            0,
            0,
            true,
            false,
            0,
            "it threw",
            Map.of(),
            Denials.NONE,
            "",
            TickRation.Summary.NONE,
            0);
    var worker = new WorkerStatus(9, 0, 0, 0, 0, 0, 0, null, List.of(replica), 0);

    assertOnly(StrategyState.FAULTED, Map.of("north.worker1/0", worker));
  }

  @Test
  void aLaneThatHeardTheCloseAndNotTheLastReportsIsDoubted() {
    marketOpen = false;
    hasInputs = false;
    ticks = 1;
    lanes.put("south.log/0", lane("leader", 9, "", strategy(true, true, "")));

    assertThat(withOpenOrders(1).doubt(0))
        .hasValueSatisfying(doubt -> assertThat(doubt).contains("fills may be missing"));
    assertThat(withOpenOrders(0).doubt(0)).isEmpty();
    assertThat(new Survey(lanes, Map.of(), null, Map.of()).doubt(0)).isPresent();
  }

  private Survey withOpenOrders(int count) {
    var replica =
        new ReplicaStatus(
            0,
            9,
            0,
            0,
            0,
            count,
            true,
            false,
            0,
            "",
            Map.of(),
            Denials.NONE,
            "",
            TickRation.Summary.NONE,
            0);
    var worker = new WorkerStatus(9, 0, 0, 0, 0, 0, 0, null, List.of(replica), 0);
    return new Survey(lanes, Map.of("north.worker1/0", worker), null, Map.of());
  }

  @Test
  void aLaneThatIsBehindTheExchangeIsDoubted() {
    lanes.put("south.log/0", lane("leader", 9, "", strategy(true, true, "")));
    long lateNs = 11_000_000_000L;
    var level = new WorkerStatus(9, lateNs, 0, 0, 0, 0, 0, null, List.of(), lateNs);
    var behindAlone = new WorkerStatus(2, lateNs, 0, 0, 0, 0, 0, null, List.of(), 0);

    assertThat(new Survey(lanes, Map.of("north.worker1/0", level), null, Map.of()).doubt(0))
        .hasValueSatisfying(doubt -> assertThat(doubt).contains("is 11 s behind the exchange"));
    assertThat(new Survey(lanes, Map.of("north.worker1/0", behindAlone), null, Map.of()).doubt(0))
        .isEmpty();
  }

  @Test
  void lateReportsAreDoubtedThoughLogTimeKeepsUp() {
    timeNs = 10_000_000_000L;
    reported = new Reported(6_000_000_000L, 5);
    lanes.put("south.log/0", lane("leader", 9, "", strategy(true, true, "")));
    Survey late = withOpenOrders(1);

    assertThat(late.doubt(0)).hasValueSatisfying(doubt -> assertThat(doubt).contains("4 s behind"));

    marketOpen = false;
    lanes.put("south.log/0", lane("leader", 9, "", strategy(true, true, "")));
    assertThat(withOpenOrders(1).reported(0)).isEqualTo(reported);
    assertThat(withOpenOrders(0).reported(0).beforeNs())
        .as("no report is due")
        .isGreaterThan(timeNs);
  }

  @Test
  void withoutALeaderNothingIsKnownUnlessBothLogNodesSaySo() {
    lanes.put("south.log/0", lane("follower", 9, "", strategy(true, true, "")));
    assertOnly(StrategyState.UNKNOWN, Map.of());

    lanes.put("north.log/0", lane("follower", 9, "", strategy(true, true, "")));
    assertOnly(StrategyState.WAITING, Map.of());
  }

  @Test
  void aClosedMarketIsReadyButNotTradingAndARetiredStrategyIsNotCounted() {
    marketOpen = false;
    lanes.put(
        "south.log/0",
        lane("leader", 9, "", strategy(true, true, ""), strategy(1, false, false, "retired", "")));
    Health health = Health.of(ONE_LANE, new Survey(lanes, Map.of(), null, Map.of()));

    assertThat(health.strategies())
        .map(Health.StrategyHealth::state)
        .containsExactly(StrategyState.CLOSED, StrategyState.RETIRED);
    assertThat(StatusText.lines(health).get(0))
        .startsWith("READY: 1 of 1 known strategies waiting for the market to open")
        .doesNotContain("trading");
  }

  @Test
  void aRetiredStrategyDoesNotCountAsEmitting() {
    lanes.put("south.log/0", lane("leader", 9, "", strategy(true, true, "")));
    assertThat(Health.of(ONE_LANE, withOpenOrders(0)).workers().get("north.worker1/0").emitting())
        .isOne();

    lanes.put("south.log/0", lane("leader", 9, "", strategy(0, true, true, "retired", "")));
    assertThat(Health.of(ONE_LANE, withOpenOrders(0)).workers().get("north.worker1/0").emitting())
        .isZero();
  }

  @Test
  void anAlertNamesAStrategyThatNeedsMoreThanACore() {
    lanes.put("south.log/0", lane("leader", 9, "", strategy(true, true, "")));
    var replica =
        new ReplicaStatus(
            0,
            9,
            0,
            0,
            0,
            0,
            true,
            true,
            1_300_000_000,
            "",
            Map.of(),
            Denials.NONE,
            "",
            TickRation.Summary.NONE,
            0);
    var worker = new WorkerStatus(9, 0, 0, 0, 0, 0, 0, null, List.of(replica), 0);
    Health health =
        Health.of(ONE_LANE, new Survey(lanes, Map.of("north.worker1/0", worker), null, Map.of()));

    assertThat(StatusText.lines(health))
        .anyMatch(
            line ->
                line.contains(health.strategies().get(0).name())
                    && line.contains("needs 130% of a core"));
  }

  @Test
  void isNotReadyWhileAWorkerSaysThatItLacksAReplicaWhichTheLogCallsReady() {
    lanes.put("south.log/0", lane("leader", 9, "", strategy(true, true, "")));
    var empty = new WorkerStatus(9, 0, 0, 0, 0, 0, 0, null, List.of(), 0);
    for (String worker : List.of("north.worker1/0", "south.worker1/0")) {
      Health health = Health.of(ONE_LANE, new Survey(lanes, Map.of(worker, empty), null, Map.of()));

      assertThat(health.ready()).isFalse();
      assertThat(health.strategies().get(0).waiting()).isNotEmpty();
    }
  }

  @Test
  void strategyWhoseIntentsAllExpireIsNotTradingThoughNothingIsInItsWayNow() {
    Emission expiring = new Emission(0, "", true, "", false, true, 0);
    lanes.put("south.log/0", lane("leader", 9, "", strategy(0, true, true, "", "", expiring)));

    assertOnly(StrategyState.WAITING, Map.of());
  }

  @Test
  void callsNoReplicaUnreadyOnlyBecauseItsWorkerDidNotAnswer() {
    lanes.put("south.log/0", lane("leader", 9, "", strategy(true, true, "")));
    Survey survey = new Survey(lanes, Map.of(), null, Map.of("south.worker1/0", "it timed out"));

    assertThat(Health.of(ONE_LANE, survey).ready()).isTrue();
    assertThat(SiteLoss.obstacles(ONE_LANE, Site.NORTH, survey))
        .contains("south.worker1/0 is unreachable: it timed out")
        .noneMatch(obstacle -> obstacle.contains("not ready"));
  }

  private void assertOnly(StrategyState state, Map<String, WorkerStatus> workers) {
    Health health = Health.of(ONE_LANE, new Survey(lanes, workers, null, Map.of()));
    assertThat(health.strategies())
        .singleElement()
        .extracting("state", "trading")
        .containsExactly(state, false);
    assertThat(StatusText.lines(health).get(0))
        .startsWith("NOT READY: 0 of 1 known")
        .endsWith("; 1 " + state);
  }

  private void assertNotReady(String line) {
    Health health = Health.of(ONE_LANE, new Survey(lanes, Map.of(), null, Map.of()));
    assertThat(health.ready()).isFalse();
    assertThat(StatusText.lines(health)).contains(line);
  }

  private static StrategyStatus strategy(boolean trading, boolean standbyReady, String suspended) {
    return strategy(0, trading, standbyReady, "", suspended);
  }

  private static StrategyStatus strategy(
      int number, boolean trading, boolean standbyReady, String stopped, String suspended) {
    return strategy(number, trading, standbyReady, stopped, suspended, Emission.NONE);
  }

  private static StrategyStatus strategy(
      int number,
      boolean trading,
      boolean standbyReady,
      String stopped,
      String suspended,
      Emission emission) {
    Twins twins = new Twins(standbyReady ? 0 : -1, Hashes.UNCHECKED, 0);
    return new StrategyStatus(
        number,
        "maker",
        "",
        Site.NORTH,
        1,
        0,
        0,
        "north",
        4,
        trading,
        standbyReady,
        emission,
        twins,
        Mishaps.NONE,
        0,
        stopped,
        false,
        suspended,
        List.of(),
        stopped.equals("paused"),
        0,
        0,
        false);
  }

  private LaneStatus lane(
      String role, long position, String waiting, StrategyStatus... strategies) {
    return new LaneStatus(
        member(role, waiting, List.of()),
        hasInputs,
        marketOpen,
        position,
        timeNs,
        0,
        0,
        reported,
        ticks,
        0,
        "",
        List.of(),
        "",
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        Retention.NONE,
        Long.MAX_VALUE,
        List.of(),
        List.of(strategies),
        Map.of(),
        LimitEntry.Losses.NONE);
  }

  private static MemberStatus member(String role, String waiting, List<Trouble> troubles) {
    return new MemberStatus(
        0,
        role,
        1,
        1,
        9,
        9,
        0,
        waiting,
        troubles,
        false,
        0,
        0,
        new MemberStatus.Growth(6L << 30, 1 << 20, 10 << 20, 1 << 20, 0),
        List.of());
  }
}
