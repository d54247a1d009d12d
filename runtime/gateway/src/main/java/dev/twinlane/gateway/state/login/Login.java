package dev.twinlane.gateway.state.login;

import dev.twinlane.gateway.former.EarlyWriteLicence;
import dev.twinlane.gateway.former.EarlyWrites;
import dev.twinlane.gateway.state.Effects;
import dev.twinlane.gateway.state.Feed;
import dev.twinlane.gateway.state.Input;
import dev.twinlane.gateway.state.order.DueOrders;
import dev.twinlane.gateway.state.report.Answers;
import dev.twinlane.io.Since;
import dev.twinlane.io.Site;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** One order login's numbers, and the takeover that each of its connections goes through. */
public final class Login {
  private static final long NONE = 0;

  /** No venue resets its numbers this often, and no request is repeated this late. */
  private static final long REPEAT_NS = 3_600_000_000_000L;

  /** Less than any failover takes, so that a lost site's strategies do not return to its login. */
  public static final long PULSE_GRACE_NS = 25_000_000L;

  /** So many cancels in bulk may be under way, ahead of other strategies' orders. */
  public static final int WINDOW = 512;

  /** The orders that the gateway cancels or trims as soon as this login is open and has room. */
  public final DueOrders ownRequestsDue = new DueOrders();

  public final OpenRequests requests;
  public final Hearing hearing;
  public final Standing standing;
  public final Detour detour;
  public final Throttle throttle;
  public final OwnShare ownShare;
  private final int venue;
  private final Effects effects;
  private final IntSupplier version;
  private Holding holding;

  /** Only a {@link FormerRelease} uses it. */
  public @Nullable EarlyWriteLicence licence;

  /** Whether the last site to join has it in its settings. */
  public boolean listed = true;

  /** How many of its orders are not finished. */
  public int liveOrders;

  /** Whether the venue has shown that it takes a replace's quantity as what is to rest. */
  public boolean countsAnew;

  /** When an answer first suggested that, or 0. A bust that it has overtaken looks the same. */
  private long countedAnewNs;

  /** Whether the venue has accepted an order at a price that reads as the one asked for. */
  public boolean readsPrices;

  /** When the last fill of one of its orders was booked, or 0. */
  public long filledNs;

  /** The heartbeat of its last session. */
  public Heartbeat heartbeat = Heartbeat.UNKNOWN;

  /** Whether its last session has ended with a Logout. */
  private boolean loggedOut;

  private long nextOutgoing = 1;
  private long nextIncoming = 1;

  /** Every number below this is known to be consumed or skipped. */
  private long consumedBelow = 1;

  /** Empty unless the venue forgets session messages. */
  private Optional<KeptNumbers> kept = Optional.empty();

  /** How much of that has become known since its present connection began. */
  private long consumedSinceConnect;

  /** The first number left unused since the login was last open. */
  private long hole = NONE;

  /** The last cut that was not above the hole. */
  private long cut = NONE;

  /** The number behind the last GapFill, which the echo shows to be consumed. */
  private long filledTo;

  private long openedNs;

  /** A reset of the venue's up to this time does not concern the present numbers. */
  private long numberedNs;

  private long restartedNs;

  /** Whether it has not been open since its numbers were reset. */
  private boolean unused;

  /** By when its holder's next pulse should be logged, or 0 before the first. */
  private long pulseDueNs;

  /** How far ahead that lay, which is about two of its commits. */
  private long pulseLeadNs;

  /** Its last connection that this member has applied. No summary has it, and no rule uses it. */
  private long lastConnection;

  /** By when that was claimed, or 0 if that is unknown. */
  private long claimedNs;

  /** What an operator last gave as its next outgoing number, or 0. */
  private long givenOutgoing;

