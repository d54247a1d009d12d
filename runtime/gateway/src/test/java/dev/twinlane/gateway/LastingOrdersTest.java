package dev.twinlane.gateway;

import static dev.twinlane.gateway.Rig.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.adapter.FixField;
import dev.twinlane.fakes.fix.FakeFixMessage;
import dev.twinlane.gateway.OrderSettings.Profile;
import dev.twinlane.io.Site;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A tag makes orders good till cancelled, so the end of the venue's day is not theirs. */
class LastingOrdersTest extends ScriptedOrder {
  private static final String FILL = "17=E1|150=F|39=1|32=30|31=99|14=30|151=70|";

  LastingOrdersTest() {
    super(Rig.withProfiles(new Profile(List.of(), 0, "", List.of(new FixField(59, "1")))));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "150=3|39=3|14=30|151=70|",
        "150=3|39=3|14=30|151=0|",
        "150=3|14=30|151=0|",
        "150=B|39=B|14=30|151=0|",
        "150=I|39=3|14=30|151=0|",
        "17=R1|150=D|39=3|14=30|151=0|",
        "17=E2|150=F|39=3|32=35|31=99|14=65|151=0|"
      })
  void doneForTheDayIsCancelledUntilTheVenueConfirmsThat(String done) {
    accept();
    report(FILL);
    report(done);
    assertThatItIsCancelled(id);
    FakeFixMessage first = last();
    refuse(first, "39=3|102=0|");
    rig.world.runFor(5 * SECOND);
    assertThat(story).noneMatch(line -> line.startsWith("CANCELLED"));
    assertThat(last().get(11)).isNotEqualTo(first.get(11));
    assertThatItIsCancelled(id);

    report(last().get(11), "150=4|39=3|151=0|14=" + filled(id) + "|");
    assertThat(story).endsWith("CANCELLED NEW, leaves 0");
  }

  @Test
  void theOrderIsRememberedAsSuchAfterTheSettingIsGone() {
    accept();
    rig.world.runFor(11 * SECOND);
    for (Site site : Site.values()) {
      rig.restart(site, OrderSettings.STANDARD);
    }
    rig.awaitLogins();
    report("150=3|39=3|14=0|151=100|");
    rig.await(() -> !rig.session(login).heard("F").isEmpty());
    assertThat(story).containsExactly("ACCEPTED NEW, leaves 100");
  }

  @Test
  void aLastFillEndsItWhateverItsStatus() {
    accept();
    report("17=E1|150=F|39=B|32=100|31=99|14=100|151=0|");
    assertThat(story).endsWith("FILL 100, leaves 0");
    assertThat(rig.session(login).heard("F")).isEmpty();
  }

  @Test
  void anOrderThatASplitDoublesIsCancelledAndOnlyItsFillNeedsAnOperator() {
    accept();
    report(FILL);
    report("17=R1|150=D|378=0|39=1|14=60|151=140|");
    assertThatTheLoginsGoOn();
    assertThatItIsCancelled(id);

    report("17=E2|150=F|39=1|32=40|31=49|14=100|151=100|");
    awaitStop("after a split");
    assertThat(story).endsWith("RESTATED NEW, leaves 140", "FILL 40, leaves 100");
  }
}
