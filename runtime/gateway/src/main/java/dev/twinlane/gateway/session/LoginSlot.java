package dev.twinlane.gateway.session;

import dev.twinlane.gateway.FixSettings;
import dev.twinlane.gateway.log.Proposer;
import dev.twinlane.gateway.state.GatewayState;
import dev.twinlane.gateway.state.Input;
import dev.twinlane.gateway.state.Tenure;
import dev.twinlane.gateway.state.login.Holding;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Site;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Dials one login while the log shows it free. Both sites do, and the log gives it to the first
 * that claims it. A login's home has a head start, and a site that has just failed gives way. A
 * site in maintenance takes only what the other does not.
 *
 * <p>If the other site is about to give the login up, it dials ahead, so that no order waits for
 * the socket and its handshake. It does the same to seize a login from a site that is down. So a
 * site that cannot reach the venue seizes nothing.
 */
final class LoginSlot {
  private static final long HEAD_START_NS = 200_000_000L;
  private static final long RETRY_NS = 400_000_000L;

  /**
   * A venue ends a session a moment after its socket, and drops a Logon that comes in between. So a
   * successor leaves it this long, and doubles that after each failure up to the usual gap.
   */
  private static final long SETTLE_NS = 5_000_000L;

  /** Venues lock a login that is refused too often. */
  private static final long LONGEST_RETRY_NS = 30 * Connection.SECOND_NS;

  private static final int MOST_TIMEOUTS = 5;
  private static final int MOST_TOLD = 256;
  private static final long FAILURE_REMEMBERED_NS = 10 * Connection.SECOND_NS;

  /** A site that is slow or in maintenance waits until a login has not been open for this long. */
  private static final long LAST_RESORT_NS = 3 * Connection.SECOND_NS;

  final Function<GatewayState, Holding> holdingIn;
  final LogonBudget budget;
  @Nullable Connection connection;

  /** Why this site's last attempt failed, until the login is open at either site. */
  String problem = "";

  private final Dialling dialling;
  private final Site site;
  private final Site home;
  private final Function<Holding, Connection> dial;

  /** The socket that an operator has had fall silent. While it is open, this site keeps off. */
  private @Nullable Connection silenced;

  private long takenNs;
  private long servedNs;
  private boolean otherHeldLast;
  private boolean restarted;
  private boolean yielded;
  private long retryAtNs;

  /** Until when a login that this site gave up is left to the other. */
  private long offeredUntilNs;

  private long dialAheadAtNs;
  private long retryNs = RETRY_NS;
  private int refusals;

  /** How often the venue has been too slow since the login was last open. */
  private int timeouts;

  /** The problems that alarms have named since then. Each address may have its own. */
  private final Set<String> told = new HashSet<>();

  /** What a site's slots at one venue share. */
  static final class Dialling {
    private final Environment environment;
    private final Proposer proposer;
    private final FixSettings venue;
    private final Site site;
    List<Site> inMaintenance = List.of();
    long unreachableUntilNs;

    /** Whether neither this site nor the witness has heard the other for a failure timeout. */
    boolean otherIsDown;

    /**
     * Whether this site holds its share of the order logins. A restart then moves a further one.
     */
    boolean hasItsShare;

    Dialling(SiteContext context, Site site) {
      venue = context.venue();
      environment = context.environment();
      proposer = context.proposer();
      this.site = site;
    }
  }

  LoginSlot(
      Dialling dialling,
      Site home,
      Function<GatewayState, Holding> holdingIn,
      Function<Holding, Connection> dial) {
    this.dialling = dialling;
    this.site = dialling.site;
    this.home = home;
    this.holdingIn = holdingIn;
    this.dial = dial;
    budget = new LogonBudget(dialling.venue);
  }

  /** With {@code seizes}, it takes the login even from the other site. */
  void poll(GatewayState state, boolean wanted, boolean seizes, long nowNs) {
    Holding holding = holdingIn.apply(state);
    boolean seizing = seizes && holding.isAt(site.other());
    boolean free = wanted && holding.isFree();
    takenNs = free && takenNs > 0 ? takenNs : nowNs;
    servedNs = wanted && !holding.isOpen() && servedNs > 0 ? servedNs : nowNs;
    otherHeldLast = wanted && (holding.isAt(site.other()) || (otherHeldLast && holding.isFree()));
    if (holding.isOpen()) {
      yielded &= holding.isAt(site);
      problem = "";
      told.clear();
      refusals = 0;
      timeouts = 0;
      retryNs = RETRY_NS;
    }
    boolean wasRestarted = restarted;
    restarted = holding.isFree() && holding.problem().equals(Holding.RESTARTED);
    retryNs =
        isOnOffer(holding) || (restarted && !wasRestarted && otherHeldLast) ? SETTLE_NS : retryNs;
    budget.watch(holding, nowNs);
    if (silenced != null) {
      hangUpIfOver(silenced, holding, wanted);
    } else if (connection != null) {
      if (!wanted) {
        connection.leave();
      } else if (!budget.allowsLogon(nowNs) && !connection.isClaiming()) {
        connection.end(Connection.Cause.RELEASED, "");
      } else if (connection.isHeldBack()) {
        proceedIfDue(connection, holding, seizing, nowNs);
      }
      tend(connection, holding, nowNs);
    } else if (!budget.allowsLogon(nowNs)) {
      takenNs = nowNs; // The head starts count from the time when a Logon is allowed.
    } else if (free && nowNs >= retryAtNs && isItsTurn(state, nowNs)) {
      connection = dial.apply(holding);
      yielded = false;
    } else if (wanted && nowNs >= dialAheadAtNs && (seizing || isOnOffer(holding))) {
      connection = dial.apply(holding);
      connection.holdBack();
    }
  }

