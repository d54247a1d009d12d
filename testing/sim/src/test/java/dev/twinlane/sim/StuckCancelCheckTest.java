package dev.twinlane.sim;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.gateway.state.order.Uncancelled;
import dev.twinlane.sim.check.StuckCancelCheck;
import dev.twinlane.wire.OrderIds;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StuckCancelCheckTest {
  @Test
  void anOrderMayOutlastItsRejectedCancelOnlyWhileTheGatewayIsEndingIt() {
    String id = OrderIds.text(1, 0, 3, 7);
    StuckCancelCheck check = new StuckCancelCheck();
    check.onRejected(3, 7, 40);
    check.check(40, List.of(), Stream.of(id));
    check.check(41, List.of(new Uncancelled("maker", 1, id, "A")), Stream.of(id));
    check.check(41, List.of(), Stream.of());

    assertThatThrownBy(() -> check.check(41, List.of(), Stream.of(id)))
        .hasMessageContaining("dropped the cancel");
  }
}
