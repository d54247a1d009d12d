package dev.twinlane.desk;

import dev.twinlane.admin.client.Releases;
import dev.twinlane.desk.http.Reply;
import dev.twinlane.desk.http.Route;
import dev.twinlane.desk.http.TextTable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Which release each node runs, and the end of an upgrade. */
public record ReleaseRoutes(Desk desk) {
  private static final int TIMEOUT_SECONDS = 10;

  /** {@code withoutSilent} goes ahead though some nodes do not answer. */
  public record Finalizing(boolean withoutSilent, int timeoutSeconds) {}

  List<Route> routes() {
    return List.of(
        Route.report("/api/releases", request -> releases()),
        Route.action("/api/finalize", Finalizing.class, this::finish));
  }

  private Reply releases() throws IOException {
    Releases releases =
        Releases.of(desk.operator(), desk.name(), Duration.ofSeconds(TIMEOUT_SECONDS));
    TextTable table = new TextTable("NODE", "RELEASE", "OLDEST", "NEWEST");
    releases
        .nodes()
        .forEach((node, runs) -> table.add(node, runs.release(), runs.oldest(), runs.newest()));
    releases.silent().forEach(node -> table.add(node, "no answer", null, null));
    List<String> lines = new ArrayList<>(table.lines());
    lines.add("The cluster is at version " + releases.version() + ".");
    if (releases.target() > releases.version()) {
      lines.add(
          "Once every node is upgraded, twinlane cluster finalize raises it to "
              + releases.target()
              + ".");
    }
    return new Reply(releases, () -> lines, releases.silent().isEmpty());
  }

  private Reply finish(Finalizing body, String user) throws IOException {
    Duration timeout = Timeouts.of(body.timeoutSeconds, TIMEOUT_SECONDS);
    Releases releases = Releases.of(desk.operator(), desk.name(), timeout);
    if (releases.version() >= releases.target()) {
      return Reply.message(
          "The cluster is at version " + releases.version() + " already. Nothing has changed.");
    }
    releases.requireAllUpgraded(body.withoutSilent);
    releases.raiseAllLogs(
        user,
        desk.operator()::commandAllLanes,
        desk.config().gateway(),
        desk.operator()::ask,
        timeout);
    return Reply.message(
        "The cluster is at version "
            + releases.target()
            + ". No earlier release can run in it now.");
  }
}
