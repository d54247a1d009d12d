package dev.twinlane.sim;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.gateway.Failover;
import dev.twinlane.io.Site;
import dev.twinlane.sim.slow.Ailment;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A whole cluster on the reference links loses a site, in simulated time. */
class SilentSiteTest {
  @ParameterizedTest
  @EnumSource
  void whereTheVenueEvictsNoOrderWaitsLongOrExpires(Site site) {
    TimedTrial trial = new TimedTrial(1, new Failover(true, false, false));
    Ailment pause =
        trial.ailments(site).stream()
            .filter(one -> one.name().equals("outage site pauses"))
            .findAny()
            .orElseThrow();
    TimedTrial.Figures figures = trial.suffer(pause);
    assertThat(figures.expired()).isZero();
    assertThat(figures.longestNs()).isLessThan(150 * MILLISECOND_NS);
  }
}
