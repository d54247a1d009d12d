package dev.twinlane.sim;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.api.Prices;
import dev.twinlane.api.Side;
import dev.twinlane.fakes.FakeStreams;
import dev.twinlane.fakes.Observer;
import dev.twinlane.fakes.fix.FakeFixMarket;
import dev.twinlane.fakes.fix.FakeFixMessage;
import dev.twinlane.fakes.fix.FakeFixOrder;
import dev.twinlane.fakes.fix.FakeFixVenue;
import dev.twinlane.gateway.Failover;
import dev.twinlane.gateway.GatewayControl;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.sim.check.Checks;
import dev.twinlane.sim.check.DayCheck;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** The checks at a FIX venue are each shown a breach just beyond what they allow. */
class PlantedFixBreachesTest {
  private static final int RATE = 1000;

  private final Script script = new Script(setting());
  private final Checks checks = script.stage.checks;
  private final FakeFixMarket market = script.stage.fixVenues.get(0).venue.market;
  private long position = 1_000_000;

  @Test
  void dayThatNobodyAskedToCloseIsCaught() {
    leftAlone();
    market.fillRatio = 1; // Or the gateway's cancels would be caught first.
    script.runUntil(() -> market.restingOrders() == 0);
    String gateway = script.stage.plan.topology().gatewayEndpoint(Site.NORTH);
    script
        .world
        .start(
            script.extraEndpoint(Names.OPERATOR),
            env -> new AdminLine<>(env, gateway, GatewayControl.SERVICE, GatewayControl.CODEC))
        .call(line -> line.ask(new GatewayControl.Close(1), answer -> {}));

    assertThatThrownBy(() -> script.runMs(1000)).hasMessage("O4: nobody asked for day 1 to close");
  }

  @Test
  void openExcusesNothingUnlessItWasAskedForAndIsLogged() {
    DayCheck days = checks.facts().days;
    assertThatThrownBy(() -> days.onStatus(1, true, 5)).hasMessageContaining("a second time");
    assertThatThrownBy(() -> days.onStatus(2, true, 5)).hasMessageContaining("nobody asked");
    days.requireLogged();

    days.onAskedToOpen(2);
    days.onStatus(2, true, 5);
    assertThatThrownBy(days::requireLogged).hasMessageContaining("the log has only");
  }

  @Test
  void replaceWhoseTotalIsOneShareOffIsCaught() {
    FakeFixOrder order = partlyFilled();
    long filled = order.reports.get(order.reports.size() - 1).body().whole(14);
    replace(order, filled + 100, 0);

    assertThatThrownBy(() -> replace(order, filled + 101, 0)).hasMessageStartingWith("F12");
    assertThatThrownBy(() -> replace(order, 99, 0)).hasMessageStartingWith("F12");
  }

  @Test
  void changeMayDifferFromItsIntentOnlyIfASpoiledReplicaCouldHaveSentItsOrder() {
    FakeFixOrder order = partlyFilled();
    OrderIds.Parts id = OrderIds.parse(order.first.get(11));
    Order stray = new Order();
    stray.strategy = id.strategy();
    stray.id = id.id();
    checks.orders().mislead(stray.strategy, OrderIds.position(stray.id) - 1);
    assertThatThrownBy(() -> replace(order, 99, 0)).hasMessageStartingWith("F12");

    checks.orders().strayed(stray);
    replace(order, 99, 0);
  }

  @Test
  void staleOrderIsCaughtThoughItsStampIsFresh() {
    FakeFixOrder order = partlyFilled();
    long total = order.reports.get(order.reports.size() - 1).body().whole(14) + 100;
    replace(order, total, 300 * MILLISECOND_NS);

    assertThatThrownBy(() -> replace(order, total, 301 * MILLISECOND_NS))
        .hasMessageContaining("past its age limit");
  }

