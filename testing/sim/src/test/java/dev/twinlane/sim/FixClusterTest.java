package dev.twinlane.sim;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static dev.twinlane.fakes.World.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.engine.Replica;
import dev.twinlane.fakes.FakeEndpoint;
import dev.twinlane.fakes.FakeNode;
import dev.twinlane.fakes.World;
import dev.twinlane.fakes.fix.FakeFixMarket;
import dev.twinlane.fakes.fix.FakeFixMessage;
import dev.twinlane.fakes.fix.FakeFixVenue;
import dev.twinlane.gateway.FixSettings;
import dev.twinlane.gateway.Gateway;
import dev.twinlane.gateway.GatewayControl;
import dev.twinlane.gateway.Passwords;
import dev.twinlane.gateway.session.FixDataHandler;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.node.LaneHooks;
import dev.twinlane.node.Nodes;
import dev.twinlane.node.WorkerLaneId;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.admin.HaltMessage;
import dev.twinlane.node.lane.feed.RecentFeed;
import dev.twinlane.node.link.Control;
import dev.twinlane.wire.CancelScope;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.Topology;
import dev.twinlane.wire.VenueMessage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Real lanes, workers and strategies trade through the gateway at a FIX venue that never
 * deduplicates. {@code -DgatewaySeeds=FIRST..LAST} plays other seeds.
 */
class FixClusterTest {
  private static final String VENUE = "venue";

