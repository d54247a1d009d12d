package dev.twinlane.gateway;

import static dev.twinlane.gateway.Rig.MS;
import static dev.twinlane.gateway.Rig.SECOND;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.fix.FakeFixMessage;
import dev.twinlane.io.Site;
import dev.twinlane.wire.CancelScope;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Report;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Strategy 0 has a burst of intents, which the way to the venue takes seconds to carry. */
class BurstTest {
  private static final int BURST = 8000;
  private static final long BYTES_A_SECOND = 600_000;

  private final Rig rig = Rig.scripted("A", "B");

  @BeforeEach
  void narrowTheWay() {
    rig.market().answering = true;
    rig.market().fillRatio = 0;
    rig.grant(1, Site.SOUTH);
    rig.world.runFor(200 * MS);
    rig.world.network().throttle("south.log", Rig.VENUE, BYTES_A_SECOND);
  }

  @Test
  void noLoginIsGivenUpAndAnotherStrategyTradesOn() {
    int logons = rig.session("A").heard("A").size();
    List<Order> resting = new ArrayList<>();
    for (int i = 0; i < BURST; i++) {
      resting.add(save(0, Order.Kind.NEW, 0, Order.NEVER_EXPIRES));
    }
    save(1, Order.Kind.NEW, 0, SECOND);
    tradeUntilTheBurstIsAnswered();
    resting.forEach(order -> save(0, Order.Kind.CANCEL, order.id, Order.NEVER_EXPIRES));
    tradeUntilTheBurstIsAnswered();

    assertThat(rig.session("A").heard("A")).as("Logons").hasSize(logons);
    assertThat(Set.copyOf(rig.lane.outcomes.values())).containsExactly(Report.Type.ACCEPTED);
    assertThat(rig.lane.strategy(0).leaves).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aHaltOvertakesIt(boolean byAnOperator) {
    for (int i = 0; i < BURST; i++) {
      save(0, Order.Kind.NEW, 0, Order.NEVER_EXPIRES);
    }
    rig.world.runFor(20 * MS);
    if (byAnOperator) {
      rig.command(Site.SOUTH, new GatewayControl.Recall("maker-0", CancelScope.ALL));
    } else {
      rig.worker(Site.SOUTH).cancelAll(0);
    }
    rig.world.runFor(3 * SECOND);

    assertThat(rig.status(Site.NORTH).logins()).allMatch(login -> login.nextOutgoing() < BURST);
    assertThat(rig.lane.strategy(0).released).as("revoked").isTrue();
    assertThat(rig.market().restingOrders()).isZero();
  }

  @Test
  void aLateStrategysQuotesEndThoughTheirCancelHasOvertakenThem() {
    rig.world.network().throttle("south.log", Rig.VENUE, 0);
    for (int i = 0; i < BURST / 4; i++) {
      save(0, Order.Kind.NEW, 0, 60 * SECOND);
    }
    rig.world.runFor(3 * MS);
    rig.worker(Site.SOUTH).cancel(0, CancelScope.QUOTES);
    rig.world.runFor(SECOND);

    assertThat(rig.lane.strategy(0).outbox).isEmpty();
    assertThat(rig.market().restingOrders()).isZero();
  }

  @Test
  void underLastingOverloadOrdersLeaveTimeForTheVenuesQueue() {
    rig.world.network().throttle("north.log", Rig.VENUE, BYTES_A_SECOND);
    Map<String, Long> causesNs = new HashMap<>();
    long oldestNs = 0;
    for (int step = 0, seen = 0; step < 150; step++) {
      for (int i = 0; i < 60; i++) {
        causesNs.put(FakeLane.text(save(0, Order.Kind.NEW, 0, SECOND / 2)), rig.timeNs());
      }
      long beforeNs = rig.timeNs();
      rig.world.runFor(10 * MS);
      for (List<FakeFixMessage> all = rig.market().consumed; seen < all.size(); seen++) {
        oldestNs = Math.max(oldestNs, beforeNs - causesNs.get(all.get(seen).get(11)));
      }
    }

    assertThat(rig.market().consumed).as("most of what the way can carry").hasSizeGreaterThan(4000);
    assertThat(oldestNs)
        .as("the oldest at its arrival, by an estimate of the queue")
        .isLessThan(560 * MS);
  }

  @Test
  void whatGrowsTooOldInTheIntakeIsNeverLoggedAndTakesItsLaterLegsAlong() {
    rig.world.network().throttle("north.log", Rig.VENUE, BYTES_A_SECOND);
    long positionBefore = rig.status(Site.NORTH).member().commitPosition();
    List<List<Order>> groups = new ArrayList<>();
    for (int i = 0; i < BURST; i++) {
      Order first = save(0, Order.Kind.NEW, 0, SECOND / 2);
      groups.add(List.of(first, rig.lane.saveLegBehind(first)));
    }
    rig.world.runFor(1500 * MS);

    Set<String> sent = rig.market().consumed.stream().map(one -> one.get(11)).collect(toSet());
    Set<List<Boolean>> fates =
        groups.stream()
            .map(legs -> legs.stream().map(leg -> sent.contains(FakeLane.text(leg))).toList())
            .collect(toSet());
    assertThat(fates).containsExactlyInAnyOrder(List.of(true, true), List.of(false, false));
    assertThat(rig.lane.strategy(0).outbox).isEmpty();
    assertThat(rig.status(Site.NORTH).member().commitPosition() - positionBefore)
        .as("entries, of which each request takes two")
        .isLessThan(2L * sent.size() + BURST / 2);
  }

  private void tradeUntilTheBurstIsAnswered() {
    for (int step = 0; step < 200 && !rig.lane.strategy(0).outbox.isEmpty(); step++) {
      save(1, Order.Kind.NEW, 0, SECOND);
      rig.world.runFor(100 * MS);
    }
    rig.world.runFor(SECOND);
    assertThat(rig.lane.strategy(0).outbox).isEmpty();
    assertThat(rig.market().consumed)
        .filteredOn(one -> one.type().equals("D") && OrderIds.parse(one.get(11)).strategy() == 1)
        .isNotEmpty();
  }

  private Order save(int strategy, Order.Kind kind, long rootId, long maxAgeNs) {
    return rig.lane.save(strategy, kind, rootId, 100, rig.timeNs(), maxAgeNs);
  }
}