  public record Saved(
      int venue,
      Holding holding,
      boolean listed,
      long nextOutgoing,
      long nextIncoming,
      long consumedBelow,
      long hole,
      long cut,
      long filledTo,
      long queriedBelow,
      long openedNs,
      long readUpToNs,
      Probe probe,
      long askedNs,
      long numberedNs,
      long restartedNs,
      long reportDelayNs,
      long reportedNs,
      boolean unused,
      Throttle.Saved throttle,
      Optional<EarlyWriteLicence> licence,
      @Since(2) long pulseDueNs,
      @Since(2) long pulseLeadNs,
      @Since(2) long givenOutgoing,
      @Since(2) boolean countsAnew,
      @Since(2) long countedAnewNs,
      @Since(2) long consumedSinceConnect,
      @Since(2) Optional<OwnShare.Saved> ownShare,
      @Since(2) boolean readsPrices,
      @Since(2) long filledNs,
      @Since(2) boolean loggedOut,
      @Since(8) Optional<KeptNumbers> kept,
      @Since(8) long reviewedNumber,
      @Since(8) Optional<Standing.Saved> standing,
      @Since(8) Optional<Detour.Saved> detour,
      @Since(9) Heartbeat heartbeat) {}

  public Login(int venue, String name, Effects effects, IntSupplier version) {

    this.venue = venue;
    this.effects = effects;
    holding = Holding.free(name);
    this.version = version;
    requests = new OpenRequests(this, version);
    hearing = new Hearing(this);
    standing = new Standing(this, Optional.empty());
    detour = new Detour(Optional.empty());
    throttle = new Throttle(version);
    ownShare = new OwnShare(Optional.empty(), version);
  }

  public Login(Saved saved, Effects effects, IntSupplier version) {

    this.effects = effects;
    requests = new OpenRequests(this, version);
    hearing = new Hearing(this);
    standing = new Standing(this, saved.standing);
    detour = new Detour(saved.detour);
    venue = saved.venue;
    holding = saved.holding;
    lastConnection = holding.connection();
    claimedNs = holding.isOpen() ? saved.openedNs : 0;
    listed = saved.listed;
    nextOutgoing = saved.nextOutgoing;
    nextIncoming = saved.nextIncoming;
    consumedBelow = saved.consumedBelow;
    hole = saved.hole;
    cut = saved.cut;
    filledTo = saved.filledTo;
    requests.queriedBelow = saved.queriedBelow;
    openedNs = saved.openedNs;
    hearing.readUpToNs = saved.readUpToNs;
    hearing.probe = saved.probe;
    hearing.askedNs = saved.askedNs;
    numberedNs = saved.numberedNs;
    restartedNs = saved.restartedNs;
    hearing.reportDelayNs = saved.reportDelayNs;
    hearing.reportedNs = saved.reportedNs;
    unused = saved.unused;
    pulseDueNs = saved.pulseDueNs;
    pulseLeadNs = saved.pulseLeadNs;
    givenOutgoing = saved.givenOutgoing;
    countsAnew = saved.countsAnew;
    countedAnewNs = saved.countedAnewNs;
    consumedSinceConnect = saved.consumedSinceConnect;
    ownShare = new OwnShare(saved.ownShare, version);
    readsPrices = saved.readsPrices;
    filledNs = saved.filledNs;
    loggedOut = saved.loggedOut;
    kept = saved.kept;
    heartbeat = saved.heartbeat;
    requests.reviewedNumber = saved.reviewedNumber;
    licence = saved.licence.orElse(null);
    this.version = version;
    throttle = new Throttle(saved.throttle, version);
  }

  public Saved saved() {
    return new Saved(
        venue,
        holding,
        listed,
        nextOutgoing,
        nextIncoming,
        consumedBelow,
        hole,
        cut,
        filledTo,
        requests.queriedBelow,
        openedNs,
        hearing.readUpToNs,
        hearing.probe,
        hearing.askedNs,
        numberedNs,
        restartedNs,
        hearing.reportDelayNs,
        hearing.reportedNs,
        unused,
        throttle.saved(),
        Optional.ofNullable(licence),
        pulseDueNs,
        pulseLeadNs,
        givenOutgoing,
        countsAnew,
        countedAnewNs,
        consumedSinceConnect,
        ownShare.saved(),
        readsPrices,
        filledNs,
        loggedOut,
        kept,
        requests.reviewedNumber,
        standing.saved(),
        detour.saved(),
        heartbeat);
  }

  public String name() {
    return holding.login();
  }

  public int venue() {
    return venue;
  }

  public Holding holding() {
    return holding;
  }

  /** Returns whether the settings list it no longer, so that it takes no new orders. */
  public boolean isRetired() {
    return !listed && version.getAsInt() >= 5;
  }

  /**
   * A retired login is needed while it has orders, and for busts until the day of its fills ends.
   */
  public boolean isNeeded(Feed feed) {
    return !isRetired()
        || standing.isDropCopy
        || hasOrders()
        || (feed.isOpen() && filledNs >= feed.day(feed.today()).openNs());
  }

