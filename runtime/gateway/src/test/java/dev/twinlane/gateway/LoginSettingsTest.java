package dev.twinlane.gateway;

import static dev.twinlane.gateway.Rig.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.FakeEndpoint;
import dev.twinlane.fakes.fix.FakeFixMessage;
import dev.twinlane.fakes.fix.FakeFixSession;
import dev.twinlane.fakes.fix.FakeFixVenue;
import dev.twinlane.gateway.GatewayControl.LoginStage;
import dev.twinlane.gateway.LoginSettings.AtSite;
import dev.twinlane.gateway.LoginSettings.Place;
import dev.twinlane.gateway.SessionRules.Field;
import dev.twinlane.io.Site;
import dev.twinlane.wire.CancelScope;
import dev.twinlane.wire.Order;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Logins with addresses of their own, and logins that come and go on a running cluster. */
class LoginSettingsTest {
  private static final int NOBODY = 1;
  private static final int BACKUP = FakeFixVenue.PORT + 1;

  private final Rig rig = Rig.scripted("A");

  private static AtSite at(String location, int... ports) {
    return new AtSite(
        IntStream.of(ports).mapToObj(port -> new Place(Rig.VENUE, port)).toList(),
        List.of(new Field(142, location)));
  }

  private void restartBoth(UnaryOperator<FixSettings> change) {
    List.of(Site.values()).forEach(site -> rig.restart(site, change));
    rig.awaitLogins();
    rig.grant(0, Site.NORTH);
  }

  private static UnaryOperator<FixSettings> listing(String login, String retired) {
    return was ->
        new FixSettings(
                was.name(),
                was.host(),
                was.port(),
                false,
                was.target(),
                List.of(login),
                was.dataLogins(),
                1,
                was.symbols())
            .with(List.of(was.settingsOf(retired)));
  }

  @Test
  void eachSiteTriesItsOwnAddressesAndWritesItsOwnTags() {
    rig.venue.call(venue -> venue.listenAt(BACKUP));
    rig.session("A").compId = "OTHER";
    LoginSettings own =
        new LoginSettings(
            "A",
            "",
            "OTHER",
            List.of(new Field(142, "")),
            at("NY", NOBODY, BACKUP),
            at("CH", NOBODY, NOBODY + 1, BACKUP));
    restartBoth(venue -> venue.with(List.of(own)));
    rig.resting();
    rig.node(Site.NORTH).crash();
    rig.await(() -> rig.status(Site.SOUTH).logins().get(0).holder().equals("south"));
    rig.grant(0, Site.SOUTH);
    rig.place(Order.Kind.NEW, "", 100);
    assertThat(rig.market().consumed)
        .map(order -> order.get(56) + " " + order.get(142))
        .containsExactly("OTHER NY", "OTHER CH");
    assertThat(rig.session("A").heard("A")).noneMatch(logon -> logon.text().contains("|142="));
  }

  @Test
  void anAddressThatTakesTheLogonAndThenHangsUpGivesWayToTheNext() {
    FakeEndpoint<FakeFixVenue> standby = rig.world.start("standby", FakeFixVenue::new);
    FakeFixSession rude = standby.agent().session("DATA1");
    for (String login : List.of("DATA1", "DATA2")) {
      FakeFixSession session = standby.agent().session(login);
      session.onTestRequest = test -> session.disconnect();
    }
    standby.agent().market.quoteRatio = 0;
    List<Place> places =
        List.of(new Place("standby", FakeFixVenue.PORT), new Place(Rig.VENUE, FakeFixVenue.PORT));
    AtSite both = new AtSite(places, List.of());
    List<LoginSettings> own =
        Stream.of("DATA1", "DATA2")
            .map(login -> new LoginSettings(login, "", "", List.of(), both, both))
            .toList();
    restartBoth(venue -> venue.with(own));
    rig.world.runFor(5 * SECOND);
    assertThat(rude.heard("A")).isNotEmpty();
    assertThat(rig.session("DATA1").connected() || rig.session("DATA2").connected()).isTrue();
  }

