package dev.twinlane.admin.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.gateway.FixSettings;
import dev.twinlane.gateway.GatewayControl;
import dev.twinlane.gateway.GatewayControl.LoginStage;
import dev.twinlane.gateway.state.order.Uncancelled;
import dev.twinlane.io.Site;
import dev.twinlane.node.admin.HaltMessage;
import dev.twinlane.node.admin.HaltMessage.HaltStage;
import dev.twinlane.wire.Entry.Halt;
import java.io.IOException;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What the answer to a logged halt says of the gateway. */
class HaltAtAGatewayTest extends ScriptedNodes {
  @Override
  List<FixSettings> venues() {
    return GatewayStatuses.VENUES;
  }

  @BeforeEach
  void theLanesLogIt() throws InterruptedException {
    for (String leader : List.of("north.log/0", "north.log/1")) {
      serve(leader, request -> new HaltMessage.Latched(HaltStage.LOGGED, true, true, false, ""));
    }
  }

  /** The link is opened beforehand, so that no handshake counts against the halt's patience. */
  private void member(Site site, UnaryOperator<GatewayControl> script) throws Exception {
    String endpoint = config.topology().gatewayEndpoint(site);
    serve(endpoint, GatewayControl.SERVICE, GatewayControl.CODEC, script);
    operator.start(endpoint, new GatewayControl.GetStatus(), PATIENCE).await(GatewayControl.CODEC);
  }

  private static GatewayControl login(LoginStage stage, Site holder, Uncancelled... resting) {
    var login =
        new GatewayControl.LoginStatus(
            0, "A", false, stage, holder.label(), "", 1, 1, 0, false, false, false);
    return new GatewayControl.Status(
        GatewayStatuses.MEMBER,
        true,
        0,
        1,
        true,
        0,
        false,
        0,
        0,
        0,
        0,
        0,
        List.of("broker"),
        List.of(login),
        List.of(),
        List.of(),
        0,
        0,
        List.of(resting),
        List.of());
  }

  private HaltOutcome halt() throws IOException {
    return operator.halt(Halt.ALL, false, "ann", "", PATIENCE);
  }

  private void assertThatItIsLoggedButUnconfirmed() throws IOException {
    HaltOutcome outcome = halt();
    assertThat(outcome.logged()).isTrue();
    assertThat(outcome.complete()).isFalse();
    assertThat(outcome.describe())
        .anyMatch(line -> line.startsWith("NOT CONFIRMED BY THE GATEWAY"));
  }

  @Test
  void bothMembersConfirmIt() throws Exception {
    for (Site site : Site.values()) {
      member(site, request -> login(LoginStage.CONNECTING, Site.SOUTH));
    }
    assertThat(halt().complete()).isTrue();
    assertThat(heard).filteredOn(line -> line.endsWith(" Recall")).hasSize(2);
  }

  @Test
  void oneMemberConfirmsItOnceItHasTakenTheLogins() throws Exception {
    member(
        Site.NORTH,
        request ->
            login(
                LoginStage.OPEN,
                request instanceof GatewayControl.Recall ? Site.SOUTH : Site.NORTH));
    assertThat(halt().complete()).isTrue();
  }

  @Test
  void itNamesWhatStillRestsAfterAWait() throws Exception {
    Uncancelled quick = new Uncancelled("taker", 1, "ID1", "A");
    Uncancelled stuck = new Uncancelled("maker", 6, "ID2", "A");
    member(
        Site.NORTH,
        request ->
            request instanceof GatewayControl.Recall
                ? login(LoginStage.OPEN, Site.NORTH, quick, stuck)
                : login(LoginStage.OPEN, Site.NORTH, stuck));
    assertThat(operator.halt(Halt.ALL, true, "ann", "", PATIENCE).describe())
        .filteredOn(line -> line.startsWith("STILL RESTING"))
        .singleElement()
        .asString()
        .contains("6 orders of maker, such as ID2 on A");
  }

  @Test
  void aSilentHolderMayStillWrite() throws Exception {
    GatewayControl status = login(LoginStage.OPEN, Site.SOUTH);
    member(Site.NORTH, request -> status);
    member(Site.SOUTH, request -> request instanceof GatewayControl.Recall ? null : status);
    assertThatItIsLoggedButUnconfirmed();
  }

  @Test
  void aFormerHolderMayWriteUntilTheTakeoverEnds() throws Exception {
    member(Site.NORTH, request -> login(LoginStage.CONNECTING, Site.NORTH));
    assertThatItIsLoggedButUnconfirmed();
  }

  @Test
  void aGatewayWithoutAMajorityConfirmsNothing() throws Exception {
    member(Site.NORTH, request -> new GatewayControl.Refused("no majority", true));
    assertThatItIsLoggedButUnconfirmed();
    assertThat(halt().unreachable().get("north.log")).contains("gateway", "no majority");
  }
}
