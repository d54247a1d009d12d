package dev.twinlane.admin.health;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.admin.client.Survey;
import dev.twinlane.io.Site;
import dev.twinlane.log.MemberStatus;
import dev.twinlane.log.Trouble;
import dev.twinlane.log.timing.Delay;
import dev.twinlane.node.admin.Emission;
import dev.twinlane.node.admin.Mishaps;
import dev.twinlane.node.admin.Reported;
import dev.twinlane.node.admin.Retention;
import dev.twinlane.node.admin.StatusMessage.Hashes;
import dev.twinlane.node.admin.StatusMessage.LaneStatus;
import dev.twinlane.node.admin.StatusMessage.StrategyStatus;
import dev.twinlane.node.admin.StatusMessage.Twins;
import dev.twinlane.node.admin.StatusMessage.WitnessStatus;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.LimitEntry;
import dev.twinlane.wire.Settings;
import dev.twinlane.wire.Topology;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One lane, led from South, whose strategies trade from North. */
class AlertsTest {
  private List<Entry.Halt> haltsOfAll = List.of();
  private static final Topology TOPOLOGY =
      new Topology(1, 1, Topology.crossedLanes(1), Settings.DEFAULTS);

  private final Map<String, MemberStatus> members =
      new HashMap<>(
          Map.of(
              "north.log", member("follower"),
              "south.log", member("leader"),
              "witness", member("follower")));
  private List<String> drained = List.of();
  private Mishaps mishaps = Mishaps.NONE;
  private int strategies = 1;
  private long standbyLagNs;
  private long logTimeNs = 1;
  private String emitter = "north";
  private boolean trading = true;

  @Test
  void soundClusterHasNoneEvenWhileASiteIsHandedOver() {
    assertThat(alerts()).isEmpty();
    drained = List.of("south.worker1");
    assertThat(alerts()).isEmpty();
  }

  @Test
  void withoutTheWitnessNeitherSiteCanBeLost() {
    members.remove("witness");
    members.put("south.log", member("leader", Trouble.outOfTouch("witness")));
    assertThat(alerts())
        .containsExactly(
            "SiteCannotBeLost north", "SiteCannotBeLost south", "NodeUnreachable witness");
  }

  @Test
  void siteThatIsCutFromTheWitnessMakesTheOtherIndispensable() {
    members.put("north.log", member("follower", Trouble.outOfTouch("witness")));
    members.put("witness", member("follower", Trouble.outOfTouch("north.log")));
    assertThat(alerts()).containsExactly("SiteCannotBeLost south", "LinkDown north.log to witness");
  }

  @Test
  void siteThatHasNotReadItsLogBackMakesTheOtherIndispensable() {
    members.put("north.log", member("follower", Trouble.of(Trouble.Kind.LOG_UNREAD, "")));
    assertThat(alerts()).containsExactly("SiteCannotBeLost south");
  }

  @Test
  void vouchingIsAskedForOnlyWhileTradingWaitsForIt() {
    members.put("north.log", member("recovering", Trouble.of(Trouble.Kind.UNVOUCHED, "")));
    assertThat(alerts()).contains("MemberRecovering north.log");
    members.put("south.log", member("follower"));
    assertThat(alerts())
        .contains("LaneWithoutLeader lane 0", "MemberNeedsVouching north.log")
        .doesNotContain("MemberRecovering north.log");
  }

  @Test
  void aLostSiteGetsOneAlertThatNamesIt() {
    members.remove("north.log");
    members.put("south.log", member("leader", Trouble.outOfTouch("north.log")));
    members.put("witness", member("follower", Trouble.outOfTouch("north.log")));
    emitter = "south";
    standbyLagNs = -1;

    assertThat(alerts()).containsExactly("SiteLost north", "SiteCannotBeLost south");
    assertThat(health().alerts()).filteredOn(alert -> alert.line().contains("north")).hasSize(1);
  }

  @Test
  void aDeskThatIsCutOffCallsNoSiteLost() {
    members.remove("south.log");
    members.put("north.log", member("follower", Trouble.outOfTouch("south.log")));

    assertThat(alerts())
        .contains("LaneWithoutLeader lane 0", "NodeUnreachable south.log")
        .doesNotContain("SiteLost south");
  }

  @Test
  void aHaltOfAllShowsThoughEachStrategyWasFreedAlone() {
    haltsOfAll = List.of(new Entry.Halt(7, Entry.Halt.ALL, false, "ann", "drill"));

    assertThat(alerts()).containsExactly("StrategyHalted new strategies");
    assertThat(health().alerts().get(0).text()).contains("drill", "ID 7");
  }

