package dev.twinlane.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.Denial;
import dev.twinlane.api.Setup;
import dev.twinlane.api.Side;
import dev.twinlane.api.Strategy;
import dev.twinlane.engine.artifact.Artifacts;
import dev.twinlane.wire.ChangeEntry;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Draft;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What a sound replica makes of orders that an emitter which had gone wrong has sent. */
class WrongOrderTest {
  private final Rig rig = new Rig();

  @Test
  void largerOrderIsBookedAsSentAndThenCancelled() {
    Order order = rig.buy(100);
    order.quantity = 1124;
    rig.report(Report.Type.ACCEPTED, order);
    assertThat(rig.heard).containsExactly("accepted NEW 1124 leaves=1124 tag=0");
    assertCancels(order);
  }

  @Test
  void orderThatWasNeverSavedIsBookedAmongTheOthers() {
    Order earlier = rig.buy(1);
    rig.report(Report.Type.ACCEPTED, earlier);
    Order later = rig.buy(2);
    Order stray = Rig.copy(earlier);
    stray.rootId = ++stray.id;
    stray.quantity = 30;
    rig.report(Report.Type.ACCEPTED, stray);
    rig.report(Report.Type.ACCEPTED, later);
    rig.fill(stray, 10, 20);
    assertThat(rig.replica.positions()).containsEntry(70, 10L);
    assertCancels(earlier, stray, later);
  }

  @Test
  void orderOnTheOtherSideTakesThePlaceOfTheIntent() {
    Order order = rig.buy(100);
    order.side = Side.SELL;
    rig.report(Report.Type.ACCEPTED, order);
    assertThat(rig.heard).containsExactly("rejected NEW 100 leaves=0 tag=0");
    rig.fill(order, 40, 60);
    assertThat(rig.replica.positions()).containsEntry(70, -40L);
    assertCancels(order);
  }

  @Test
  void orderThatTheBooksHaveNoRoomForIsCancelledAtOnce() {
    while (rig.ask(context -> context.order(Side.BUY, 0, 1, 500).mustSend().send().denial())
        == Denial.NONE) {
      rig.report(Report.Type.ACCEPTED, rig.last());
      rig.clock(rig.replica.timeNs() + 10_000_000);
    }
    assertThat(rig.replica.openOrderCount()).isEqualTo(Deployment.Limits.DEFAULTS.openOrders());
    Order stray = Rig.copy(rig.last());
    stray.rootId = ++stray.id;
    rig.report(Report.Type.ACCEPTED, stray);

    assertThat(rig.outbox())
        .singleElement()
        .matches(cancel -> cancel.kind == Order.Kind.CANCEL && cancel.rootId == stray.id);
    rig.report(Report.Type.ACCEPTED, rig.last());
    assertThat(rig.outbox()).isEmpty();
  }

  @Test
  void whatTheLastEmitterNeverHadIsCancelledWhenThatHasFinished() {
    long earlier = rig.grant();
    Order order = rig.buy(100);
    rig.change(Entry.Change.Action.REVISE, Draft::retire);
    rig.clock(10_000);
    long epoch = rig.grant();

    rig.apply(rig.log.entry(new ChangeEntry.WoundUp(Rig.STRATEGY, earlier)));
    assertThat(rig.outbox()).hasSize(2);

    rig.apply(rig.log.entry(new ChangeEntry.WoundUp(Rig.STRATEGY, epoch)));
    assertThat(rig.outbox()).isEmpty();
    assertThat(rig.replica.openOrderCount()).isZero();
    assertThat(rig.outcomes).contains("CANCELLED_UNSENT " + order.id);
    assertThat(rig.replica.awaitsWindingUp()).isFalse();
  }

  @Test
  void strategyIsPausedUntilAnOperatorResumesIt() {
    Order order = rig.buy(100);
    order.price++;
    rig.report(Report.Type.ACCEPTED, order);
    Denial denial = rig.ask(context -> context.buy(0, 1, 500).denial());
    assertThat(denial).isEqualTo(Denial.PAUSED);
    assertThat(rig.replica.ledger().restraints.awaitsResume()).as("for a restore").isTrue();

    rig.apply(
        rig.log.entry(
            new Entry.Change(Entry.Change.Action.RESUME, rig.replica.deployment(), 1, "kim")));
    Replica resumed =
        rig.replica.revise(
            new Artifacts(
                () ->
                    new Strategy() {
                      @Override
                      public void declare(Setup setup) {
                        setup.array(4);
                      }
                    },
                Map.of()));
    assertThat(resumed.contradiction()).isEmpty();
    assertThat(resumed.ledger().restraints.bar()).isEqualTo(Denial.NONE);
  }

  private void assertCancels(Order... orders) {
    rig.clock(10_000);
    List<Order> cancels = rig.outbox();
    assertThat(cancels).allMatch(cancel -> cancel.kind == Order.Kind.CANCEL);
    assertThat(cancels.stream().map(cancel -> List.of(cancel.rootId, cancel.side)))
        .isEqualTo(Stream.of(orders).map(order -> List.of(order.id, order.side)).toList());
    cancels.forEach(cancel -> rig.report(Report.Type.ACCEPTED, cancel));
    assertThat(rig.replica.openOrderCount()).isZero();
  }
}
