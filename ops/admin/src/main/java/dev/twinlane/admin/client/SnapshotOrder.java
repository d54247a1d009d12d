package dev.twinlane.admin.client;

import dev.twinlane.io.Names;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Topology;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Has workers start snapshots. Once the log is lost, their memory holds the only recent state. */
public final class SnapshotOrder {
  private SnapshotOrder() {}

  /** Logs the order, or else tells the workers themselves. Returns a sentence if it did that. */
  public static String give(Operator operator, Entry.TakeSnapshots order, Duration timeout)
      throws IOException {
    try {
      operator.commandAllLanes(order, timeout);
      return "";
    } catch (IOException unlogged) {
      AdminMessage request = new AdminMessage.Command(List.of(Entry.CODEC.toBytes(order)));
      Parallel.map(
          endpoints(operator.config().topology(), order),
          endpoint ->
              operator.insist(
                  List.of(endpoint), request, AdminMessage.Answer.class, timeout, timeout));
      return " The workers were told directly, since the log did not take the order.";
    }
  }

  private static List<String> endpoints(Topology topology, Entry.TakeSnapshots order) {
    List<String> endpoints = new ArrayList<>();
    for (int worker = 1; worker <= topology.workersPerSite(); worker++) {
      for (int lane = 0; lane < topology.lanes(); lane++) {
        if (order.worker() == 0 || order.worker() == worker) {
          endpoints.add(Names.endpoint(Names.worker(order.site(), worker), lane));
        }
      }
    }
    return endpoints;
  }
}
