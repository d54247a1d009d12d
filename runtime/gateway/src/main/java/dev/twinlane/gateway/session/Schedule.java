package dev.twinlane.gateway.session;

import dev.twinlane.gateway.FixSettings;
import dev.twinlane.gateway.GatewayClock;
import dev.twinlane.gateway.TradingCalendar;
import dev.twinlane.gateway.log.Proposer;
import dev.twinlane.gateway.state.Feed;
import dev.twinlane.gateway.state.GatewayState;
import dev.twinlane.gateway.state.Input;
import java.util.ArrayList;
import java.util.List;

/**
 * Follows a venue's calendar. The market is open while any venue's is in session. Both sites
 * propose each open and close, and the second has no effect. An operator's open lasts until the
 * calendar's next close, and a close until its next open.
 */
public final class Schedule {
  /**
   * No order login is connected this near to a reset, so that its numbers are plainly old or new.
   */
  private static final long RESET_MARGIN_NS = 10 * Connection.SECOND_NS;

  /** For this long before that, a login fetches what the venue has reported since its Logout. */
  private static final long LAST_CALL_NS = 20 * Connection.SECOND_NS;

  /** For this long before that, no order may come to rest, and the auction's orders must end. */
  private static final long CLEARING_NS = 5 * Connection.SECOND_NS;

  /** With less time than this between the two, a new connection would fetch nothing. */
  private static final long LOGON_NS = 3 * Connection.SECOND_NS;

  /** If the other site has not confirmed the time by then, only the venue can. */
  private static final long CONFIRMATION_NS = Connection.SECOND_NS;

  /** A venue is shut for this long at a time, since a restart may bring another calendar. */
  private static final long SHUT_NS = 10 * Connection.SECOND_NS;

  private static final long LONGEST_LOOK_GAP_NS = 86_400 * Connection.SECOND_NS;
  private static final long WIND_UP_NS = 10 * Connection.SECOND_NS;
  private static final long REPEAT_NS = 200_000_000L;

  private final int venue;
  private final TradingCalendar calendar;
  private final GatewayClock clock;
  private final Proposer proposer;

  /** Those of all venues that have a calendar. */
  private final List<Schedule> all;

  private TradingCalendar.Phase phase;
  private long lookAgainNs;
  private long proposeAtNs;
  private long askVenueAtNs = Long.MAX_VALUE;
  private boolean asksVenue;
  private long earlyResetNs;
  private int closedDay;
  private long closeAloneAtNs;
  private long closedAloneNs;
  private long awaitOpenAtNs;

  /** Returns one for each venue. */
  public static List<Schedule> of(List<FixSettings> venues, GatewayClock clock, Proposer proposer) {
    List<Schedule> all = new ArrayList<>();
    List<Schedule> each =
        venues.stream().map(venue -> new Schedule(venue, all, clock, proposer)).toList();
    each.stream().filter(one -> one.calendar.exists()).forEach(all::add);
    return each;
  }

  private Schedule(
      FixSettings settings, List<Schedule> all, GatewayClock clock, Proposer proposer) {
    this.all = all;
    venue = settings.number();
    calendar = settings.session().calendar();
    this.clock = clock;
    this.proposer = proposer;
    phase = calendar.phaseAt(0);
  }

  public TradingCalendar.Phase phase() {
    long timeNs = clock.timeNs();
    if (calendar.exists() && timeNs >= lookAgainNs) {
      phase = calendar.phaseAt(timeNs);
      lookAgainNs = Math.min(phase.endsNs(), timeNs + LONGEST_LOOK_GAP_NS);
    }
    return phase;
  }

