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
public record Node(
    String name, String state, String detail, boolean handedOver, boolean maintenance) {
  private record Condition(String state, String detail) {}

  static Node of(String name, Settings settings, Health health) {
    Condition condition = condition(name, settings, health);
    return new Node(
        name,
        condition.state,
        condition.detail,
        health.handedOver().contains(name),
        health.maintenance().contains(name));
  }

  private static Condition condition(String name, Settings settings, Health health) {
    List<String> silences = lanesOf(name, health.unreachable());
    if (!silences.isEmpty()) {
      return new Condition("down", silences.get(0));
    } else if (Names.workerOf(name) == 0) {
      return member(health.members().getOrDefault(name, List.of()));
    }
    List<WorkerHealth> lanes = lanesOf(name, health.workers());
    int loading = lanes.stream().mapToInt(WorkerHealth::loading).sum();
    long lagNs = lanes.stream().mapToLong(WorkerHealth::lagNs).max().orElse(0);
    if (loading > 0) {
      return new Condition("behind", "loading " + loading);
    } else if (lagNs > settings.readyLagNs()) {
      return new Condition("behind", String.format(Locale.ROOT, "%.1f s behind", lagNs / 1e9));
    }
    int emitting = lanes.stream().mapToInt(WorkerHealth::emitting).sum();
    int replicas = lanes.stream().mapToInt(WorkerHealth::replicas).sum();
    return new Condition("up", "emits " + emitting + "/" + replicas);
  }

  private static Condition member(List<MemberStatus> lanes) {
    for (MemberStatus lane : lanes) {
      if (!lane.waiting().isEmpty()) {
        return new Condition("behind", lane.waiting());
      }
    }
    long led = lanes.stream().filter(lane -> lane.role().equals("leader")).count();
    return new Condition("up", "leads " + led + "/" + lanes.size());
  }

  private static <T> List<T> lanesOf(String node, Map<String, T> byEndpoint) {
    return byEndpoint.entrySet().stream()
        .filter(entry -> Names.nodeOf(entry.getKey()).equals(node))
        .map(Map.Entry::getValue)
        .toList();
  }
}
