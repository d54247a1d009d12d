package dev.twinlane.gateway.session;

import dev.twinlane.gateway.data.FixMarketData;
import dev.twinlane.gateway.log.Proposer;
import dev.twinlane.gateway.state.EarlyWrites;
import dev.twinlane.gateway.state.GatewayState;
import dev.twinlane.gateway.state.Holding;
import dev.twinlane.gateway.state.Login;
import dev.twinlane.gateway.state.Outgoing;
import dev.twinlane.gateway.state.Tenure;
import dev.twinlane.io.Site;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Dials each of a venue's logins that the log shows free. Both sites do, and the log gives it to
 * the first that claims it. A login's home has a head start, and a site that has just failed gives
 * way. A site in maintenance gives its logins up, and takes only those that the other site does
 * not.
 */
public final class LoginHolder {
  /**
   * Maintenance moves the emitters, the gateway's log and then each login this far apart, so that
   * no order waits for more than one of these moves.
   */
  public static final long MOVE_GAP_NS = 200_000_000L;

  private static final long HEAD_START_NS = 200_000_000L;
  private static final long RETRY_NS = 400_000_000L;

  /** Venues lock a login that is refused too often. */
  private static final long LONGEST_RETRY_NS = 30 * Connection.SECOND_NS;

  private static final long FAILURE_REMEMBERED_NS = 10 * Connection.SECOND_NS;

  /** How long the other site must have been back before it is offered a login. */
  private static final long FIRST_OFFER_NS = 5 * Connection.SECOND_NS;

  private static final long LONGEST_OFFER_GAP_NS = 600 * Connection.SECOND_NS;

  /**
   * The head start against a site that is slow or in maintenance, which covers a few refused
   * Logons.
   */
  private static final long LAST_RESORT_NS = 3 * Connection.SECOND_NS;

  private final SiteContext context;
  private final Site site;
  private final Map<String, Slot> orderSlots = new LinkedHashMap<>();
  private final Slot dataSlot;
  private final List<Slot> slots = new ArrayList<>();
  private final Lateness lateness = new Lateness();
  private long unreachableUntilNs;
  private List<Site> inMaintenance = List.of();
  private int nextToLeave;
  private long offerAtNs;
  private long offerGapNs = FIRST_OFFER_NS;

  /**
   * The follower learns of a commit first, so the first order login is at home there. The data is
   * at home where it is logged.
   */
  public LoginHolder(SiteContext context, Site site, Site usualLeader) {
    this.context = context;
    this.site = site;
    Site home = usualLeader;
    for (String login : new TreeSet<>(context.venue().logins())) {
      home = home.other();
      orderSlots.put(
          login,
          new Slot(
              home, state -> state.holding(login), last -> new OrderConnection(context, login)));
    }
    dataSlot =
        new Slot(
            usualLeader, state -> state.feed().holding(context.venue().number()), this::dialData);
    slots.addAll(orderSlots.values());
    slots.add(dataSlot);
  }

  /** The data logins take turns, since the venue may still count the last one as connected. */
  private Connection dialData(Holding last) {
    List<String> logins = context.venue().dataLogins();
    String login = logins.get((logins.indexOf(last.login()) + 1) % logins.size());
    return new DataConnection(
        context,
        login,
        new FixMarketData(context.venue().tickers(), context.environment()::alarm),
        lateness);
  }

  public void onNumbered(long connection, Outgoing message) {
    for (Slot slot : slots) {
      if (slot.connection != null && slot.connection.id == connection) {
        slot.connection.onNumbered(message);
      }
    }
  }

  /** Returns whether it has written the request, and proposed it with that outcome. */
  boolean writeEarly(EarlyWrites.Plan plan, long epoch, Proposer.Outcome outcome) {
    for (Slot slot : slots) {
      if (slot.connection instanceof OrderConnection orders && orders.id == plan.connection()) {
        return orders.writeEarly(plan.request(), epoch, outcome);
      }
    }
    return false;
  }