  public long nextOutgoing() {
    return nextOutgoing;
  }

  public long nextIncoming() {
    return nextIncoming;
  }

  long consumedBelow() {
    return consumedBelow;
  }

  public boolean hasOrders() {
    return liveOrders > 0;
  }

  /** Returns whether its rate holds ordinary orders back. */
  public boolean isThrottled() {
    return !throttle.hasRoom(false);
  }

  public void onHoldersPulse(long timeNs, long nextDueNs) {
    pulseDueNs = Math.max(timeNs, nextDueNs);
    pulseLeadNs = pulseDueNs - timeNs;
  }

  /** Returns within how long a request that gets a number now should be written. */
  public long writeDelayNs() {
    return pulseLeadNs;
  }

  /** Returns whether a request that gets a number now is likely to be written. */
  public boolean isAttended(long timeNs) {
    return holding.isOpen() && (pulseDueNs == 0 || timeNs <= pulseDueNs + PULSE_GRACE_NS);
  }

  public void onHalted(int strategy, long timeNs) {
    ownShare.onHalted(strategy);
    standing.haltedNs = version.getAsInt() >= 5 ? timeNs : 0;
  }

  /** Returns whether another login may tell of its orders before it does. */
  public boolean mayBeOvertaken() {
    return detour.allowed || standing.hasDropCopy;
  }

  boolean hasLoggedOut() {
    return loggedOut;
  }

  /** Returns its present connection, or else the last that this member knows of, or 0. */
  public long lastConnection() {
    return lastConnection;
  }

  public OptionalLong claimedNs() {
    return claimedNs == 0 ? OptionalLong.empty() : OptionalLong.of(claimedNs);
  }

  public long openedNs() {
    return openedNs;
  }

  boolean countsFromBefore(long resetNs) {
    return numberedNs < resetNs;
  }

  /** Counts from 1 again, or stops and returns false if that could hide what became of an order. */
  boolean followReset(long resetNs) {
    if (!requests.isEmpty() || (hasOrders() && restartedNs < resetNs)) {
      stop(
          "the venue reset its numbers while %d orders were unfinished, so reports may be lost"
              .formatted(liveOrders));
      return false;
    }
    effects.onNote(
        "the login %s counts from 1 again, in place of %d out and %d in"
            .formatted(name(), nextOutgoing, nextIncoming));
    countFrom(1, 1);
    numberedNs = resetNs;
    unused = true;
    return true;
  }

  /** A venue that forgets session messages may use their numbers again, in both directions. */
  void goBackToKeptNumbers(boolean venueForgets) {
    KeptNumbers numbers = kept.orElse(new KeptNumbers(consumedBelow, nextIncoming));
    kept = venueForgets ? Optional.of(numbers) : Optional.empty();
    if (venueForgets) {
      consumedBelow = numbers.outgoing();
      nextIncoming = numbers.incoming();
    }
  }

  void onApplicationMessage() {
    kept = kept.map(numbers -> numbers.withIncoming(nextIncoming));
  }

  private void keepConsumed(@Nullable Long request) {
    kept = request == null ? kept : kept.map(numbers -> numbers.withOutgoing(request + 1));
  }

  /**
   * The unused number makes the Logon too high whatever the venue has consumed, so the venue must
   * say how far it got.
   */
  void connect(Site site, long connection, long timeNs, boolean resetFlag) {
    holding = holding.claimed(name(), site, connection);
    lastConnection = connection;
    claimedNs = timeNs;
    pulseDueNs = 0;
    consumedSinceConnect = 0;
    if (hole == NONE) {
      throttle.onWrittenLate(requests.from(consumedBelow).size());
    }
    if (unused && resetFlag) {
      countFrom(1, 1);
    } else {
      hole = hole == NONE ? nextOutgoing : hole;
      nextOutgoing++;
    }
    if (throttle.rate() > 0) {
      effects.onNumbered(connection, new Outgoing.Earlier(nextOutgoing, throttle.agesNs(timeNs)));
    }
    send(number -> new Outgoing.Logon(number, nextIncoming));
  }

