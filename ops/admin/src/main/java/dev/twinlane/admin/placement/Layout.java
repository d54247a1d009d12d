package dev.twinlane.admin.placement;

import dev.twinlane.admin.client.Survey;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.node.admin.StatusMessage.LaneStatus;
import dev.twinlane.node.admin.StatusMessage.ReplicaStatus;
import dev.twinlane.node.admin.StatusMessage.StrategyStatus;
import dev.twinlane.node.admin.StatusMessage.WorkerStatus;
import dev.twinlane.server.ClusterConfig;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Where a running cluster's strategies are, what they need, and what its workers offer. */
public record Layout(int lanes, List<Pair> pairs, List<Tenant> tenants) {
  private static final long RUNTIME_BYTES = 1L << 30;

  /** Its checksums take a seventh more than the state, and a snapshot may need a quarter more. */
  private static final double STATE_SHARE = 0.71;

  /**
   * The workers of one number, one at each site.
   *
   * @param roomBytes how much state the smaller can hold beside its data sets; without limit if
   *     neither has said
   * @param silent one of them that does not answer, or empty. A site that is gone is left out.
   */
  public record Pair(int number, long roomBytes, String silent, boolean retired) {}

  /**
   * A strategy.
   *
   * @param movingTo the worker that it is moving to, or 0
   * @param load the cores that the busier of its replicas has lately needed, or at the last day's
   *     peak if that is more
   * @param slow whether a replica needs more than a core
   */
  public record Tenant(
      int number,
      String name,
      int lane,
      int worker,
      int movingTo,
      long bytes,
      double load,
      boolean slow) {
    /** Returns where it will be once any move has ended. */
    public int destination() {
      return movingTo == 0 ? worker : movingTo;
    }
  }

  /** Throws {@link IOException} unless every lane has a leader, since a part could mislead. */
  public static Layout of(ClusterConfig config, Survey survey) throws IOException {
    int lanes = config.topology().lanes();
    survey.requireLeaders(lanes);
    List<LaneStatus> views =
        IntStream.range(0, lanes).mapToObj(lane -> survey.lane(lane).orElseThrow()).toList();
    Map<Integer, ReplicaStatus> busiest = new HashMap<>();
    for (WorkerStatus worker : survey.workers().values()) {
      for (ReplicaStatus replica : worker.replicas()) {
        busiest.merge(replica.strategy(), replica, (a, b) -> a.loadNs() >= b.loadNs() ? a : b);
      }
    }
    int workers = config.topology().workersPerSite();
    List<Tenant> tenants = new ArrayList<>();
    for (LaneStatus view : views) {
      for (StrategyStatus s : view.strategies()) {
        if (Math.max(s.worker(), s.movingTo()) > workers) {
          throw new BadInputException(
              "this cluster directory is out of date: it lacks the worker of " + s.name());
        }
        ReplicaStatus replica = busiest.get(s.strategy());
        tenants.add(
            new Tenant(
                s.strategy(),
                s.name(),
                view.member().lane(),
                s.worker(),
                s.movingTo(),
                s.stateBytes(),
                Math.max(s.peakLoadNs(), replica == null ? 0 : replica.loadNs()) / 1e9,
                replica != null && replica.overloaded()));
      }
    }
    tenants.sort(Comparator.comparingInt(Tenant::number));
    return new Layout(
        lanes,
        IntStream.rangeClosed(1, workers).mapToObj(n -> pair(n, config, survey, views)).toList(),
        tenants);
  }

  private static Pair pair(
      int number, ClusterConfig config, Survey survey, List<LaneStatus> views) {
    long roomBytes = Long.MAX_VALUE;
    Map<Site, Long> dataBytes = new EnumMap<>(Site.class);
    String silent = "";
    for (LaneStatus view : views) {
      for (Site site : Site.values()) {
        String node = Names.worker(site, number);
        WorkerStatus status = survey.workers().get(Names.endpoint(node, view.member().lane()));
        if (status != null) {
          long usable = (long) (Math.max(0, status.memoryBytes() - RUNTIME_BYTES) * STATE_SHARE);
          roomBytes =
              Math.min(
                  roomBytes,
                  Math.max(
                      0,
                      usable / workersBeside(node, config)
                          - dataBytes.merge(site, status.dataBytes(), Long::sum)));
        } else if (!view.goneSite().equals(site.label())) {
          silent = node;
        }
      }
    }
    boolean retired = views.stream().anyMatch(view -> view.retiredWorkers().contains(number));
    return new Pair(number, roomBytes, silent, retired);
  }

  /** Counts the workers on a worker's host, itself included. */
  private static long workersBeside(String node, ClusterConfig config) {
    return config.nodes().keySet().stream()
        .filter(other -> Names.workerOf(other) > 0 && config.host(other).equals(config.host(node)))
        .count();
  }

  /** Throws {@link BadInputException} if there is none. */
  public Pair pair(int number) {
    if (number < 1 || number > pairs.size()) {
      throw new BadInputException(
          "there is no worker " + number + ": each site has workers 1 to " + pairs.size());
    }
    return pairs.get(number - 1);
  }

  /** Throws {@link BadInputException} if there is none. */
  public Tenant tenant(String name) {
    return tenants.stream()
        .filter(tenant -> tenant.name.equals(name))
        .findAny()
        .orElseThrow(() -> new BadInputException("no strategy is named " + name));
  }

  /** Returns the strategies that a worker holds in memory: its own, and those moving to it. */
  public List<Tenant> on(int worker) {
    return tenants.stream().filter(t -> t.worker == worker || t.movingTo == worker).toList();
  }
}
