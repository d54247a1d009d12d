package dev.twinlane.lab.rig;

import dev.twinlane.fixvenue.FixVenues;
import dev.twinlane.fixvenue.VenueRules;
import dev.twinlane.host.Affinity;
import dev.twinlane.host.OwnCores;
import dev.twinlane.host.SocketThreads;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.lab.feed.FeedLoad;
import dev.twinlane.lab.feed.MoldFeed;
import dev.twinlane.lab.scenario.FixTerms;
import dev.twinlane.lab.scenario.Scenario;
import dev.twinlane.lab.shaper.Shaper;
import dev.twinlane.lab.shaper.ShaperPlan;
import dev.twinlane.node.Nodes;
import dev.twinlane.server.ClusterConfig;
import dev.twinlane.server.HostedVenue;
import dev.twinlane.wire.Topology;
import java.io.IOException;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for the nodes' separate machines by giving each thread on the path of a tick a core of
 * its own, as far as there are cores. All other threads, the standbys, the compilers and the lab's
 * too, share the rest until it is closed. If the scenario asks, each worker instead gets a set of
 * cores for all its threads. Only one lab on a machine does this at a time.
 */
final class CorePlan implements AutoCloseable {
  /** One core in this many stays shared. */
  private static final int SHARED_ONE_IN = 4;

  /** A worker with fewer cores has none to spare for its emitting lane alone. */
  private static final int WORKER_CORES_TO_SPARE = 3;

  /** Each further log node has compilers and writers, and socket threads at the exchange. */
  private static final int SHARED_A_FURTHER_LOG_NODE = 2;

  /** A FIX venue has one that reads its sockets, and one for its market. */
  private static final int VENUE_THREADS = 2;

  private static final int LEAST_SHARED_TO_GIVE_ONE = 8;

  private record BusyThread(String process, String thread) {}

  private final Map<String, Map<String, Integer>> byProcess = new HashMap<>();
  private final Map<String, BitSet> coresByProcess = new HashMap<>();
  private final BitSet ofFeed = new BitSet();
  private final BitSet ofFeedWriter = new BitSet();
  private final @Nullable ServerSocket claim;
  private final BitSet all;

  CorePlan(Scenario scenario, ClusterConfig config, ShaperPlan shaper) throws IOException {
    Topology topology = config.topology();
    int workerCores = scenario.cluster().workerCores();
    List<String> workers =
        ClusterConfig.nodeNames(topology).stream()
            .filter(n -> workerCores > 0 && Names.workerOf(n) > 0)
            .toList();
    int present = Affinity.ofThisThread().cardinality();
    if (workerCores * workers.size() >= present) {
      throw new BadInputException(
          "worker_cores: %d workers of %d cores leave none of this machine's %d for the other nodes"
              .formatted(workers.size(), workerCores, present));
    }
    boolean wanted = workerCores > 0 || (scenario.cluster().ownCores() && scenario.isHeavy());
    claim = wanted ? Ports.claimCores() : null;
    if (claim == null && workerCores > 0) {
      throw new BadInputException("worker_cores: another lab has divided this machine's cores");
    }
    all = claim == null ? new BitSet() : Affinity.ofThisThread();
    BitSet shared = (BitSet) all.clone();
    workers.forEach(worker -> coresByProcess.put(worker, take(workerCores, shared)));
    int spare = shared.cardinality() - (shared.cardinality() + SHARED_ONE_IN - 1) / SHARED_ONE_IN;
    spare -= SHARED_A_FURTHER_LOG_NODE * 2 * (topology.logNodesPerSite() - 1);
    List<List<BusyThread>> groups =
        scenario.cluster().ownCores() ? byUrgency(config, shaper) : List.of();
    for (List<BusyThread> group : groups) {
      if (group.stream().anyMatch(busy -> coresByProcess.containsKey(busy.process))) {
        group.forEach(this::seatWithinItsWorker);
        continue;
      }
      spare -= group.size();
      for (BusyThread busy : spare < 0 ? List.<BusyThread>of() : group) {
        int core = shared.length() - 1;
        shared.clear(core);
        byProcess.computeIfAbsent(busy.process, any -> new TreeMap<>()).put(busy.thread, core);
      }
    }
    if (!groups.isEmpty() && topology.hasFeed() && spare > 0) {
      // One core is left for a FIX venue, unless that is the last.
      int lines = Math.min(new FeedLoad(scenario, 1).lineThreads(), Math.max(1, spare - 1));
      spare -= lines;
      ofFeed.or(take(lines, shared));
      // Beside an overloaded cluster the writer gets too little of a shared core, so one is taken
      // from those.
      ofFeedWriter.or(take(shared.cardinality() >= LEAST_SHARED_TO_GIVE_ONE ? 1 : 0, shared));
    }
    if (!groups.isEmpty() && scenario.cluster().feed() && !topology.hasFeed() && spare > 1) {
      ofFeed.or(take(Math.min(topology.feeds().size(), spare - 1), shared));
      spare -= ofFeed.cardinality();
    }
    if (!groups.isEmpty() && topology.hasGateway() && spare > 0) {
      seatVenues(scenario.venue().fix(), spare, shared);
    }
    if (claim != null) {
      Affinity.confineProcess(shared);
    }
  }

