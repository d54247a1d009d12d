package dev.twinlane.gateway;

import static dev.twinlane.gateway.Rig.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.adapter.FixField;
import dev.twinlane.fakes.fix.FakeFixSession;
import dev.twinlane.gateway.GatewayControl.LoginStage;
import dev.twinlane.gateway.OrderSettings.Profile;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What is unusual in a venue's session, or in the settings for it. */
class SessionQuirksTest {
  private final Rig rig =
      Rig.scripted(
          Rig.withProfiles(new Profile(List.of(), 0, "HOUSE", List.of(new FixField(18, "1")))),
          "A");
  private final FakeFixSession venue = rig.session("A");

  @Test
  void aTestRequestStraightBehindTheLogonIsAnswered() {
    venue.losing =
        message -> {
          if (message.type().equals("A")) {
            venue.write(message.toBytes());
            venue.send("1", "112=first|");
          }
          return message.type().equals("A");
        };
    reconnectOnce();
    assertThat(venue.heard("0")).extracting(one -> one.get(112)).contains("first");
  }

  @Test
  void aResendRequestMayComeBeforeTheLogon() {
    venue.losing =
        message -> {
          if (message.type().equals("A")) {
            venue.write(
                venue.headed("2", message.number(), "7=" + venue.expected + "|16=0|").toBytes());
          } else if (message.type().equals("2")) {
            venue.write(venue.headed("A", message.number(), "98=0|108=1|").toBytes());
          }
          return "A2".contains(message.type());
        };
    reconnectOnce();
  }

  @Test
  void longTextHoldsUpNoFill() {
    String id = rig.resting();
    String text = "58=" + "word ".repeat(1000) + "|";
    rig.send("A", "B", "148=Notice|33=601|" + text + "58=line|".repeat(600));
    rig.send("A", "8", "11=" + id + "|" + text + "17=E1|150=F|32=100|31=100.01|14=100|151=0|");
    assertThat(rig.lane.story).endsWith("FILL 100, leaves 0");
    assertThat(venue.heard("A")).hasSize(1);
  }

  @Test
  void aRepeatedRestartDoesNotRenumberALoginThatIsOpen() {
    assertThat(rig.command(new GatewayControl.Restart("A", 1, 1)))
        .isInstanceOf(GatewayControl.Refused.class);
    rig.resting();
    assertThat(venue.heard("A")).hasSize(1);
  }

  @Test
  void aConfiguredExecInstKeepsAnOrderPostOnly() {
    hedge().postOnly = true;
    hedge();
    rig.world.runFor(SECOND);
    assertThat(venue.heard("D")).extracting(one -> one.get(18)).containsExactly("1 6", "1");
  }

  @Test
  void aProfileThatTheHolderLacksIsRejected() {
    rig.restart(Site.NORTH, Rig.withProfiles(new Profile(List.of(), 1, "CLIENT", List.of())));
    rig.grant(0, Site.NORTH);
    Order named = hedge();
    named.profile = 1;
    String next = rig.place(Order.Kind.NEW, "", 100);
    rig.world.runFor(SECOND);
    assertThat(venue.heard("D")).extracting(one -> one.get(11)).containsExactly(next);
    assertThat(rig.lane.outcomes).containsEntry(FakeLane.text(named), Report.Type.REJECTED);
  }

  private Order hedge() {
    return rig.lane.save(0, Order.Kind.NEW, 0, 100, rig.timeNs(), Order.NEVER_EXPIRES);
  }

  private void reconnectOnce() {
    rig.venue.call(agent -> venue.disconnect());
    rig.world.runFor(2 * SECOND);
    assertThat(rig.login("A").stage()).isEqualTo(LoginStage.OPEN);
    assertThat(venue.heard("A")).hasSize(2);
  }
}
