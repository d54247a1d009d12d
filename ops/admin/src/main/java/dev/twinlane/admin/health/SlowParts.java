package dev.twinlane.admin.health;

import dev.twinlane.admin.client.Survey;
import dev.twinlane.io.Names;
import dev.twinlane.log.MemberStatus;
import dev.twinlane.log.Trouble;
import dev.twinlane.log.timing.Delay;
import dev.twinlane.node.admin.WorkerPath;
import dev.twinlane.wire.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Names the disks, links and processes that are so slow that orders show it. */
final class SlowParts {
  private static final long LEAST_EXCESS_NS = 10_000_000;

  private SlowParts() {}

  /** Takes each node's lanes. */
  static List<Alert> of(Topology topology, Survey survey, Map<String, List<MemberStatus>> members) {
    long excessNs = Math.max(LEAST_EXCESS_NS, topology.settings().failureTimeoutNs() / 4);
    Map<String, List<Delay>> slow = new TreeMap<>();
    members.forEach(
        (node, lanes) ->
            slow.put(
                node,
                lanes.stream()
                    .flatMap(
                        lane ->
                            lane.delays().stream()
                                .filter(
                                    delay ->
                                        !lane.troubles()
                                            .contains(Trouble.outOfTouch(delay.peer()))))
                    .filter(delay -> delay.slow() && delay.meanNs() - delay.bestNs() > excessNs)
                    .toList()));
    // A late process makes its disk and every round trip through it seem slow too.
    Predicate<String> late =
        node ->
            slow.getOrDefault(node, List.of()).stream()
                .anyMatch(delay -> delay.part() == Delay.Part.PROCESS);
    List<Alert> alerts = new ArrayList<>();
    slow.forEach(
        (node, delays) -> {
          for (Delay delay : delays) {
            boolean explained = late.test(node) || late.test(delay.peer());
            if (delay.part() == Delay.Part.PROCESS
                || (delay.part() != Delay.Part.DELIVERY && !explained)) {
              alerts.add(
                  Alert.of(
                      AlertKind.PART_SLOW,
                      subject(node, delay),
                      "at " + node + ", " + delay.text()));
            }
          }
        });
    for (int lane = 0; lane < topology.lanes(); lane++) {
      // A worker that is silent, or in a lane with no leader, has other alerts.
      List<WorkerPath> paths =
          survey.hasLeader(lane) ? survey.lane(lane).orElseThrow().paths() : List.of();
      for (WorkerPath path : paths) {
        if (!path.sickness().isEmpty()
            && survey.workers().containsKey(Names.endpoint(path.worker(), lane))) {
          alerts.add(Alert.of(AlertKind.PART_SLOW, path.worker(), path.sickness()));
        }
      }
    }
    return Alert.tidy(alerts);
  }

  private static String subject(String node, Delay delay) {
    return switch (delay.part()) {
      case LINK -> NodeAlerts.ends(node, delay.peer());
      case INPUT -> node + " to " + Names.EXCHANGE;
      case DISK, PROCESS, DELIVERY -> node;
    };
  }
}