  @Test
  void gatewaysOwnCancelOrTrimWithNoReasonIsCaught() {
    FakeFixOrder order = leftAlone();

    assertThatThrownBy(() -> consume(order, "F", "X1", 1)).hasMessageContaining("no reason");
    assertThatThrownBy(() -> consume(order, "G", "X2", 1)).hasMessageContaining("no reason");
  }

  /** Only the check is told that the order rests again. */
  @Test
  void orderThatTheGatewayShouldCancelMayNotRestOnAnIdleLogin() {
    leftAlone().reopened = true;
    script.runMs(script.stage.plan.fix().longestThrottledNs() / MILLISECOND_NS);

    assertThatThrownBy(() -> script.runMs(1000)).hasMessageContaining("the gateway lets");
  }

  @Test
  void fillAtAnotherPriceIsCaught() {
    FakeFixOrder order = partlyFilled();
    leftAlone();
    checks.facts().trades.requireSameValue(order);

    order.value = order.value.add(new BigDecimal("0.01"));
    assertThatThrownBy(() -> checks.facts().trades.requireSameValue(order))
        .hasMessageStartingWith("P8");
  }

  @Test
  void requestBeyondTheRateIsCaught() {
    FakeFixMessage question = new FakeFixMessage("35=H|49=ANOTHER|");
    for (int sent = 0; sent < RATE; sent++) {
      write(question);
    }

    assertThatThrownBy(() -> write(question)).hasMessageStartingWith("F8");
  }

  private static Setting setting() {
    Setting setting = Setting.longDay(1, true);
    setting.fix =
        new FixPlan(
            1,
            List.of("ORDERS"),
            List.of("DATA"),
            true,
            0,
            0.02,
            RATE,
            Set.of(),
            Plan.SYMBOLS,
            Failover.NONE);
    return setting;
  }

  private FakeFixOrder partlyFilled() {
    script.runUntil(() -> market.restingIds().anyMatch(market.filled::containsKey));
    return market
        .restingIds()
        .filter(market.filled::containsKey)
        .findFirst()
        .flatMap(market::order)
        .orElseThrow();
  }

  /** Returns an order that rests on, once nothing trades or fills. */
  private FakeFixOrder leftAlone() {
    market.fillRatio = 0;
    script.powerOff(60_000, Script.NORTH_WORKER, Script.SOUTH_WORKER);
    script.runMs(1000);
    return market.resting().filter(order -> order.refusals == 0).findFirst().orElseThrow();
  }

  /** A replace that is to leave 100 shares resting reaches the venue with a total. */
  private void replace(FakeFixOrder order, long total, long ageNs) {
    OrderIds.Parts root = OrderIds.parse(order.first.get(11));
    Order intent = new Order();
    intent.kind = Order.Kind.REPLACE;
    intent.strategy = root.strategy();
    intent.id = OrderIds.of(position++, 0);
    intent.rootId = root.id();
    intent.side = Side.BUY;
    intent.quantity = 100;
    intent.price = Prices.UNIT;
    intent.maxAgeNs = 300 * MILLISECOND_NS;
    intent.causeTimeNs = script.world.trueTimeNs() - ageNs;
    checks.orders().saved("north.worker1/0", intent);
    consume(
        order, "G", OrderIds.text(root.series(), root.lane(), root.strategy(), intent.id), total);
  }

  private void consume(FakeFixOrder order, String type, String id, long total) {
    FakeFixMessage request =
        new FakeFixMessage(
            "35=%s|49=ORDERS|52=20270101-00:00:00|11=%s|41=%s|55=0|54=1|38=%d|44=1|"
                .formatted(type, id, order.id, total));
    write(request);
    checks.fix().onConsumed(request, Optional.of(order));
  }

  private void write(FakeFixMessage message) {
    byte[] bytes = message.toBytes();
    Observer.Route route =
        new Observer.Route("north.log/62", Names.EXCHANGE, FakeStreams.service(FakeFixVenue.PORT));
    checks.onSend(route, new UnsafeBuffer(bytes), 0, bytes.length);
  }
}
