package dev.twinlane.gateway.session;

import static dev.twinlane.gateway.session.Connection.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.gateway.state.GatewayState;
import dev.twinlane.gateway.state.Input;
import dev.twinlane.gateway.state.login.Login;
import dev.twinlane.gateway.state.report.Execution;
import dev.twinlane.io.Site;
import dev.twinlane.io.Versions;
import dev.twinlane.wire.Report;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FormerCopyCheckTest {
  @Test
  void booksThatAreBehindACopyDoNotCallItAStrangers() {
    GatewayState state = new GatewayState(new byte[0], null);
    var venue = new Input.Join.Venue("broker", List.of("A"), 0, false, false, List.of("C"), false);
    state.join(Site.NORTH, 1, new Input.Join(0, new Versions("any", 5, 5), List.of(venue)));
    Login login = state.login("C");
    List<String> alarms = new ArrayList<>();
    FormerCopyCheck check = new FormerCopyCheck(alarms::add);
    long sentNs = 60 * SECOND_NS;
    Execution copy =
        Execution.unreadTrade("BY-PHONE", "", sentNs, "AAA", new Report.Details("F1", "a flaw"));

    assertThat(check.isNeeded(state, login, copy, sentNs)).isFalse();
    state.onReached(sentNs - SECOND_NS);
    check.check(state, login, false);
    assertThat(alarms).isEmpty();

    state.onReached(sentNs + 6 * SECOND_NS);
    check.check(state, login, false);
    assertThat(alarms).singleElement().asString().contains("BY-PHONE, which Twinlane did not make");
    assertThat(check.difference()).isEqualTo(alarms.get(0));
  }
}
