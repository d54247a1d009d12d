package dev.twinlane.node.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.World;
import dev.twinlane.state.MemoryBudget;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** The budget is the whole process's, so no other test may run meanwhile. */
@Isolated
class ReservationsTest {
  private static final long ROOM = 100 << 20;

  @AfterEach
  void liftTheLimit() {
    MemoryBudget.limitTo(Long.MAX_VALUE);
  }

  @Test
  void changesThatFitOnlyOneAtATimeAreRefusedUntilTheFirstIsGivenUp() {
    MemoryBudget.limitTo(MemoryBudget.takenBytes() + 10 * ROOM);
    Reservations reservations = new Reservations();
    assertThat(reservations.reserve(1, 6 * ROOM, 0)).isTrue();
    assertThat(reservations.reserve(1, 6 * ROOM, 0)).as("a repeat").isTrue();
    assertThat(reservations.reserve(2, 6 * ROOM, 0)).isFalse();
    reservations.expire(60 * World.SECOND_NS);
    assertThat(reservations.reserve(2, 6 * ROOM, 0)).isTrue();
    reservations.release(2);
  }
}
