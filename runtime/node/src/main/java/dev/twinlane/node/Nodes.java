package dev.twinlane.node;

import dev.twinlane.feed.FeedHandler;
import dev.twinlane.feed.FeedSettings;
import dev.twinlane.gateway.FixSettings;
import dev.twinlane.gateway.Gateway;
import dev.twinlane.gateway.Passwords;
import dev.twinlane.gateway.TradingCalendar;
import dev.twinlane.io.Agent;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Environment;
import dev.twinlane.io.LogNodes;
import dev.twinlane.io.Site;
import dev.twinlane.log.LogConfig;
import dev.twinlane.log.Witness;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.admin.AdminService;
import dev.twinlane.node.admin.StatusMessage;
import dev.twinlane.node.lane.LogLane;
import dev.twinlane.node.lane.feed.FeedTap;
import dev.twinlane.node.lane.feed.LaneFeed;
import dev.twinlane.node.lane.feed.LaneShare;
import dev.twinlane.node.lane.feed.RecentFeed;
import dev.twinlane.node.lane.feed.WitnessFeed;
import dev.twinlane.node.lane.grant.TradingSide;
import dev.twinlane.node.lane.sequence.Inputs;
import dev.twinlane.node.link.HaltCourier;
import dev.twinlane.node.link.SideRelay;
import dev.twinlane.node.venue.EitherHandler;
import dev.twinlane.node.venue.LinkedSource;
import dev.twinlane.node.venue.LinkedVenue;
import dev.twinlane.node.venue.Venue;
import dev.twinlane.node.worker.WorkerLane;
import dev.twinlane.node.worker.WorkerLoad;
import dev.twinlane.wire.Input;
import dev.twinlane.wire.Settings;
import dev.twinlane.wire.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Makes the agents of a cluster. Each listens at its endpoint and answers {@link AdminMessage}s.
 */
public final class Nodes {
  private Nodes() {}

  /**
   * Makes one lane of a log node, at {@code <site>.log/<lane>}, which judges its guests alone.
   *
   * @param recent the same for all lanes of the node
   */
  public static Agent logLane(
      Environment environment,
      Topology topology,
      Site site,
      int lane,
      RecentFeed recent,
      LaneHooks hooks) {
    return logLane(environment, topology, site, lane, recent, new TradingSide(), List.of(), hooks);
  }

  /**
   * Likewise, with the calendars of the venues, in their order.
   *
   * @param side the same for all lanes of the node
   */
  public static Agent logLane(
      Environment environment,
      Topology topology,
      Site site,
      int lane,
      RecentFeed recent,
      TradingSide side,
      List<TradingCalendar> calendars,
      LaneHooks hooks) {
    Settings settings = topology.settings();
    String ticks = topology.feedEndpoint(site);
    LaneShare share =
        new LaneShare(recent, lane, environment.waker(), settings.failureTimeoutNs() / 2);
    boolean taps = !tapsRunApart(topology) && lane == tapLane(topology, site, lane);
    FeedTap tap = taps ? new FeedTap(environment, ticks, settings, recent, lane) : null;
    Inputs inputs =
        new Inputs(
                input ->
                    input == Input.FEED
                        ? new LaneFeed(environment, ticks, settings, share, tap)
                        : new LinkedSource(
                            environment, topology.venueEndpoint(site), input.service(), settings),
                share)
            .withHours(timeNs -> TradingCalendar.hoursAt(calendars, timeNs));
    for (int feed = 1; feed <= topology.feeds().size(); feed++) {
      inputs.add(
          topology.feed(feed),
          new LaneFeed(
              new EitherHandler(environment, topology, site, feed),
              settings,
              share.addNamed(topology.feed(feed).symbols(), settings),
              taps ? namedTap(environment, topology, site, recent, feed, lane) : null));
    }
    return new LogLane(environment, topology, logConfig(topology), site, lane, inputs, side, hooks);
  }

  /**
   * Returns whether each log node needs a {@link #feedTap} beside its lanes. That costs every tick
   * a wake-up. But a feed that needs several log nodes would take a third of a lane's thread.
   */
  public static boolean tapsRunApart(Topology topology) {
    return topology.logNodesPerSite() > 1;
  }

  public static String tapThread(String logNode) {
    return logNode + "-tap";
  }

