package dev.twinlane.sim;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static dev.twinlane.fakes.World.SECOND_NS;
import static dev.twinlane.sim.Script.NORTH_LOG;
import static dev.twinlane.sim.Script.SOUTH_LOG;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.wire.StreamMessage;
import dev.twinlane.wire.Ticks;
import dev.twinlane.wire.Topology;
import java.util.List;
import java.util.function.ToIntFunction;
import org.junit.jupiter.api.Test;

/** Four lanes on one log node want the same symbols, and must not each have them sent. */
class PartitionedFeedTest {
  private static final int TICKS_PER_SECOND = 500_000;

  /** As 100 Mbit/s are to the reference peak of 2,000,000 ticks a second. */
  private static final int WITNESS_BYTES_PER_SECOND = 25_000_000 / Byte.SIZE;

  private static final int MEASURED_MS = 30;

  private long openedNs;

  @Test
  void withASiteDownAThinLinkToTheWitnessCarriesThePeak() {
    Script script = start(4);
    assertThat(ticksReachingSouth(script)).isBetween(0.98, 1.02);

    script.network.throttle(SOUTH_LOG, Names.WITNESS, WITNESS_BYTES_PER_SECOND);
    script.powerOff(60_000, NORTH_LOG);
    script.runMs(400);

    assertThat(ticksReachingSouth(script)).isBetween(0.98, 1.02);
    // A copy for each lane would take over 10 bytes.
    assertThat(perTick(script, Names.WITNESS, Tap.Frame::length)).isBetween(2.0, 5.0);
    long dueTicks = (script.nowNs() - openedNs) / (SECOND_NS / TICKS_PER_SECOND);
    assertThat(dueTicks - script.lane(SOUTH_LOG).nextFeedSequence())
        .isLessThan(TICKS_PER_SECOND / 30);
  }

  /** By Zipf's law the first of four symbols has 48% of the ticks. */
  @Test
  void logNodeIsSentOnlyTheSymbolsOfItsLanes() {
    assertThat(ticksReachingSouth(start(1))).isBetween(0.44, 0.52);
  }

  /** No worker runs, since the simulated ones could not keep up. */
  private Script start(int subscribed) {
    Setting setting = new Setting(1);
    setting.leaders = Topology.crossedLanes(4);
    setting.sitesAlike = true;
    setting.ticksPerSecond = TICKS_PER_SECOND;
    setting.logMemoryBytes = 8 << 20;
    setting.subscribed = subscribed;
    setting.opens = false;
    Script script = new Script(setting);
    for (String log : List.of(NORTH_LOG, SOUTH_LOG)) {
      script.network.delay(log, Names.WITNESS, MILLISECOND_NS, 0);
      script.node(log).setSyncNs(MILLISECOND_NS / 2);
    }
    for (Site site : Site.values()) {
      script.powerOff(60_000, Names.worker(site, 1));
    }
    script.stage.operator.openMarket();
    openedNs = script.nowNs();
    script.runMs(100);
    return script;
  }

  private static double ticksReachingSouth(Script script) {
    return perTick(
        script,
        SOUTH_LOG,
        frame -> frame.is(StreamMessage.FEED, Ticks.TAG) ? Ticks.count(frame.length()) : 0);
  }

  /** Sums a measure of the frames that reach a node, for each tick of the feed. */
  private static double perTick(Script script, String node, ToIntFunction<Tap.Frame> measure) {
    long[] sum = {0};
    long endNs = script.nowNs() + MEASURED_MS * MILLISECOND_NS;
    script.tap.strikeAt(
        frame -> {
          if (frame.arriving() && Names.nodeOf(frame.route().to()).equals(node)) {
            sum[0] += measure.applyAsInt(frame);
          }
          return script.nowNs() >= endNs;
        },
        frame -> {});
    return sum[0] * 1000.0 / MEASURED_MS / TICKS_PER_SECOND;
  }
}
