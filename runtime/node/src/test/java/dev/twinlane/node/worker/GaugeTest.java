package dev.twinlane.node.worker;

import static dev.twinlane.fakes.World.MICROSECOND_NS;
import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static dev.twinlane.fakes.World.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.twinlane.api.Strategy;
import dev.twinlane.engine.Replayer;
import dev.twinlane.engine.Replica;
import dev.twinlane.fakes.World;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Site;
import dev.twinlane.node.WorkerHooks;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Records;
import dev.twinlane.wire.Ticks;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class GaugeTest {
  private static final long QUICK_NS = 100;

  private final Replica replica =
      Replica.start(
          new Deployment(
              0,
              "s",
              0,
              Site.NORTH,
              1,
              "",
              "",
              Map.of(),
              new int[] {0},
              0,
              Deployment.Limits.DEFAULTS),
          0,
          new Strategy() {});
  private final Replayer replayer = new Replayer(List.of(replica), new Replayer.Listener() {});
  private final UnsafeBuffer tick = new UnsafeBuffer(new byte[Records.body(Ticks.at(0, 1))]);
  private long tickNs;
  private int timed;
  private int alerts;
  private final CallbackTimer gauge =
      new CallbackTimer(environment(), new Hooks(), replica, () -> alerts++);

  @Test
  void quickReplicaHasTwoCallbacksTimedForEachSample() {
    ticks(1000, QUICK_NS);
    ticks(1000, QUICK_NS);
    assertThat(timed).isEqualTo(4);
  }

  @Test
  void millisecondTicksAreCaughtWithinSevenFromTheStart() {
    ticks(7, MILLISECOND_NS);
    assertThat(gauge.slow()).isTrue();
    ticks(100, MILLISECOND_NS);
    assertThat(alerts).isOne();
  }

  @Test
  void pausesAndPreemptionsMakeNobodySlow() {
    for (int i = 0; i < 100; i++) {
      ticks(1, 3 * SECOND_NS);
      ticks(50, QUICK_NS);
    }
    ticks(4, 10 * MILLISECOND_NS);
    assertThat(alerts).isZero();
  }

  @Test
  void coldCodeIsForgivenWhatWarmCodeIsNot() {
    ticks(400, 300 * MICROSECOND_NS);
    ticks(200, QUICK_NS);
    assertThat(alerts).isZero();
    ticks(20, 300 * MICROSECOND_NS);
    assertThat(gauge.slow()).isTrue();
  }

  @Test
  void slowReplicaMustComeWellUnderTheLineToBeQuick() {
    ticks(10, MILLISECOND_NS);
    ticks(5000, 40 * MICROSECOND_NS);
    assertThat(gauge.slow()).isTrue();
    ticks(250, QUICK_NS);
    assertThat(gauge.slow()).isFalse();
  }

  @Test
  void loadIsTheShareOfLogTimeAndIgnoresAPause() {
    for (int i = 1; i <= 500; i++) {
      gauge.sample(i * 20L * MILLISECOND_NS);
      ticks(1, i % 100 == 50 ? SECOND_NS : 20 * MICROSECOND_NS);
      ticks(99, 20 * MICROSECOND_NS);
    }
    assertThat(gauge.load()).isCloseTo(0.1, within(0.01));
  }

  /** Takes a sample, and delivers ticks that each seem to take that long. */
  private void ticks(int count, long eachNs) {
    gauge.sample(0);
    tickNs = eachNs;
    for (int i = 0; i < count; i++) {
      Ticks.putHeader(tick, Records.body(0), 0, 0, 1);
      Records.putHeader(tick, 0, replayer.position() + 1, Ticks.at(0, 1));
      replayer.apply(tick, 0);
    }
  }

  private static Environment environment() {
    List<Environment> started = new ArrayList<>();
    new World(1)
        .start(
            "north.worker1/0",
            environment -> {
              started.add(environment);
              return nowNs -> Long.MAX_VALUE;
            });
    return started.get(0);
  }

  private final class Hooks implements WorkerHooks {
    @Override
    public long callbackNs(Replica source, long measuredNs) {
      timed++;
      return tickNs;
    }
  }
}