  private void hangUpIfOver(Connection silent, Holding holding, boolean wanted) {
    if (silent.isClosed() || holding.isOpen() || !wanted) {
      silent.hangUp();
      silenced = null;
    }
  }

  /** Logs out for the other site's sake, unless no Logon could follow. Returns whether it has. */
  boolean offer(long nowNs) {
    if (connection == null || !budget.allowsLogon(nowNs)) {
      return false;
    }
    connection.leave();
    return true;
  }

  /** Closes its sockets without a word. */
  void close() {
    if (connection != null) {
      connection.end(Connection.Cause.RELEASED, "");
    }
    if (silenced != null) {
      silenced.hangUp();
      silenced = null;
    }
  }

  private void proceedIfDue(Connection ahead, Holding holding, boolean seizing, long nowNs) {
    if (seizing && ahead.dialled() && !ahead.ended()) {
      dialling.proposer.propose(new Input.Seize(holding.connection()));
      ahead.proceed();
    } else if (holding.isFree() && nowNs - takenNs >= SETTLE_NS) {
      ahead.proceed();
    } else if (holding.isOpen() && !seizing && !isOnOffer(holding)) {
      ahead.end(Connection.Cause.RELEASED, "");
    }
  }

  /** The venue frees the login only once the close has come the slow way, so it keeps off. */
  void giveWay(String why) {
    if (connection != null) {
      connection.end(Connection.Cause.BROKEN, why);
      yielded = true;
    }
  }

  private boolean isOnOffer(Holding holding) {
    return holding.isAt(site.other())
        && !dialling.inMaintenance.contains(site)
        && (holding.stage() == Holding.Stage.LEAVING
            || (holding.isOpen() && dialling.inMaintenance.contains(site.other())));
  }

  private boolean isItsTurn(GatewayState state, long nowNs) {
    if (nowNs < offeredUntilNs && !dialling.otherIsDown) {
      return false;
    }
    // At a cluster's start, the other site may be a moment behind.
    Tenure other = state.tenure(site.other());
    if (dialling.inMaintenance.contains(site.other())
        || ((!other.present() || dialling.otherIsDown) && other.generation() > 0)) {
      return true;
    } else if (yielded) {
      return nowNs - takenNs >= LAST_RESORT_NS;
    } else if (dialling.inMaintenance.contains(site)) {
      return nowNs - servedNs >= LAST_RESORT_NS;
    }
    // A site that has just lost the login needs no head start.
    return (site == home && !(restarted && dialling.hasItsShare))
        || otherHeldLast
        || isHurrying()
        || nowNs - takenNs >= HEAD_START_NS;
  }

  /** Returns whether it makes its first few attempts at a login that the other site gave up. */
  private boolean isHurrying() {
    return retryNs < RETRY_NS;
  }

  private void tend(Connection present, Holding holding, long nowNs) {
    if (present.claimed() && holding.connection() != present.id) {
      present.end(Connection.Cause.RELEASED, "");
    }
    if (!present.ended()) {
      // A way that has just failed looks the same, so the limit grows only after two.
      present.stepLimitNs = Connection.STEP_LIMIT_NS << Math.max(0, timeouts - 1);
      present.poll(nowNs);
    }
    Connection.Ending ending = present.ending();
    if (ending == null) {
      dialling.unreachableUntilNs = present.loggedOn() ? 0 : dialling.unreachableUntilNs;
      return;
    }
    connection = null;
    timeouts = Math.min(MOST_TIMEOUTS, timeouts + (present.timedOut ? 1 : 0));
    if (present.isHeldBack()) {
      // A venue need not take a second socket, so this says nothing of the way to it.
      dialAheadAtNs = ending.cause() == Connection.Cause.RELEASED ? 0 : nowNs + LAST_RESORT_NS;
      if (!present.dialled() && ending.cause() == Connection.Cause.UNREACHABLE) {
        present.route.onNoSession();
      }
    } else if (ending.cause() == Connection.Cause.SILENCED) {
      silenced = present;
    } else if (ending.cause() == Connection.Cause.LEFT) {
      offeredUntilNs = nowNs + 2 * RETRY_NS;
      present.route.startOver();
    } else if (ending.cause() != Connection.Cause.RELEASED
        && ending.cause() != Connection.Cause.NEEDS_OPERATOR) {
      if (!present.wasServed(nowNs)) {
        present.route.onNoSession();
      }
      onFailed(present.login, ending, nowNs);
    }
  }

  private void onFailed(String login, Connection.Ending ending, long nowNs) {
    boolean refused = ending.cause() == Connection.Cause.REFUSED;
    if (isHurrying() && !(refused && refusals > 0)) {
      // A refusal gets only one quick retry, so that comes later.
      retryNs *= refused ? 4 : 1;
      refusals += refused ? 1 : 0;
      retryAtNs = nowNs + retryNs;
      retryNs *= 2;
      return;
    }
    retryNs = RETRY_NS;
    refusals = Math.min(refusals + (refused ? 1 : 0), Byte.SIZE);
    retryAtNs = nowNs + Math.min(RETRY_NS << (refused ? refusals : 0), LONGEST_RETRY_NS);
    if (ending.cause() == Connection.Cause.UNREACHABLE) {
      dialling.unreachableUntilNs = nowNs + FAILURE_REMEMBERED_NS;
    }
    problem = ending.problem();
    if (told.size() > MOST_TOLD) {
      told.clear();
    }
    if (told.add(problem)) {
      dialling.environment.alarm("the login " + login + " is not connected: " + problem);
    }
  }
}
