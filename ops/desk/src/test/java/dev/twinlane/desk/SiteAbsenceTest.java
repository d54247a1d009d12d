package dev.twinlane.desk;

import static dev.twinlane.io.Site.NORTH;
import static dev.twinlane.io.Site.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Site;
import dev.twinlane.log.MemberStatus;
import dev.twinlane.log.Trouble;
import dev.twinlane.log.timing.Delay;
import dev.twinlane.wire.Settings;
import dev.twinlane.wire.Topology;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each site has a log node for each of two lanes. South leads both, up to position 9. */
class SiteAbsenceTest {
  private static final Topology TOPOLOGY =
      new Topology(1, 1, Topology.crossedLanes(2), Settings.DEFAULTS, 2);
  private static final Trouble STALLED = Trouble.of(Trouble.Kind.DISK_STALLED, "stalled");
  private static final Trouble FULL = Trouble.of(Trouble.Kind.DISK_FULL, "full");

  private final Map<String, MemberStatus> members = new TreeMap<>();
  private long diskNs;

  @BeforeEach
  void allAreAtWork() {
    for (int lane = 0; lane < 2; lane++) {
      put(NORTH, lane, "follower", 9);
      put(SOUTH, lane, "leader", 9);
    }
  }

  @Test
  void siteThatIsAtWorkInEveryLaneIsRefused() {
    assertRefused();
  }

  @Test
  void siteThatHasLostOneLogNodeIsGoneInThatNodesLanes() {
    members.remove(TOPOLOGY.logNodes().endpoint(NORTH, 1));
    put(SOUTH, 1, "leader", 9, Trouble.outOfTouch(TOPOLOGY.logNodes().name(NORTH, 1)));
    assertThat(absence()).isEqualTo(new SiteAbsence(List.of(1), ""));
  }

  @Test
  void nodeThatOnlyTheDeskCannotReachIsInDoubt() {
    members.remove(TOPOLOGY.logNodes().endpoint(NORTH, 1));
    assertThat(absence().doubt()).contains("is still in touch");
  }

  @Test
  void nodeThatAnswersButStoresNothingIsGone() {
    put(NORTH, 0, "follower", 9, STALLED);
    put(NORTH, 1, "follower", 5, FULL);
    assertThat(absence()).isEqualTo(new SiteAbsence(List.of(0, 1), ""));
  }

  @Test
  void nodeWhoseDiskTakesLongerThanTheFailureTimeoutIsGone() {
    diskNs = 20_000_000;
    put(NORTH, 0, "follower", 9);
    diskNs = 900_000_000;
    put(NORTH, 1, "follower", 9);
    assertThat(absence()).isEqualTo(new SiteAbsence(List.of(1), ""));
  }

  @Test
  void nodeThatLeadsOrKeepsUpIsNotGoneWhateverAilsItsDisk() {
    put(NORTH, 0, "leader", 9, STALLED);
    put(NORTH, 1, "follower", 9, FULL);
    assertRefused();
  }

  private void assertRefused() {
    assertThatThrownBy(this::absence)
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("north is not gone");
  }

  private SiteAbsence absence() {
    return SiteAbsence.of(NORTH, TOPOLOGY, members);
  }

  private void put(Site site, int lane, String role, long last, Trouble... troubles) {
    members.put(
        TOPOLOGY.logNodes().endpoint(site, lane),
        new MemberStatus(
            lane,
            role,
            1,
            1,
            last,
            last,
            0,
            "",
            List.of(troubles),
            false,
            0,
            0,
            new MemberStatus.Growth(0, 0, 0, 0, 0),
            List.of(new Delay(Delay.Part.DISK, "", 0, diskNs, diskNs, 0))));
  }
}