  @Test
  void aStrategyThatCannotTradeIsToldWithThePartThatIsSlow() {
    Delay link = new Delay(Delay.Part.LINK, "south.log", 2_000_000, 60_000_000, 70_000_000, 0);
    members.put("north.log", member("follower", List.of(link)));
    assertThat(alerts()).containsExactly("PartSlow north.log to south.log");

    Delay process = new Delay(Delay.Part.PROCESS, "", 0, 50_000_000, 70_000_000, 0);
    members.put("south.log", member("leader", List.of(process)));
    trading = false;
    assertThat(alerts())
        .contains("StrategyNotTrading worker 1", "PartSlow south.log")
        .doesNotContain("PartSlow north.log to south.log");
    assertThat(health().alerts().get(0).text()).contains("at south.log, its process runs late");
  }

  @Test
  void aWorkersStrategiesShareOneAlert() {
    strategies = 4000;
    standbyLagNs = 900_000_000;
    assertThat(alerts()).containsExactly("SiteCannotBeLost north", "StandbyLagging south.worker1");
    assertThat(health().alerts().get(1).text())
        .isEqualTo("s0, s1, s2 and 3997 more: up to 900 ms behind");
    standbyLagNs = -1;
    assertThat(alerts()).containsExactly("SiteCannotBeLost north", "StandbyMissing south.worker1");
  }

  @Test
  void mishapsOutlastTheirMomentByLogTime() {
    mishaps = Mishaps.NONE.withMismatch(1).withCancellation(1, 1, 1, 1);
    logTimeNs = StrategyAlerts.RECENT_NS;
    assertThat(alerts()).containsExactly("HashMismatch s0", "IntentsCancelledUnsent s0");
    logTimeNs++;
    assertThat(alerts()).containsExactly("HashMismatch s0");
    logTimeNs = 1 + StrategyAlerts.MISMATCH_RECENT_NS;
    assertThat(alerts()).isEmpty();
  }

  private List<String> alerts() {
    return health().alerts().stream().map(one -> one.name().label() + " " + one.subject()).toList();
  }

  private Health health() {
    List<StrategyStatus> all = IntStream.range(0, strategies).mapToObj(this::strategy).toList();
    Map<String, LaneStatus> lanes = new TreeMap<>();
    Map<String, String> silent = new TreeMap<>();
    for (String node : List.of("north.log", "south.log")) {
      if (!members.containsKey(node)) {
        silent.put(node + "/0", "refused");
        silent.put(node.replace("log", "worker1/0"), "refused");
        continue;
      }
      lanes.put(
          node + "/0",
          new LaneStatus(
              members.get(node),
              true,
              true,
              9,
              logTimeNs,
              0,
              0,
              new Reported(Long.MAX_VALUE, 0),
              0,
              0,
              "",
              haltsOfAll,
              "",
              drained,
              drained,
              List.of(),
              List.of(),
              Retention.NONE,
              Long.MAX_VALUE,
              List.of(),
              all,
              Map.of(),
              LimitEntry.Losses.NONE));
    }
    MemberStatus witness = members.get("witness");
    return Health.of(
        TOPOLOGY,
        witness == null
            ? new Survey(lanes, Map.of(), null, Map.of("witness", "refused"))
            : new Survey(lanes, Map.of(), new WitnessStatus(List.of(witness)), silent));
  }

  private StrategyStatus strategy(int number) {
    Twins twins = new Twins(standbyLagNs, Hashes.AGREE, 0);
    return new StrategyStatus(
        number,
        "s" + number,
        "",
        Site.NORTH,
        1,
        0,
        0,
        emitter,
        4,
        trading,
        standbyLagNs == 0,
        Emission.NONE,
        twins,
        mishaps,
        0,
        "",
        false,
        "",
        List.of(),
        false,
        0,
        0,
        false);
  }

  private static MemberStatus member(String role, Trouble... troubles) {
    return member(role, List.of(), troubles);
  }

  private static MemberStatus member(String role, List<Delay> delays, Trouble... troubles) {
    String waiting = role.equals("recovering") ? "waiting to hear from witness" : "";
    return new MemberStatus(
        0,
        role,
        1,
        1,
        9,
        9,
        0,
        waiting,
        List.of(troubles),
        false,
        0,
        0,
        new MemberStatus.Growth(0, 0, 0, 0, 0),
        delays);
  }
}
