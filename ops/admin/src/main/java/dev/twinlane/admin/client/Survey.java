package dev.twinlane.admin.client;

import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.node.admin.AdminMessage.LaneStatus;
import dev.twinlane.node.admin.AdminMessage.WitnessStatus;
import dev.twinlane.node.admin.AdminMessage.WorkerStatus;
import dev.twinlane.wire.Topology;
import java.io.IOException;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the log nodes, the workers and the witness each say of themselves.
 *
 * @param lanes by endpoint, such as {@code north.log/0}
 * @param workers by endpoint, such as {@code north.worker1/0}
 * @param unreachable by endpoint, why it did not answer
 */
public record Survey(
    Map<String, LaneStatus> lanes,
    Map<String, WorkerStatus> workers,
    @Nullable WitnessStatus witness,
    Map<String, String> unreachable) {
  /** Returns the more advanced of the two sites' views of a lane, if either answered. */
  public Optional<LaneStatus> lane(int lane) {
    return lanes.values().stream()
        .filter(status -> status.member().lane() == lane)
        .max(Comparator.comparingLong(LaneStatus::position));
  }

  /** Throws unless each of so many lanes has a leader. */
  public void requireLeaders(int count) throws IOException {
    for (int lane = 0; lane < count; lane++) {
      if (!hasLeader(lane)) {
        throw new IOException("lane " + lane + " has no leader in reach; twinlane status says why");
      }
    }
  }

  public boolean isLed(int count) {
    return IntStream.range(0, count).allMatch(this::hasLeader);
  }

  public boolean hasLeader(int lane) {
    return leaders(lane).findAny().isPresent();
  }

  private Stream<LaneStatus> leaders(int lane) {
    return lanes.values().stream()
        .filter(view -> view.member().lane() == lane && view.member().role().equals("leader"));
  }

  /** Returns whether a lane has no leader here, but may have one that does not answer. */
  public boolean mayBeLedUnseen(Topology topology, int lane) {
    return !hasLeader(lane)
        && Stream.of(Site.values())
            .anyMatch(site -> !lanes.containsKey(topology.logNodes().endpoint(site, lane)));
  }

  /** Returns why what the nodes in reach hold of a lane may not be all that the exchange has. */
  public Optional<String> doubt(int lane) {
    String halt = lane(lane).map(LaneStatus::halt).orElse("");
    if (!halt.isEmpty()) {
      return Optional.of(halted(lane, halt));
    }
    if (!hasLeader(lane)) {
      return Optional.of(
          "lane " + lane + " has no leader in reach, so its part may be old or missing");
    }
    boolean hears = leaders(lane).anyMatch(view -> view.hasInputs() || !view.marketOpen());
    return hears
        ? Optional.empty()
        : Optional.of(
            "lane "
                + lane
                + " does not hear the exchange, so its latest orders and fills may be missing");
  }

  /** Says what it means for a lane's books that it has lost history. */
  public static String halted(int lane, String reason) {
    return "lane " + lane + " is halted, so only the venue knows its orders and fills: " + reason;
  }

  /** Returns whether a site's nodes were asked, and none of them answered. */
  public boolean lost(Site site) {
    Predicate<String> there = endpoint -> Names.siteOf(endpoint).orElse(null) == site;
    return unreachable.keySet().stream().anyMatch(there)
        && Stream.concat(lanes.keySet().stream(), workers.keySet().stream()).noneMatch(there);
  }
}
