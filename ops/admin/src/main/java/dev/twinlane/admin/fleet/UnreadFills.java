package dev.twinlane.admin.fleet;

import dev.twinlane.admin.client.Survey;
import dev.twinlane.gateway.GatewayControl;
import dev.twinlane.gateway.GatewayControl.LoginStage;
import dev.twinlane.gateway.GatewayControl.LoginStatus;
import dev.twinlane.wire.VenueSymbols;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The logins at which fills may wait to be read. A broker's figures hold those fills already, so a
 * correction of the books would count them twice.
 */
record UnreadFills(List<LoginStatus> logins) {
  static UnreadFills in(Survey survey) {
    return new UnreadFills(survey.gateway().map(GatewayControl.Status::logins).orElse(List.of()));
  }

  /** Says why the positions in some symbols cannot be corrected yet. */
  Optional<String> againstCorrection(int... symbols) {
    return againstTrade(symbols)
        .or(
            () ->
                at(symbols)
                    .filter(login -> login.stage() == LoginStage.CONNECTING)
                    .filter(login -> login.hasOrders() || login.unanswered() > 0)
                    .findFirst()
                    .map(
                        login ->
                            describe(login, "is down with orders open", "wait until it is open")));
  }

  /** Likewise for a trade that was made elsewhere, as it may have to be while a venue is down. */
  Optional<String> againstTrade(int... symbols) {
    return at(symbols)
        .filter(login -> login.stage() == LoginStage.STOPPED)
        .findFirst()
        .map(
            login ->
                describe(
                    login, "is stopped", "give twinlane login restart " + login.name() + " first"));
  }

  private Stream<LoginStatus> at(int[] symbols) {
    int venues = VenueSymbols.venuesOf(symbols);
    return logins.stream()
        .filter(login -> login.forOrders() && VenueSymbols.isAmong(login.venue(), venues));
  }

  private static String describe(LoginStatus login, String state, String cure) {
    return "login %s %s, and the fills that it has yet to read would count twice; %s"
        .formatted(login.name(), state, cure);
  }
}
