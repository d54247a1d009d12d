package dev.twinlane.desk;

import dev.twinlane.admin.client.LogSeen;
import dev.twinlane.admin.client.Maintenance;
import dev.twinlane.admin.client.StrategyClient;
import dev.twinlane.desk.http.Reply;
import dev.twinlane.desk.http.Route;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.server.ClusterConfig;
import dev.twinlane.wire.AuditEntry;
import dev.twinlane.wire.Topology;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The actions by which one node or one strategy is mended, or taken out of use and put back. */
public record RepairRoutes(Desk desk) {
  public record OfNode(String node, int timeoutSeconds) {}

  /** {@code seen} has each lane's position when the user looked. */
  public record End(String node, List<Long> seen, int timeoutSeconds) {}

  /** {@code moved} says that the machine on which the disk last served has no copy left. */
  public record Vouch(String node, boolean moved, int timeoutSeconds) {}

  public record Rebuild(String strategy, int timeoutSeconds) {}

  /** {@code site} is where the replica runs whose state both are to have. */
  public record Adopt(String strategy, String site, int timeoutSeconds) {}

  List<Route> routes() {
    return List.of(
        Route.action("/api/rebuild", Rebuild.class, this::rebuild),
        Route.action("/api/adopt", Adopt.class, this::adopt),
        Route.action("/api/vouch", Vouch.class, this::vouch),
        Route.action("/api/maintenance/begin", OfNode.class, this::begin),
        Route.action("/api/maintenance/end", End.class, this::end));
  }

  private Reply rebuild(Rebuild body, String user) throws IOException {
    Duration timeout = Timeouts.of(body.timeoutSeconds, 30);
    StrategyClient.named(desk.operator(), desk.survey(), body.strategy, timeout).rebuild();
    return Reply.message(
        body.strategy + " is being rebuilt, and trades again once its replicas agree.");
  }

  private Reply adopt(Adopt body, String user) throws IOException {
    Duration timeout = Timeouts.of(body.timeoutSeconds, 30);
    Site site =
        Stream.of(Site.values())
            .filter(one -> one.label().equals(body.site))
            .findAny()
            .orElseThrow(() -> new BadInputException("site must be north or south"));
    StrategyClient.named(desk.operator(), desk.views().fresh().survey(), body.strategy, timeout)
        .adopt(site, user);
    return Reply.message(
        ("%1$s is halted, and both replicas go on from the one at %2$s. Once it is no longer suspended,"
                + " check its positions against the venue's, and then give twinlane lift %1$s.")
            .formatted(body.strategy, body.site));
  }

  private Reply vouch(Vouch body, String user) throws IOException {
    if (!desk.operator().vouch(body.node, body.moved, Timeouts.of(body.timeoutSeconds, 10))) {
      return Reply.message(body.node + " serves already, and needs no vouch. Nothing has changed.");
    }
    Topology topology = desk.config().topology();
    int lane =
        IntStream.range(0, topology.lanes())
            .filter(
                one ->
                    ClusterConfig.laneEndpointsOf(topology, body.node)
                        .contains(Names.endpoint(body.node, one)))
            .findFirst()
            .orElse(0);
    long nowNs = TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis());
    boolean logged =
        desk.lateRecords().log(lane, new AuditEntry.Vouched(body.node, body.moved, user, nowNs));
    return Reply.message(
        body.node
            + " now trusts its disk."
            + (logged
                ? ""
                : " This desk adds the vouch to the audit trail once lane "
                    + lane
                    + " has a leader."));
  }

  private Reply begin(OfNode body, String user) throws IOException {
    new Maintenance(desk.operator(), body.node, user).begin(Timeouts.of(body.timeoutSeconds, 30));
    return Reply.message(
        body.node + " is safe to stop. Once it runs again: twinlane maintenance end " + body.node);
  }

  private Reply end(End body, String user) throws IOException {
    Maintenance maintenance = new Maintenance(desk.operator(), body.node, user);
    LogSeen seen = SeenParameter.required(desk, body.seen);
    boolean begun = desk.views().fresh().health().maintenance().contains(body.node);
    maintenance.end(seen, Timeouts.of(body.timeoutSeconds, 600));
    List<String> idle =
        desk.views().fresh().health().handedOver().stream()
            .filter(worker -> Names.siteOf(worker).equals(Names.siteOf(body.node)))
            .filter(worker -> Names.workerOf(body.node) == 0 || worker.equals(body.node))
            .toList();
    if (idle.isEmpty()) {
      return Reply.message(body.node + " is caught up and back at work.");
    }
    // The log holds a maintenance that an older release began as a handover.
    String text =
        body.node
            + (begun ? " is caught up and out of maintenance." : " was not in maintenance.")
            + " STILL HANDED OVER, until twinlane handover --undo: "
            + String.join(", ", idle)
            + ".";
    return new Reply(new Reply.Message(text), () -> List.of(text), begun);
  }
}
