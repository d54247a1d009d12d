package dev.twinlane.gateway.session;

import dev.twinlane.gateway.state.GatewayState;
import dev.twinlane.gateway.state.Input;
import dev.twinlane.gateway.state.login.Holding;
import dev.twinlane.gateway.state.login.Login;
import dev.twinlane.gateway.state.login.LoginChoice;
import dev.twinlane.io.Site;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * A site's {@link LoginSlot}s at one venue, and when it gives a login up: in maintenance, to spread
 * them over the sites, or because the other site would fare better.
 */
public final class LoginHolder {
  /**
   * Maintenance moves the emitters, the gateway's log and then each login this far apart, so that
   * no order waits for more than one of these moves.
   */
  public static final long MOVE_GAP_NS = 200_000_000L;

  /** A login that comes back in maintenance may have orders, so it stays for longer. */
  private static final long MAINTENANCE_GAP_NS = 5 * Connection.SECOND_NS;

  private static final long LONGEST_OFFER_GAP_NS = 600 * Connection.SECOND_NS;

  private final SiteContext context;
  private final Site site;
  private final Map<String, LoginSlot> orderSlots = new LinkedHashMap<>();
  private final LoginSlot dataSlot;
  private final DataLine dataLine;
  private final List<LoginSlot> slots = new ArrayList<>();
  private final Heartbeats heartbeats;
  private final List<DropCopy> dropCopies = new ArrayList<>();
  private final Handback orderHandback;
  private final Handback copyHandback;
  private final Lateness lateness = new Lateness();
  private final LoginSlot.Dialling dialling;
  private final List<Route> dataRoutes;

  /** The data login that was held last, and how many this site has dialled since. */
  private String lastForData = "";

  private int dataDials;
  private int nextToLeave;
  private long offerAtNs;
  private long offerGapNs = MAINTENANCE_GAP_NS;

  /**
   * The follower learns of a commit first, so the first order login is at home there. The data is
   * at home where it is logged.
   */
  public LoginHolder(SiteContext context, Site site, Site usualLeader, DataLine dataLine) {
    this.dataLine = dataLine;
    this.context = context;
    this.site = site;
    dialling = new LoginSlot.Dialling(context, site);
    heartbeats = new Heartbeats(context.venue());
    Site home = usualLeader;
    for (String login : new TreeSet<>(context.venue().loginsWithRetired())) {
      home = context.venue().logins().contains(login) ? home.other() : home;
      addSlot(login, home, context.proposer()::propose);
    }
    home = usualLeader;
    for (String login : context.venue().dropCopyLogins()) {
      home = home.other();
      DropCopy copy = new DropCopy(context, login);
      dropCopies.add(copy);
      addSlot(login, home, copy::hold);
    }
    orderHandback = new Handback(site, context.venue().loginsWithRetired(), orderSlots);
    copyHandback = new Handback(site, context.venue().dropCopyLogins(), orderSlots);
    dataRoutes =
        context.venue().dataLogins().stream()
            .map(name -> new Route(context, name, site, new Heartbeats(context.venue())))
            .toList();
    dataSlot =
        new LoginSlot(
            dialling,
            usualLeader,
            state -> state.feed().holding(context.venue().number()),
            this::dialData);
    slots.addAll(orderSlots.values());
    slots.add(dataSlot);
  }

  private void addSlot(String login, Site home, Consumer<Input> inTurn) {
    Route route = new Route(context, login, site, heartbeats);
    Replay replay = new Replay();
    orderSlots.put(
        login,
        new LoginSlot(
            dialling,
            home,
            state -> state.holding(login),
            last -> new OrderConnection(context, route, replay, last.problem(), inTurn)));
  }

  /** The data logins take turns, since the venue may still count the last one as connected. */
  private Connection dialData(Holding last) {
    dataDials = last.login().equals(lastForData) ? dataDials % dataRoutes.size() + 1 : 1;
    lastForData = last.login();
    int next = context.venue().dataLogins().indexOf(lastForData) + dataDials;
    Route route = dataRoutes.get(next % dataRoutes.size());
    return dataLine.isInUse()
        ? dataLine.dial(context, route)
        : new DataConnection(context, route, lateness, dataLine::isInUse);
  }

  /** Says whether neither this site nor the witness has heard the other for a failure timeout. */
  public void setOtherIsDown(boolean value) {
    dialling.otherIsDown = value;
  }

