package dev.twinlane.desk.board;

import dev.twinlane.admin.health.Health;
import dev.twinlane.admin.health.Health.WorkerHealth;
import dev.twinlane.io.Names;
import dev.twinlane.log.MemberStatus;
import dev.twinlane.wire.Settings;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * One process, over all its lanes.
 *
 * @param state {@code up}, {@code behind} while it answers but cannot do its share, or {@code down}
 */
public record Node(String name, String state, String detail, boolean handedOver) {
  static Node of(String name, Settings settings, Health health) {
    boolean handedOver = health.drained().contains(name);
    List<String> silences = lanesOf(name, health.unreachable());
    if (!silences.isEmpty()) {
      return new Node(name, "down", silences.get(0), handedOver);
    } else if (Names.workerOf(name) == 0) {
      return member(name, health.members().getOrDefault(name, List.of()));
    }
    List<WorkerHealth> lanes = lanesOf(name, health.workers());
    int loading = lanes.stream().mapToInt(WorkerHealth::loading).sum();
    long lagNs = lanes.stream().mapToLong(WorkerHealth::lagNs).max().orElse(0);
    if (loading > 0) {
      return new Node(name, "behind", "loading " + loading, handedOver);
    } else if (lagNs > settings.readyLagNs()) {
      return new Node(
          name, "behind", String.format(Locale.ROOT, "%.1f s behind", lagNs / 1e9), handedOver);
    }
    int emitting = lanes.stream().mapToInt(WorkerHealth::emitting).sum();
    int replicas = lanes.stream().mapToInt(WorkerHealth::replicas).sum();
    return new Node(name, "up", "emits " + emitting + "/" + replicas, handedOver);
  }

  private static Node member(String name, List<MemberStatus> lanes) {
    for (MemberStatus lane : lanes) {
      if (!lane.waiting().isEmpty()) {
        return new Node(name, "behind", lane.waiting(), false);
      }
    }
    long led = lanes.stream().filter(lane -> lane.role().equals("leader")).count();
    return new Node(name, "up", "leads " + led + "/" + lanes.size(), false);
  }

  private static <T> List<T> lanesOf(String node, Map<String, T> byEndpoint) {
    return byEndpoint.entrySet().stream()
        .filter(entry -> Names.nodeOf(entry.getKey()).equals(node))
        .map(Map.Entry::getValue)
        .toList();
  }
}
