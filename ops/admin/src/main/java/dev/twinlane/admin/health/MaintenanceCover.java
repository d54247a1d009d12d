package dev.twinlane.admin.health;

import dev.twinlane.admin.client.Survey;
import dev.twinlane.feed.FeedControl;
import dev.twinlane.gateway.GatewayControl;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.log.MemberStatus;
import dev.twinlane.log.Trouble;
import dev.twinlane.node.admin.StatusMessage.LaneStatus;
import dev.twinlane.node.admin.StatusMessage.StrategyStatus;
import dev.twinlane.node.admin.StatusMessage.WorkerStatus;
import dev.twinlane.node.admin.WorkerPath;
import dev.twinlane.server.ClusterConfig;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link Survey} means for the maintenance of one node. Each question returns what stands in
 * the way, or nothing.
 */
public record MaintenanceCover(Topology topology, String node, Survey survey) {
  /** Returns the lanes in which the node takes part. The witness joins a new one by restarting. */
  public List<Integer> lanes() {
    return node.equals(Names.WITNESS)
        ? IntStream.range(0, topology.lanes())
            .filter(lane -> survey.witness() == null || survey.atWitness(lane).isPresent())
            .boxed()
            .toList()
        : ClusterConfig.laneEndpointsOf(topology, node).stream().map(Names::laneOf).toList();
  }

  /** Returns the endpoints that hold the only copies while the node is away. */
  public List<String> keepers() {
    if (Names.workerOf(node) > 0) {
      Site other = Names.siteOf(node).orElseThrow().other();
      return ClusterConfig.laneEndpointsOf(topology, Names.worker(other, Names.workerOf(node)));
    }
    return lanes().stream()
        .flatMap(
            lane -> Stream.of(Site.values()).map(site -> topology.logNodes().endpoint(site, lane)))
        .filter(endpoint -> !Names.nodeOf(endpoint).equals(node))
        .toList();
  }

  /** Is any of the {@link #keepers} still reading its copies back? */
  public List<String> unread() {
    List<String> obstacles = new ArrayList<>();
    for (String endpoint : keepers()) {
      WorkerStatus twin = survey.workers().get(endpoint);
      if (twin != null && twin.snapshots().unread() > 0) {
        obstacles.add(endpoint + " is still reading its snapshots back");
      }
      LaneStatus view = survey.lanes().get(endpoint);
      if (view != null) {
        view.member().troubles().stream()
            .filter(trouble -> trouble.kind() == Trouble.Kind.LOG_UNREAD)
            .forEach(trouble -> obstacles.add(endpoint + ": " + trouble.text()));
        if (view.retention().readingBack()) {
          obstacles.add(endpoint + " is still reading its archive back");
        }
      }
    }
    return obstacles;
  }

  /** Could the others carry all of the node's work? */
  public List<String> withoutIt() {
    return withoutIt(true);
  }

  /**
   * Could the others carry its work if it died now? That is easier to meet than {@link
   * #withoutIt()}, since a twin that was handed over takes over too.
   */
  public List<String> ifLost() {
    return withoutIt(false);
  }

  private List<String> withoutIt(boolean planned) {
    Predicate<Trouble> matters =
        trouble -> !trouble.peer().equals(node) && (planned || stopsTakeover(trouble));
    List<String> obstacles = new ArrayList<>();
    Site other = Names.siteOf(node).map(Site::other).orElse(null);
    if (other != null && Names.isLogNode(node)) {
      RemainingWay.thinLink(other, survey).ifPresent(obstacles::add);
      RemainingWay.smallWitness(survey).ifPresent(obstacles::add);
      if (planned) {
        checkNewLanes(obstacles);
        checkFeeds(other, obstacles);
      }
    }
    checkGateway(node, matters, obstacles);
    RunningReplicas running = new RunningReplicas(survey);
    for (int lane : lanes()) {
      Map<String, MemberStatus> others = new TreeMap<>();
      for (String member : members(lane)) {
        if (!member.equals(node)) {
          checkMember(member, lane, matters, obstacles).ifPresent(own -> others.put(member, own));
        }
      }
      LaneStatus view = view(lane, obstacles);
      if (view != null) {
        RemainingWay.obstacle(others, view.shortestAgeNs()).ifPresent(obstacles::add);
        checkMaintenance(view, lane, obstacles);
      }
      if (view != null && other != null) {
        checkCopies(other, lane, obstacles);
        MemberStatus heir = others.get(topology.logNodes().name(other, lane));
        if (heir != null && !planned) {
          RemainingWay.farWitness(heir, view.shortestAgeNs()).ifPresent(obstacles::add);
        }
        if (Names.isLogNode(node) && holdsOnlyCopy(lane)) {
          obstacles.add(
              topology.logNodes().endpoint(other, lane)
                  + " may lack log that the witness no longer has");
        }
        view.strategies().stream()
            .flatMap(strategy -> notRunning(running, other, lane, strategy).stream())
            .distinct()
            .forEach(obstacles::add);
        for (StrategyStatus strategy : strategies(view)) {
          String twin = Names.worker(other, strategy.worker());
          if (planned && view.drainedWorkers().contains(twin)) {
            obstacles.add(twin + " is handed over or in maintenance");
          } else if (!(emits(strategy, other) ? strategy.trading() : strategy.standbyReady())) {
            obstacles.add(strategy.name() + " is not ready on " + twin);
          }
        }
      }
    }
    return obstacles;
  }

