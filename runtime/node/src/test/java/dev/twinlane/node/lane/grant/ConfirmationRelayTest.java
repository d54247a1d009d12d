package dev.twinlane.node.lane.grant;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.node.link.Confirmation;
import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class ConfirmationRelayTest {
  private final List<Integer> told = new ArrayList<>();
  private final ConfirmationRelay relay =
      new ConfirmationRelay((worker, frame, length) -> told.add(worker));

  @Test
  void confirmationWaitsUntilItsPositionIsApplied() {
    hold(1, 5, 100);
    hold(2, 5, 101);
    relay.release(5, 99);
    assertThat(told).as("told before the commit").isEmpty();
    relay.release(5, 100);
    assertThat(told).containsExactly(1);
  }

  @Test
  void confirmationOfADeposedLeaderIsDropped() {
    hold(1, 5, 100);
    hold(2, 5, 900);
    hold(3, 6, 101);
    relay.release(6, 101);
    assertThat(told).as("told in the next term").containsExactly(3);
  }

  private void hold(int worker, long term, long position) {
    Confirmation confirmation = new Confirmation();
    confirmation.worker = worker;
    confirmation.term = term;
    confirmation.position = position;
    UnsafeBuffer frame = new UnsafeBuffer(new byte[Confirmation.BYTES]);
    confirmation.write(frame);
    relay.hold(frame, 0, Confirmation.BYTES);
  }
}
