package dev.twinlane.gateway;

import static dev.twinlane.gateway.Rig.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.fix.FakeFixSession;
import dev.twinlane.fakes.fix.FakeFixSession.Excess;
import dev.twinlane.wire.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Venues that send only so many messages again at a time. */
class ReplayLimitTest {
  private final Rig rig = Rig.scripted("A");
  private final FakeFixSession venue = rig.session("A");

  private String fillWhileAway(int fills) {
    String id = rig.place(Order.Kind.NEW, "", fills);
    rig.send("A", "8", "11=" + id + "|150=0|14=0|151=" + fills + "|");
    rig.venue.call(
        agent -> {
          venue.disconnect();
          for (int i = 1; i <= fills; i++) {
            venue.send(
                "8", "11=%s|17=E%d|150=F|32=1|31=99|14=%d|151=%d|".formatted(id, i, i, fills - i));
          }
        });
    return id;
  }

  @ParameterizedTest
  @CsvSource({
    "REJECTS, 2500, 2600, 1",
    "REJECTS, 100, 500, 1",
    "SENDS_THE_START, 200, 900, 1",
    "SENDS_THE_START, 7, 30, 1",
    "SKIPS_THE_REST, 200, 900, 1",
    "LOGS_OUT, 200, 300, 5",
    "IGNORES, 200, 300, 5"
  })
  void everyFillIsFetched(Excess excess, int limit, int fills, int mostLogons) {
    venue.longestReplay = limit;
    venue.excess = excess;
    fillWhileAway(fills);
    rig.await(() -> rig.lane.story.size() > fills);
    rig.awaitLogins();
    assertThat(rig.lane.story).hasSize(1 + fills).endsWith("FILL 1, leaves 0");
    assertThat(venue.heard("A").size() - 1).as("further Logons").isBetween(1, mostLogons);
  }

  @Test
  void aVenueThatRefusesEveryReplayIsQuoted() {
    venue.longestReplay = 0;
    fillWhileAway(10);
    rig.world.runFor(2 * SECOND);
    assertThat(rig.login("A").problem())
        .matches("the venue refuses to send its message \\d+ again: ask for at most 0");
  }
}
