package dev.twinlane.sim;

import static dev.twinlane.sim.Script.NORTH_LOG;
import static dev.twinlane.sim.Script.SOUTH_LOG;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.admin.health.Alert;
import dev.twinlane.admin.health.AlertKind;
import dev.twinlane.fakes.KnownBug;
import dev.twinlane.fakes.World;
import dev.twinlane.io.Names;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ThinWitnessLinkTest {
  @Test
  void statusForeseesThatAnIdleLinkCouldNotCarryTheLog() {
    Script script = withAThinLinkFromSouth();
    script.runMs(5000);

    assertThat(sitesThatCannotBeLost(script))
        .singleElement()
        .satisfies(
            alert -> {
              assertThat(alert.subject()).isEqualTo("north");
              assertThat(alert.text()).contains("from south to the witness carries");
            });
    var growth =
        Stream.of(NORTH_LOG, SOUTH_LOG)
            .map(node -> script.lane(node).member().growth())
            .filter(leader -> leader.bytesPerSecond() > 0)
            .findAny()
            .orElseThrow();
    assertThat((double) growth.sentBytesPerSecond() / growth.bytesPerSecond())
        .as("two lanes share their ticks")
        .isBetween(0.5, 0.9);
    assertThat(script.stage.checks.orders().waits().cancelled()).isZero();

    script.network.throttle(SOUTH_LOG, Names.WITNESS, 0);
    script.runMs(3000);
    assertThat(sitesThatCannotBeLost(script)).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "Z16: a thin link that allows bursts passes for a wide one",
      withExceptions = KnownBug.class)
  void statusForeseesItThoughTheLinkAllowsBursts() {
    Script script = withAThinLinkFromSouth();
    script.network.allowBursts(SOUTH_LOG, Names.WITNESS, 60 * World.SECOND_NS);
    script.runMs(5000);

    boolean foreseen =
        sitesThatCannotBeLost(script).stream()
            .anyMatch(alert -> alert.text().contains("from south to the witness carries"));
    KnownBug.costs("missing alerts", foreseen ? 0 : 1, 1);
  }

  private static Script withAThinLinkFromSouth() {
    Setting setting = new Setting(1);
    setting.ticksPerSecond = 20_000;
    setting.sitesAlike = true;
    setting.logMemoryBytes = 4 << 20;
    setting.marketNs *= 2;
    Script script = new Script(setting);
    script.network.throttle(NORTH_LOG, Names.WITNESS, 20_000_000);
    script.network.throttle(SOUTH_LOG, Names.WITNESS, 1_250_000);
    return script;
  }

  private static List<Alert> sitesThatCannotBeLost(Script script) {
    return script.health().alerts().stream()
        .filter(alert -> alert.name() == AlertKind.SITE_CANNOT_BE_LOST)
        .toList();
  }
}
