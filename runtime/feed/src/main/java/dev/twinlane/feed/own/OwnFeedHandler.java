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
public final class OwnFeedHandler implements Agent, AutoCloseable {
  private static final long JITTER_NS = 50_000_000;

  /** A handler is unfit once it has lacked one of the other's ticks for so long. */
  private static final long BEHIND_NS = 100_000_000;

  /** With one connection, a source has so long to answer a site that has taken its turn. */
  private static final long FIRST_WORD_NS = 3_000_000_000L;

  /** The other site has so long to dial and take a turn that this one has given up. */
  private static final long GIVING_WAY_NS = 1_000_000_000;

  private final Environment environment;
  private final String name;
  private final boolean oneConnection;
  private final TickRecorder recorder;
  private final Hookup hookup;
  private final Turns turns;
  private final long quietNs;
  private final Arrears trades = new Arrears();
  private final Arrears quotes = new Arrears();

  /** With one connection, when its source must have spoken, and until when it has failed to. */
  private long wordDueNs;

  private long unansweredUntilNs;

  public OwnFeedHandler(
      Environment environment, Topology topology, Site site, int feed, OwnFeedSettings settings) {
    this.environment = environment;
    name = topology.feed(feed).name();
    oneConnection = settings.oneConnection();
    quietNs = Hookup.quietNs(settings);
    var pace = new TickRecorder.Pace(JITTER_NS, quietNs, true);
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
    long dueNs = turns.poll(fitness(nowNs), recorder, nowNs);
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
    boolean fit =
        oneConnection
            ? !isUnanswered(nowNs) && hookup.isDialled()
            : hookup.isLive(nowNs) && !isBehind(nowNs);
    return fit ? Turns.Fitness.FIT : Turns.Fitness.NO_SOURCE;
  }

  /** A way that has just failed looks quiet until a heartbeat is due, but the twin has news. */
  private boolean isBehind(long nowNs) {
    Turns.Standing twin = turns.twin();
    long ownNs = recorder.latestNs();
    long tradeNs = trades.look(ownNs, twin == null ? 0 : twin.lastTradeNs(), nowNs);
    long quoteNs = quotes.look(ownNs, twin == null ? 0 : twin.lastChangeNs(), nowNs);
    // A source that gathers quotes may send them to the two sites in turns.
    return tradeNs > BEHIND_NS || quoteNs > BEHIND_NS + quotes.usualNs();
  }

  /** A server that has hung still accepts connections. */
  private boolean isUnanswered(long nowNs) {
    if (hookup.isLive(nowNs)) {
      wordDueNs = nowNs + quietNs;
      unansweredUntilNs = 0;
    } else if (!turns.holds() || !recorder.isMarketOpen()) {
      wordDueNs = nowNs + Math.max(FIRST_WORD_NS, 2 * quietNs);
    } else if (nowNs > wordDueNs) {
      unansweredUntilNs = nowNs + GIVING_WAY_NS;
    }
    return nowNs < unansweredUntilNs;
  }

  /** Releases what the decoder has opened, once the handler has failed. */
  @Override
  public void close() {
    hookup.abandon();
  }

  public FeedControl.Status status() {
    boolean wanted = !oneConnection || turns.holds();
    return recorder.status(name, hookup.ticks(), hookup.status(wanted, environment.nowNs()));
  }
}