  public void flush() {
    for (Slot slot : slots) {
      if (slot.connection != null) {
        slot.connection.flush();
      }
    }
  }

  /** Call it only during a tenure. It needs no deadline, since the pulses come often enough. */
  public void poll(GatewayState state, List<Site> nowInMaintenance, long nowNs) {
    if (!inMaintenance.equals(nowInMaintenance)) {
      inMaintenance = nowInMaintenance;
      offerGapNs = FIRST_OFFER_NS;
      offerAtNs = nowNs + (inMaintenance.contains(site) ? 2 * MOVE_GAP_NS : offerGapNs);
      nextToLeave = 0;
    }
    dataSlot.poll(
        state,
        context.schedule().trades(state.feed()) && !context.venue().dataLogins().isEmpty(),
        nowNs);
    for (Login login : state.logins()) {
      Slot slot = orderSlots.get(login.name());
      if (slot != null) {
        slot.poll(state, wants(login, state), nowNs);
        giveWayIfUnheard(slot, login, state);
      }
    }
    if (isAvailable(site.other(), state) && inMaintenance.contains(site)) {
      giveUp(state, nowNs);
    } else if (!inMaintenance.contains(site)) {
      spread(state, nowNs);
    }
  }

  /** Returns whether the calendar lets an order login be connected now. */
  public boolean wants(Login login, GatewayState state) {
    return context
        .schedule()
        .wantsLogin(context.schedule().trades(state.feed()) || login.hasOrders());
  }

  /** The venue serves the other site, so the fault is likely on this site's way to it. */
  private void giveWayIfUnheard(Slot slot, Login login, GatewayState state) {
    Holding data = state.feed().holding(context.venue().number());
    if (slot.connection != null
        && login.isUnheard(state.timeNs())
        && ((data.isOpen() && data.isAt(site.other()))
            || state.echoesAt(site.other(), login.venue()))) {
      slot.connection.end(Connection.Cause.BROKEN, "the venue does not answer in time");
      // The venue frees the login only once that has come the slow way, just ahead of a new Logon.
      slot.yielded = true;
    }
  }

  private boolean isAvailable(Site candidate, GatewayState state) {
    return state.tenure(candidate).present() && !inMaintenance.contains(candidate);
  }

  /**
   * Logs out of each in turn. What the other site cannot take comes back, and is offered less
   * often.
   */
  private void giveUp(GatewayState state, long nowNs) {
    if (nowNs < offerAtNs) {
      return;
    }
    for (int i = nextToLeave; i < slots.size(); i++) {
      Slot slot = slots.get(i);
      Holding holding = slot.holdingIn.apply(state);
      if (slot.connection != null && holding.isOpen() && holding.isAt(site)) {
        slot.connection.leave();
        nextToLeave = i + 1;
        offerAtNs = nowNs + MOVE_GAP_NS;
        return;
      }
    }
    if (nextToLeave > 0) {
      nextToLeave = 0;
      offerLater(nowNs);
    }
  }

  private void offerLater(long nowNs) {
    offerGapNs = Math.min(2 * offerGapNs, LONGEST_OFFER_GAP_NS);
    offerAtNs = nowNs + offerGapNs;
  }

  /**
   * A site that holds every login gives up one that has no orders, so that its loss leaves one
   * open. If the other site cannot take it, it comes back, and is offered less and less often.
   */
  private void spread(GatewayState state, long nowNs) {
    int held = 0;
    Slot spare = null;
    for (Login login : state.logins()) {
      Slot slot = orderSlots.get(login.name());
      if (slot != null && login.holding().isOpen()) {
        boolean here = login.holding().isAt(site);
        offerGapNs = here ? offerGapNs : FIRST_OFFER_NS;
        held += here ? 1 : 0;
        spare = login.hasOrders() ? spare : slot;
      }
    }
    if (held < Math.max(2, orderSlots.size()) || !isAvailable(site.other(), state)) {
      offerAtNs = nowNs + offerGapNs;
    } else if (nowNs >= offerAtNs && spare != null && spare.connection != null) {
      spare.connection.leave();
      offerLater(nowNs);
    }
  }

