package dev.twinlane.node.worker;

import dev.twinlane.wire.Deployment;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What commands have lately prepared here, by strategy name. A command prepares all its steps
 * before it logs any, so this lets each step's room be judged beside the others'. Nobody says when
 * a command is refused or given up.
 */
final class PreparedSteps {
  private final Map<String, Prospect> byName = new HashMap<>();

  private static final class Prospect {
    final Set<String> dataHashes;
    final long sinceNs;

    /** What takes the heap that a new strategy's replica will take. */
    List<Object> standIn = List.of();

    Prospect(Set<String> dataHashes, long sinceNs) {
      this.dataHashes = dataHashes;
      this.sinceNs = sinceNs;
    }
  }

  void add(Deployment next, long nowNs) {
    byName.put(next.name(), new Prospect(Set.copyOf(next.data().values()), nowNs));
  }

  /** Forgets a strategy's prospect, since the log has brought that or something newer. */
  void drop(String name) {
    byName.remove(name);
  }

  boolean names(String hash) {
    return byName.values().stream().anyMatch(prospect -> prospect.dataHashes.contains(hash));
  }

  /** Holds a stand-in for as long as the prospect lasts. */
  void hold(String name, List<Object> standIn) {
    Prospect prospect = byName.get(name);
    if (prospect != null) {
      prospect.standIn = standIn;
    }
  }

  /** Gives up the room of all new strategies, since the command that brings them is refused. */
  void holdNone() {
    byName.values().forEach(prospect -> prospect.standIn = List.of());
  }

  /** Returns whether a data set will be needed if all that was prepared is logged. */
  boolean willNeed(String hash, List<ReplicaSlot> slots) {
    return names(hash)
        || slots.stream()
            .anyMatch(slot -> !byName.containsKey(slot.deployment.name()) && slot.mayNeed(hash));
  }

  void expire(long nowNs) {
    if (!byName.isEmpty()) {
      byName.values().removeIf(prospect -> nowNs - prospect.sinceNs > ArtifactCache.UNUSED_NS);
    }
  }
}
