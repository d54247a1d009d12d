package dev.twinlane.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.KnownBug;
import dev.twinlane.io.Site;
import dev.twinlane.sim.slow.Ailment;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A slice of {@code twinlane sim --slow}. Its times are simulated, so no machine affects them. */
class SlowSweepTest {
  @ParameterizedTest
  @CsvSource({
    "2, steady 60ms",
    "3, link south.log<>north.log 200ms",
    "2, process north.worker1 25ms",
    "3, link south.worker1>exchange 1000ms",
    "2, process north.log rising 25ms",
    "3, process south.log rising 25ms",
    "5, process south.log rising 12ms",
    "2, outage worker",
    "3, outage handover",
    "6, outage after a hiccup",
    "2, outage of all emitters",
    "2, outage witness 100ms",
    "5, outage witness 150ms",
    "7, outage witness 150ms"
  })
  void oneSickPartCostsNoOrders(long seed, String words) {
    assertHolds(seed, Sim.Venue.EXCHANGE, words);
  }

  /** The market closes within 30 s of the deployment, so moves are then held against no site. */
  @Test
  void erraticWorkerGetsItsRightsBackOnceAfterTheClose() {
    assertThat(suffer(Sim.Venue.EXCHANGE, "process north.worker1 hiccup 12ms").moves())
        .isLessThanOrEqualTo(8);
  }

  @ParameterizedTest
  @CsvSource({
    "2, disk north.log steady 200ms",
    "3, process south.worker1 steady 200ms",
    "2, outage worker",
    "3, outage handover"
  })
  void norDoesItAtAFixVenue(long seed, String words) {
    assertHolds(seed, Sim.Venue.FIX, words);
  }

  @Test
  @ExpectedToFail(
      value = "SIM5: a site keeps its logins on a slow way to a FIX venue",
      withExceptions = KnownBug.class)
  void norDoesOneSitesSlowWayToAFixVenue() {
    KnownBug.costs(
        "expired intents", expiredAtAFixVenue("link north.log<>exchange steady 200ms"), 600);
  }

  @Test
  @ExpectedToFail(
      value = "SIM5: at a FIX venue, a far witness is too slow to stand in for a site",
      withExceptions = KnownBug.class)
  void norDoesASitesLossAtAFixVenueWithAFarWitness() {
    KnownBug.costs("expired intents", expiredAtAFixVenue("outage site dies, witness 100ms"), 900);
  }

  private static int expiredAtAFixVenue(String name) {
    return suffer(Sim.Venue.FIX, name).expired();
  }

  private static TimedTrial.Figures suffer(Sim.Venue venue, String name) {
    TimedTrial trial = new TimedTrial(2, venue, null);
    Ailment ailment =
        trial.ailments(Site.NORTH).stream()
            .filter(one -> one.name().equals(name))
            .findAny()
            .orElseThrow();
    return trial.suffer(ailment);
  }

  private static void assertHolds(long seed, Sim.Venue venue, String words) {
    ByteArrayOutputStream lines = new ByteArrayOutputStream();
    PrintStream out = new PrintStream(lines, true, StandardCharsets.UTF_8);
    boolean held = SlowSweep.run(seed, seed, venue, words, false, out);
    assertThat(held).as(lines.toString(StandardCharsets.UTF_8)).isTrue();
  }
}