  /** Call it only during a tenure. */
  public void poll(GatewayState state, long nowNs) {
    Feed feed = state.feed();
    closeAlone(state, nowNs);
    awaitOpen(state, nowNs);
    askVenueAtNs = Math.min(askVenueAtNs, nowNs + CONFIRMATION_NS);
    asksVenue = nowNs >= askVenueAtNs;
    if (all.indexOf(this) != 0 || !clock.isSet() || nowNs < proposeAtNs) {
      return;
    }
    long openedNs = Long.MIN_VALUE;
    long allClosedNs = Long.MIN_VALUE;
    long closedBeforeNs = Long.MAX_VALUE;
    for (Schedule one : all) {
      TradingCalendar.Phase now = one.phase();
      allClosedNs = Math.max(allClosedNs, now.close().lastNs());
      if (now.inSession()) {
        openedNs = Math.max(openedNs, now.open().lastNs());
        closedBeforeNs = Math.min(closedBeforeNs, now.close().lastNs());
      }
    }
    boolean inSession = openedNs != Long.MIN_VALUE;
    boolean dayIsOver =
        feed.today() == 0
            || feed.day(feed.today()).openNs() < (inSession ? closedBeforeNs : allClosedNs);
    // Sessions that overlap around the clock leave no night. The day then turns after an auction.
    long turnNs = allClosedNs + (inSession && openedNs < allClosedNs ? GatewayState.AUCTION_NS : 0);
    if (feed.isOpen() && dayIsOver && clock.timeNs() >= turnNs) {
      closedDay = feed.today();
      if (clock.timeNs() - turnNs > Connection.SECOND_NS) {
        all.stream().filter(one -> one.phase().inSession()).forEach(Schedule::endMissedSession);
      }
      propose(new Input.CloseDay(feed.today(), true, goingOn(state, allClosedNs)), nowNs);
    } else if (!feed.isOpen()
        && inSession
        && hasWoundUp(state)
        && (feed.today() == closedDay
            || feed.day(feed.today()).closeNs() < openedNs
            || (dayIsOver && feed.day(feed.today()).closeNs() >= turnNs))) {
      propose(new Input.OpenDay(feed.today() + 1), nowNs);
    }
  }

  /**
   * The gateway has slept through a close. What was decided before may not trade in this session.
   */
  private void endMissedSession() {
    proposer.propose(new Input.CloseVenue(venue, phase().close().lastNs(), true, 0, 0));
  }

  /** Returns the sessions that were under way at the last close, unless the day had a night. */
  private List<Input.CloseDay.Session> goingOn(GatewayState state, long closedNs) {
    long openedNs = state.feed().day(state.feed().today()).openNs();
    boolean hadNight =
        all.stream()
            .mapToLong(one -> one.phase().close().lastNs())
            .anyMatch(
                atNs ->
                    atNs > openedNs
                        && all.stream().noneMatch(one -> one.calendar.phaseAt(atNs).inSession()));
    return hadNight
        ? List.of()
        : all.stream()
            .filter(one -> one.phase().inSession() && one.phase().open().lastNs() < closedNs)
            .map(one -> new Input.CloseDay.Session(one.venue, one.phase().close().lastNs()))
            .toList();
  }

  /** A session may begin as the last one ends, whose cancels then get a while to be confirmed. */
  private boolean hasWoundUp(GatewayState state) {
    Feed feed = state.feed();
    return feed.today() == 0
        || state.timeNs() - feed.day(feed.today()).closeNs() > WIND_UP_NS
        || state.isIdle()
        || (all.stream().anyMatch(one -> feed.isOpenAt(one.venue))
            && state.uncancelled().isEmpty());
  }

  /** Returns whether the order logins are about to leave for the venue's reset. */
  private boolean isClearing() {
    return calendar.exists()
        && phase().reset().nextNs() - clock.timeNs() < RESET_MARGIN_NS + CLEARING_NS
        && clock.timeNs() - phase().close().lastNs() > CLEARING_NS;
  }

