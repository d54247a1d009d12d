package dev.twinlane.gateway.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.io.Versions;
import org.junit.jupiter.api.Test;

/** Members that run different releases, or keep different orders as records, must do the same. */
class BusyDayTest {
  @Test
  void atVersion4ItDoesWhatRelease05Did() {
    assertThat(play(1, 4, true).digest()).isEqualTo(2973996144L);
    assertThat(play(3, 4, false).digest()).isEqualTo(1790740836L);
  }

  @Test
  void itDoesTheSameWhenEveryOrderComesFromARecordOrASummary() {
    int version = Versions.OWN.newest();
    BusyDay shelved = play(5, version, true);
    BusyDay plain = play(5, version, false);
    assertThat(shelved.digest()).isEqualTo(plain.digest());
    assertThat(shelved.state.summary().get()).isEqualTo(plain.state.summary().get());
  }

  private static BusyDay play(long seed, int version, boolean shelves) {
    BusyDay day = new BusyDay(seed, version, 2000, true);
    day.fillTheBook();
    for (int step = 1; step <= 3000; step++) {
      day.prepare(20);
      day.apply();
      if (shelves && step % 750 == 0) {
        day.state = new GatewayState(day.state.summary().get(), day);
      } else if (shelves) {
        day.state.saveOrders(Integer.MAX_VALUE, true);
      }
    }
    return day;
  }
}