  /** Has all of its work moved? */
  public List<String> stillOnIt() {
    List<String> obstacles = withoutIt();
    Site other = Names.siteOf(node).map(Site::other).orElse(null);
    if (other != null) {
      for (int lane : lanes()) {
        if (Names.isLogNode(node)) {
          checkLeader(other, lane, obstacles);
        }
        survey.lane(lane).stream()
            .flatMap(view -> strategies(view).stream())
            .forEach(strategy -> checkEmitter(strategy, other, obstacles));
      }
      if (topology.hasGateway() && members(topology.gatewayLog()).contains(node)) {
        checkGatewayMoved(other, obstacles);
      }
    }
    return obstacles;
  }

  /**
   * Has it, since its last start, caught up with {@code earlier}? The log cannot tell: for one
   * lease a node that has just been stopped still looks ready there.
   */
  public List<String> notBack(Survey earlier) {
    List<String> obstacles = new ArrayList<>();
    Site site = Names.siteOf(node).orElse(null);
    for (String endpoint : ClusterConfig.laneEndpointsOf(topology, node)) {
      if (survey.unreachable().containsKey(endpoint)) {
        obstacles.add(silence(endpoint));
      } else if (site != null) {
        int lane = Names.laneOf(endpoint);
        long needed = earlier.lane(lane).map(LaneStatus::position).orElse(0L);
        LaneStatus own = survey.lanes().get(endpoint);
        if (own != null && (own.position() < needed || own.member().role().equals("recovering"))) {
          obstacles.add(
              endpoint + " is catching up, at position " + own.position() + " of " + needed);
        }
        survey.lane(lane).stream()
            .flatMap(view -> strategies(view).stream())
            .map(strategy -> Names.endpoint(Names.worker(site, strategy.worker()), lane))
            .distinct()
            .forEach(worker -> checkWorker(worker, needed, obstacles));
      }
    }
    return obstacles;
  }

  /**
   * Does every strategy have a standby again, so that another node could be stopped? Leaders and
   * emitters need not be home: they stay away for as long as that is quicker.
   */
  public List<String> notWhole() {
    List<String> obstacles = new ArrayList<>();
    checkGateway("", any -> true, obstacles);
    for (int lane : lanes()) {
      members(lane).forEach(member -> checkMember(member, lane, any -> true, obstacles));

      LaneStatus view = view(lane, obstacles);
      if (view != null && !node.equals(Names.WITNESS)) {
        for (Site site : Site.values()) {
          checkCopies(site, lane, obstacles);
        }
        strategies(view).forEach(strategy -> checkTwins(strategy, obstacles));
        checkPaths(view, obstacles);
      }
    }
    return obstacles;
  }

  /** Once restarted, a log node waits for every lane with its groups and its gateway's reports. */
  private void checkNewLanes(List<String> obstacles) {
    for (int lane = topology.logNodes().foundingLanes(); lane < topology.lanes(); lane++) {
      if (!survey.hasLeader(lane)
          && survey.atWitness(lane).map(MemberStatus::term).orElse(0L) == 0) {
        obstacles.add(
            "lane " + lane + " has not begun: start its log nodes and restart the witness first");
      }
    }
  }

  /**
   * A lane reads a named feed from either site's handler, so its own status does not show which
   * site hears it. A handler with no line waits for its turn to connect.
   */
  private void checkFeeds(Site heir, List<String> obstacles) {
    for (int feed = 1; feed <= topology.feeds().size(); feed++) {
      String here = topology.feedEndpoint(heir.other(), feed);
      String there = topology.feedEndpoint(heir, feed);
      FeedControl.Status own = survey.feeds().get(here);
      FeedControl.Status twin = survey.feeds().get(there);
      if (!Names.nodeOf(here).equals(node) || own == null || !givesTicks(own)) {
        continue;
      }
      if (twin == null) {
        obstacles.add(silence(there));
      } else if (!twin.lines().isEmpty() && !givesTicks(twin)) {
        obstacles.add(
            Names.nodeOf(there) + " does not hear the feed " + topology.feed(feed).name());
      }
    }
  }

