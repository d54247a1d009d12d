package dev.twinlane.gateway;

import static dev.twinlane.gateway.Rig.SECOND;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.adapter.FixField;
import dev.twinlane.fakes.fix.FakeFixSession;
import dev.twinlane.gateway.GatewayControl.LoginStage;
import dev.twinlane.gateway.OrderSettings.Profile;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.Lineage;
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

  @Test
  void aRepeatedRestartDoesNotRenumberALoginBetweenTwoConnections() {
    rig.venue.call(agent -> venue.disconnect());
    venue.reset();
    rig.await(() -> rig.login("A").stage() == LoginStage.STOPPED);
    rig.command(new GatewayControl.Restart("A", 1, 1));
    rig.awaitLogins();
    rig.venue.call(agent -> venue.disconnect());
    rig.await(() -> rig.login("A").stage() != LoginStage.OPEN);
    rig.command(new GatewayControl.Restart("A", 1, 1));
    rig.awaitLogins();
  }

  @Test
  void aChangeNamesTheAccountAndTickerUnderWhichItsOrderRests() {
    String id = rig.place(Order.Kind.NEW, "", 100);
    rig.send("A", "8", "11=" + id + "|1=HOUSE|55=AAA|150=0|14=0|151=100|");
    for (Site site : Site.values()) {
      rig.restart(site, Rig.withProfiles(new Profile(List.of(), 0, "OTHER", List.of())));
    }
    rig.command(
        new GatewayControl.Relist(
            0, Instrument.named("AAA").with(Lineage.NONE.at(1)).renamed("NEW")));
    rig.grant(0, Site.NORTH);
    rig.place(Order.Kind.CANCEL, id, 0);
    rig.place(Order.Kind.NEW, "", 100);
    assertThat(rig.market().consumed)
        .extracting(one -> one.get(1) + " " + one.get(55))
        .containsExactly("HOUSE AAA", "HOUSE AAA", "OTHER NEW");
  }

  @Test
  void aVenuesTextKeepsItsLettersAndItsIdsLoseTheirControlCharacters() {
    String id = rig.resting();
    String utf8 = new String("geprüft €".getBytes(UTF_8), ISO_8859_1);
    rig.send(
        "A",
        "8",
        "11=" + id + "|17=E\n1|37=V\u001b[2J|58=" + utf8 + "|150=F|32=9|31=1|14=9|151=91|");
    rig.send("A", "8", "11=" + id + "|17=E2|19=E\n1|58=geprüft|150=H|14=0|151=91|");
    assertThat(rig.lane.reports.subList(1, 3))
        .map(one -> one.details)
        .map(
            one ->
                String.join(
                    "/", one.executionId(), one.refersTo(), one.venueOrderId(), one.reason()))
        .containsExactly("E␊1//V␛[2J/geprüft €", "E2/E␊1//geprüft");
    rig.place(Order.Kind.CANCEL, id, 0);
    assertThat(venue.heard("F").get(0).get(37)).isEqualTo("V\u001b[2J");
  }

  @Test
  void aVenueMayTakeLongOverEachLogon() {
    rig.node(Site.NORTH).crash();
    venue.losing =
        message -> {
          if (message.type().equals("A")) {
            rig.world.network().hiccup(Rig.VENUE, "south.log", 4 * SECOND);
          }
          return false;
        };
    rig.venue.call(agent -> venue.disconnect());
    for (int attempt = 2; attempt <= 4; attempt++) {
      int logons = attempt;
      rig.await(() -> venue.heard("A").size() >= logons);
      rig.world.node(Rig.VENUE).suspendFor(3 * SECOND);
    }
    rig.world.runFor(5 * SECOND);
    assertThat(rig.status(Site.SOUTH).logins().get(0).stage()).isEqualTo(LoginStage.OPEN);
  }

  @Test
  void anotherLoginsPasswordReachesNoReport() {
    rig.send("A", "8", "11=" + rig.resting() + "|150=4|14=0|151=0|58=" + Rig.SPARE_PASSWORD + "|");
    assertThat(rig.lane.reports.get(1).details.toString())
        .contains("58=***")
        .doesNotContain(Rig.SPARE_PASSWORD);
  }

  @Test
  void aConfiguredTimeInForceLetsNoImmediateOrderRest() {
    Rig late =
        Rig.scripted(
            Rig.withProfiles(new Profile(List.of(), 0, "", List.of(new FixField(59, "5")))), "A");
    late.lane.save(0, Order.Kind.NEW, 0, 100, late.timeNs(), SECOND).immediate = true;
    late.place(Order.Kind.NEW, "", 100);
    assertThat(late.market().consumed).extracting(one -> one.get(59)).containsExactly("3", "5");
  }
}