  public void closeAll() {
    for (Slot slot : slots) {
      if (slot.connection != null) {
        slot.connection.end(Connection.Cause.RELEASED, "");
      }
    }
  }

  public boolean reachesVenue() {
    return context.environment().nowNs() >= unreachableUntilNs;
  }

  /** Returns why this site's last attempt at an order login failed, or empty. */
  public String problem(String login) {
    Slot slot = orderSlots.get(login);
    return slot == null ? "" : slot.problem;
  }

  /** Like {@link #problem}, for the data. */
  public String dataProblem() {
    return dataSlot.problem;
  }

  private final class Slot {
    private final Site home;
    private final Function<GatewayState, Holding> holdingIn;
    private final Function<Holding, Connection> dial;
    private @Nullable Connection connection;
    private long takenNs;
    private boolean otherHeldLast;
    private boolean yielded;
    private long retryAtNs;
    private long refusedRetryNs = RETRY_NS;
    private String problem = "";

    Slot(Site home, Function<GatewayState, Holding> holdingIn, Function<Holding, Connection> dial) {
      this.home = home;
      this.holdingIn = holdingIn;
      this.dial = dial;
    }

    void poll(GatewayState state, boolean wanted, long nowNs) {
      Holding holding = holdingIn.apply(state);
      boolean free = wanted && holding.isFree();
      takenNs = free && takenNs > 0 ? takenNs : nowNs;
      otherHeldLast = wanted && (holding.isAt(site.other()) || (otherHeldLast && holding.isFree()));
      if (holding.isOpen()) {
        yielded &= holding.isAt(site);
        problem = "";
        refusedRetryNs = RETRY_NS;
      }
      if (connection != null) {
        if (!wanted) {
          connection.leave();
        }
        tend(connection, holding, nowNs);
      } else if (free && nowNs >= retryAtNs && nowNs - takenNs >= othersHeadStartNs(state)) {
        connection = dial.apply(holding);
        yielded = false;
      }
    }

    private long othersHeadStartNs(GatewayState state) {
      // At a cluster's start, the other site may be a moment behind.
      Tenure other = state.tenure(site.other());
      if (inMaintenance.contains(site.other()) || (!other.present() && other.generation() > 0)) {
        return 0;
      } else if (inMaintenance.contains(site) || yielded) {
        return LAST_RESORT_NS;
      }
      // A site that has just lost the login needs no head start.
      return site == home || otherHeldLast ? 0 : HEAD_START_NS;
    }

    private void tend(Connection present, Holding holding, long nowNs) {
      if (present.claimed() && holding.connection() != present.id) {
        present.end(Connection.Cause.RELEASED, "");
      }
      if (!present.ended()) {
        present.poll(nowNs);
      }
      Connection.Ending ending = present.ending();
      if (ending == null) {
        unreachableUntilNs = present.loggedOn() ? 0 : unreachableUntilNs;
        return;
      }
      connection = null;
      switch (ending.cause()) {
        case RELEASED, NEEDS_OPERATOR -> {
          return;
        }
        case LEFT -> {
          retryAtNs = nowNs + 2 * RETRY_NS;
          return;
        }
        case REFUSED -> refusedRetryNs = Math.min(2 * refusedRetryNs, LONGEST_RETRY_NS);
        case UNREACHABLE -> unreachableUntilNs = nowNs + FAILURE_REMEMBERED_NS;
        case BROKEN -> {}
      }
      retryAtNs = nowNs + (ending.cause() == Connection.Cause.REFUSED ? refusedRetryNs : RETRY_NS);
      if (!ending.problem().equals(problem)) {
        problem = ending.problem();
        context.environment().alarm("the login " + present.login + " is not connected: " + problem);
      }
    }
  }
}
