package dev.twinlane.gateway;

import static dev.twinlane.gateway.Rig.MS;
import static dev.twinlane.gateway.Rig.SECOND;
import static dev.twinlane.wire.Order.NEVER_EXPIRES;
import static dev.twinlane.wire.Report.Type.ACCEPTED;
import static dev.twinlane.wire.Report.Type.CANCELLED_UNSENT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.FakeNode;
import dev.twinlane.fakes.fix.FakeFixMarket;
import dev.twinlane.fakes.fix.FakeFixVenue;
import dev.twinlane.gateway.state.GatewayState;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.wire.CancelScope;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.StreamMessage;
import dev.twinlane.wire.VenueSymbols;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One strategy at a near and a far venue, which have the same CompIDs and ticker. */
class VenuesTest {
  static final FixSettings FAR_VENUE =
      new FixSettings(
              "far",
              "far",
              FakeFixVenue.PORT,
              false,
              FakeFixVenue.COMP_ID,
              List.of("A@far"),
              List.of("DATA1@far"),
              1,
              List.of(Instrument.named("AAA@far")))
          .numbered(1);
  private static final int NEAR = 0;
  private static final int FAR = VenueSymbols.first(1);
  private static final long BRIEF = 200 * MS;

  private final Rig rig =
      Rig.scripted(new Rig(1, OrderSettings.STANDARD, SessionRules.NONE, List.of(FAR_VENUE), "A"));
  private final FakeFixMarket far = rig.others.get(0).agent().market;
  private final FakeNode farNode = rig.world.node("far");

  @BeforeEach
  void answerAtOnceAndFillNothing() {
    rig.market().answering = true;
    rig.market().fillRatio = 0;
    far.fillRatio = 0;
  }

  private Order save(int symbol, long maxAgeNs) {
    Order order = rig.lane.save(0, Order.Kind.NEW, 0, 100, rig.timeNs(), maxAgeNs);
    order.symbol = symbol;
    return order;
  }

  private Order send(int symbol, long maxAgeNs) {
    Order order = save(symbol, maxAgeNs);
    rig.world.runFor(20 * MS);
    return order;
  }

  private Order sendPair(int firstSymbol, int laterSymbol) {
    save(firstSymbol, BRIEF);
    Order later = save(laterSymbol, BRIEF);
    later.linked = true;
    rig.world.runFor(20 * MS);
    return later;
  }

  private Report.@Nullable Type outcome(Order order) {
    return rig.lane.outcomes.get(FakeLane.text(order));
  }

  private void stall() {
    farNode.pause();
    rig.await(() -> rig.login("A@far").stage() == GatewayControl.LoginStage.CONNECTING);
  }

  private void resumeAndSettle() {
    farNode.resume();
    FakeLane.Strategy strategy = rig.lane.strategy(0);
    while (!strategy.outbox.isEmpty()) {
      rig.await(() -> strategy.outbox.isEmpty() || strategy.released);
      rig.grant(0, Site.SOUTH);
    }
  }

  @Test
  void eachVenueGetsItsOwnOrdersUnderItsOwnNames() {
    assertThat(outcome(send(FAR, BRIEF))).isEqualTo(ACCEPTED);
    assertThat(far.consumed.get(0).text()).contains("|49=A|", "|55=AAA|");
    assertThat(outcome(send(VenueSymbols.first(2), BRIEF))).isEqualTo(Report.Type.REJECTED);
    assertThat(rig.market().consumed).isEmpty();
  }

  @Test
  void aStalledVenueDelaysNoOrderToTheOtherAndLosesNoHedgeThroughATakeover() {
    farNode.pause();
    Order inFlight = send(FAR, NEVER_EXPIRES);
    stall();
    Order queued = send(FAR, NEVER_EXPIRES);
    rig.grant(0, Site.NORTH);
    for (int i = 0; i < 10; i++) {
      Order behind = send(FAR, BRIEF);
      assertThat(outcome(send(NEAR, BRIEF))).isEqualTo(ACCEPTED);
      rig.world.runFor(BRIEF);
      assertThat(outcome(behind)).isEqualTo(CANCELLED_UNSENT);
    }
    assertThat(rig.status(Site.NORTH).held()).containsExactly(new GatewayState.Held(0, 1));

    resumeAndSettle();
    assertThat(far.consumed)
        .extracting(message -> message.get(11))
        .containsExactly(FakeLane.text(inFlight), FakeLane.text(queued));
  }

