package dev.twinlane.desk;

import dev.twinlane.admin.client.LogSeen;
import dev.twinlane.admin.client.SnapshotOrder;
import dev.twinlane.admin.health.Health;
import dev.twinlane.admin.health.StrategyState;
import dev.twinlane.desk.http.Reply;
import dev.twinlane.desk.http.Route;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Topology;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The actions on a whole site, or on one of its workers. */
public record ControlRoutes(Desk desk) {
  /**
   * {@code target} is a site or a worker. {@code seen} has each lane's position when the user
   * looked. A {@code timeoutSeconds} of 0 means 30.
   */
  public record Handover(String target, boolean undo, List<Long> seen, int timeoutSeconds) {}

  public record Snapshot(String target, int timeoutSeconds) {}

  public record SiteGone(String site, List<Long> seen, int timeoutSeconds) {}

  List<Route> routes() {
    return List.of(
        Route.action("/api/handover", Handover.class, this::handover),
        Route.action("/api/snapshot", Snapshot.class, this::snapshot),
        Route.action("/api/site-gone", SiteGone.class, this::siteGone));
  }

  private Reply handover(Handover body, String user) throws IOException {
    Duration timeout = Timeouts.of(body.timeoutSeconds, 30);
    Workers workers = Workers.named(body.target, desk.config().topology());
    Entry.Handover order = new Entry.Handover(workers.site(), workers.worker(), !body.undo, user);
    if (body.undo) {
      desk.operator().commandAllLanes(order, SeenParameter.required(desk, body.seen), timeout);
      return Reply.message(undone(body.target, workers));
    }
    LogSeen seen = SeenParameter.orNow(desk, body.seen);
    Set<Integer> earlier =
        desk.views().fresh().health().handedOver().stream()
            .filter(one -> Names.siteOf(one).orElseThrow() == workers.site())
            .map(Names::workerOf)
            .collect(Collectors.toSet());
    desk.operator().handOver(order, seen, earlier, timeout);
    long startNs = System.nanoTime();
    for (String left = left(workers); !left.isEmpty(); left = left(workers)) {
      if (System.nanoTime() - startNs > timeout.toNanos()
          || Thread.currentThread().isInterrupted()) {
        throw new IOException("the handover stands, but " + left + "; twinlane status says why");
      }
    }
    return Reply.message(
        "No strategy emits from "
            + body.target
            + " now. Until the handover is undone, it emits only in place of a twin that is down or behind.");
  }

  private String undone(String target, Workers workers) {
    List<String> away =
        desk.views().fresh().health().maintenance().stream()
            .filter(node -> Names.siteOf(node).orElse(null) == workers.site())
            .filter(node -> Names.workerOf(node) == 0 || workers.include(Names.workerOf(node)))
            .toList();
    return "Emitters may return to "
        + target
        + ", and will once it is caught up and stable."
        + (away.isEmpty()
            ? ""
            : " STILL IN MAINTENANCE, which keeps them away until it is ended: "
                + String.join(", ", away)
                + ".");
  }

  /** Its state does not tell, since a halt or a pause hides a suspension. */
  private static boolean isSuspended(View view, Health.StrategyHealth strategy) {
    return view.survey().lane(strategy.lane()).stream()
        .flatMap(lane -> lane.strategies().stream())
        .anyMatch(one -> one.strategy() == strategy.number() && !one.suspended().isEmpty());
  }

  /** Returns what has not moved yet, or nothing. */
  private String left(Workers workers) {
    View view = desk.views().fresh();
    if (!view.survey().isLed(desk.config().topology().lanes())) {
      return "a lane has no leader in reach";
    }
    String other = workers.site().other().label();
    long left =
        view.health().strategies().stream()
            .filter(
                s ->
                    workers.include(s.worker())
                        && s.state() != StrategyState.RETIRED
                        && !isSuspended(view, s))
            .filter(s -> !s.canSend() || !s.emitter().equals(other))
            .count();
    return left == 0 ? "" : left + " strategies do not trade from " + other + " yet";
  }

  private Reply snapshot(Snapshot body, String user) throws IOException {
    Duration timeout = Timeouts.of(body.timeoutSeconds, 10);
    Workers workers = Workers.named(body.target, desk.config().topology());
    Entry.TakeSnapshots order = new Entry.TakeSnapshots(workers.site(), workers.worker(), user);
    String note = SnapshotOrder.give(desk.operator(), order, timeout);
    return Reply.message("Snapshots are ordered on " + body.target + "." + note);
  }

  private Reply siteGone(SiteGone body, String user) throws IOException {
    Duration timeout = Timeouts.of(body.timeoutSeconds, 10);
    Site site =
        Stream.of(Site.values())
            .filter(one -> one.label().equals(body.site))
            .findAny()
            .orElseThrow(() -> new BadInputException("site must be north or south"));
    LogSeen seen = SeenParameter.orNow(desk, body.seen);
    // Each lane judges for itself, so one could log what another refuses. All are looked at first.
    long startNs = System.nanoTime();
    Topology topology = desk.config().topology();
    SiteAbsence absence = SiteAbsence.of(site, topology, desk.survey());
    while (!absence.doubt().isEmpty()) {
      if (System.nanoTime() - startNs > timeout.toNanos()
          || Thread.currentThread().isInterrupted()) {
        throw new IOException("nothing is declared, since " + absence.doubt());
      }
      absence = SiteAbsence.of(site, topology, desk.survey());
    }
    Map<Integer, List<Entry>> byLane = new TreeMap<>();
    absence.lanes().forEach(lane -> byLane.put(lane, List.of(new Entry.SiteGone(site, user))));
    desk.operator().command(byLane, seen, timeout);
    return Reply.message(
        site.label()
            + " is declared gone"
            + (byLane.size() == topology.lanes() ? "" : " in lanes " + absence.lanes() + " only")
            + ". When it returns, it is rebuilt from "
            + site.other().label()
            + ".");
  }
}
