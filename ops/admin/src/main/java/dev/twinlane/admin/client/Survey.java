package dev.twinlane.admin.client;

import dev.twinlane.feed.FeedControl;
import dev.twinlane.gateway.GatewayControl;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.log.MemberStatus;
import dev.twinlane.node.admin.Reported;
import dev.twinlane.node.admin.StatusMessage;
import dev.twinlane.node.admin.StatusMessage.LaneStatus;
import dev.twinlane.node.admin.StatusMessage.StrategyStatus;
import dev.twinlane.node.admin.StatusMessage.WitnessStatus;
import dev.twinlane.node.admin.StatusMessage.WorkerStatus;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Topology;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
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
 * @param gateways by endpoint, the gateway's members
 * @param feeds by endpoint, the feed handlers
 */
public record Survey(
    Map<String, LaneStatus> lanes,
    Map<String, WorkerStatus> workers,
    @Nullable WitnessStatus witness,
    Map<String, String> unreachable,
    Map<String, GatewayControl.Status> gateways,
    Map<String, FeedControl.Status> feeds) {
  public static final String LACKS_LANES =
      "the cluster has more lanes than this cluster.json; copy the newest here";

  private static final long LATE_SECONDS = 2;

  /** Makes the survey of a cluster that has no gateway. */
  public Survey(
      Map<String, LaneStatus> lanes,
      Map<String, WorkerStatus> workers,
      @Nullable WitnessStatus witness,
      Map<String, String> unreachable) {
    this(lanes, workers, witness, unreachable, Map.of(), Map.of());
  }

  /** Returns the most advanced view of the gateway, if a member is in touch with a leader. */
  public Optional<GatewayControl.Status> gateway() {
    return gateways.values().stream()
        .filter(GatewayControl.Status::current)
        .max(Comparator.comparingLong(GatewayControl.Status::timeNs));
  }

  /**
   * Returns the more advanced of the two sites' views of a lane, if either answered. A follower
   * that is cut from its leader may have answered later, but does not hear the workers that send.
   */
  public Optional<LaneStatus> lane(int lane) {
    Optional<Map.Entry<String, LaneStatus>> leader = leader(lane);
    return views(lane)
        .map(Map.Entry::getValue)
        .filter(
            view -> leader.isEmpty() || !view.member().misses(Names.nodeOf(leader.get().getKey())))
        .max(Comparator.comparingLong(LaneStatus::position))
        .map(view -> leader.map(log -> asHeardBy(log.getValue(), view)).orElse(view));
  }

  /** The leader gives the leases, so it knows best who can send. Strategies join at the end. */
  private static LaneStatus asHeardBy(LaneStatus leader, LaneStatus view) {
    if (view.member().equals(leader.member())) {
      return view;
    }
    List<StrategyStatus> all = new ArrayList<>(view.strategies());
    for (int i = 0; i < Math.min(all.size(), leader.strategies().size()); i++) {
      if (all.get(i).strategy() == leader.strategies().get(i).strategy()) {
        all.set(i, all.get(i).asHeardBy(leader.strategies().get(i)));
      }
    }
    return view.with(all);
  }

  /** Returns the endpoint and view of a lane's leader, unless another may have replaced it. */
  public Optional<Map.Entry<String, LaneStatus>> leader(int lane) {
    boolean bothAnswer = views(lane).count() > 1;
    return views(lane)
        .filter(view -> view.getValue().member().role().equals("leader"))
        .filter(view -> bothAnswer || isBacked(view.getValue().member()))
        .max(Comparator.comparingLong(view -> view.getValue().member().term()));
  }

  /** A leader that is cut off keeps its role for a while, though the other site leads by then. */
  private boolean isBacked(MemberStatus leader) {
    return atWitness(leader.lane())
        .map(member -> member.term() <= leader.term())
        .orElse(!leader.missesBothPeers());
  }

  /** Returns the witness's member of a log, if it has answered and has one. */
  public Optional<MemberStatus> atWitness(int log) {
    return Stream.ofNullable(witness)
        .flatMap(status -> status.lanes().stream())
        .filter(member -> member.lane() == log)
        .findAny();
  }

  private Stream<Map.Entry<String, LaneStatus>> views(int lane) {
    return lanes.entrySet().stream().filter(view -> view.getValue().member().lane() == lane);
  }

  /** Returns whether the witness has a lane whose log nodes were not asked. */
  public boolean lacksLanes() {
    return Stream.ofNullable(witness)
        .flatMap(status -> status.lanes().stream())
        .mapToInt(MemberStatus::lane)
        .anyMatch(
            lane ->
                lane < OrderIds.MAX_LANES
                    && views(lane).findAny().isEmpty()
                    && unreachable.keySet().stream()
                        .noneMatch(
                            endpoint ->
                                endpoint.equals(Names.endpoint(Names.nodeOf(endpoint), lane))));
  }

  /** Throws unless each of so many lanes has a leader. */
  public void requireLeaders(int count) throws IOException {
    if (lacksLanes()) {
      throw new IOException(LACKS_LANES);
    }
    for (int lane = 0; lane < count; lane++) {
      if (!hasLeader(lane)) {
        throw new IOException("lane " + lane + " has no leader in reach; twinlane status says why");
      }
    }
  }

  public boolean isLed(int count) {
    return !lacksLanes() && IntStream.range(0, count).allMatch(this::hasLeader);
  }

  /** It also takes the number of the gateway's log. */
  public boolean hasLeader(int lane) {
    return leader(lane).isPresent() || gateway().filter(g -> g.member().lane() == lane).isPresent();
  }

  /** Returns whether a lane has no leader here, but may have one that does not answer. */
  public boolean mayBeLedUnseen(Topology topology, int lane) {
    return !hasLeader(lane)
        && Stream.of(Site.values())
            .anyMatch(site -> !lanes.containsKey(topology.logNodes().endpoint(site, lane)));
  }

  /** Returns why what the nodes in reach hold of a lane may not be all that the exchange has. */
  public Optional<String> doubt(int lane) {
    if (lane == 0 && lacksLanes()) {
      return Optional.of(LACKS_LANES);
    }
    String halt = lane(lane).map(LaneStatus::halt).orElse("");
    if (!halt.isEmpty()) {
      return Optional.of(halted(lane, halt));
    }
    if (!hasLeader(lane)) {
      return Optional.of(
          "lane " + lane + " has no leader in reach, so its part may be old or missing");
    }
    LaneStatus view = lane(lane).orElseThrow();
    long lateSeconds = TimeUnit.NANOSECONDS.toSeconds(behindNs(view));
    String cause =
        !leader(lane).orElseThrow().getValue().hasInputs() || reported(lane).beforeNs() == 0
            ? "does not hear the exchange"
            : lateSeconds >= LATE_SECONDS ? "is " + lateSeconds + " s behind the exchange" : "";
    return cause.isEmpty() || !awaitsReports(view)
        ? Optional.empty()
        : Optional.of(
            "lane " + lane + " " + cause + ", so its latest orders and fills may be missing");
  }

  /** Returns how much of the report stream a lane is known to hold. */
  public Reported reported(int lane) {
    return reported(lane, lane(lane).filter(view -> view.timeNs() > 0 && !awaitsReports(view)));
  }

  /**
   * Likewise, but with an end that no later report precedes. A FIX venue may bust a fill at night
   * too, and only the gateway knows up to when it has heard of all.
   */
  public Reported settled(int lane) {
    return gateways.isEmpty() ? reported(lane) : reported(lane, Optional.empty());
  }

  private Reported reported(int lane, Optional<LaneStatus> quiet) {
    return Stream.concat(
            views(lane).map(view -> view.getValue().reported()),
            quiet.stream().map(view -> new Reported(view.timeNs() + 1, view.reported().position())))
        .max(Comparator.comparingLong(Reported::beforeNs))
        .orElse(Reported.UNKNOWN);
  }

  /**
   * Returns how far a lane's reports were behind the exchange, also if its own time stood still.
   */
  private long behindNs(LaneStatus view) {
    long beforeNs = reported(view.member().lane()).beforeNs();
    return latenessNs(view) + Math.max(0, view.timeNs() - beforeNs);
  }

  /** The close comes with the feed. The last reports come apart from it, and end every order. */
  private boolean awaitsReports(LaneStatus view) {
    return view.marketOpen() || mayHaveOpenOrders(view);
  }

  private boolean mayHaveOpenOrders(LaneStatus view) {
    List<StatusMessage.ReplicaStatus> replicas =
        workersOf(view).flatMap(worker -> worker.replicas().stream()).toList();
    return replicas.isEmpty()
        ? view.ticks() > 0
        : replicas.stream().anyMatch(replica -> replica.openOrders() > 0);
  }

  /** A worker may have answered long after the lane, so its own lag is the most that counts. */
  private long latenessNs(LaneStatus view) {
    return workersOf(view)
        .mapToLong(
            worker -> Math.min(worker.lagNs(), Math.max(0, worker.clockNs() - view.timeNs())))
        .max()
        .orElse(0);
  }

  private Stream<WorkerStatus> workersOf(LaneStatus view) {
    return workers.entrySet().stream()
        .filter(worker -> Names.laneOf(worker.getKey()) == view.member().lane())
        .map(Map.Entry::getValue);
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