  /**
   * Ends this venue's orders at its own close, when another's session keeps the market open, and
   * before its reset.
   */
  private void closeAlone(GatewayState state, long nowNs) {
    if (!(state.feed().isOpenAt(venue) || (state.feed().today() > 0 && isClearing()))
        || trades(state.feed())
        || phase().inSession()
        || !clock.isSet()
        || nowNs < closeAloneAtNs) {
      return;
    }
    long closedNs = phase().close().lastNs();
    long timeNs = clock.timeNs();
    long resetNs = phase().reset().nextNs();
    long dawnNs = dawnNs();
    boolean night = timeNs < dawnNs;
    boolean shut =
        night && (timeNs >= logoutNs() || resetNs - timeNs < RESET_MARGIN_NS + LAST_CALL_NS);
    boolean auctionToo = timeNs - closedNs > GatewayState.AUCTION_NS || isClearing();
    // Orders that were decided before the close may still come, until the auction's minute is over.
    if (closedNs != closedAloneNs
        || (shut && state.feed().shutUntilNs(venue) < Math.min(dawnNs, timeNs + SHUT_NS / 2))
        || (night
            && state.logins().stream().anyMatch(one -> one.venue() == venue && one.hasOrders()))) {
      closeAloneAtNs = nowNs + Connection.SECOND_NS;
      proposer.propose(
          new Input.CloseVenue(
              venue,
              closedNs,
              auctionToo,
              night ? timeNs : 0,
              shut ? Math.min(dawnNs, timeNs + SHUT_NS) : 0),
          refusal -> closedAloneNs = auctionToo ? closedNs : closedAloneNs);
    }
  }

  /**
   * Returns from when orders may be meant for the next session's opening auction. An earlier order
   * would rest through the venue's reset, which can lose its reports.
   */
  private long dawnNs() {
    long openNs = phase().open().nextNs();
    long resetNs = phase().reset().nextNs();
    return Math.max(openNs - calendar.logins().beforeNs(), resetNs <= openNs ? resetNs : 0);
  }

  private void awaitOpen(GatewayState state, long nowNs) {
    if (!calendar.exists()
        || !clock.isSet()
        || nowNs < awaitOpenAtNs
        || phase().inSession()
        || clock.timeNs() < dawnNs()
        || state.version() < Input.AwaitOpen.SINCE) {
      return;
    }
    awaitOpenAtNs = nowNs + REPEAT_NS;
    var opening = new Input.AwaitOpen(venue, phase().close().lastNs(), phase().open().nextNs());
    if (!state.feed().awaits(opening)) {
      proposer.propose(opening);
    }
  }

  /**
   * The reading comes first, so that a leader whose clock is a little behind logs no earlier time.
   */
  private void propose(Input turn, long nowNs) {
    proposeAtNs = nowNs + REPEAT_NS;
    proposer.propose(new Input.Reading(clock.timeNs(), true));
    proposer.propose(turn);
  }

  /** Returns whether the market is open, and not just for another venue's session. */
  boolean trades(Feed feed) {
    return feed.isOpen()
        && (!calendar.exists()
            || phase().inSession()
            || all.stream().noneMatch(one -> one.phase().inSession()));
  }

  /**
   * Returns whether an order login should be connected. One that is in use always is, if it can.
   */
  boolean wantsLogin(boolean inUse) {
    if (!calendar.exists()) {
      return true;
    } else if (!clock.isSet()) {
      return asksVenue;
    }
    TradingCalendar.Phase now = phase();
    long timeNs = clock.timeNs();
    if (Math.min(timeNs - now.reset().lastNs(), now.reset().nextNs() - timeNs) < RESET_MARGIN_NS) {
      return false;
    }
    return inUse || isInLoginHours() || (isLastCall() && now.reset().nextNs() != earlyResetNs);
  }

  private boolean isInLoginHours() {
    return phase().inSession()
        || phase().open().nextNs() - clock.timeNs() <= calendar.logins().beforeNs()
        || clock.timeNs() < logoutNs();
  }

  private long logoutNs() {
    return phase().close().lastNs() + calendar.logins().afterNs();
  }

  private boolean isLastCall() {
    long lastChanceNs = phase().reset().nextNs() - RESET_MARGIN_NS;
    return phase().close().lastNs() > phase().reset().lastNs()
        && lastChanceNs - logoutNs() > LOGON_NS
        && lastChanceNs - clock.timeNs() < LAST_CALL_NS;
  }

  /**
   * Returns whether a Logon with a low number only shows that the venue has reset before the last
   * call. That call is then off.
   */
  boolean excusesNewNumbers() {
    boolean early = isLastCall() && !isInLoginHours();
    earlyResetNs = early ? phase().reset().nextNs() : earlyResetNs;
    return early;
  }
}