  static LongStream seeds() {
    String[] range = System.getProperty("gatewaySeeds", "1..2").split("\\.\\.", 2);
    return LongStream.rangeClosed(Long.parseLong(range[0]), Long.parseLong(range[1]));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyStrategyTradesOnAfterEachFaultAndTheBooksAgreeWithTheVenue(long seed) {
    FixCluster cluster = FixCluster.trading(seed);
    for (int fault = 0; fault < 5; fault++) {
      cluster.strike();
      cluster.awaitOrdersOfAll();
    }
    cluster.closeAndJudge();
  }

  @Test
  void aWorkerWhoseOrderDiedOnTheWayGivesUpItsEpochAndTradesOn() {
    FixCluster cluster = FixCluster.trading(2);
    cluster.world.network().cutOneWay(Names.logNode(Site.SOUTH), VENUE);
    cluster.world.runFor(SECOND_NS / 2);
    cluster.venue.call(venue -> venue.session("A").disconnect());
    cluster.awaitOrdersOfAll();
  }

  @Test
  void whatTheGatewayHasQueuedDoesNotPassAHalt() {
    FixCluster cluster = FixCluster.trading(2);
    cluster.venue.agent().session("A").refusal = "not yet";
    cluster.venue.call(venue -> venue.session("A").disconnect());
    cluster.world.runFor(150 * MILLISECOND_NS);
    cluster.venue.agent().session("A").refusal = "";
    int before = cluster.market.consumed.size();
    cluster.haltAll();
    cluster.world.runFor(2 * SECOND_NS);
    assertThat(cluster.status().logins().get(0).stage()).isEqualTo(GatewayControl.LoginStage.OPEN);
    assertThat(cluster.market.consumed.stream().skip(before))
        .allMatch(order -> order.type().equals("F"));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aGatewayThatIsBehindWritesNothingAfterItsRecallAndLosesNothing(long seed) {
    FixCluster cluster = FixCluster.trading(seed);
    String north = Names.logNode(Site.NORTH);
    cluster.world.network().hiccup(north, Names.logNode(Site.SOUTH), 300 * MILLISECOND_NS);
    cluster.world.runFor(100 * MILLISECOND_NS);
    cluster.haltAll();
    cluster.world.runFor(10 * MILLISECOND_NS);
    cluster.recallAndExpectOnlyCancelsUntilTheLifting();
  }

  @Test
  void aWorkerThatAHaltMissedSendsNothingUnderAFenceThatPassedTheRecall() {
    FixCluster cluster = FixCluster.trading(3, setting -> setting.timeoutMs = 1500);
    cluster.await("South has joined", () -> cluster.status(Site.SOUTH).current());
    for (Site site : Site.values()) {
      cluster.world.network().stall(Names.logNode(site), VenueMessage.SERVICE, SECOND_NS / 8);
    }
    cluster.command(new GatewayControl.Recall(Entry.Halt.ALL, CancelScope.NONE));
    cluster.world.runFor(20 * MILLISECOND_NS);
    for (Site site : Site.values()) {
      cluster.world.network().stall(Names.worker(site, 1), Control.SERVICE, 2 * SECOND_NS);
    }
    cluster.haltAllAt(Names::logNode);
    cluster.world.runFor(30 * MILLISECOND_NS);
    cluster.recallAndExpectOnlyCancelsUntilTheLifting();
  }

  @Test
  void strategiesHearOfAFeedThatIsSilentAndNotOfOneThatIsQuiet() {
    FixCluster cluster = FixCluster.trading(2);
    cluster.market.quoteRatio = 0;
    cluster.world.runFor(3 * SECOND_NS);
    assertThat(cluster.feedWasSilent).isFalse();
    cluster.venue.agent().session("DATA").losing = message -> true;
    cluster.world.runFor(2 * SECOND_NS);
    assertThat(cluster.feedWasSilent).isTrue();
    assertThat(cluster.status().logins().get(1).stage())
        .isEqualTo(GatewayControl.LoginStage.CONNECTING);
    cluster.venue.agent().session("DATA").losing = message -> false;
    cluster.market.quoteRatio = 0.2;
    cluster.awaitOrdersOfAll();
  }

  @ParameterizedTest
  @EnumSource(Site.class)
  void aLogNodeInMaintenanceHoldsNoLoginAndDoesNotLead(Site site) {
    FixCluster cluster = FixCluster.trading(3);
    cluster.inAllLanes(new Entry.Maintenance(site, 0, true, "ann"));
    BooleanSupplier moved =
        () ->
            cluster.status(site.other()).member().role().equals("leader")
                && cluster.loginsAt(site.other()) == 3;
    cluster.await("all has moved", moved);
    cluster.awaitOrdersOfAll();
    cluster.world.node(Names.logNode(site)).crash();
    cluster.world.node(Names.logNode(site)).restart();
    for (int step = 0; step < 160; step++) {
      cluster.world.runFor(50 * MILLISECOND_NS);
      assertThat(moved.getAsBoolean()).as("%s", cluster.status(site.other())).isTrue();
    }
    cluster.inAllLanes(new Entry.Maintenance(site, 0, false, "ann"));
    cluster.await("a login is back", () -> cluster.loginsAt(site) > 0);
    cluster.awaitOrdersOfAll();
    cluster.closeAndJudge();
  }

  @Test
  void aLoginThatTheOtherSiteCannotTakeComesBackInSpiteOfMaintenance() {
    FixCluster cluster = FixCluster.trading(2);
    cluster.world.network().cut(Names.logNode(Site.NORTH), VENUE);
    cluster.await("South has both", () -> cluster.loginsAt(Site.SOUTH) == 2);
    cluster.inAllLanes(new Entry.Maintenance(Site.SOUTH, 0, true, "ann"));
    cluster.await("South has left", () -> cluster.loginsAt(Site.SOUTH) == 0);
    cluster.await("South has both again", () -> cluster.loginsAt(Site.SOUTH) == 2);
    cluster.awaitOrdersOfAll();
  }

  @ParameterizedTest
  @CsvSource({"NORTH, true", "SOUTH, false"})
  void aSiteThatIsDeclaredGoneFreesAFullWitnessForGood(Site site, boolean atNight) {
    FixCluster cluster =
        new FixCluster(3, setting -> setting.witnessQuotaBytes = atNight ? 192 << 10 : 512 << 10);
    if (!atNight) {
      cluster.command(new GatewayControl.Open(1));
      cluster.awaitOrdersOfAll();
    }
    cluster.world.node(Names.logNode(site)).powerLoss();
    cluster.world.runFor(2 * SECOND_NS);
    cluster.await("the witness is full", () -> !cluster.status(site.other()).current());
    cluster.world.runFor(2 * SECOND_NS);
    assertThat(cluster.status(site.other()).current()).isFalse();
    cluster.inAllLanes(new Entry.SiteGone(site, "ann"));
    cluster.await("the gateway commits", () -> cluster.status(site.other()).current());
    cluster.command(site.other(), new GatewayControl.Open(1));
    cluster.awaitOrdersOfAll();
    cluster.world.runFor(10 * SECOND_NS);
    cluster.awaitOrdersOfAll();
    cluster.world.node(Names.logNode(site)).restart();
    cluster.await("it is back", () -> cluster.status(site).current());
    cluster.awaitOrdersOfAll();
  }

  @Test
  void aMemberThatRebootsWhileTheOtherSiteIsGoneServesOnceItIsVouchedFor() {
    FixCluster cluster = FixCluster.trading(3);
    cluster.world.node(Names.logNode(Site.SOUTH)).powerLoss();
    cluster.awaitOrdersOfAll();
    cluster.world.node(Names.logNode(Site.NORTH)).powerLoss();
    cluster.world.node(Names.logNode(Site.NORTH)).restart();
    cluster.world.runFor(3 * SECOND_NS);
    assertThat(cluster.status(Site.NORTH).member().role()).isEqualTo("recovering");
    for (int lane = 0; lane < cluster.topology.lanes(); lane++) {
      cluster.operator.ask(
          cluster.topology.logNodes().endpoint(Site.NORTH, lane),
          new AdminMessage.Vouch(false),
          answer -> {});
    }
    cluster.command(new GatewayControl.Vouch(false));
    cluster.awaitOrdersOfAll();
  }

  private static final class FixCluster {
    final World world;
    private final Plan plan;
    private final Topology topology;
    private final FakeFixMarket market;
    private final FakeEndpoint<FakeFixVenue> venue;
    private final Operator operator;
    private boolean feedWasSilent;
    private final List<FakeEndpoint<Gateway>> gateways = new ArrayList<>();
    private final List<FakeEndpoint<AdminLine<GatewayControl>>> controls = new ArrayList<>();
    private final Map<List<Long>, Report.Type> outcomes = new HashMap<>();

    /** By worker and strategy, what its replica held at the last checkpoint. */
    private final Map<List<Object>, Books> books = new HashMap<>();

    private record Books(int strategy, Map<Integer, Long> positions, int waiting, int open) {}

    FixCluster(long seed, Consumer<Setting> change) {
      world = new World(seed);
      Setting setting = new Setting(seed);
      setting.timeoutMs = 40;
      setting.witnessQuotaBytes = 64 << 20;
      change.accept(setting);
      plan = setting.plan();
      venue = world.start(VENUE, FakeFixVenue::new);
      venue.agent().oneLineOnly = seed % 4 < 2;
      market = venue.agent().market;
      market.longestDelayNs = 20 * MILLISECOND_NS;
      market.rejectRatio = 0.02;
      FixSettings fix =
          new FixSettings(
              "broker",
              VENUE,
              FakeFixVenue.PORT,
              false,
              FakeFixVenue.COMP_ID,
              seed % 2 == 0 ? List.of("A") : List.of("A", "B"),
              List.of("DATA"),
              1,
              IntStream.range(0, 4).mapToObj(Instrument::numbered).toList());
      Topology shape = plan.topology().withGateway();
      topology = shape.withFeeds(FixDataHandler.feedsOf(shape, List.of(fix)));
      world.start(Names.WITNESS, env -> Nodes.witness(env, topology));
      for (Site site : Site.values()) {
        startSite(site, fix);
      }
      world
          .network()
          .delay(
              Names.logNode(Site.NORTH),
              Names.logNode(Site.SOUTH),
              MILLISECOND_NS,
              MILLISECOND_NS / 4);
      operator = Operator.start(world, List.of());
      List<Deployment> deployed = new ArrayList<>();
      plan.deployments()
          .forEach(one -> operator.deploy(one, Strategies.jar(), () -> deployed.add(one)));
      for (Site site : Site.values()) {
        controls.add(
            world.start(
                Names.endpoint(Names.OPERATOR, 1 + site.ordinal()),
                env ->
                    new AdminLine<>(
                        env,
                        topology.gatewayEndpoint(site),
                        GatewayControl.SERVICE,
                        GatewayControl.CODEC)));
      }
      await(
          "all are deployed",
          () -> deployed.size() == plan.deployments().size() && status().current());
    }

    /** Even seeds have one login, and odd ones two. */
    static FixCluster trading(long seed) {
      return trading(seed, setting -> {});
    }

    static FixCluster trading(long seed, Consumer<Setting> change) {
      FixCluster cluster = new FixCluster(seed, change);
      cluster.command(new GatewayControl.Open(1));
      cluster.awaitOrdersOfAll();
      return cluster;
    }

    void haltAll() {
      haltAllAt(site -> Names.worker(site, 1));
    }

    void haltAllAt(Function<Site, String> node) {
      var latch = new HaltMessage.Latch(new Entry.Halt(1, Entry.Halt.ALL, false, "ann", ""), false);
      for (Site site : Site.values()) {
        for (int lane = 0; lane < topology.lanes(); lane++) {
          operator.ask(Names.endpoint(node.apply(site), lane), latch, answer -> {});
        }
      }
    }

    void recallAndExpectOnlyCancelsUntilTheLifting() {
      for (Site site : Site.values()) {
        command(site, new GatewayControl.Recall(Entry.Halt.ALL, CancelScope.NONE));
      }
      int before = market.consumed.size();
      world.runFor(2 * SECOND_NS);
      assertThat(market.consumed.stream().skip(before)).allMatch(order -> order.type().equals("F"));
      inAllLanes(new Entry.Lift(Entry.Halt.ALL, Long.MAX_VALUE, "ann"));
      awaitOrdersOfAll();
      closeAndJudge();
    }

    private void startSite(Site site, FixSettings fix) {
      RecentFeed recent = new RecentFeed(topology.settings());
      for (int number = 0; number < topology.lanes(); number++) {
        int lane = number;
        world.start(
            topology.logNodes().endpoint(site, lane),
            env -> Nodes.logLane(env, topology, site, lane, recent, new LaneHooks() {}));
        world.start(
            Names.endpoint(Names.worker(site, 1), lane),
            env ->
                Nodes.workerLane(env, topology, new WorkerLaneId(site, 1, lane), new Hooks(site)));
      }
      world.start(
          topology.feedEndpoint(site, 1),
          env -> new FixDataHandler(env, topology, site, 1, List.of(fix)));
      gateways.add(
          world.start(
              topology.gatewayEndpoint(site),
              env -> (Gateway) Nodes.gateway(env, topology, site, List.of(fix), Passwords.NONE)));
    }

    GatewayControl.Status status() {
      return status(world.node(Names.logNode(Site.NORTH)).up() ? Site.NORTH : Site.SOUTH);
    }

    GatewayControl.Status status(Site site) {
      return gateways.get(site.ordinal()).agent().status();
    }

    long loginsAt(Site site) {
      return status(site).logins().stream()
          .filter(one -> one.stage() == GatewayControl.LoginStage.OPEN)
          .filter(one -> one.holder().equals(site.label()))
          .count();
    }

    void inAllLanes(Entry entry) {
      List<Entry> logged = new ArrayList<>();
      for (int lane = 0; lane < topology.lanes(); lane++) {
        operator.command(lane, entry, () -> logged.add(entry));
      }
      await("every lane has " + entry, () -> logged.size() == topology.lanes());
    }

    void command(GatewayControl request) {
      command(Site.NORTH, request);
    }

    void command(Site site, GatewayControl request) {
      List<GatewayControl> answers = new ArrayList<>();
      controls.get(site.ordinal()).call(line -> line.ask(request, answers::add));
      await("the gateway answers", () -> !answers.isEmpty());
      assertThat(answers.get(0)).isInstanceOf(GatewayControl.Status.class);
    }

    void await(String what, BooleanSupplier condition) {
      for (long endNs = world.nowNs() + 20 * SECOND_NS; !condition.getAsBoolean(); ) {
        assertThat(world.nowNs()).as(() -> "not until " + what + ": " + status()).isLessThan(endNs);
        world.runFor(20 * MILLISECOND_NS);
      }
    }

    void awaitOrdersOfAll() {
      int from = market.consumed.size();
      await(
          "the jugglers trade",
          () ->
              status().current()
                  && taken(from).stream()
                          .map(OrderIds.Parts::strategy)
                          .filter(strategy -> strategy < 2)
                          .distinct()
                          .count()
                      == 2);
      world.runFor(world.random().nextLong(SECOND_NS));
    }

    private List<OrderIds.Parts> taken(int from) {
      return market.consumed.stream()
          .skip(from)
          .map(order -> order.get(11))
          .filter(id -> !id.startsWith("X"))
          .map(OrderIds::parse)
          .toList();
    }

    /** Inflicts one fault, and mends it. */
    void strike() {
      RandomGenerator random = world.random();
      Site site = Site.values()[random.nextInt(2)];
      FakeNode log = world.node(Names.logNode(site));
      List<FakeNode> both = List.of(log, world.node(Names.worker(site, 1)));
      switch (random.nextInt(7)) {
        case 0 -> both.forEach(FakeNode::powerLoss);
        case 1 -> log.crash();
        case 2 -> both.forEach(FakeNode::pause);
        case 3 -> world.network().cut(log.name(), Names.logNode(site.other()));
        case 4 -> world.network().cut(log.name(), VENUE);
        case 5 -> world.network().isolate(log.name());
        default -> log.pauseFor(350 * MILLISECOND_NS);
      }
      world.runFor(random.nextLong(SECOND_NS / 10, 4 * SECOND_NS));
      world.network().healAll();
      both.forEach(FakeNode::resume);
      both.stream().filter(node -> !node.up()).forEach(FakeNode::restart);
    }

    void closeAndJudge() {
      command(new GatewayControl.Close(1));
      world.runFor(4 * SECOND_NS);
      await("all is settled", () -> status().settled());
      world.runFor(4 * SECOND_NS);
      List<OrderIds.Parts> taken = taken(0);
      assertThat(taken).as("P2").doesNotHaveDuplicates();
      for (OrderIds.Parts order : taken) {
        assertThat(outcomes.get(List.of((long) order.strategy(), order.id())))
            .as("P1: %s", order)
            .isIn(Report.Type.ACCEPTED, Report.Type.REJECTED);
      }
      assertThat(books).hasSize(2 * plan.deployments().size());
      for (Books held : books.values()) {
        assertThat(
                taken.stream()
                    .filter(order -> order.strategy() == held.strategy)
                    .map(OrderIds.Parts::id))
            .as("P3")
            .isSorted();
        assertThat(held)
            .as("P1 and P8")
            .isEqualTo(new Books(held.strategy, positionsAtVenue(held.strategy), 0, 0));
      }
      assertThat(market.restingOrders()).isZero();
      if (status().keptReports() > 0) {
        world.runFor(100 * MILLISECOND_NS); // A handover's fence may be on its way.
      }
      assertThat(status().keptReports()).as("reports that some lane has not acknowledged").isZero();
    }

    private Map<Integer, Long> positionsAtVenue(int strategy) {
      Map<Integer, Long> positions = new TreeMap<>();
      for (FakeFixMessage order : market.consumed) {
        if (order.type().equals("D") && OrderIds.parse(order.get(11)).strategy() == strategy) {
          positions.merge(
              (int) order.whole(55), market.filled.getOrDefault(order.get(11), 0L), Long::sum);
        }
      }
      positions.values().removeIf(quantity -> quantity == 0);
      return positions;
    }

    private final class Hooks implements SimulatedHooks {
      private final Site site;

      Hooks(Site site) {
        this.site = site;
      }

      @Override
      public void onOutcome(Replica replica, Order order, Report.Type outcome) {
        outcomes.put(List.of((long) order.strategy, order.id), outcome);
      }

      @Override
      public void onCheckpoint(Replica replica) {
        assertThat(replica.contradiction() + replica.fault()).isEmpty();
        feedWasSilent |= replica.runner().isFeedSilent();
        Map<Integer, Long> positions = new TreeMap<>(replica.positions());
        positions.values().removeIf(quantity -> quantity == 0);
        int waiting = replica.outbox().next(0, new Order()) ? 1 : 0;
        books.put(
            List.of(site, replica.strategy()),
            new Books(replica.strategy(), positions, waiting, replica.openOrderCount()));
      }
    }
  }
}
