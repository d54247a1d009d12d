package dev.twinlane.desk;

import dev.twinlane.desk.http.Reply;
import dev.twinlane.desk.http.Route;
import dev.twinlane.io.BadInputException;
import dev.twinlane.server.Venue;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** The actions that begin and end the trading days at the cluster's venue. */
public record MarketRoutes(Desk desk) {
  private static final int TIMEOUT_SECONDS = 10;

  public record Bell(int timeoutSeconds) {}

  List<Route> routes() {
    return List.of(
        Route.action("/api/open-market", Bell.class, this::open),
        Route.action("/api/close-market", Bell.class, this::close));
  }

  private Reply open(Bell body, String user) throws IOException {
    Duration timeout = Timeouts.of(body.timeoutSeconds, TIMEOUT_SECONDS);
    desk.relistings().finishFor(user, body.timeoutSeconds);
    int day = venue().openDay(desk.operator()::ask, timeout);
    return Reply.message("The market is open. It is trading day " + day + ".");
  }

  private Reply close(Bell body, String user) throws IOException {
    Duration timeout = Timeouts.of(body.timeoutSeconds, TIMEOUT_SECONDS);
    int day = venue().closeDay(desk.operator()::ask, timeout);
    return Reply.message("Trading day " + day + " has closed.");
  }

  private Venue venue() {
    return Venue.of(desk.config())
        .orElseThrow(
            () ->
                new BadInputException(
                    "this cluster has no simulated exchange: it was made without a market"));
  }
}