  /**
   * A cut above the hole only shows that an earlier GapFill took effect. That one's cut still says
   * which orders it skipped.
   */
  void cut(long firstUnconsumed) {
    if (holding.stage() != Holding.Stage.LOGGING_ON) {
      return;
    }
    if (firstUnconsumed < consumedBelow
        && firstUnconsumed >= consumedBelow - consumedSinceConnect) {
      disconnect("the venue has consumed more of the last connection since it answered the Logon");
      return;
    } else if (firstUnconsumed < consumedBelow) {
      stop(
          "the venue has lost its numbers: it asks for our message "
              + firstUnconsumed
              + ", but has consumed all below "
              + consumedBelow);
      return;
    }
    cut = firstUnconsumed <= hole ? firstUnconsumed : cut;
    filledTo = nextOutgoing;
    holding = holding.at(Holding.Stage.CUT);
    if (firstUnconsumed < nextOutgoing) {
      effects.onNumbered(holding.connection(), new Outgoing.GapFill(firstUnconsumed, nextOutgoing));
      throttle.onGapFills(1);
    }
  }

  /**
   * The venue consumes each number once, so a request may be written again under its own. That is
   * no protection if the venue has gone back, which an answer that is yet to be read might show.
   */
  void resend(Input.Resend asked) {
    long end = asked.through() == 0 ? nextOutgoing : Math.min(nextOutgoing, asked.through() + 1);
    List<Long> again = requests.numbers(Math.min(asked.from(), end), end);
    boolean safe = again.isEmpty() || (asked.allRead() && asked.from() >= consumedBelow);
    if (asked.from() > 0 && asked.from() < end && safe) {
      again.forEach(number -> throttle.onSent());
      throttle.onGapFills(gapsAmong(asked.from(), again, end));
      effects.onNumbered(holding.connection(), new Outgoing.Resend(asked.from(), end, again));
    } else {
      disconnect("the venue asked for our messages from " + asked.from() + " again");
      effects.onAlarm("the login " + name() + " logs on anew: " + holding.problem());
    }
  }

  private static int gapsAmong(long from, List<Long> numbers, long end) {
    int gaps = 0;
    long next = from;
    for (long number : numbers) {
      gaps += number > next ? 1 : 0;
      next = number + 1;
    }
    return gaps + (end > next ? 1 : 0);
  }

  void say(Outgoing.Word word, String argument) {
    if (holding.stage() != Holding.Stage.LOGGING_ON) {
      send(number -> new Outgoing.Said(number, word, argument));
      holding = word == Outgoing.Word.LOGOUT ? holding.at(Holding.Stage.LEAVING) : holding;
      loggedOut |= word == Outgoing.Word.LOGOUT;
    }
  }

  /** Returns where the present takeover has found the earlier connections to end. */
  public long firstUnconsumed() {
    return cut == NONE ? Long.MAX_VALUE : Math.max(cut, consumedBelow);
  }

  /** Makes room for an early write. What was numbered meanwhile is written behind it. */
  public void insert(long number) {
    requests.shiftFrom(number);
    throttle.onSent();
    nextOutgoing++;
  }

  /** The next hole must lie above all that the lost holder may have written. */
  public void loseLicence() {
    licence = null;
    nextOutgoing += EarlyWrites.MOST_UNLOGGED;
  }

  /** Drops what release 0.4 did not note, and so did not act on. */
  public void forgetWhatVersion3Lacks() {
    pulseDueNs = 0;
    pulseLeadNs = 0;
    givenOutgoing = 0;
    consumedSinceConnect = 0;
    loggedOut = false;
    ownShare.clear();
  }

  /** Ends a takeover. Returns the requests that the venue can no longer consume. */
  public List<AwaitedRequest> open(long timeNs) {
    List<AwaitedRequest> dead = requests.from(firstUnconsumed());
    keepConsumed(requests.numberBefore(firstUnconsumed()));
    consumedBelow = filledTo + 1;
    hole = NONE;
    cut = NONE;
    openedNs = timeNs;
    numberedNs = Math.max(numberedNs, timeNs);
    unused = false;
    loggedOut = false;
    hearing.onOpened();
    if (version.getAsInt() >= 5) {
      standing.onOpened(timeNs);
    }
    holding = holding.at(Holding.Stage.OPEN);
    return dead;
  }

  /** Returns a strategy's requests from a number on, which will not be written. */
  List<AwaitedRequest> withdraw(int strategy, long number) {
    effects.onNumbered(holding.connection(), new Outgoing.Withdrawal(number, strategy));
    return requests.ofStrategyFrom(strategy, number);
  }

