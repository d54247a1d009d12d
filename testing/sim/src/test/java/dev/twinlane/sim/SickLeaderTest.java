package dev.twinlane.sim;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static dev.twinlane.sim.Script.NORTH_LOG;
import static dev.twinlane.sim.Script.NORTH_WORKER;
import static dev.twinlane.sim.Script.SOUTH_LOG;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.KnownBug;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** North leads and falls sick in a way that it cannot tell from the loss of South. */
class SickLeaderTest {
  @ParameterizedTest
  @ValueSource(longs = {2, 20, 50})
  void noIntentExpiresWhenTheChosenSitesDiskStalls(long witnessMs) {
    assertThat(expiredBehindTheChosenSitesDisk(witnessMs)).isZero();
  }

  private static int expiredBehindTheChosenSitesDisk(long witnessMs) {
    Script script = northLeads(witnessMs);
    script.network.cut(NORTH_LOG, SOUTH_LOG);
    script.runMs(1000);

    script.node(NORTH_LOG).stallDisk(true);

    return expiredInSouthsTakeover(script);
  }

  @Test
  @ExpectedToFail(
      value = "FAR: the witness's patience and five round trips to it outlast the age limit",
      withExceptions = KnownBug.class)
  void noIntentExpiresWhenTheChosenSitesDiskStallsAndTheWitnessIsFar() {
    KnownBug.costs("expired intents", expiredBehindTheChosenSitesDisk(100), 60);
  }

  @ParameterizedTest
  @ValueSource(longs = {2, 20, 50})
  void noIntentExpiresWhenTheLeaderHearsNoOtherMember(long witnessMs) {
    Script script = northLeads(witnessMs);

    script.network.cutOneWay(SOUTH_LOG, NORTH_LOG);
    script.network.cutOneWay(Names.WITNESS, NORTH_LOG);

    assertThat(expiredInSouthsTakeover(script)).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {2, 20, 50})
  void noIntentExpiresWhenASiteCanSendButNotHear(long witnessMs) {
    Script script = northLeads(witnessMs);

    for (String from : List.of(SOUTH_LOG, Names.WITNESS, Names.EXCHANGE)) {
      script.network.cutOneWay(from, NORTH_LOG);
      script.network.cutOneWay(from, NORTH_WORKER);
    }

    assertThat(expiredInSouthsTakeover(script)).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "SR10: a takeover takes three round trips to the witness",
      withExceptions = KnownBug.class)
  void noIntentExpiresWhenASiteIsLostAndTheWitnessIsVeryFar() {
    Script script = northLeads(250);

    script.powerOff(10_000, NORTH_LOG, NORTH_WORKER);

    KnownBug.costs("expired intents", expiredInSouthsTakeover(script), 150);
  }

  private static Script northLeads(long witnessMs) {
    Setting setting = new Setting(1);
    setting.timeoutMs = 40;
    setting.maxAgeNs = 500 * MILLISECOND_NS;
    setting.leaders = List.of(Site.NORTH, Site.NORTH);
    Script script = new Script(setting);
    for (String site : List.of(NORTH_LOG, SOUTH_LOG)) {
      script.network.delay(site, Names.WITNESS, witnessMs * MILLISECOND_NS / 2, 0);
    }
    script.runMs(1000);
    return script;
  }

  private static int expiredInSouthsTakeover(Script script) {
    script.runMs(1500);
    script.awaitTradingFrom(Site.SOUTH);
    return script.stage.checks.orders().waits().cancelled();
  }
}
