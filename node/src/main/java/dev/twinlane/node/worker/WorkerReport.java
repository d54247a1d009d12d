package dev.twinlane.node.worker;

import dev.twinlane.engine.Replica;
import dev.twinlane.node.admin.AdminMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Describes a worker's lane for operators. */
final class WorkerReport {
  private WorkerReport() {}

  static AdminMessage.WorkerStatus of(
      Replicas replicas, boolean withPositions, long exchangeTimeNs) {
    List<AdminMessage.ReplicaStatus> statuses = new ArrayList<>();
    int loading = 0;
    for (Slot slot : replicas.slots()) {
      Replica replica = slot.replica;
      loading += slot.inMain ? 0 : 1;
      if (replica != null) {
        statuses.add(
            new AdminMessage.ReplicaStatus(
                slot.strategy(),
                replica.position(),
                replica.hash(),
                Replica.memoryBytes(slot.deployment),
                replica.outbox().size(),
                slot.emitting(),
                problem(replica),
                withPositions ? replica.positions() : Map.of()));
      }
    }
    long timeNs = replicas.main().timeNs();
    return new AdminMessage.WorkerStatus(
        replicas.main().position(),
        timeNs == 0 ? 0 : Math.max(0, exchangeTimeNs - timeNs),
        replicas.main().longestStepNs(),
        replicas.deliveries(),
        loading,
        replicas.snapshots().counts(),
        statuses);
  }

  static String problem(Replica replica) {
    return replica.contradiction().isEmpty() ? replica.fault() : replica.contradiction();
  }
}
