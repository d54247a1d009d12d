package dev.twinlane.admin.fleet;

import static dev.twinlane.gateway.GatewayControl.LoginStage.CONNECTING;
import static dev.twinlane.gateway.GatewayControl.LoginStage.IDLE;
import static dev.twinlane.gateway.GatewayControl.LoginStage.OPEN;
import static dev.twinlane.gateway.GatewayControl.LoginStage.SILENT;
import static dev.twinlane.gateway.GatewayControl.LoginStage.STOPPED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.admin.client.GatewayStatuses;
import dev.twinlane.gateway.GatewayControl.LoginStage;
import dev.twinlane.gateway.GatewayControl.LoginStatus;
import dev.twinlane.gateway.GatewayControl.Status;
import dev.twinlane.wire.VenueSymbols;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each correction is given at 10,000 ms, and the gateway then says one thing after another. */
class UnreadFillsTest {
  private static final long MS = 1_000_000;

  @ParameterizedTest
  @EnumSource(names = {"OPEN", "SILENT", "CONNECTING"})
  void aLoginThatIsReadNoFurtherRefusesItWhateverItsStage(LoginStage stage) throws IOException {
    UnreadFills unread = seeing(Duration.ZERO, at(10_000, stage, 9_900, 7));

    assertThat(unread.againstCorrection(0).orElseThrow()).contains("would count twice");
    assertThat(unread.againstCorrection(VenueSymbols.first(1))).isEmpty();
    assertThat(unread.againstTrade(0)).isEmpty();
  }

  @Test
  void aBusyLoginLetsItPassOnceItIsReadUpToTheCommand() throws IOException {
    assertThat(against(at(10_000, OPEN, 9_700, 7), at(10_300, OPEN, 10_200, 90))).isEmpty();
  }

  @Test
  void aLoginThatCatchesUpRefusesItOnlyIfThatBroughtReports() throws IOException {
    Status behind = at(10_000, SILENT, 6_000, 7);

    assertThat(against(behind, at(10_300, OPEN, 10_200, 7))).isEmpty();
    assertThat(against(behind, at(10_300, OPEN, 10_200, 8)).orElseThrow())
        .contains("compare the books again");
  }

  @Test
  void aLoginThatStopsMeanwhileRefusesIt() throws IOException {
    assertThat(against(at(10_000, OPEN, 9_900, 7), at(10_300, STOPPED, 9_900, 7)).orElseThrow())
        .contains("login restart A");
  }

  @Test
  void nothingIsAwaitedOutsideTheVenuesHours() throws IOException {
    assertThat(against(at(10_000, IDLE, 1, 7))).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"SILENT", "CONNECTING"})
  void beforeTheFinalizeTheStageDecides(LoginStage stage) throws IOException {
    assertThat(seeing(Duration.ZERO, formerly(stage)).againstCorrection(0)).isPresent();
    assertThat(against(formerly(CONNECTING), formerly(OPEN))).isEmpty();
  }

  @Test
  void aSilentGatewayIsNoProof() {
    UnreadFills.Gateway silent =
        () -> {
          throw new IOException("the gateway does not answer");
        };

    assertThatThrownBy(() -> new UnreadFills(silent, Duration.ZERO).againstCorrection(0))
        .isInstanceOf(IOException.class);
  }

  private static Optional<String> against(Status... looks) throws IOException {
    return seeing(Duration.ofMinutes(1), looks).againstCorrection(0);
  }

  private static UnreadFills seeing(Duration timeout, Status... looks) {
    Deque<Status> left = new ArrayDeque<>(List.of(looks));
    return new UnreadFills(
        () -> Optional.of(left.size() > 1 ? left.remove() : left.element()), timeout);
  }

  private static Status at(long timeMs, LoginStage stage, long readMs, long nextReport) {
    return GatewayStatuses.of(6, timeMs * MS, nextReport, login(stage, false, readMs * MS));
  }

  private static Status formerly(LoginStage stage) {
    return GatewayStatuses.of(5, 10_000 * MS, 7, login(stage, true, 0));
  }

  private static LoginStatus login(LoginStage stage, boolean hasOrders, long readUpToNs) {
    return new LoginStatus(
        0, "A", false, stage, "north", "", 1, 1, 0, hasOrders, false, false, readUpToNs);
  }
}
