package dev.twinlane.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.exchange.Result;
import dev.twinlane.fakes.World;
import dev.twinlane.io.Site;
import dev.twinlane.sim.check.LogFacts;
import dev.twinlane.sim.check.OrderCheck;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Report;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/**
 * The simulator is only as good as its checks, so each is shown the mistake that it is there for.
 */
class OrderCheckTest {
  private static final long EPOCH = 1;

  private final Events events = new Events(new World(1), null);
  private final LogFacts facts = new LogFacts(Plan.draw(new Dice(new SplittableRandom(1))), events);
  private final OrderCheck check = new OrderCheck(events, facts);
  private final Order first = saved(1000, false, 1);
  private final Order leg = saved(1001, true, 1);
  private final Order hedge = saved(2000, false, Order.NEVER_EXPIRES);
  private long entry;

  OrderCheckTest() {
    facts.readEntry(0, "north.log/0", EPOCH, new Entry.Grant(0, Site.NORTH, 7));
    check.onFence(entry++, 0, Site.NORTH, 0, EPOCH, Result.ACCEPTED);
  }

  @Test
  void resendIsCaughtEvenIfTheExchangeTakesIt() {
    take(first);
    assertThatThrownBy(() -> take(first)).hasMessageContaining("twice");
  }

  @Test
  void reorderingIsCaught() {
    take(hedge);
    assertThatThrownBy(() -> take(first)).hasMessageContaining("out of order");
  }

  @Test
  void h8CancelledOrderThatTradesIsCaught() {
    cancel(first);
    assertThatThrownBy(() -> take(first)).hasMessageContaining("was taken after");
  }

  @Test
  void loneLegIsCaught() {
    assertThatThrownBy(() -> take(leg)).hasMessageContaining("left alone");
    take(first);
    assertThatThrownBy(() -> cancel(leg)).hasMessageContaining("left alone");
  }

  @Test
  void cancelledHedgeIsCaught() {
    assertThatThrownBy(() -> cancel(hedge)).hasMessageContaining("must-send");
  }

  @Test
  void replicaWithOtherTermsIsCaught() {
    first.price++;
    assertThatThrownBy(() -> check.saved("south.worker1/0", first)).hasMessageContaining("P4");
  }

  @Test
  void intentWithoutOutcomeIsNamed() {
    cancel(first);
    cancel(leg);
    take(hedge);
    assertThat(check.unfinished()).contains("no outcome");
    check.concluded("north.worker1/0", hedge, Report.Type.ACCEPTED);
    assertThat(check.unfinished()).isEmpty();
  }

  @Test
  void misledStrategyIsExcusedOnlyFromTheWriteToItsLastStrayIntent() {
    Order during = saved(OrderIds.of(10, 0), false, Order.NEVER_EXPIRES);
    Order after = saved(OrderIds.of(11, 0), false, Order.NEVER_EXPIRES);
    check.mislead(0, 9);
    check.strayed(during);

    assertThatThrownBy(() -> cancel(hedge)).hasMessageContaining("must-send");
    cancel(during);
    assertThatThrownBy(() -> cancel(after)).hasMessageContaining("must-send");
    assertThatThrownBy(() -> check.concluded("south.worker1/0", during, Report.Type.ACCEPTED))
        .hasMessageContaining("is both");
  }

  private Order saved(long id, boolean linked, long maxAgeNs) {
    Order order = new Order();
    order.id = id;
    order.linked = linked;
    order.maxAgeNs = maxAgeNs;
    check.saved("north.worker1/0", order);
    return order;
  }

  private void take(Order order) {
    check.onOrder(entry++, 0, Site.NORTH, EPOCH, order, Result.ACCEPTED);
  }

  private void cancel(Order order) {
    check.concluded("north.worker1/0", order, Report.Type.CANCELLED_UNSENT);
  }
}
