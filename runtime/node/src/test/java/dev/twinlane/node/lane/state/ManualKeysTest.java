package dev.twinlane.node.lane.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.wire.ManualEntry;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ManualKeysTest {
  @Test
  void noKeyIsPushedOutWithinTheHourAndAFlattenNeedsNoRoom() {
    ManualKeys keys = new ManualKeys();
    for (int key = 1; key <= ManualKeys.MOST; key++) {
      keys.apply(adjustment(key), 0);
    }
    long hourNs = TimeUnit.HOURS.toNanos(1);
    assertThat(keys.hasRoom(adjustment(0), hourNs)).isFalse();
    assertThat(keys.hasRoom(new ManualEntry.Flatten(adjustment(0).request(), 1, 1), 0)).isTrue();
    assertThat(keys.hasRoom(adjustment(0), hourNs + 1)).isTrue();
    keys.apply(adjustment(0), hourNs + 1);
    assertThat(keys.find(adjustment(1).request())).isEmpty();
    assertThat(keys.find(adjustment(2).request())).isPresent();
  }

  @Test
  void flattensTakeNoRoomFromOrdersAndAreRememberedWhenThatIsFull() {
    ManualKeys keys = new ManualKeys();
    for (int key = 1; key <= ManualKeys.MOST; key++) {
      keys.apply(new ManualEntry.Flatten(adjustment(-key).request(), 1, 1), 0);
    }
    ManualKeys restarted = new ManualKeys();
    keys.save().forEach(restarted::add);
    for (int key = 1; key <= ManualKeys.MOST; key++) {
      assertThat(restarted.hasRoom(adjustment(key), 0)).isTrue();
      restarted.apply(adjustment(key), 0);
    }
    restarted.apply(new ManualEntry.Flatten(adjustment(0).request(), 1, 1), 0);
    assertThat(restarted.find(adjustment(0).request())).isPresent();
    assertThat(restarted.find(adjustment(1).request())).isPresent();
  }

  private static ManualEntry adjustment(long key) {
    return new ManualEntry.Adjust(new ManualEntry.Request(0, "kim", "why", 0, key, 0), 0, 1, 1);
  }
}
