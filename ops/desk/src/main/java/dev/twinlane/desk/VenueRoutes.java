package dev.twinlane.desk;

import dev.twinlane.desk.http.Reply;
import dev.twinlane.desk.http.Route;
import dev.twinlane.gateway.FixSettings;
import dev.twinlane.gateway.GatewayControl;
import dev.twinlane.io.BadInputException;
import java.io.IOException;
import java.util.List;

/** The actions that give the gateway what an operator has learnt from the venue. */
public record VenueRoutes(Desk desk) {
  public static final String ACCEPTED = "accepted";
  public static final String REJECTED = "rejected";

  private static final int TIMEOUT_SECONDS = 10;

  public record Settle(String id, String outcome, int timeoutSeconds) {}

  /** A number of 0 stays as it is. */
  public record Restart(String login, long nextOutgoing, long nextIncoming, int timeoutSeconds) {}

  public record Silence(String login, int timeoutSeconds) {}

  List<Route> routes() {
    return List.of(
        Route.action("/api/settle", Settle.class, this::settle),
        Route.action("/api/login/restart", Restart.class, this::restart),
        Route.action("/api/login/silence", Silence.class, this::silence));
  }

  private Reply settle(Settle body, String user) throws IOException {
    if (!List.of(ACCEPTED, REJECTED).contains(body.outcome)) {
      throw new BadInputException("the outcome is accepted or rejected");
    }
    String id = name("order ID", body.id);
    ask(new GatewayControl.Settle(id, body.outcome.equals(ACCEPTED)), body.timeoutSeconds);
    return Reply.message(id + " is settled as " + body.outcome + ".");
  }

  private Reply restart(Restart body, String user) throws IOException {
    if (Math.min(body.nextOutgoing, body.nextIncoming) < 0
        || Math.max(body.nextOutgoing, body.nextIncoming) > Integer.MAX_VALUE) {
      throw new BadInputException("a sequence number is from 1 to " + Integer.MAX_VALUE);
    }
    String login = login(body.login);
    ask(
        new GatewayControl.Restart(login, body.nextOutgoing, body.nextIncoming),
        body.timeoutSeconds);
    return Reply.message(login + " connects anew. twinlane status shows when it is open.");
  }

  private Reply silence(Silence body, String user) throws IOException {
    String login = login(body.login);
    ask(new GatewayControl.Silence(login), body.timeoutSeconds);
    return Reply.message(
        login + " has fallen silent. twinlane status shows when it is open again.");
  }

  private static String login(String given) {
    name("login", given.strip().replaceFirst("@[\\w-]{1,32}$", ""));
    return given.strip();
  }

  private static String name(String kind, String given) {
    FixSettings.checkNames(kind, List.of(given.strip()));
    return given.strip();
  }

  private void ask(GatewayControl request, int timeoutSeconds) throws IOException {
    desk.config()
        .gateway()
        .orElseThrow(() -> new BadInputException("this cluster has no FIX venue"))
        .ask(desk.operator()::ask, request, Timeouts.of(timeoutSeconds, TIMEOUT_SECONDS));
  }
}
