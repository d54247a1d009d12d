package dev.twinlane.gateway;

import static dev.twinlane.gateway.Rig.MS;
import static dev.twinlane.gateway.Rig.SECOND;
import static dev.twinlane.gateway.fix.FixVersion.FIX_4_4;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.fix.FakeFixMessage;
import dev.twinlane.fakes.fix.FakeFixSession;
import dev.twinlane.gateway.GatewayControl.LoginStage;
import dev.twinlane.gateway.fix.FixVersion;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Order;
import java.security.GeneralSecurityException;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What venues demand of a Logon, and how they number what follows it. */
class LogonTest {
  private static final String FILL = "|17=E1|150=F|32=100|31=99|14=100|151=0|";

  @ParameterizedTest
  @CsvSource({
    "FIX_4_2, |108=1|95=7|96=hunter2|, |40=B|59=0|",
    "FIX_4_4, |108=1|553=A|554=hunter2|, |59=7|",
    "FIXT_1_1, |108=1|1137=9|553=A|554=hunter2|, |59=7|"
  })
  void eachVersionWordsAPasswordAndAnOrderForTheCloseInItsOwnWay(
      FixVersion version, String logon, String order) {
    Rig rig = Rig.scripted(Rig.speaking(version), "A");
    rig.lane.save(0, Order.Kind.NEW, 0, 100, rig.timeNs(), SECOND).auction = Order.Auction.CLOSE;
    rig.world.runFor(50 * MS);
    assertThat(rig.session("A").beginString).isEqualTo("8=" + version.beginString());
    assertThat(rig.session("A").heard("A").get(0).text()).endsWith(logon);
    assertThat(rig.market().consumed.get(0).text()).endsWith(order);
  }

