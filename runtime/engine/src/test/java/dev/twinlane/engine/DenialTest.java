package dev.twinlane.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.Context;
import dev.twinlane.api.Denial;
import dev.twinlane.api.Receipt;
import dev.twinlane.api.Side;
import dev.twinlane.api.Strategy;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Guards;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.Ticks;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class DenialTest {
  private final Rig rig = new Rig(new Deployment.Limits(1, 100, 250, 32, 32));

  private Denial denial(Function<Context, Receipt> request) {
    return rig.ask(context -> request.apply(context).denial());
  }

  private static int repeatUntilDenied(
      Rig rig, Denial expected, Function<Context, Receipt> request) {
    int before = rig.intents.size();
    Denial denial =
        rig.ask(
            context -> {
              Receipt receipt;
              do {
                receipt = request.apply(context);
              } while (receipt.isSaved());
              return receipt.denial();
            });
    assertThat(denial).isEqualTo(expected);
    return rig.intents.size() - before;
  }

  @Test
  void badTermsAreDeniedAndNothingIsSaved() {
    assertThat(denial(c -> c.buy(0, 0, 5))).isEqualTo(Denial.QUANTITY);
    assertThat(denial(c -> c.buy(0, 101, 5))).isEqualTo(Denial.QUANTITY);
    assertThat(denial(c -> c.sell(0, 1, 0))).isEqualTo(Denial.PRICE);
    assertThat(denial(c -> c.sell(0, 1, Ticks.MAX_PRICE + 1))).isEqualTo(Denial.PRICE);
    assertThat(denial(c -> c.cancel(12))).isEqualTo(Denial.UNKNOWN_ORDER);
    assertThat(rig.<Long>ask(c -> c.replace(12, 1, 1).orderId())).isZero();
    assertThat(rig.intents).isEmpty();
    assertThat(rig.heard).isEmpty();
  }

  @Test
  void thePositionLimitCountsOrdersInFlight() {
    Order filled = rig.buy(100);
    rig.report(Report.Type.ACCEPTED, filled);
    rig.fill(filled, 100, 0);
    Order working = rig.buy(100);
    assertThat(denial(c -> c.buy(0, 51, 5))).isEqualTo(Denial.POSITION);
    assertThat(denial(c -> c.replace(working.id, 51, 5))).isEqualTo(Denial.POSITION);
    assertThat(denial(c -> c.buy(0, 50, 5))).isEqualTo(Denial.NONE);
    assertThat(denial(c -> c.buy(1, 100, 5))).isEqualTo(Denial.NONE);
    assertThat(repeatUntilDenied(rig, Denial.POSITION, c -> c.sell(0, 50, 5))).isEqualTo(7);
  }

  @Test
  void aGroupIsDeniedWhole() {
    rig.priceSecond(5);
    assertThat(denial(c -> c.order(Side.BUY, 0, 1, 5).linkedWith(Side.SELL, 1, 101, 5).send()))
        .isEqualTo(Denial.QUANTITY);
    rig.buy(100);
    assertThat(denial(c -> c.order(Side.BUY, 0, 100, 5).linkedWith(Side.BUY, 0, 100, 5).send()))
        .isEqualTo(Denial.POSITION);
    assertThat(
            repeatUntilDenied(
                rig,
                Denial.OPEN_ORDERS,
                c -> c.order(Side.BUY, 1, 1, 5).linkedWith(Side.SELL, 1, 1, 5).send()))
        .isEqualTo(22);
  }

  @Test
  void ordinaryIntentsLeaveRoomForHedgesAndHedgesForCancels() {
    Order root = rig.buy(1);
    assertThat(repeatUntilDenied(rig, Denial.OUTBOX_FULL, c -> c.replace(root.id, 1, 5)))
        .isEqualTo(23);
    assertThat(denial(c -> c.buy(0, 1, 5))).isEqualTo(Denial.OUTBOX_FULL);
    assertThat(
            repeatUntilDenied(
                rig, Denial.OUTBOX_FULL, c -> c.order(Side.BUY, 0, 1, 5).mustSend().send()))
        .isEqualTo(4);
    assertThat(denial(c -> c.cancel(root.id))).isEqualTo(Denial.NONE);
    assertThat(denial(c -> c.cancel(root.id))).isEqualTo(Denial.ALREADY_CANCELLING);
    assertThat(denial(c -> c.replace(root.id, 1, 5))).isEqualTo(Denial.ALREADY_CANCELLING);
  }

  @Test
  void ordinaryOrdersLeaveOpenOrderRoomForHedges() {
    assertThat(repeatUntilDenied(rig, Denial.OPEN_ORDERS, c -> c.buy(0, 1, 5))).isEqualTo(24);
    List.copyOf(rig.intents).forEach(order -> rig.report(Report.Type.ACCEPTED, order));
    assertThat(
            repeatUntilDenied(
                rig, Denial.OPEN_ORDERS, c -> c.order(Side.SELL, 0, 1, 5).mustSend().send()))
        .isEqualTo(8);
  }

  @Test
  void oneEntryCausesNoMoreIntentsThanItHasOrdinals() {
    Rig roomy =
        new Rig(
            Deployment.Limits.DEFAULTS.withRoomFor(16_384),
            Guards.DEFAULTS.withBand(Guards.MOST_BPS).withRates(5000, 1));
    assertThat(repeatUntilDenied(roomy, Denial.EVENT_FULL, c -> c.buy(0, 1, 5))).isEqualTo(4096);
    assertThat(roomy.buy(1).id).isEqualTo(OrderIds.of(roomy.log.position, 0));
  }

  @Test
  void nothingCanBeSentWhileStarting() {
    List<Denial> denials = new ArrayList<>();
    Strategy eager =
        new Strategy() {
          @Override
          public void onStart(Context context) {
            denials.add(context.buy(0, 1, 5).denial());
          }
        };
    assertThat(Replica.start(rig.replica.deployment(), 1, eager).outbox().size()).isZero();
    assertThat(denials).containsExactly(Denial.STARTING);
  }
}