  @Test
  void aStandbyThatHangsUpHidesNoHeartbeatFromTheMainAddress() {
    SessionRules seeking = SessionRules.NONE.with(new Failover(false, false, true));
    Rig other = new Rig(1, OrderSettings.STANDARD, seeking, "A");
    FakeEndpoint<FakeFixVenue> standby = other.world.start("standby", FakeFixVenue::new);
    other.session("A").leastHeartbeat = 30;
    standby.agent().session("A").leastHeartbeat = 60;
    List<Place> places =
        List.of(new Place(Rig.VENUE, FakeFixVenue.PORT), new Place("standby", FakeFixVenue.PORT));
    AtSite both = new AtSite(places, List.of());
    List<LoginSettings> own = List.of(new LoginSettings("A", "", "", List.of(), both, both));
    List.of(Site.values()).forEach(site -> other.restart(site, venue -> venue.with(own)));
    other.awaitLogins();
    assertThat(standby.agent().session("A").heard("A")).isNotEmpty();
  }

  @Test
  void aLogonsOwnHeaderFieldStandsBeforeItsBody() {
    AtSite usual = at("NY", FakeFixVenue.PORT);
    LoginSettings own =
        new LoginSettings("A", "", "", List.of(new Field(50, "DESK")), usual, usual);
    restartBoth(venue -> venue.with(List.of(own)));
    List<FakeFixMessage> logons = rig.session("A").heard("A");
    assertThat(logons.get(logons.size() - 1).text()).containsSubsequence("|50=DESK|", "98=0|");
  }

  @Test
  void aDataLoginThatCannotBeReachedGivesWayToTheNext() {
    rig.session("DATA2").refusal = "not now";
    AtSite nowhere = at("NY", NOBODY);
    LoginSettings own = new LoginSettings("DATA1", "", "", List.of(), nowhere, nowhere);
    restartBoth(venue -> venue.with(List.of(own)));
    rig.session("DATA2").refusal = "";
    rig.await(() -> rig.login("DATA2").stage() == LoginStage.OPEN);
  }

  @Test
  void aRetiredLoginTakesNoNewOrdersAndLeavesOnceItsOwnHaveEnded() {
    String id = rig.resting();
    restartBoth(listing("B", "A"));
    String replace = rig.place(Order.Kind.REPLACE, id, 50);
    rig.save(Order.Kind.NEW, "", 100);
    rig.send("A", "8", "11=" + replace + "|150=5|14=0|151=50|");
    rig.await(() -> rig.session("B").heard("D").size() == 1);
    assertThat(rig.session("A").heard("D")).hasSize(1);

    rig.command(new GatewayControl.Recall("maker-0", CancelScope.ALL));
    rig.await(() -> !rig.session("A").heard("F").isEmpty());
    FakeFixMessage cancel = rig.session("A").heard("F").get(0);
    rig.send("A", "8", "11=" + cancel.get(11) + "|41=" + replace + "|150=4|14=0|151=0|");
    rig.world.runFor(2 * SECOND);
    assertThat(rig.session("A").connected()).isFalse();
    assertThat(rig.status(Site.NORTH).logins()).noneMatch(one -> one.name().equals("A"));
  }

  @Test
  void aRetiredLoginStaysForTheBustsOfItsDayAndCanBeListedAgain() {
    String id = rig.resting();
    rig.send("A", "8", "11=" + id + "|17=E1|150=F|32=100|31=99|14=100|151=0|");
    restartBoth(listing("B", "A"));
    rig.send("A", "8", "11=" + id + "|17=E2|19=E1|150=H|14=0|151=0|");
    assertThat(rig.lane.story).endsWith("BUSTED 100, leaves 0");
    rig.await(
        () ->
            List.of(rig.login("A").holder(), rig.login("B").holder())
                .containsAll(List.of("north", "south")));
    rig.command(new GatewayControl.Close(1));
    rig.await(() -> !rig.session("A").connected());

    restartBoth(listing("A", "B"));
    assertThat(rig.login("A").stage()).isEqualTo(LoginStage.OPEN);
  }
}