  @ParameterizedTest
  @CsvSource({
    "1, '', 1 1",
    "30, HeartBtInt (108) must be 30, 1 30 30",
    "10, heartbeat too short, 1 5 10 10",
    "5, '', 1 30 5",
    "5, invalid Logon, 1 30 5"
  })
  void withNoSettingTheHeartbeatIsTheShortestThatTheVenueTakes(
      int least, String refusal, String asked) {
    Rig rig =
        new Rig(
            1,
            OrderSettings.STANDARD,
            SessionRules.NONE.with(new Failover(false, false, true)),
            "A");
    rig.world.network().cut("north.log", Rig.VENUE);
    rig.session("A").leastHeartbeat = least;
    rig.session("A").heartbeatRefusal = refusal;
    rig.awaitLogins();
    rig.command(new GatewayControl.Restart("A", 0, 0));
    rig.world.runFor(SECOND);
    rig.awaitLogins();
    assertThat(rig.session("A").heard("A"))
        .extracting(one -> one.get(108))
        .containsExactly(asked.split(" "));
    assertThat(rig.status(Site.SOUTH).covers().get(0).heartbeatSeconds()).isEqualTo(least);
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 700, 1100, 1500})
  void aBusyLoginCostsTheOtherSiteNoShortHeartbeat(int busyMs) {
    Rig rig = Rig.scripted(SessionRules.NONE.with(new Failover(false, false, true)), "A");
    rig.session("A").windingUpNs = busyMs * MS;
    rig.node(Site.SOUTH).crash();
    rig.await(
        () -> rig.login("A").holder().equals("north") && rig.login("A").stage() == LoginStage.OPEN);
    assertThat(rig.session("A").heard("A")).extracting(one -> one.get(108)).containsOnly("1");
    assertThat(rig.status(Site.NORTH).covers().get(0).heartbeatSeconds()).isOne();
  }

  @Test
  void aDialectSignsEachLogonAndItsKeyStaysAtHome() throws GeneralSecurityException {
    Map<String, String> options = Map.of("lender", "LEND", "api_key", "KEY");
    Rig rig =
        Rig.scripted(
            new OrderSettings("example-broker", "", options, List.of(), 0, List.of(), List.of()),
            "A");
    rig.venue.call(venue -> venue.session("A").disconnect());
    rig.world.runFor(SECOND);
    Mac mac = Mac.getInstance("HmacSHA256");
    mac.init(new SecretKeySpec(Rig.PASSWORD.getBytes(US_ASCII), "HmacSHA256"));
    for (String login : List.of("A", "DATA1")) {
      assertThat(rig.session(login).heard("A"))
          .hasSize(login.equals("A") ? 2 : 1)
          .allSatisfy(
              logon -> {
                String covered =
                    "%s\1%d\1%s\1VENUE".formatted(logon.get(52), logon.number(), login);
                assertThat(Base64.getUrlDecoder().decode(logon.get(96)))
                    .isEqualTo(mac.doFinal(covered.getBytes(US_ASCII)));
                assertThat(logon.text()).contains("|554=KEY|").doesNotContain(Rig.PASSWORD);
              });
    }
  }

  @Test
  void aVenueThatDropsEachLogonGetsFewOfThem() {
    Rig rig = Rig.scripted("A");
    FakeFixSession venue = rig.session("A");
    venue.windingUpNs = 50 * SECOND;
    rig.send("A", "5", "");
    rig.world.runFor(50 * SECOND);
    assertThat(venue.heard("A")).hasSizeBetween(20, 50);
    rig.awaitLogins();
  }

  @Test
  void aLoginThatKeepsBreakingIsNeverKeptDownForLong() {
    Rig rig = Rig.scripted("A");
    for (int i = 0; i < 50; i++) {
      long brokenNs = rig.world.nowNs();
      rig.venue.call(venue -> venue.session("A").disconnect());
      rig.world.runFor(20 * MS);
      rig.awaitLogins();
      assertThat(rig.world.nowNs() - brokenNs).isLessThan(3500 * MS);
    }
  }

  @Test
  void theLogonsOfBothSitesKeepTheVenuesGap() {
    Rig rig = Rig.scripted(Rig.rules(FIX_4_4, 3 * SECOND, false, ""), "A");
    FakeFixSession venue = rig.session("A");
    venue.windingUpNs = 7 * SECOND;
    rig.send("A", "5", "");
    rig.awaitLogins();
    List<Long> times = venue.heard("A").stream().map(logon -> logon.timeNs(52)).toList();
    assertThat(times).hasSize(4);
    for (int i = 1; i < times.size(); i++) {
      assertThat(times.get(i) - times.get(i - 1)).isBetween(3 * SECOND, 3500 * MS);
    }
  }

  @Test
  void aVenueThatStartsAnewAtEachLogonIsRefusedWithTheReason() {
    Rig rig = Rig.scripted("A");
    rig.place(Order.Kind.NEW, "", 100);
    rig.venue.call(venue -> venue.session("A").disconnect());
    rig.session("A").reset();
    rig.await(() -> rig.login("A").stage() == LoginStage.STOPPED);
    assertThat(rig.login("A").problem()).contains("starts its numbers anew at each Logon");
    assertThat(rig.market().consumed).hasSize(1);
  }

  @Test
  void soIsOneThatDemandsThatOfTheGateway() {
    Rig rig = new Rig(1, "A");
    rig.session("A").refusal = "ResetSeqNumFlag must be Y";
    rig.world.runFor(2 * SECOND);
    assertThat(rig.login("A").problem()).contains("must be Y", "lost or sent twice");
  }

  @Test
  void aBackupThatJumpsAheadCostsNoReport() {
    Rig rig = Rig.scripted("A");
    String id = rig.resting();
    FakeFixSession venue = rig.session("A");
    rig.venue.call(agent -> venue.disconnect());
    venue.next += 5000;
    rig.send("A", "8", "11=" + id + FILL);
    rig.awaitLogins();
    assertThat(rig.lane.story).endsWith("FILL 100, leaves 0");
    assertThat(venue.heard("A")).hasSize(2);
  }

  @Test
  void aBackupMayCountOnFromTheLastApplicationMessages() {
    Rig rig = Rig.scripted(Rig.rules(FIX_4_4, 0, true, ""), "A");
    FakeFixSession venue = rig.session("A");
    String id = rig.resting();
    for (int i = 0; i < 2; i++) {
      rig.world.runFor(3 * SECOND);
      rig.venue.call(agent -> venue.failOver());
      rig.world.runFor(20 * MS);
      rig.awaitLogins();
    }
    rig.world.network().cutOneWay(rig.login("A").holder() + ".log", Rig.VENUE);
    String lost = rig.save(Order.Kind.NEW, "", 100);
    rig.world.runFor(20 * MS);
    rig.venue.call(agent -> venue.failOver());
    rig.send("A", "8", "11=" + id + FILL);
    rig.await(() -> rig.market().consumed.size() == 2);
    rig.grant(0, Site.NORTH);
    rig.world.runFor(SECOND);
    assertThat(rig.lane.story).endsWith("FILL 100, leaves 0");
    assertThat(rig.market().consumed).map(order -> order.get(11)).containsExactly(id, lost);
  }

  @Test
  void suchABackupMustStillKnowEachOrderThatItsVenueHasTaken() {
    Rig rig = Rig.scripted(Rig.rules(FIX_4_4, 0, true, ""), "A");
    FakeFixSession venue = rig.session("A");
    rig.place(Order.Kind.NEW, "", 100);
    rig.venue.call(agent -> venue.failOver());
    rig.world.runFor(20 * MS);
    rig.awaitLogins();
    rig.venue.call(agent -> venue.failOver());
    FakeFixMessage order = venue.heard("D").get(0);
    venue.expected = order.number();
    rig.await(() -> rig.login("A").stage() == LoginStage.STOPPED);
    assertThat(venue.heard("D")).containsExactly(order);
  }
}