  @Test
  void aStalledVenueIsAGapOfItsOwnWhileTicksAndTimeGoOn() {
    rig.market().quoteRatio = 0.2;
    rig.await(() -> rig.login("DATA1@far").stage() == GatewayControl.LoginStage.OPEN);
    stall();
    rig.world.runFor(2 * SECOND);
    assertThat(rig.lane.lastTicksNs).isGreaterThan(rig.timeNs() - BRIEF);
    assertThat(rig.lane.feedNews)
        .filteredOn(StreamMessage.Gap.class::isInstance)
        .extracting(gap -> ((StreamMessage.Gap) gap).venues())
        .containsOnly(0b10);
  }

  @Test
  void whatHasWaitedLongGoesBackToItsEmitterWhichMayKnowOfAHalt() {
    stall();
    send(FAR, NEVER_EXPIRES);
    rig.world.runFor(2 * SECOND);
    farNode.resume();
    rig.await(() -> rig.lane.strategy(0).released);
    assertThat(far.consumed).isEmpty();
  }

  @Test
  void aHaltAndTheCloseCancelAtTheVenueThatAnswers() {
    send(FAR, BRIEF);
    send(NEAR, BRIEF);
    stall();
    rig.workers.values().forEach(worker -> worker.call(agent -> agent.cancelAll(0)));
    rig.world.runFor(20 * MS);
    assertThat(rig.market().restingOrders()).isZero();

    assertThat(outcome(send(NEAR, BRIEF))).isEqualTo(ACCEPTED);
    rig.command(new GatewayControl.Close(1));
    rig.world.runFor(20 * MS);
    assertThat(rig.market().restingOrders()).isZero();
    rig.command(new GatewayControl.Open(2));
    assertThat(outcome(send(NEAR, BRIEF))).isEqualTo(ACCEPTED);
    farNode.resume();
    rig.await(() -> far.restingOrders() == 0);
  }

  @Test
  void aLaterLegWaitsForTheAnswerToItsFirstAtAnotherVenue() {
    farNode.pause();
    Order later = sendPair(FAR, NEAR);
    assertThat(rig.market().consumed).as("a leg ahead of its first").isEmpty();
    resumeAndSettle();
    assertThat(outcome(later)).isEqualTo(ACCEPTED);
  }

  @Test
  void aLaterLegWaitsForAFirstThatItsEmitterHasInherited() {
    farNode.pause();
    rig.session("A").refusal = "not yet";
    rig.venue.call(venue -> venue.session("A").disconnect());
    rig.world.runFor(20 * MS);
    Order single = save(NEAR, Order.NEVER_EXPIRES);
    save(FAR, Order.NEVER_EXPIRES);
    save(NEAR, Order.NEVER_EXPIRES).linked = true;
    rig.world.runFor(20 * MS);
    rig.command(new GatewayControl.Recall("maker-0", CancelScope.NONE));
    rig.session("A").refusal = "";
    rig.await(() -> rig.login("A").stage() == GatewayControl.LoginStage.OPEN);
    rig.world.runFor(20 * MS);

    rig.grant(0, rig.login("A").holder().equals("north") ? Site.NORTH : Site.SOUTH);
    rig.world.runFor(50 * MS);

    assertThat(rig.market().consumed)
        .map(one -> one.get(11))
        .containsExactly(FakeLane.text(single));
  }

  @Test
  void anIdThatADivergedTwinGivesToAnotherVenueIsSentOnce() {
    Site lost = rig.login("A").holder().equals("north") ? Site.NORTH : Site.SOUTH;
    rig.grant(0, lost);
    rig.world.runFor(200 * MS);
    rig.market().answering = false;
    rig.world.network().cut(Names.logNode(lost), Names.logNode(lost.other()));
    rig.world.network().cut(Names.logNode(lost), Names.WITNESS);
    send(NEAR, NEVER_EXPIRES).symbol = FAR;
    rig.world.runFor(3 * Rig.SECOND);
    rig.grant(0, lost.other());
    rig.world.runFor(3 * Rig.SECOND);
    assertThat(rig.market().consumed.size() + far.consumed.size()).isOne();
  }

  @Test
  void aLaterLegExpiresWithItsFirstAtAnotherVenue() {
    stall();
    Order later = sendPair(FAR, NEAR);
    rig.world.runFor(BRIEF);
    assertThat(outcome(later)).isEqualTo(CANCELLED_UNSENT);
    assertThat(rig.market().consumed).isEmpty();
    assertThat(outcome(send(NEAR, BRIEF))).isEqualTo(ACCEPTED);
  }
}
