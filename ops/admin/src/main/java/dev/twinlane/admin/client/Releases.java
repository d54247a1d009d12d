package dev.twinlane.admin.client;

import dev.twinlane.gateway.GatewayControl;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Names;
import dev.twinlane.io.Versions;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.server.GatewayVenue;
import dev.twinlane.server.Telemetry;
import dev.twinlane.server.Venue;
import dev.twinlane.wire.Finalize;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * How far an upgrade of the runtime has come.
 *
 * @param logVersions each lane's cluster version, and then the gateway's if there is one
 * @param nodes what each node speaks that has answered
 * @param silent the other nodes
 */
public record Releases(List<Integer> logVersions, Map<String, Versions> nodes, Set<String> silent) {
  private static final Duration PATIENCE_WITH_A_NODE = Duration.ofSeconds(3);

  /** Logs an entry in every lane. */
  public interface Lanes {
    void command(Finalize entry, Duration timeout) throws IOException;
  }

  /**
   * Asks all nodes, each lane's leader and the gateway. {@code desk} is the name of whoever asks.
   */
  public static Releases of(Operator operator, String desk, Duration timeout) throws IOException {
    Map<String, Versions> nodes = new TreeMap<>(Map.of(desk, Versions.OWN));
    operator
        .readTelemetry(endpoint -> new Telemetry.Ask(0, 0), PATIENCE_WITH_A_NODE)
        .forEach(
            (endpoint, reading) -> {
              nodes.put(Names.nodeOf(endpoint), reading.versions());
              reading
                  .deskVersions()
                  .forEach((name, newest) -> nodes.putIfAbsent(name, ofDesk(newest)));
            });
    Set<String> silent = new TreeSet<>();
    operator.config().endpoints().keySet().forEach(endpoint -> silent.add(Names.nodeOf(endpoint)));
    silent.removeAll(nodes.keySet());
    // It stands for a venue: it reads no log, and cannot restart while strategies trade.
    nodes.remove(Names.EXCHANGE);
    silent.remove(Names.EXCHANGE);
    List<Integer> logs = new ArrayList<>();
    for (int lane = 0; lane < operator.config().topology().lanes(); lane++) {
      logs.add(versionOf(operator, lane, timeout));
    }
    Optional<GatewayVenue> gateway = operator.config().gateway();
    if (gateway.isPresent()) {
      logs.add(gateway.get().status(operator::ask, timeout).version());
    }
    return new Releases(logs, nodes, silent);
  }

  /** A desk may listen only on its own machine, so the nodes tell what it said as it dialled. */
  private static Versions ofDesk(int newest) {
    return newest == Versions.OWN.newest() ? Versions.OWN : new Versions("another", newest, newest);
  }

  /** Asks a lane's leader for its cluster version. */
  public static int versionOf(Operator operator, int lane, Duration timeout) throws IOException {
    List<String> leader = List.of(operator.provenLeader(lane, timeout));
    AdminMessage ask = new AdminMessage.GetVersion();
    return operator.insist(leader, ask, AdminMessage.Version.class, timeout, timeout).version();
  }

  /** Returns the version that every log has reached. */
  public int version() {
    return Collections.min(logVersions);
  }

  /** Returns the highest version that any node knows. */
  public int target() {
    return nodes.values().stream().mapToInt(Versions::newest).max().orElseThrow();
  }

  /** Raises each lane, and then the gateway's log, to the {@link #target}. It may be repeated. */
  public void raiseAllLogs(
      String user,
      Lanes lanes,
      Optional<GatewayVenue> gateway,
      Venue.Client client,
      Duration timeout)
      throws IOException {
    lanes.command(new Finalize(target(), user), timeout);
    if (gateway.isPresent()) {
      gateway.get().ask(client, new GatewayControl.Finalize(target()), timeout);
    }
  }

  /** Throws {@link BadInputException} if a node could not follow the {@link #target}. */
  public void requireAllUpgraded(boolean withoutSilent) {
    List<String> behind =
        nodes.entrySet().stream()
            .filter(node -> node.getValue().newest() < target())
            .map(Map.Entry::getKey)
            .toList();
    if (!behind.isEmpty()) {
      throw new BadInputException(
          "version %s would stop what still runs an earlier release: %s"
              .formatted(target(), String.join(", ", behind)));
    } else if (!silent.isEmpty() && !withoutSilent) {
      throw new BadInputException(
          "no answer from %s. With --without-silent they are left behind, and must be upgraded before they start again"
              .formatted(String.join(", ", silent)));
    }
  }
}
