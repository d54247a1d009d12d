package dev.twinlane.gateway;

import static dev.twinlane.gateway.Rig.MS;
import static dev.twinlane.gateway.Rig.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.World;
import dev.twinlane.io.Agent;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GatewayClockTest {
  private final World world = new World(1);
  private final GatewayClock clock =
      world.start("north.log", env -> new Reader(new GatewayClock(env))).agent().clock;
  private final long startNs = clock.timeNs();

  private record Reader(GatewayClock clock) implements Agent {
    @Override
    public long poll(long nowNs) {
      clock.timeNs();
      return nowNs + MS;
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {-3_600_000, -50, 50, 3_600_000})
  void itIgnoresAJumpOfTheWallClock(long jumpMs) {
    world.node("north.log").jumpWallClock(jumpMs);
    world.runFor(SECOND);
    assertThat(clock.timeNs() - startNs).isBetween(999 * MS, 1001 * MS);
  }

  @Test
  void aVenueThatIsAheadPullsItAlongButOnlySoFar() {
    clock.onReached(clock.believe(startNs + 30 * MS));
    assertThat(clock.timeNs()).isEqualTo(startNs + 30 * MS);
    for (int i = 0; i < 10; i++) {
      clock.onReached(clock.believe(startNs + 3600 * SECOND));
    }
    assertThat(clock.timeNs()).isEqualTo(startNs + SECOND);
  }
}