  /** Makes the agent that reads the feed for a log node's lanes. It only dials. */
  public static Agent feedTap(
      Environment environment, Topology topology, Site site, RecentFeed recent) {
    FeedTap[] taps = new FeedTap[1 + topology.feeds().size()];
    taps[0] =
        new FeedTap(
            environment, topology.feedEndpoint(site), topology.settings(), recent, FeedTap.NO_LANE);
    for (int feed = 1; feed < taps.length; feed++) {
      taps[feed] = namedTap(environment, topology, site, recent, feed, FeedTap.NO_LANE);
    }
    return nowNs -> {
      long dueNs = Long.MAX_VALUE;
      for (FeedTap tap : taps) {
        dueNs = Math.min(dueNs, tap.poll(nowNs));
      }
      return dueNs;
    };
  }

  private static FeedTap namedTap(
      Environment environment,
      Topology topology,
      Site site,
      RecentFeed recent,
      int feed,
      int lane) {
    Settings settings = topology.settings();
    return new FeedTap(
        environment,
        new EitherHandler(environment, topology, site, feed),
        settings,
        recent.ofNamed(feed, settings),
        lane);
  }

  /**
   * Returns the lane that reads the feed for a lane's node. One that leads gets its ticks soonest
   * so.
   */
  private static int tapLane(Topology topology, Site site, int lane) {
    LogNodes nodes = topology.logNodes();
    List<Integer> lanes =
        IntStream.range(0, topology.lanes())
            .filter(other -> nodes.name(site, other).equals(nodes.name(site, lane)))
            .boxed()
            .toList();
    return lanes.stream()
        .filter(other -> topology.preferredLeaders().get(other) == site)
        .findFirst()
        .orElse(lanes.get(0));
  }

  /** Makes the lane of a worker that has no other. */
  public static Agent workerLane(
      Environment environment, Topology topology, WorkerLaneId id, WorkerHooks hooks) {
    return workerLane(environment, topology, id, new WorkerLoad(), hooks);
  }

  /**
   * Makes one lane of a worker, at {@code <site>.worker<n>/<lane>}.
   *
   * @param load the same for all lanes of the worker
   */
  public static Agent workerLane(
      Environment environment,
      Topology topology,
      WorkerLaneId id,
      WorkerLoad load,
      WorkerHooks hooks) {
    Venue venue =
        new LinkedVenue(environment, topology.venueEndpoint(id.site()), topology, id.lane());
    return new WorkerLane(environment, topology, id, load, hooks, venue);
  }

  /** Makes a site's member of the gateway, at {@link Topology#gatewayEndpoint}. */
  public static Agent gateway(
      Environment environment,
      Topology topology,
      Site site,
      List<FixSettings> venues,
      Passwords passwords) {
    return new Gateway(environment, topology, logConfig(topology), site, venues, passwords);
  }

  /** Makes a site's handler of an ITCH feed, at {@link Topology#feedEndpoint(Site, int)}. */
  public static Agent feedHandler(
      Environment environment,
      Topology topology,
      Site site,
      int feed,
      FeedSettings settings,
      Passwords passwords) {
    String password = passwords.of(settings.at(site).glimpse().login()).orElse("");
    return new FeedHandler(environment, topology, site, feed, settings, password);
  }

  /** Makes the witness, at {@code witness}. */
  public static Agent witness(Environment environment, Topology topology) {
    WitnessFeed feed = new WitnessFeed(environment, topology.settings());
    Witness witness = new Witness(environment, logConfig(topology), feed::from);
    HaltCourier.listen(environment);
    SideRelay.listen(environment);

    AdminService.listen(
        environment,
        (link, request) -> {
          if (request instanceof StatusMessage.GetStatus) {
            AdminMessage.CODEC.send(link, new StatusMessage.WitnessStatus(witness.status()));
          } else if (request instanceof AdminMessage.Vouch vouch) {
            AdminMessage.CODEC.send(
                link, new AdminMessage.Answer(witness.vouch(vouch.moved()), false));
          } else {
            throw new BadInputException("the witness takes no commands");
          }
        });
    return witness;
  }

  private static LogConfig logConfig(Topology topology) {
    Settings settings = topology.settings();
    List<Site> leaders = new ArrayList<>(topology.preferredLeaders());
    if (topology.hasGateway()) {
      leaders.add(Site.NORTH);
    }
    return new LogConfig(
        topology.clusterId(),
        leaders,
        topology.logNodes(),
        settings.failureTimeoutNs(),
        settings.segmentBytes(),
        settings.logMemoryBytes(),
        settings.witnessQuotaBytes(),
        settings.archiveRetentionMs(),
        settings.archiveLimitBytes(),
        topology.hasGateway() ? List.of(topology.gatewayLog()) : List.of());
  }
}
