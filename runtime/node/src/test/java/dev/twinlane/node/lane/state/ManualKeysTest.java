package dev.twinlane.node.lane.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.wire.ManualEntry;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ManualKeysTest {
  private static final int VERSION = ManualEntry.USERS_KEYS_SINCE;

  @Test
  void aCancelsKeyIsKeptOnlyFromItsVersion() {
    ManualEntry cancel = new ManualEntry.ManualCancel(adjustment(7).request(), 1);
    ManualKeys keys = new ManualKeys();
    keys.apply(cancel, 0, VERSION - 1);
    assertThat(keys.save()).isEmpty();

    keys.apply(cancel, 0, VERSION);
    ManualKeys restarted = new ManualKeys();
    keys.save().forEach(restarted::add);
    assertThat(restarted.find(cancel.request())).isPresent();
  }

  @Test
  void aRepeatAcrossTheUpgradeIsKnownByItsFormerKey() {
    ManualKeys keys = new ManualKeys();
    keys.apply(adjustment(7), 0, VERSION - 1);

    assertThat(keys.find(new ManualEntry.Request(0, "kim", "", 0, 8, 0, 7))).isPresent();
  }

  @Test
  void noKeyIsPushedOutWithinTheHourAndAFlattenNeedsNoRoom() {
    ManualKeys keys = new ManualKeys();
    for (int key = 1; key <= ManualKeys.MOST; key++) {
      keys.apply(adjustment(key), 0, VERSION);
    }
    long hourNs = TimeUnit.HOURS.toNanos(1);
    assertThat(keys.hasRoom(adjustment(0), hourNs)).isFalse();
    assertThat(keys.hasRoom(new ManualEntry.Flatten(adjustment(0).request(), 1, 1), 0)).isTrue();
    assertThat(keys.hasRoom(adjustment(0), hourNs + 1)).isTrue();
    keys.apply(adjustment(0), hourNs + 1, VERSION);
    assertThat(keys.find(adjustment(1).request())).isEmpty();
    assertThat(keys.find(adjustment(2).request())).isPresent();
  }

  @Test
  void flattensTakeNoRoomFromOrdersAndAreRememberedWhenThatIsFull() {
    ManualKeys keys = new ManualKeys();
    for (int key = 1; key <= ManualKeys.MOST; key++) {
      keys.apply(new ManualEntry.Flatten(adjustment(-key).request(), 1, 1), 0, VERSION);
    }
    ManualKeys restarted = new ManualKeys();
    keys.save().forEach(restarted::add);
    for (int key = 1; key <= ManualKeys.MOST; key++) {
      assertThat(restarted.hasRoom(adjustment(key), 0)).isTrue();
      restarted.apply(adjustment(key), 0, VERSION);
    }
    restarted.apply(new ManualEntry.Flatten(adjustment(0).request(), 1, 1), 0, VERSION);
    assertThat(restarted.find(adjustment(0).request())).isPresent();
    assertThat(restarted.find(adjustment(1).request())).isPresent();
  }

  private static ManualEntry adjustment(long key) {
    return new ManualEntry.Adjust(new ManualEntry.Request(0, "kim", "why", 0, key, 0), 0, 1, 1);
  }
}