  private static boolean givesTicks(FeedControl.Status handler) {
    return handler.lines().stream().anyMatch(FeedControl.Line::heard)
        && !handler.behind()
        && handler.timeErrorNs() == 0;
  }

  /** Checks the gateway's members but for {@code spared}, if the node is one of them. */
  private void checkGateway(String spared, Predicate<Trouble> matters, List<String> obstacles) {
    int log = topology.gatewayLog();
    if (topology.hasGateway() && members(log).contains(node)) {
      members(log).stream()
          .filter(member -> !member.equals(spared))
          .forEach(member -> checkMember(member, log, matters, obstacles));
    }
  }

  /** A login that neither site can connect, as at night, has nothing to hand over. */
  private void checkGatewayMoved(Site heir, List<String> obstacles) {
    String endpoint = topology.gatewayEndpoint(heir);
    GatewayControl.Status view = survey.gateways().get(endpoint);
    if (view == null || !view.current() || !view.member().role().equals("leader")) {
      obstacles.add(endpoint + " does not lead the gateway yet");
      return;
    }
    for (GatewayControl.LoginStatus login : view.logins()) {
      boolean inTheWay =
          switch (login.stage()) {
            case CONNECTING -> !bothFailAt(login.name());
            case SILENT -> true;
            case IDLE, OPEN, STOPPED -> login.holder().equals(heir.other().label());
          };
      if (inTheWay) {
        String why = login.problem().isEmpty() ? "" : ": " + login.problem();
        if (why.isEmpty() && login.stage() == GatewayControl.LoginStage.OPEN) {
          why = ". It moves only once logon_gap has passed since its last Logon";
        }
        obstacles.add(
            "the login " + login.name() + " is not open at " + heir.label() + " yet" + why);
      }
    }
  }

  private boolean bothFailAt(String login) {
    return survey.gateways().values().stream()
        .flatMap(view -> view.logins().stream())
        .noneMatch(one -> one.name().equals(login) && !one.failsHere());
  }

  /** The leader knows of a member's maintenance before that node does, and while it restarts. */
  private void checkMaintenance(LaneStatus view, int lane, List<String> obstacles) {
    for (Entry.Maintenance order : view.maintenance()) {
      String member = order.node(topology.logNodes().name(order.site(), lane));
      if (!member.equals(node) && members(lane).contains(member)) {
        obstacles.add(Names.endpoint(member, lane) + ": it is in maintenance");
      }
    }
  }

  /** A worker that has just found its log node again can be caught up, and still count as slow. */
  private void checkPaths(LaneStatus view, List<String> obstacles) {
    Site site = Names.siteOf(node).orElseThrow();
    for (WorkerPath path : view.paths()) {
      if (!path.sickness().isEmpty()
          && strategies(view).stream()
              .anyMatch(one -> Names.worker(site, one.worker()).equals(path.worker()))) {
        obstacles.add(path.sickness());
      }
    }
  }

  private Optional<String> notRunning(
      RunningReplicas running, Site site, int lane, StrategyStatus strategy) {
    int own = Names.workerOf(node);
    boolean givenUp = strategy.stopped().equals("retired") && !strategy.suspended().isEmpty();
    if (givenUp || (own != 0 && own != strategy.worker())) {
      return Optional.empty();
    }
    String twin = Names.worker(site, strategy.worker());
    String endpoint = Names.endpoint(twin, lane);
    if (survey.unreachable().containsKey(endpoint)) {
      return Optional.of(silence(endpoint));
    }
    return running.lacks(site, lane, strategy)
        ? Optional.of(strategy.name() + " is not ready on " + twin)
        : Optional.empty();
  }

  private boolean holdsOnlyCopy(int lane) {
    LaneStatus own = survey.lanes().get(Names.endpoint(node, lane));
    return own != null && own.member().holdsOnlyCopy();
  }

  /**
   * A site must hold all that it needs to start the node's strategies, suspended ones too, and all
   * of a log node's audit trail.
   */
  private void checkCopies(Site site, int lane, List<String> obstacles) {
    int worker = Names.workerOf(node);
    String endpoint = topology.logNodes().endpoint(site, lane);
    LaneStatus view = survey.lanes().get(endpoint);
    if (view != null) {
      if (worker == 0 && !view.retention().lackingTrail().isEmpty()) {
        obstacles.add(endpoint + " " + Copies.lackingTrail(view.retention()));
      }
      view.strategies().stream()
          .filter(strategy -> worker == 0 || strategy.worker() == worker)
          .map(strategy -> Copies.lacking(topology, survey, site, lane, strategy))
          .filter(lack -> !lack.isEmpty())
          .forEach(obstacles::add);
    }
  }

