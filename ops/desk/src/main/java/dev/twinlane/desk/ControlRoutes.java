package dev.twinlane.desk;

import dev.twinlane.admin.health.Health;
import dev.twinlane.admin.health.StrategyState;
import dev.twinlane.desk.http.Reply;
import dev.twinlane.desk.http.Route;
import dev.twinlane.wire.Entry;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** The actions that move emitters and start snapshots. */
public record ControlRoutes(Desk desk) {
  /** {@code target} is a site or a worker. A {@code timeoutSeconds} of 0 means 30. */
  public record Handover(String target, boolean undo, int timeoutSeconds) {}

  public record Snapshot(String target, int timeoutSeconds) {}

  List<Route> routes() {
    return List.of(
        Route.action("/api/handover", Handover.class, this::handover),
        Route.action("/api/snapshot", Snapshot.class, this::snapshot));
  }

  private Reply handover(Handover body, String user) throws IOException {
    Duration timeout = Timeouts.of(body.timeoutSeconds, 30);
    Workers workers = Workers.named(body.target, desk.config().topology());
    desk.operator()
        .commandAllLanes(
            new Entry.Handover(workers.site(), workers.worker(), !body.undo, user), timeout);
    if (body.undo) {
      return Reply.message(
          "Emitters may return to " + body.target + ", and will once it is caught up and stable.");
    }
    long startNs = System.nanoTime();
    for (String left = left(workers); !left.isEmpty(); left = left(workers)) {
      if (System.nanoTime() - startNs > timeout.toNanos()
          || Thread.currentThread().isInterrupted()) {
        throw new IOException("the handover stands, but " + left + "; twinlane status says why");
      }
    }
    return Reply.message(
        "No strategy emits from " + body.target + " until the handover is undone.");
  }

  /** Returns what has not moved yet, or nothing. */
  private String left(Workers workers) {
    View view = desk.lookout().fresh();
    if (!IntStream.range(0, desk.config().topology().lanes()).allMatch(view.survey()::hasLeader)) {
      return "a lane has no leader in reach";
    }
    String other = workers.site().other().label();
    long left =
        view.health().strategies().stream()
            .filter(
                s ->
                    workers.host(s)
                        && s.state() != StrategyState.RETIRED
                        && !s.waiting().startsWith(Health.SUSPENDED))
            .filter(s -> !s.canSend() || !s.emitter().equals(other))
            .count();
    return left == 0 ? "" : left + " strategies do not trade from " + other + " yet";
  }

  private Reply snapshot(Snapshot body, String user) throws IOException {
    Duration timeout = Timeouts.of(body.timeoutSeconds, 10);
    Workers workers = Workers.named(body.target, desk.config().topology());
    desk.operator()
        .commandAllLanes(new Entry.TakeSnapshots(workers.site(), workers.worker(), user), timeout);
    return Reply.message("Snapshots are ordered on " + body.target + ".");
  }
}
