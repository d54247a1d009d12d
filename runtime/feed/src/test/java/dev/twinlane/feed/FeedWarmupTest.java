package dev.twinlane.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.Observer;
import dev.twinlane.fakes.World;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class FeedWarmupTest {
  @Test
  void itMakesTicksAndTellsTheOperatorNothing() {
    FeedSettings settings =
        new FeedSettings(ZoneOffset.UTC, List.of("X"), List.of(), Rig.ACCESS, Rig.ACCESS);
    List<String> told = new ArrayList<>();
    AtomicLong ticks = new AtomicLong();
    World world = new World(1);
    world.observe(
        new Observer() {
          @Override
          public void onMessage(String endpoint, boolean alarm, String message) {
            told.add(message);
          }
        });
    world.start(
        "north.log/0",
        environment -> {
          ticks.set(FeedWarmup.run(environment, settings));
          return nowNs -> Long.MAX_VALUE;
        });
    assertThat(ticks).hasValueGreaterThan(40_000);
    assertThat(told).isEmpty();
  }
}