  /** Call it only during a tenure. It needs no deadline, since the pulses come often enough. */
  public void poll(GatewayState state, List<Site> nowInMaintenance, long nowNs) {
    if (!dialling.inMaintenance.equals(nowInMaintenance)) {
      dialling.inMaintenance = nowInMaintenance;
      offerGapNs = MAINTENANCE_GAP_NS;
      offerAtNs = nowNs + 2 * MOVE_GAP_NS;
      nextToLeave = 0;
    }
    heartbeats.watch(state.loginsAt(context.venue().number()));
    boolean available = isAvailable(site.other(), state);
    boolean inMaintenance = dialling.inMaintenance.contains(site);
    orderHandback.poll(state, available && !inMaintenance, nowNs);
    copyHandback.poll(state, available && !inMaintenance, nowNs);
    dialling.hasItsShare = orderHandback.hasItsShare();
    boolean maySeize = dialling.otherIsDown && state.version() >= Input.Seize.SINCE;
    boolean seizes = maySeize && context.venue().session().failover().evicts();
    dataSlot.poll(
        state,
        context.schedule().trades(state.feed()) && !context.venue().dataLogins().isEmpty(),
        seizes || (maySeize && canSpareTheData(state)),
        nowNs);
    for (Login login : state.logins()) {
      LoginSlot slot = orderSlots.get(login.name());
      if (slot != null) {
        slot.budget.watch(login, state.timeNs(), nowNs);
        slot.poll(state, wants(login, state), seizes, nowNs);
        giveWayIfUnheard(slot, login, state);
      }
    }
    for (DropCopy copy : dropCopies) {
      copy.poll(state, nowNs);
    }
    if (available && inMaintenance) {
      giveUp(state, nowNs);
    }
  }

  /** A second data login needs no help from the venue. A false alarm costs a gap in the ticks. */
  private boolean canSpareTheData(GatewayState state) {
    return dataRoutes.size() > 1 && state.silentNs(site.other()) > LoginChoice.LIVELY_NS;
  }

  /** Returns whether the calendar lets an order login be connected now. */
  public boolean wants(Login login, GatewayState state) {
    return login.isNeeded(state.feed())
        && context
            .schedule()
            .wantsLogin(context.schedule().trades(state.feed()) || login.hasOrders());
  }

  /** Returns whether the market is open for this venue. */
  public boolean trades(GatewayState state) {
    return context.schedule().trades(state.feed());
  }

  /** The venue serves the other site, so the fault is likely on this site's way to it. */
  private void giveWayIfUnheard(LoginSlot slot, Login login, GatewayState state) {
    Holding data = state.feed().holding(context.venue().number());
    if (login.holding().isAt(site)
        && login.hearing.isWorthGivingUp(state.timeNs())
        && ((data.isOpen() && data.isAt(site.other()))
            || state.choice().echoesAt(site.other(), login.venue()))) {
      slot.giveWay("the venue does not answer in time");
    }
  }

  private boolean isAvailable(Site candidate, GatewayState state) {
    return state.tenure(candidate).present() && !dialling.inMaintenance.contains(candidate);
  }

  /**
   * Logs out of each in turn, once its next Logon is allowed. What the other site cannot take comes
   * back, and is offered less often.
   */
  private void giveUp(GatewayState state, long nowNs) {
    if (nowNs < offerAtNs) {
      return;
    }
    for (int i = nextToLeave; i < slots.size(); i++) {
      LoginSlot slot = slots.get(i);
      Holding holding = slot.holdingIn.apply(state);
      if (holding.isOpen() && holding.isAt(site) && slot.offer(nowNs)) {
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

  public void closeAll() {
    slots.forEach(LoginSlot::close);
  }

  /** Returns the heartbeat of the order logins, as far as this site knows it. */
  public int heartbeatSeconds() {
    return heartbeats.atMostSeconds();
  }

  /** Returns how a drop copy at this site has lately differed from the books, or empty. */
  public String copyDifference() {
    return dropCopies.stream()
        .map(DropCopy::difference)
        .filter(text -> !text.isEmpty())
        .findFirst()
        .orElse("");
  }

  public boolean reachesVenue() {
    return context.environment().nowNs() >= dialling.unreachableUntilNs;
  }

  /** Returns why this site's last attempt at an order login failed, or empty. */
  public String problem(String login) {
    LoginSlot slot = orderSlots.get(login);
    return slot == null ? "" : slot.problem;
  }

  /** Like {@link #problem}, for the data. */
  public String dataProblem() {
    return dataSlot.problem;
  }
}