  /**
   * One venue's reader gets a core, and its market another or else the feed writer's. Several
   * venues have some cores together. With too few, and with QuickFIX/J, which makes its own
   * threads, they spill over to the shared ones.
   */
  private void seatVenues(FixTerms fix, int spare, BitSet shared) {
    BitSet cores = take(Math.min(spare, fix.venues() - 1 + VENUE_THREADS), shared);
    int reader = cores.nextSetBit(0);
    int market = cores.cardinality() > 1 ? cores.length() - 1 : ofFeedWriter.nextSetBit(0);
    if (market < 0 || fix.rules().engine() != VenueRules.Engine.BUILT_IN) {
      cores.or(shared);
    } else if (fix.venues() == 1) {
      byProcess.put(
          Names.EXCHANGE,
          Map.of(FixVenues.readerThread(0), reader, FixVenues.marketThread(0), market));
      cores.set(market);
      cores.or(shared);
    }
    coresByProcess.put(Names.EXCHANGE, cores);
  }

  private static BitSet take(int count, BitSet shared) {
    BitSet cores = new BitSet();
    for (int i = 0; i < count; i++) {
      cores.set(shared.length() - 1);
      shared.clear(shared.length() - 1);
    }
    return cores;
  }

  /** The lines of a named feed have one core, as far as those go. */
  MoldFeed.Cores ofFeed(int feed) {
    BitSet lines = new BitSet();
    ofFeed.stream().skip(Math.max(0, feed - 1)).limit(1).forEach(lines::set);
    return new MoldFeed.Cores(feed == 0 ? ofFeed : lines, ofFeedWriter);
  }

  private void seatWithinItsWorker(BusyThread busy) {
    int[] cores = Objects.requireNonNull(coresByProcess.get(busy.process)).stream().toArray();
    Map<String, Integer> busyThreads =
        byProcess.computeIfAbsent(busy.process, any -> new TreeMap<>());
    if (cores.length - busyThreads.size() >= WORKER_CORES_TO_SPARE) {
      busyThreads.put(busy.thread, cores[busyThreads.size()]);
    }
  }

  /**
   * Returns what must stand before a process's command, so that its JVM sees only its own cores.
   */
  List<String> prefix(String process) {
    BitSet cores = coresByProcess.get(process);
    return cores == null
        ? List.of()
        : List.of(
            "taskset",
            "-c",
            cores.stream().mapToObj(Integer::toString).collect(Collectors.joining(",")));
  }

  /** Returns the JVM option that tells a process of its cores. */
  String option(String process) {
    return OwnCores.option(byProcess.getOrDefault(process, Map.of()));
  }

  @Override
  public void close() {
    if (claim != null && !claim.isClosed()) {
      Affinity.confineProcess(all);
      CloseHelper.quietClose(claim);
    }
  }

  /** Each group gets its cores whole or not at all, and none does after one that did not. */
  private static List<List<BusyThread>> byUrgency(ClusterConfig config, ShaperPlan shaper) {
    Topology topology = config.topology();
    List<BusyThread> links = new ArrayList<>();
    List<BusyThread> emitters = new ArrayList<>();
    List<BusyThread> namedFeeds = new ArrayList<>();
    shaper.routes().stream()
        .map(route -> new BusyThread(ShaperProcess.NAME, Shaper.threadName(route.thread())))
        .distinct()
        .forEach(links::add);
    for (String node : ClusterConfig.nodeNames(topology)) {
      for (String endpoint : ClusterConfig.endpointsOf(topology, node)) {
        BusyThread busy = new BusyThread(node, endpoint);
        if (Names.workerOf(node) > 0) {
          Site home = Names.laneOf(endpoint) % 2 == 0 ? Site.NORTH : Site.SOUTH;
          if (Names.siteOf(node).orElseThrow() == home) {
            emitters.add(busy);
          }
        } else if (Topology.feedAt(endpoint) > 0) {
          namedFeeds.add(busy);
        } else if (!node.equals(Names.WITNESS)) {
          links.add(busy);
        }
      }
    }
    List<BusyThread> sockets =
        IntStream.rangeClosed(1, HostedVenue.socketThreadsOf(config))
            .mapToObj(n -> new BusyThread(Names.EXCHANGE, SocketThreads.name(Names.EXCHANGE, n)))
            .toList();
    List<BusyThread> taps =
        ClusterConfig.nodeNames(topology).stream()
            .filter(node -> Names.isLogNode(node) && Nodes.tapsRunApart(topology))
            .map(node -> new BusyThread(node, Nodes.tapThread(node)))
            .toList();
    return List.of(links, emitters, sockets, taps, namedFeeds);
  }
}
