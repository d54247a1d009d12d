package dev.twinlane.sim;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static dev.twinlane.sim.Script.NORTH_LOG;
import static dev.twinlane.sim.Script.SOUTH_LOG;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.Observer.Route;
import dev.twinlane.io.Names;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * What a tick costs on the links between members, when the feed is busy enough to outweigh all
 * else.
 */
class TickTrafficTest {
  private static final int TICKS_PER_SECOND = 200_000;
  private static final int MEASURED_MS = 200;

  private final Script script = new Script(busy());
  private long bytesBetweenSites;

  @Test
  void ticksAreNamedWhileBothSitesHaveTheFeedAndPackedWhenOneIsLate() {
    script.network.delay(NORTH_LOG, SOUTH_LOG, MILLISECOND_NS, 0);
    for (String log : List.of(NORTH_LOG, SOUTH_LOG)) {
      script.network.delay(log, Names.EXCHANGE, MILLISECOND_NS / 2, 0);
      script.network.delay(log, Names.WITNESS, 5 * MILLISECOND_NS, 0);
      script.node(log).setSyncNs(MILLISECOND_NS / 5);
    }
    // A site has the feed only while it leads a lane, and South may have started with both.
    script.runUntil(
        () ->
            script.node(NORTH_LOG).notes().stream()
                .anyMatch(note -> note.contains("lane 1: leading")));
    double named = bytesPerTick();

    script.network.slowOneWay(Names.EXCHANGE, NORTH_LOG, 2 * MILLISECOND_NS);
    double partlyPacked = bytesPerTick();

    assertThat(partlyPacked - named).isBetween(1.0, 8.0);
    assertThat(named).isLessThan(7);
  }

  private double bytesPerTick() {
    script.runMs(300);
    bytesBetweenSites = 0;
    long endNs = script.nowNs() + MEASURED_MS * MILLISECOND_NS;
    script.tap.strikeAt(frame -> countUntil(endNs, frame), frame -> {});
    return bytesBetweenSites * 1000.0 / MEASURED_MS / TICKS_PER_SECOND;
  }

  private boolean countUntil(long endNs, Tap.Frame frame) {
    Route route = frame.route();
    if (frame.arriving()
        && Names.atOppositeSites(Names.nodeOf(route.from()), Names.nodeOf(route.to()))) {
      bytesBetweenSites += frame.length();
    }
    return script.nowNs() >= endNs;
  }

  private static Setting busy() {
    Setting setting = new Setting(1);
    setting.ticksPerSecond = TICKS_PER_SECOND;
    return setting;
  }
}
