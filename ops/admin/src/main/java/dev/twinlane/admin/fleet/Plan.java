package dev.twinlane.admin.fleet;

import dev.twinlane.admin.client.LogSeen;
import dev.twinlane.wire.Deployment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * How the cluster differs from what a request asks for. Making it changes nothing.
 *
 * @param lines one for each strategy that differs
 * @param starts the new strategies' encoded deployments, which the client can try before it goes on
 * @param uploads by SHA-256, the lanes that must first be sent a jar or a data set
 * @param pending how many strategies the request would deploy, change or retire
 * @param seen each lane's position when it was made. Sent with the request, it has that refused if
 *     it would touch a strategy that was deployed or changed since
 */
public record Plan(
    List<String> lines,
    List<byte[]> starts,
    Map<String, Set<Integer>> uploads,
    int pending,
    List<Long> seen) {
  /** {@code held} are deployments whose files their lanes have already. */
  static Plan of(
      List<Step> steps, List<Deployment> held, List<String> lines, int pending, LogSeen seen) {
    Map<String, Set<Integer>> uploads = new TreeMap<>();
    List<byte[]> starts = new ArrayList<>();
    for (Step step : steps) {
      if (step.before() == null) {
        starts.add(step.next().toBytes());
      }
      step.next()
          .files()
          .forEach(
              hash ->
                  uploads.computeIfAbsent(hash, any -> new TreeSet<>()).add(step.next().lane()));
    }
    for (Deployment running : held) {
      running
          .files()
          .forEach(hash -> uploads.getOrDefault(hash, new TreeSet<>()).remove(running.lane()));
    }
    uploads.values().removeIf(Set::isEmpty);
    return new Plan(lines, starts, uploads, pending, seen.positions());
  }
}
