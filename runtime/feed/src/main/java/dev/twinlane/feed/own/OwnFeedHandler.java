package dev.twinlane.feed.own;

import dev.twinlane.feed.FeedControl;
import dev.twinlane.feed.TickRecorder;
import dev.twinlane.io.Agent;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Topology;

/**
 * One site's handler of a feed that a firm's own adapter decodes. Both sites read the source,
 * unless that allows only one connection. They take {@link Turns} to serve the lanes of both sites.
 */
public final class OwnFeedHandler implements Agent {
  private static final long JITTER_NS = 50_000_000;

  /** Two sites that date their ticks on arrival differ by less. */
  private static final long CLOCKS_APART_NS = 100_000_000;

  /** A handler is unfit once it has lacked one of the other's trades for so long. */
  private static final long BEHIND_NS = 100_000_000;

  private final Environment environment;
  private final String name;
  private final boolean oneConnection;
  private final TickRecorder recorder;
  private final Hookup hookup;
  private final Turns turns;

  /** The time of a trade that the twin has read, and since when this handler has lacked it. */
  private long awaitedNs;

  private long awaitedSinceNs;

  public OwnFeedHandler(
      Environment environment, Topology topology, Site site, int feed, OwnFeedSettings settings) {
    this.environment = environment;
    name = topology.feed(feed).name();
    oneConnection = settings.oneConnection();
    var pace = new TickRecorder.Pace(JITTER_NS, Hookup.quietNs(settings), true);
    recorder = new TickRecorder(environment, topology, site, feed, pace);
    hookup = new Hookup(environment, name, settings, site, recorder);
    turns = new Turns(environment, topology, site, feed);
    environment
        .network()
        .listen(
            FeedControl.SERVICE,
            Names::mayOperate,
            (link, buffer, offset, length) -> FeedControl.CODEC.send(link, status()));
  }

  @Override
  public long poll(long nowNs) {
    long dueNs = turns.poll(fitness(nowNs), recorder.lastTradeNs(), nowNs);
    dueNs = Math.min(dueNs, hookup.poll(mayDial(nowNs), !oneConnection || turns.holds(), nowNs));
    TickRecorder.Role role =
        !turns.holds()
            ? TickRecorder.Role.STANDBY
            : hookup.isLive(nowNs) ? TickRecorder.Role.LIVE : TickRecorder.Role.DEAF;
    return Math.min(dueNs, recorder.poll(role, nowNs));
  }

  private boolean mayDial(long nowNs) {
    Turns.Standing twin = turns.twin();
    boolean twinIsConnected = twin != null && twin.holds() && twin.fitness() == Turns.Fitness.FIT;
    return oneConnection
        ? recorder.hearsTheVenue(nowNs) && (turns.holds() || !twinIsConnected)
        : recorder.hasBegun();
  }

  private Turns.Fitness fitness(long nowNs) {
    if (!recorder.hearsTheVenue(nowNs)) {
      return Turns.Fitness.CUT_OFF;
    }
    boolean fit = oneConnection ? hookup.isDialled() : hookup.isLive(nowNs) && !isBehind(nowNs);
    return fit ? Turns.Fitness.FIT : Turns.Fitness.NO_SOURCE;
  }

  /** A way that has just failed looks quiet until a heartbeat is due, but the twin has news. */
  private boolean isBehind(long nowNs) {
    Turns.Standing twin = turns.twin();
    if (twin == null || recorder.latestNs() >= awaitedNs) {
      awaitedNs = twin == null ? 0 : twin.lastTradeNs() - CLOCKS_APART_NS;
      awaitedSinceNs = nowNs;
    }
    return nowNs - awaitedSinceNs > BEHIND_NS;
  }

  public FeedControl.Status status() {
    boolean wanted = !oneConnection || turns.holds();
    return recorder.status(name, hookup.ticks(), hookup.status(wanted, environment.nowNs()));
  }
}
