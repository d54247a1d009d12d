package dev.twinlane.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.Side;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CrossedReplaceTest {
  private final Rig rig = new Rig();

  private void say(Report.Type type, Order order, long quantity, long leaves) {
    rig.apply(rig.log.report(type, order, rig.replica.epoch(), quantity, leaves));
  }

  private long reach() {
    return rig.ask(context -> context.position(0) + context.workingQuantity(0, Side.BUY));
  }

  @ParameterizedTest
  @CsvSource({"ACCEPTED, 100", "REJECTED, 10", "CANCELLED, 0"})
  void aBustMakesNoRoomUntilTheReplaceThatItCrossedIsAnswered(Report.Type answer, long leaves) {
    Order order = rig.buy(100);
    rig.report(Report.Type.ACCEPTED, order);
    say(Report.Type.FILL, order, 90, 10);
    rig.tick(context -> context.replace(order.id, 10, order.price));
    Order replace = rig.last();
    long before = reach();
    say(Report.Type.BUSTED, order, 90, 10);
    assertThat(reach()).isEqualTo(before);

    if (answer == Report.Type.CANCELLED) {
      say(answer, order, 0, leaves);
    }
    say(answer == Report.Type.CANCELLED ? Report.Type.REJECTED : answer, replace, 0, leaves);
    assertThat(reach()).isEqualTo(leaves);
  }
}
