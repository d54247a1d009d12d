package dev.twinlane.sim;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static dev.twinlane.sim.Script.NORTH_LOG;
import static dev.twinlane.sim.Script.NORTH_WORKER;
import static dev.twinlane.sim.Script.SOUTH_LOG;
import static dev.twinlane.sim.Script.SOUTH_WORKER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.io.MoveReason;
import dev.twinlane.io.Names;
import dev.twinlane.node.admin.StatusMessage;
import dev.twinlane.node.admin.WorkerPath;
import org.junit.jupiter.api.Test;

/** Within 2 s the status says whether a strategy can trade, and names the part that is slow. */
class SicknessStatusTest {
  private final Script script = new Script(setting());

  /** A worker's stream window is a 32nd of the log's memory, and must cover the slow link. */
  private static Setting setting() {
    Setting setting = Setting.northTrades(2);
    setting.logMemoryBytes = 4 << 20;
    return setting;
  }

  @Test
  void healthyClusterBlamesNothing() {
    assertThat(strategy().emission().obstacle()).isEmpty();
    assertThat(strategy().emission().delayNs()).isBetween(1L, 50 * MILLISECOND_NS);
    assertThat(script.lane(SOUTH_LOG).paths())
        .extracting(WorkerPath::sickness)
        .containsExactly("", "");
  }

  @Test
  void slowLinkToTheExchangeIsWhyTheTwinTrades() {
    slow(NORTH_WORKER, Names.EXCHANGE, 200);
    assertThat(strategy().trading()).isTrue();
    assertThat(strategy().emission().away())
        .startsWith("the link between north.worker1 and the exchange")
        .endsWith(MoveReason.SLOWER.text());
  }

  @Test
  void slowLinkToTheLogIsWhyTheTwinTrades() {
    slow(NORTH_LOG, NORTH_WORKER, 200);
    assertThat(strategy().trading()).isTrue();
    assertThat(strategy().emission().away())
        .startsWith("the way between north.worker1 and the log");
  }

  @Test
  void loneWorkerTradesWhileItsOrdersComeInTime() {
    script.powerOff(5000, SOUTH_WORKER);
    slow(NORTH_LOG, NORTH_WORKER, 200);
    assertThat(strategy().emission().obstacle()).isEmpty();
    assertThat(script.tap.sentSince(script.nowNs() - 500 * MILLISECOND_NS)).isNotEmpty();
  }

  @Test
  void loneWorkerThatIsTooLateOnlyForAShortAgeLimitIsNotTrading() {
    Setting setting = setting();
    setting.maxAgeNs = 50 * MILLISECOND_NS;
    Script tight = new Script(setting);
    tight.powerOff(5000, SOUTH_WORKER);
    tight.network.slowOneWay(NORTH_LOG, NORTH_WORKER, 60 * MILLISECOND_NS);
    tight.runMs(2000);

    assertThat(tight.lane(SOUTH_LOG).strategies())
        .noneMatch(StatusMessage.StrategyStatus::trading)
        .allMatch(strategy -> strategy.emission().obstacle().contains("old, and expire"));
  }

  @Test
  void loneWorkerWhoseOrdersExpireIsNotTrading() {
    script.powerOff(5000, SOUTH_WORKER);
    slow(NORTH_LOG, NORTH_WORKER, 400);
    assertThat(strategy().trading()).isFalse();
    assertThat(strategy().emission().obstacle())
        .contains("north.worker1 through a commit and back takes 4");
  }

  @Test
  void silentWorkerIsNamed() {
    script.powerOff(5000, SOUTH_WORKER);
    script.node(NORTH_WORKER).pause();
    script.runMs(500);
    assertThat(strategy().trading()).isFalse();
    assertThat(strategy().emission().obstacle()).startsWith("north.worker1 has been silent");
  }

  private void slow(String from, String to, long extraMs) {
    script.network.slowOneWay(from, to, extraMs * MILLISECOND_NS);
    script.runMs(1900);
  }

  private StatusMessage.StrategyStatus strategy() {
    return script.lane(SOUTH_LOG).strategies().get(0);
  }
}
