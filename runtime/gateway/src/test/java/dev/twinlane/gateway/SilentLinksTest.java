package dev.twinlane.gateway;

import static dev.twinlane.gateway.Rig.MS;
import static dev.twinlane.gateway.Rig.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.gateway.GatewayControl.LoginStage;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A desk needs up to 0.75 s to raise an alert, so the gateway has little more than a second. */
class SilentLinksTest {
  private final Rig rig = Rig.scripted("A", "B");

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true"})
  void idleLoginsAreSeenToBeSilent(boolean cutsOutgoing, boolean cutsIncoming) {
    long cutNs = cut(cutsOutgoing, cutsIncoming);

    rig.await(() -> !isOpen("A") && !isOpen("B"));
    assertThat(rig.world.nowNs() - cutNs).isLessThan(1050 * MS);
  }

  @Test
  void aStrategyWhoseOrderMeetsSilenceIsSeenToBeHeld() {
    long cutNs = cut(true, true);
    rig.save(Order.Kind.NEW, "", 100);

    rig.await(() -> !rig.status(Site.NORTH).held().isEmpty());
    assertThat(rig.world.nowNs() - cutNs).isLessThan(550 * MS);
  }

  @Test
  void aQuietVenueThatIsFarAwayIsNeverCalledSilent() {
    for (Site site : Site.values()) {
      rig.world.network().delay(Names.logNode(site), Rig.VENUE, 150 * MS, 0);
    }
    for (long endNs = rig.world.nowNs() + 5 * SECOND; rig.world.nowNs() < endNs; ) {
      rig.world.runFor(10 * MS);
      assertThat(isOpen("A") && isOpen("B")).isTrue();
    }
  }

  private long cut(boolean outgoing, boolean incoming) {
    for (Site site : Site.values()) {
      if (outgoing) {
        rig.world.network().cutOneWay(Names.logNode(site), Rig.VENUE);
      }
      if (incoming) {
        rig.world.network().cutOneWay(Rig.VENUE, Names.logNode(site));
      }
    }
    return rig.world.nowNs();
  }

  private boolean isOpen(String login) {
    return rig.login(login).stage() == LoginStage.OPEN;
  }
}