  /** A worker that is down does not keep its log node in maintenance. */
  private void checkWorker(String endpoint, long needed, List<String> obstacles) {
    WorkerStatus worker = survey.workers().get(endpoint);
    if (worker != null && (worker.loading() > 0 || worker.position() < needed)) {
      obstacles.add(
          endpoint + " is catching up, at position " + worker.position() + " of " + needed);
    }
  }

  /**
   * Returns the members of a lane that must be checked before the node stops, itself included. A
   * worker has none.
   */
  private List<String> members(int lane) {
    return Names.workerOf(node) > 0
        ? List.of()
        : List.of(
            topology.logNodes().name(Site.NORTH, lane),
            topology.logNodes().name(Site.SOUTH, lane),
            Names.WITNESS);
  }

  private static boolean stopsTakeover(Trouble trouble) {
    return switch (trouble.kind()) {
      case QUOTA_HALF_USED,
          TIE_BROKEN,
          UNVOUCHED,
          ARCHIVE_DAMAGED,
          ARCHIVE_FILLING,
          ARCHIVE_FULL,
          ARCHIVE_WAS_FULL ->
          false;
      case OUT_OF_TOUCH,
          DISK_STALLED,
          LOG_DAMAGED,
          LOG_UNREAD,
          QUOTA_REACHED,
          IN_MAINTENANCE,
          DISK_FULL ->
          true;
    };
  }

  /** Returns its status, if it answered. */
  private Optional<MemberStatus> checkMember(
      String member, int lane, Predicate<Trouble> matters, List<String> obstacles) {
    String endpoint = Names.endpoint(member, lane);
    MemberStatus status;
    if (member.equals(Names.WITNESS)) {
      if (survey.atWitness(lane).isEmpty()) {
        obstacles.add(
            survey.witness() == null
                ? silence(member)
                : "the witness must be restarted to join lane " + lane);
        return Optional.empty();
      }
      status = survey.atWitness(lane).orElseThrow();
    } else if (survey.gateways().containsKey(endpoint)) {
      status = survey.gateways().get(endpoint).member();
    } else {
      LaneStatus view = survey.lanes().get(endpoint);
      if (view == null) {
        obstacles.add(silence(endpoint));
        return Optional.empty();
      } else if (!view.hasInputs()) {
        obstacles.add(endpoint + " does not hear the exchange");
      }
      status = view.member();
    }
    if (status.role().equals("recovering")) {
      obstacles.add(endpoint + " is recovering: " + status.waiting());
    }
    status.troubles().stream()
        .filter(matters.and(trouble -> trouble.kind() != Trouble.Kind.ARCHIVE_WAS_FULL))
        .forEach(trouble -> obstacles.add(endpoint + ": " + trouble.text()));
    return Optional.of(status);
  }

  private void checkLeader(Site site, int lane, List<String> obstacles) {
    String endpoint = topology.logNodes().endpoint(site, lane);
    if (survey.leader(lane).filter(leader -> leader.getKey().equals(endpoint)).isEmpty()) {
      obstacles.add(endpoint + " does not lead yet");
    }
  }

  private static void checkTwins(StrategyStatus strategy, List<String> obstacles) {
    if (!strategy.trading()) {
      obstacles.add(strategy.name() + " does not trade yet");
    }
    if (!strategy.standbyReady()) {
      obstacles.add(strategy.name() + " has no ready standby");
    }
  }

  private static void checkEmitter(StrategyStatus strategy, Site site, List<String> obstacles) {
    if (!emits(strategy, site) || !strategy.trading()) {
      obstacles.add(strategy.name() + " does not trade from " + site.label() + " yet");
    }
  }

  private static boolean emits(StrategyStatus strategy, Site site) {
    return strategy.emitter().equals(site.label());
  }

  private @Nullable LaneStatus view(int lane, List<String> obstacles) {
    if (!survey.hasLeader(lane)) {
      obstacles.add("lane " + lane + " has no leader");
    }
    return survey.lane(lane).orElse(null);
  }

  /** Returns the strategies that depend on the node. A suspended one has no trading to lose. */
  private List<StrategyStatus> strategies(LaneStatus view) {
    int worker = Names.workerOf(node);
    return view.strategies().stream()
        .filter(s -> s.suspended().isEmpty() && (worker == 0 || s.worker() == worker))
        .toList();
  }

  private String silence(String endpoint) {
    return endpoint + " is unreachable: " + survey.unreachable().get(endpoint);
  }
}
