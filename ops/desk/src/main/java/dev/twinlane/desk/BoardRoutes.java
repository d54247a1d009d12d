package dev.twinlane.desk;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.twinlane.admin.client.PositionSurvey;
import dev.twinlane.admin.client.Users;
import dev.twinlane.desk.board.Board;
import dev.twinlane.desk.http.Deadline;
import dev.twinlane.desk.http.Request;
import dev.twinlane.desk.http.Response;
import dev.twinlane.desk.http.Route;
import dev.twinlane.server.ClusterConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The dashboard's own route. However many pages are open, each view is worked on once. */
final class BoardRoutes {
  private static final Duration VALUATION_PATIENCE = Duration.ofMillis(700);

  /**
   * A board, and what the page must know of itself.
   *
   * @param desks each desk's address, by name
   * @param ageMs how long ago the nodes were asked, which needs no clocks to agree
   * @param now a {@link Deadline} of this moment, from which the page works out those of its
   *     actions
   */
  record Answer(
      String desk,
      Map<String, String> desks,
      List<String> silentDesks,
      String user,
      Users.Role role,
      long timeMs,
      long ageMs,
      String now,
      boolean hasGroups,
      boolean hasGateway,
      @JsonUnwrapped Board board) {}

  private record Drawn(View view, Board board) {}

  private final Desk desk;
  private @Nullable Drawn last;

  BoardRoutes(Desk desk) {
    this.desk = desk;
  }

  List<Route> routes() {
    return List.of(Route.get("/api/board", this::board));
  }

  private Response board(Request request) throws IOException {
    Drawn drawn = latest();
    Map<String, String> desks = new TreeMap<>();
    desk.config().desks().forEach((name, config) -> desks.put(name, config.url()));
    return Response.json(
        new Answer(
            desk.name(),
            desks,
            desk.monitor().silentDesks(),
            request.user().name(),
            request.user().role(),
            drawn.view.timeMs(),
            drawn.view.ageMs(),
            Deadline.after(Duration.ZERO),
            drawn.view.survey().lanes().values().stream()
                .anyMatch(lane -> !lane.groupStops().isEmpty()),
            desk.config().topology().hasGateway(),
            drawn.board));
  }

  private synchronized Drawn latest() {
    View view = desk.views().latest();
    if (last == null || last.view.askedNs() != view.askedNs()) {
      ClusterConfig config = desk.config();
      Board board =
          Board.of(
              config.topology(),
              config.nodes().keySet(),
              view.survey(),
              view.health(),
              PositionSurvey.aged(desk.operator(), view.survey(), VALUATION_PATIENCE));
      last = new Drawn(view, board);
    }
    return last;
  }
}
