package dev.twinlane.gateway;

import static dev.twinlane.gateway.Rig.MS;
import static dev.twinlane.gateway.Rig.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.io.Site;
import dev.twinlane.wire.CancelScope;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Order;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each place where an order can wait when its worker confirms a halt. */
class RecallTest {
  private static final int RATE = 20;

  private final Rig rig =
      Rig.scripted(new SessionRules(RATE, List.of(), List.of(), TradingCalendar.NONE, false), "A");

  private long confirmedNs;

  /** South holds the login. */
  @BeforeEach
  void emitFromNorth() {
    rig.grant(0, Site.NORTH);
    rig.await(() -> rig.lane.strategy(0).isFenced());
  }

  /** Halts as an operator does. */
  private void halt(String scope) {
    Objects.requireNonNull(rig.workers.get(Site.NORTH)).call(worker -> worker.halt(0));
    for (Site site : Site.values()) {
      assertThat(rig.command(site, new GatewayControl.Recall(scope, CancelScope.NONE)))
          .isInstanceOf(GatewayControl.Status.class);
    }
    confirmedNs = rig.timeNs();
  }

  private void assertThatNoOrderFollows() {
    rig.world.runFor(3 * SECOND);
    assertThat(rig.market().consumed)
        .extracting(order -> order.timeNs(52))
        .allMatch(sentNs -> sentNs <= confirmedNs);
  }

  /** A stand-in for a worker knows of no halt, so it sends again whatever came back to it. */
  private void assertThatTheNextEmitterSendsTheRestOf(int orders) {
    assertThat(rig.market().consumed).hasSizeLessThan(orders);
    assertThat(rig.lane.strategy(0).released).isTrue();
    rig.grant(0, Site.NORTH);
    rig.world.runFor(3 * SECOND);
    assertThat(rig.market().consumed)
        .extracting(order -> order.get(11))
        .hasSize(orders)
        .doesNotHaveDuplicates();
  }

  @Test
  void anOrderOnItsWayToTheGateway() {
    rig.world.network().hiccup("north.worker1", "north.log", 150 * MS);
    rig.save(Order.Kind.NEW, "", 100);
    rig.world.runFor(10 * MS);
    halt("maker-0");
    assertThatNoOrderFollows();
    assertThatTheNextEmitterSendsTheRestOf(1);
  }

  @Test
  void anOrderWhoseHolderIsBehind() {
    rig.world.network().hiccup("north.log", "south.log", 150 * MS);
    rig.world.network().hiccup("witness", "south.log", 150 * MS);
    rig.save(Order.Kind.NEW, "", 100);
    rig.world.runFor(10 * MS);
    halt("maker-0");
    assertThatNoOrderFollows();
  }

  @Test
  void ordersThatHaveNumbersAndWaitForTheRate() {
    rig.market().answering = true;
    rig.world.runFor(2 * SECOND);
    rig.world.network().hiccup("north.log", "south.log", 400 * MS);
    rig.world.network().hiccup("witness", "south.log", 400 * MS);
    for (int i = 0; i < RATE * 3 / 2; i++) {
      rig.save(Order.Kind.NEW, "", 100);
    }
    rig.world.runFor(1200 * MS);
    halt(Entry.Halt.ALL);
    assertThatNoOrderFollows();
    assertThatTheNextEmitterSendsTheRestOf(RATE * 3 / 2);
  }

  @Test
  void anOrderThatTheVenueMissedAndAsksForAgain() {
    rig.place(Order.Kind.NEW, "", 100);
    halt("maker-0");
    rig.world.runFor(10 * MS);
    long number = rig.market().consumed.remove(0).number();
    rig.session("A").expected = number;
    rig.send("A", "2", "7=" + number + "|16=0|");
    assertThatNoOrderFollows();
    assertThatTheNextEmitterSendsTheRestOf(1);
  }

  @Test
  void anotherStrategyKeepsItsEpoch() {
    halt("maker-1");
    rig.place(Order.Kind.NEW, "", 100);
    assertThat(rig.lane.strategy(0).released).isFalse();
  }

  @Test
  void aRecallThatComesLateSparesWhatWasDecidedSince() {
    String before = rig.resting();
    long haltedNs = rig.timeNs();
    rig.world.runFor(SECOND);
    rig.resting();
    rig.command(new GatewayControl.Recall("maker-0", CancelScope.ALL, haltedNs));
    rig.world.runFor(SECOND);
    assertThat(rig.session("A").heard("F")).extracting(one -> one.get(41)).containsExactly(before);
  }
}
