package dev.twinlane.gateway;

import static dev.twinlane.gateway.Rig.MS;
import static dev.twinlane.gateway.Rig.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.FakeNetwork;
import dev.twinlane.fakes.FakeNode;
import dev.twinlane.fakes.World;
import dev.twinlane.fakes.fix.FakeDropCopy;
import dev.twinlane.fakes.fix.FakeFixSession;
import dev.twinlane.fakes.fix.FakeFixSession.Excess;
import dev.twinlane.gateway.fix.FixVersion;
import dev.twinlane.gateway.state.GatewayState;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Report;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Strategies trade while sites are killed, frozen and cut off, and the promises are judged by the
 * venue's own record. {@code -DgatewaySeeds=FIRST..LAST} plays other seeds.
 */
class SeededFaultsTest {
  private static final int STRATEGIES = 3;
  private static final long FAULTY_NS = 10 * SECOND;

  static LongStream seeds() {
    String[] range = System.getProperty("gatewaySeeds", "1..24").split("\\.\\.", 2);
    return LongStream.rangeClosed(Long.parseLong(range[0]), Long.parseLong(range[1]));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void thePromisesHoldAtAVenueThatNeverDeduplicates(long seed) {
    Trial trial = new Trial(seed, SessionRules.NONE);
    trial.play();
    trial.settle();
    trial.judge();
  }

  static LongStream fewerSeeds() {
    return seeds().filter(seed -> seed % 5 == 0);
  }

  @ParameterizedTest
  @MethodSource("fewerSeeds")
  void theyHoldAtAVenueThatForgetsSessionMessagesAndLimitsItsReplays(long seed) {
    Trial trial = new Trial(seed, Rig.rules(FixVersion.FIX_4_4, 0, true, ""));
    for (String login : List.of("A", "B")) {
      FakeFixSession session = trial.rig.session(login);
      session.failsOverAtLogon = true;
      session.longestReplay = trial.random.nextInt(4, 60);
      session.excess = seed % 3 == 0 ? Excess.SENDS_THE_START : Excess.REJECTS;
    }
    trial.play();
    trial.settle();
    trial.judge();
  }

  @ParameterizedTest
  @MethodSource("fewerSeeds")
  void theyHoldAtAVenueThatHelpsWithASilentSite(long seed) {
    Trial trial =
        new Trial(
            seed,
            SessionRules.NONE.with(new Failover(seed % 10 == 0, true, false, List.of("C1", "C2"))));
    trial.rig.market().dropCopy.faultRatio = 0.003;
    trial.play();
    trial.settle();
    trial.judge();
  }

  static LongStream copySeeds() {
    return seeds().map(seed -> seed + 1000).filter(seed -> seed % 8 < 5);
  }

  /** The seed also chooses whose ExecIDs the copies bear, and whether only they tell of busts. */
  @ParameterizedTest
  @MethodSource("copySeeds")
  void theyHoldWithCopiesThatLagRepeatAndDiffer(long seed) {
    SplittableRandom draws = new SplittableRandom(seed);
    Failover failover =
        new Failover(draws.nextBoolean(), draws.nextBoolean(), false, List.of("C1", "C2"));
    Trial trial =
        new Trial(seed, Rig.rules(FixVersion.FIX_4_4, 0, draws.nextBoolean(), "").with(failover));
    FakeDropCopy copies = trial.rig.market().dropCopy;
    copies.faultRatio = 0.003;
    copies.countsOwnIds = draws.nextInt(3) == 0;
    copies.aloneTellsBusts = !copies.countsOwnIds && draws.nextInt(3) > 0;
    trial.rig.market().bustRatio = 0.2;
    trial.world.after(SECOND, trial::compareMembers);
    trial.play();
    trial.settle();
    trial.world.runFor(8 * SECOND);
    trial.judge();
    for (Site site : Site.values()) {
      assertThat(trial.rig.node(site).alarms())
          .noneMatch(alarm -> alarm.contains("did not make"))
          .noneMatch(alarm -> alarm.contains("the drop copy") && !copies.countsOwnIds);
    }
    trial.rig.restart(Site.SOUTH, UnaryOperator.identity());
    int before = trial.comparisons;
    trial.rig.await(() -> trial.comparisons > before);
  }

  private static final class Trial {
    private final Rig rig;
    private final World world;
    private final RandomGenerator random;
    private final List<Order> saved = new ArrayList<>();
    private boolean trading = true;
    private long faultsEndNs;
    private int comparisons;

    Trial(long seed, SessionRules rules) {
      String[] logins = seed % 2 == 0 ? new String[] {"A"} : new String[] {"A", "B"};
      rig = new Rig(seed, OrderSettings.STANDARD, rules, logins);
      world = rig.world;
      random = world.random();
      rig.venue.agent().oneLineOnly = seed % 4 < 2;
      rig.market().longestDelayNs = new long[] {1, 20 * MS, 900 * MS}[random.nextInt(3)];
      rig.market().rejectRatio = 0.05;
      rig.market().sessionRejectRatio = random.nextBoolean() ? 0 : 0.005;
      rig.market().quoteRatio = 0.02;
      rig.market().bustRatio = seed % 3 == 0 ? 0.2 : 0;
      for (String far : List.of(Rig.VENUE, Names.WITNESS, Names.logNode(Site.SOUTH))) {
        for (Site site : Site.values()) {
          if (!far.equals(Names.logNode(site))) {
            world.network().delay(Names.logNode(site), far, random.nextLong(1, 3 * MS), MS / 4);
          }
        }
      }
    }

    void play() {
      rig.awaitLogins();
      rig.command(new GatewayControl.Open(1));
      trade();
      for (long endNs = world.nowNs() + FAULTY_NS; world.nowNs() < endNs; ) {
        strike(
            Site.values()[random.nextInt(2)],
            random.nextLong(50 * MS, (1500 * MS) << random.nextInt(2)));
        world.runFor(random.nextLong(1, (400 * MS) << random.nextInt(3)));
      }
      world.runFor(Math.max(0, faultsEndNs - world.nowNs()));
      rig.awaitLogins();
      world.runFor(500 * MS);
      trading = false;
    }

    private void strike(Site site, long forNs) {
      FakeNode node = rig.node(site);
      FakeNetwork network = world.network();
      String name = node.name();
      String other = Names.logNode(site.other());
      switch (random.nextInt(13)) {
        case 0 -> lasting(node::crash, () -> revive(node), forNs);
        case 1 -> lasting(node::crashSilently, () -> revive(node), forNs);
        case 2 -> lasting(node::powerLoss, () -> revive(node), forNs);
        case 3 -> lasting(node::pause, node::resume, forNs);
        case 4 -> lasting(() -> network.isolate(name), network::healAll, forNs);
        case 5 -> lasting(() -> network.cut(name, other), () -> network.heal(name, other), forNs);
        case 6 ->
            lasting(
                () -> network.cut(name, Rig.VENUE), () -> network.heal(name, Rig.VENUE), 2 * forNs);
        case 7 -> network.hiccup(name, Rig.VENUE, forNs);
        case 8 -> network.hiccup(Rig.VENUE, name, forNs);
        case 9 -> lateOrders(node, forNs);
        case 10 -> node.jumpWallClock(random.nextLong(-300, 300));
        case 11 -> breakTakeovers();
        default -> network.reset(name, Rig.VENUE);
      }
    }

    /** What a holder wrote before it froze arrives while its successor logs on. */
    private void lateOrders(FakeNode node, long forNs) {
      world.network().hiccup(node.name(), Rig.VENUE, 600 * MS + random.nextLong(80 * MS));
      world.after(100 * MS, () -> lasting(node::pause, node::resume, 600 * MS + forNs));
    }

    /**
     * Breaks a connection with orders on their way, and the next ones at any step of their
     * takeover.
     */
    private void breakTakeovers() {
      for (Site site : Site.values()) {
        for (long atNs = 0; atNs < 700 * MS; atNs += random.nextLong(10 * MS, 90 * MS)) {
          world.after(atNs, () -> world.network().reset(Names.logNode(site), Rig.VENUE));
        }
      }
    }

    private static void revive(FakeNode node) {
      if (!node.up()) {
        node.restart();
      }
    }

    private void lasting(Runnable begin, Runnable end, long forNs) {
      begin.run();
      world.after(forNs, end);
      faultsEndNs = Math.max(faultsEndNs, world.nowNs() + forNs);
    }

    private void trade() {
      int number = random.nextInt(STRATEGIES);
      FakeLane.Strategy strategy = rig.lane.strategy(number);
      Site site = Site.values()[random.nextInt(2)];
      boolean moves = random.nextInt(trading ? 60 : 600) == 0;
      if (rig.worker(site).connected() && (strategy.released || moves)) {
        rig.worker(site).take(rig.lane.grant(number));
      }
      if (trading && strategy.outbox.size() < 8) {
        Long root = strategy.leaves.isEmpty() ? null : strategy.leaves.firstKey();
        Order.Kind kind =
            root == null ? Order.Kind.NEW : Order.Kind.values()[random.nextInt(5) % 3];
        long maxAgeNs =
            random.nextBoolean() ? Order.NEVER_EXPIRES : random.nextLong(5 * MS, 400 * MS);
        Order order =
            rig.lane.save(
                number,
                kind,
                root == null ? 0 : root,
                1 + random.nextInt(100),
                rig.timeNs(),
                maxAgeNs);
        order.immediate = kind == Order.Kind.NEW && random.nextInt(5) == 0;
        saved.add(order);
      }
      if (trading && random.nextInt(300) == 0) {
        Objects.requireNonNull(rig.workers.get(site)).call(worker -> worker.cancelAll(number));
      }
      world.after(random.nextLong(8 * MS), this::trade);
    }

    /** The operator settles only what the venue says that it refused in a message that was lost. */
    void settle() {
      rig.market().sessionRejectRatio = 0;
      for (int round = 0; round < 150 && !quiet(); round++) {
        for (GatewayControl.Overdue overdue : rig.status(Site.NORTH).overdue()) {
          if (rig.market().sessionRejected.contains(overdue.clientOrderId())) {
            rig.command(new GatewayControl.Settle(overdue.clientOrderId(), false));
          }
        }
        world.runFor(200 * MS);
      }
      rig.command(new GatewayControl.Close(1));
      rig.await(
          () ->
              rig.status(Site.NORTH).settled()
                  && rig.lane.nextReport == rig.status(Site.NORTH).nextReportSequence());
    }

    private boolean quiet() {
      return saved.size() == rig.lane.outcomes.size()
          && rig.status(Site.NORTH).logins().stream().allMatch(login -> login.unanswered() == 0);
    }

    /** A member that has crashed starts from its summary, and must reach the other's state. */
    void compareMembers() {
      if (Stream.of(Site.values()).allMatch(site -> rig.node(site).up())
          && stateAt(Site.SOUTH).position() == stateAt(Site.NORTH).position()) {
        assertThat(stateAt(Site.SOUTH).summary().get())
            .isEqualTo(stateAt(Site.NORTH).summary().get());
        comparisons++;
      }
      world.after(97 * MS, this::compareMembers);
    }

    private GatewayState stateAt(Site site) {
      return Objects.requireNonNull(rig.gateways.get(site)).agent().state();
    }

    void judge() {
      List<String> taken =
          rig.market().consumed.stream()
              .map(message -> message.get(11))
              .filter(id -> !id.startsWith("X"))
              .toList();
      assertThat(taken)
          .as("P2: what the venue took")
          .hasSizeGreaterThan(10)
          .doesNotHaveDuplicates();
      Set<String> atVenue = Set.copyOf(taken);
      for (Order order : saved) {
        String id = FakeLane.text(order);
        Report.Type outcome = rig.lane.outcomes.get(id);
        assertThat(outcome).as("P1: the outcome of %s", id).isNotNull();
        // The gateway itself rejects only a change to an order that is finished.
        if (outcome != Report.Type.REJECTED || order.kind == Order.Kind.NEW) {
          assertThat(atVenue.contains(id))
              .as("P1: whether the venue has %s, which is %s", id, outcome)
              .isEqualTo(outcome != Report.Type.CANCELLED_UNSENT);
        }
      }
      taken.stream()
          .map(OrderIds::parse)
          .collect(
              Collectors.groupingBy(
                  OrderIds.Parts::strategy,
                  Collectors.mapping(OrderIds.Parts::id, Collectors.toList())))
          .values()
          .forEach(ids -> assertThat(ids).as("P3: the order of arrival").isSorted());
      assertThat(rig.lane.filled).as("P8: the fills").isEqualTo(rig.market().filled);
      assertThat(rig.market().restingOrders()).as("what rests after the close").isZero();
      IntStream.range(0, STRATEGIES)
          .forEach(number -> assertThat(rig.lane.strategy(number).leaves).isEmpty());
      assertThat(rig.lane.ticks).isPositive();
      assertThat(rig.status(Site.NORTH).logins())
          .noneMatch(login -> login.stage() == GatewayControl.LoginStage.STOPPED);
    }
  }
}
