package dev.twinlane.desk;

import dev.twinlane.admin.client.LaneMover;
import dev.twinlane.admin.placement.Layout;
import dev.twinlane.admin.placement.PlacementText;
import dev.twinlane.admin.placement.Planner;
import dev.twinlane.admin.placement.Relocation;
import dev.twinlane.desk.http.Reply;
import dev.twinlane.desk.http.Request;
import dev.twinlane.desk.http.Route;
import dev.twinlane.io.BadInputException;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Which workers host which strategies, and the actions that change it. */
public record PlacementRoutes(Desk desk) {
  public static final int TIMEOUT_SECONDS = 600;

  /** In each action, {@code seen} has each lane's position when the user looked. */
  public record Move(String strategy, int worker, List<Long> seen, int timeoutSeconds) {}

  public record ChangeLane(String strategy, @Nullable Integer lane, int timeoutSeconds) {}

  public record Drain(int worker, boolean undo, List<Long> seen, int timeoutSeconds) {}

  public record Rebalance(boolean dryRun, List<Long> seen, int timeoutSeconds) {}

  record Moves(String message, List<Planner.Move> moves) {}

  List<Route> routes() {
    return List.of(
        Route.report("/api/placement", this::show),
        Route.action("/api/move", Move.class, this::move),
        Route.action("/api/change-lane", ChangeLane.class, this::changeLane),
        Route.action("/api/drain", Drain.class, this::drain),
        Route.action("/api/rebalance", Rebalance.class, this::rebalance));
  }

  private Reply show(Request request) throws IOException {
    Layout layout = Layout.of(desk.config(), desk.survey());
    return new Reply(layout, () -> PlacementText.lines(layout), true);
  }

  private Reply move(Move body, String user) throws IOException {
    relocation(body.timeoutSeconds)
        .move(body.strategy, body.worker, SeenParameter.orNow(desk, body.seen));
    return Reply.message(body.strategy + " is on worker " + body.worker + ".");
  }

  private Reply changeLane(ChangeLane body, String user) throws IOException {
    Integer lane = body.lane;
    if (lane == null) {
      throw new BadInputException("name the lane");
    }
    new LaneMover(desk.operator(), Timeouts.of(body.timeoutSeconds, TIMEOUT_SECONDS))
        .move(body.strategy, lane, user);
    return Reply.message(body.strategy + " is in lane " + lane + ".");
  }

  private Reply drain(Drain body, String user) throws IOException {
    Relocation relocation = relocation(body.timeoutSeconds);
    String worker = "Worker " + body.worker;
    if (body.undo) {
      relocation.undoDrain(body.worker, SeenParameter.required(desk, body.seen));
      return Reply.message(
          worker + " may take strategies again; twinlane rebalance gives it some.");
    }
    return reply(
        relocation.drain(body.worker), worker + " is empty at both sites, and may be stopped.");
  }

  private Reply rebalance(Rebalance body, String user) throws IOException {
    List<Planner.Move> moves =
        relocation(body.timeoutSeconds)
            .rebalance(body.dryRun, SeenParameter.orNow(desk, body.seen));
    return reply(
        moves,
        moves.isEmpty()
            ? "No move would make the workers much more even."
            : (body.dryRun ? "Moves planned, and not made: " : "Moves made: ")
                + moves.size()
                + ".");
  }

  private Relocation relocation(int timeoutSeconds) {
    return new Relocation(
        desk.operator(), desk::survey, Timeouts.of(timeoutSeconds, TIMEOUT_SECONDS));
  }

  private static Reply reply(List<Planner.Move> moves, String message) {
    return new Reply(
        new Moves(message, moves),
        () -> Stream.concat(moves.stream().map(PlacementText::line), Stream.of(message)).toList(),
        true);
  }
}
