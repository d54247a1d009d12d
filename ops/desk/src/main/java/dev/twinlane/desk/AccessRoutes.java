package dev.twinlane.desk;

import dev.twinlane.admin.client.Users;
import dev.twinlane.desk.http.ActionLog;
import dev.twinlane.desk.http.Reply;
import dev.twinlane.desk.http.Request;
import dev.twinlane.desk.http.Response;
import dev.twinlane.desk.http.Route;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Who is asking, and who did what. */
public record AccessRoutes(Desk desk) {
  public static final int MAX_ACTIONS = 10_000;

  /** Actions, the newest first, and the records that could not be read. */
  public record Actions(List<ActionLog.Action> actions, List<String> gaps) {
    public Reply reply() {
      Listing listing = new Listing("time user action outcome desk request", gaps);
      actions.forEach(
          one ->
              listing.add(
                  one.time(), one.user(), one.action(), one.outcome(), one.desk(), one.request()));
      return new Reply(this, listing::lines, gaps.isEmpty());
    }
  }

  /** A user, and the desk that serves them. {@code desks} has each desk's address, by name. */
  record Session(
      String user, Users.Role role, String desk, int cluster, Map<String, String> desks) {}

  List<Route> routes() {
    return List.of(
        Route.get("/api/me", this::me), Route.report("/api/actions", this::actions, "limit"));
  }

  private Response me(Request request) throws IOException {
    Users.User user = request.user();
    Map<String, String> urls = new TreeMap<>();
    desk.config().desks().forEach((name, config) -> urls.put(name, config.url()));
    return Response.json(
        new Session(
            user.name(), user.role(), desk.name(), desk.config().topology().clusterId(), urls));
  }

  private Reply actions(Request request) throws IOException {
    int limit = (int) request.number("limit", 1, MAX_ACTIONS, 100);
    return new Actions(desk.actions().last(limit), List.of()).reply();
  }
}
