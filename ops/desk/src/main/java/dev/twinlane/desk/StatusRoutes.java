package dev.twinlane.desk;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.twinlane.admin.client.LogSeen;
import dev.twinlane.admin.client.Survey;
import dev.twinlane.admin.health.Health;
import dev.twinlane.admin.health.StatusText;
import dev.twinlane.desk.http.Deadline;
import dev.twinlane.desk.http.Reply;
import dev.twinlane.desk.http.Request;
import dev.twinlane.desk.http.Response;
import dev.twinlane.desk.http.Route;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The cluster's state. */
public record StatusRoutes(Desk desk) {
  /**
   * How many lanes have a leader that a desk reaches, how many endpoints it misses, and whether a
   * whole site is among them.
   */
  public record Reach(int leaders, int unreachable, boolean siteLost) {}

  /** What ties an action to this moment: each lane's position if asked, and a {@link Deadline}. */
  public record Now(List<Long> seen, String startBy) {}

  /**
   * The cluster's health, how long ago the nodes were asked, and the release that each last named.
   */
  record Status(@JsonUnwrapped Health health, long ageMs, Map<String, String> releases) {}

  List<Route> routes() {
    return List.of(
        Route.report("/api/status", this::status, "fresh"),
        Route.get(Route.HEALTH, this::health),
        Route.get("/api/reach", this::reach),
        Route.get("/api/now", this::now, "seen", "seconds"));
  }

  private Reply status(Request request) {
    View view = desk.views().view(request.flag("fresh"));
    Health health = view.health();
    long ageMs = view.ageMs();
    String source =
        "Seen %s ms ago from %s."
            .formatted(ageMs, Names.isDesk(desk.name()) ? desk.name() : "here, with no desk");
    Map<String, String> releases = desk.releases();
    return new Reply(
        new Status(health, ageMs, releases),
        () ->
            Stream.of(StatusText.lines(health), ifMixed(releases), List.of("", source))
                .flatMap(List::stream)
                .toList(),
        health.ready());
  }

  private static List<String> ifMixed(Map<String, String> releases) {
    Map<String, String> nodes = new TreeMap<>();
    releases.forEach((node, release) -> nodes.merge(release, node, (all, one) -> all + ", " + one));
    return nodes.size() < 2
        ? List.of()
        : nodes.entrySet().stream()
            .map(each -> "release  " + each.getKey() + ": " + each.getValue())
            .toList();
  }

  private Response now(Request request) throws IOException {
    Duration time = Duration.ofSeconds(request.number("seconds", 0, 2L * Timeouts.MAX_SECONDS, 30));
    List<Long> seen = request.flag("seen") ? LogSeen.now(desk.operator()).positions() : List.of();
    return Response.json(new Now(seen, Deadline.after(time)));
  }

  private Response health(Request request) throws IOException {
    return desk.views().latest().survey().isLed(desk.config().topology().lanes())
        ? Response.json(Map.of("ok", true))
        : Response.problem(503, "a lane has no leader in reach of this desk");
  }

  private Response reach(Request request) throws IOException {
    Survey survey = desk.views().latest().survey();
    long leaders =
        IntStream.range(0, desk.config().topology().lanes()).filter(survey::hasLeader).count();
    return Response.json(
        new Reach(
            (int) leaders,
            survey.unreachable().size(),
            Stream.of(Site.values()).anyMatch(survey::lost)));
  }
}