  public void recall(int strategy) {
    effects.onNumbered(holding.connection(), new Outgoing.Recall(nextOutgoing, strategy));
  }

  /** Gives a message the next number, and returns that. */
  public long send(Numbering message) {
    effects.onNumbered(holding.connection(), message.with(nextOutgoing));
    throttle.onSent();
    return nextOutgoing++;
  }

  /** Takes the venue's messages if they are the next. */
  boolean receive(long number, long next) {
    boolean isNext = number == nextIncoming && next > number;
    nextIncoming = isNext ? next : nextIncoming;
    return isNext;
  }

  public void onCountedAnew(long timeNs) {
    countedAnewNs = countedAnewNs == 0 ? timeNs : countedAnewNs;
  }

  public boolean mayCountAnew() {
    return countedAnewNs != 0 && !countsAnew;
  }

  public void doubtThatItCountsAnew() {
    countedAnewNs = 0;
    countsAnew = false;
  }

  public void onTime(long timeNs, Feed feed, boolean anyUnheard) {
    throttle.onTime(timeNs);
    ownShare.onTime(timeNs);
    hearing.onTime(timeNs);
    countsAnew = countedAnewNs != 0 && timeNs - countedAnewNs > Answers.OVERDUE_NS;
    if (liveOrders == 0 && !mayGetABust(feed)) {
      hearing.onReadUpTo(timeNs);
    }
    hearing.probeIfInDoubt(timeNs, feed, anyUnheard);
  }

  /**
   * Returns whether it has had a fill, and has not logged out for the night. A venue may bust the
   * fill of an earlier day, which cluster version 4 leaves out.
   */
  private boolean mayGetABust(Feed feed) {
    return filledNs != 0
        && listed
        && feed.today() > 0
        && (version.getAsInt() >= 5 || filledNs >= feed.day(feed.today()).openNs())
        && (!loggedOut || feed.isOpenAt(venue));
  }

  /** The venue has shown that it has one of our messages. */
  public void onConsumed(long number) {
    hearing.onAnswered();
    consumedSinceConnect += Math.max(0, number + 1 - consumedBelow);
    consumedBelow = Math.max(consumedBelow, number + 1);
    keepConsumed(number);
  }

  public void disconnect(String problem) {
    holding = holding.ended(problem, false);
  }

  public void stop(String problem) {
    holding = holding.ended(problem, true);
    effects.onAlarm("the login " + name() + " has stopped, and needs an operator: " + problem);
  }

  /** Returns why it cannot {@link #restart}, or empty. */
  String restartRefusal(long newOutgoing, long newIncoming) {
    if (newOutgoing < 0 || newIncoming < 0) {
      return "a sequence number is at least 1";
    } else if (newOutgoing > 0 && !requests.isEmpty()) {
      return "only the present numbers can show what became of the "
          + requests.count()
          + " unanswered requests of "
          + name()
          + "; settle them first";
    }
    return "";
  }

  /** Returns whether a restart looks like a repeat of the last, whose numbers are in use. */
  boolean wouldGoBackBy(Input.Restart restart, long timeNs) {
    return givenOutgoing > 0
        && restart.nextOutgoing() == givenOutgoing
        && nextOutgoing > givenOutgoing
        && timeNs - restartedNs < REPEAT_NS
        && holding.stage() != Holding.Stage.STOPPED;
  }

  void restart(long newOutgoing, long newIncoming, long timeNs) {
    givenOutgoing = newOutgoing;
    if (newOutgoing > 0) {
      countFrom(newOutgoing, nextIncoming);
      numberedNs = timeNs;
      unused = false;
    }
    restartedNs = timeNs;
    nextIncoming = newIncoming > 0 ? newIncoming : nextIncoming;
    kept = newIncoming > 0 ? kept.map(numbers -> numbers.withIncoming(newIncoming)) : kept;
    disconnect(Holding.RESTARTED);
  }

  private void countFrom(long outgoing, long incoming) {
    nextOutgoing = outgoing;
    nextIncoming = incoming;
    consumedBelow = 1;
    kept = Optional.empty();
    requests.queriedBelow = 0;
    hole = NONE;
    cut = NONE;
  }

  /** A message that lacks only its number. */
  public interface Numbering {
    Outgoing with(long number);
  }
}
