package dev.twinlane.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.io.Site;
import java.util.List;
import org.junit.jupiter.api.Test;

class MaintenanceTest {
  @Test
  void theLogAndEachLoginMoveOneAtATime() {
    Rig rig = Rig.scripted("A", "B");
    rig.await(() -> openAtNorth(rig) == 2 && leads(rig, Site.NORTH));
    rig.lane.inMaintenance = List.of(Site.NORTH);

    rig.await(() -> leads(rig, Site.SOUTH));
    rig.world.runFor(100 * Rig.MS);
    assertThat(openAtNorth(rig)).isEqualTo(2);

    rig.await(() -> openAtNorth(rig) < 2);
    rig.world.runFor(100 * Rig.MS);
    assertThat(openAtNorth(rig)).isOne();

    rig.await(() -> openAtNorth(rig) == 0);
  }

  private static boolean leads(Rig rig, Site site) {
    return rig.status(site).member().role().equals("leader");
  }

  private static long openAtNorth(Rig rig) {
    return rig.status(Site.SOUTH).logins().stream()
        .filter(login -> login.stage() == GatewayControl.LoginStage.OPEN)
        .filter(login -> login.holder().equals(Site.NORTH.label()))
        .count();
  }
}
