package dev.twinlane.gateway.state.login;

import dev.twinlane.gateway.former.EarlyWriteLicence;
import dev.twinlane.gateway.former.EarlyWrites;
import dev.twinlane.gateway.state.Effects;
import dev.twinlane.gateway.state.Feed;
import dev.twinlane.gateway.state.Input;
import dev.twinlane.gateway.state.order.DueOrders;
import dev.twinlane.gateway.state.order.LiveOrder;
import dev.twinlane.gateway.state.report.Answers;
import dev.twinlane.io.Since;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Order;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One order login's numbers, and the takeover that each of its connections goes through. */
public final class Login {
  private static final long NONE = 0;
  private static final long QUIET_NS = 500_000_000L;
  private static final long SILENT_NS = 1_000_000_000L;
  private static final long STALLED_NS = 500_000_000L;
  private static final long DOUBT_NS = 50_000_000L;
  private static final long SLOW_NS = 400_000_000L;

  private static final long ECHO_LOST_NS = 2_000_000_000L;
  private static final long DELAY_REMEMBERED_NS = 10_000_000_000L;

  /** At a tiny rate it asks for an echo only this often, which still keeps the books current. */
  private static final long SPARING_PROBE_GAP_NS = 1_500_000_000L;

  /** No venue resets its numbers this often, and no request is repeated this late. */
  private static final long REPEAT_NS = 3_600_000_000_000L;

  /** Less than any failover takes, so that a lost site's strategies do not return to its login. */
  public static final long PULSE_GRACE_NS = 25_000_000L;

  /** So many cancels in bulk may be under way, ahead of other strategies' orders. */
  public static final int WINDOW = 512;

  /**
   * A pulse looks at so many overdue requests that were not asked after, and at as many in turn.
   */
  private static final int REVIEWED_AT_ONCE = 64;

  /** By their numbers. Only {@link #await} and {@link #stopAwaiting} change it. */
  public final TreeMap<Long, AwaitedRequest> unanswered = new TreeMap<>();

  /** The orders that the gateway cancels or trims as soon as this login is open and has room. */
  public final DueOrders ownRequestsDue = new DueOrders();

  public final Throttle throttle;
  public final OwnShare ownShare;
  private final int venue;
  private final Effects effects;
  private final IntSupplier version;
  private final RequestIndex index = new RequestIndex();
  private final Congestion congestion = new Congestion();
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

  /** No request below this is asked after again. */
  private long queriedBelow;

  /** The overdue request after which the next pulse goes on, or 0 for the oldest. */
  private long reviewedNumber;

  private long openedNs;
  private long readUpToNs;
  private Probe probe = Probe.NONE;

  /** When it first asked for an answer since the venue last gave one, or 0. */
  private long askedNs;

  /** A reset of the venue's up to this time does not concern the present numbers. */
  private long numberedNs;

  private long restartedNs;

  /** How long after its event the venue sent its last report, and when. */
  private long reportDelayNs;

  private long reportedNs;

  /** Whether it has not been open since its numbers were reset. */
  private boolean unused;

  /** By when its holder's next pulse should be logged, or 0 before the first. */
  private long pulseDueNs;

  /** How far ahead that lay, which is about two of its commits. */
  private long pulseLeadNs;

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
      @Since(8) long reviewedNumber) {}

  public Login(int venue, String name, Effects effects, IntSupplier version) {

    this.venue = venue;
    this.effects = effects;
    holding = Holding.free(name);
    this.version = version;
    throttle = new Throttle(version);
    ownShare = new OwnShare(Optional.empty(), version);
  }

  public Login(Saved saved, Effects effects, IntSupplier version) {

    this.effects = effects;
    venue = saved.venue;
    holding = saved.holding;
    listed = saved.listed;
    nextOutgoing = saved.nextOutgoing;
    nextIncoming = saved.nextIncoming;
    consumedBelow = saved.consumedBelow;
    hole = saved.hole;
    cut = saved.cut;
    filledTo = saved.filledTo;
    queriedBelow = saved.queriedBelow;
    openedNs = saved.openedNs;
    readUpToNs = saved.readUpToNs;
    probe = saved.probe;
    askedNs = saved.askedNs;
    numberedNs = saved.numberedNs;
    restartedNs = saved.restartedNs;
    reportDelayNs = saved.reportDelayNs;
    reportedNs = saved.reportedNs;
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
    reviewedNumber = saved.reviewedNumber;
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
        queriedBelow,
        openedNs,
        readUpToNs,
        probe,
        askedNs,
        numberedNs,
        restartedNs,
        reportDelayNs,
        reportedNs,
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
        reviewedNumber);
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
        || hasOrders()
        || (feed.isOpen() && filledNs >= feed.day(feed.today()).openNs());
  }

  public long nextOutgoing() {
    return nextOutgoing;
  }

  public long nextIncoming() {
    return nextIncoming;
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

  /**
   * Returns whether the venue is a window behind. A request that it never answers counts briefly.
   */
  public boolean isCrowded(long timeNs) {
    Map.Entry<Long, AwaitedRequest> behind = unanswered.floorEntry(nextOutgoing - WINDOW);
    if (behind == null) {
      return false;
    }
    long sentNs = behind.getValue().request().sentNs();
    return timeNs - sentNs < (probe.echoedNs() >= sentNs ? STALLED_NS : ECHO_LOST_NS);
  }

  /**
   * Returns whether the venue answers, but has more requests to work off than it soon will,
   * counting some that are about to get numbers. Whatever gets a number now waits behind those.
   */
  public boolean isBacklogged(long timeNs, int coming) {
    if (unanswered.size() + coming < WINDOW || !holding.isOpen() || isSilent(timeNs)) {
      return false;
    }
    Map.Entry<Long, AwaitedRequest> behind =
        unanswered.floorEntry(nextOutgoing + coming - congestion.mostUnderWay());
    return behind != null && !hasReached(behind.getValue().request());
  }

  /**
   * Returns how long a request may queue on its way to the venue. Until the oldest of a window
   * shows more, a window is taken to cost a third of an intent's age limit, and more of them half.
   */
  public long queueNs(long timeNs, long maxAgeNs) {
    long ahead = Math.min(unanswered.size(), nextOutgoing - consumedBelow);
    Map.Entry<Long, AwaitedRequest> oldest =
        ahead < WINDOW / 8 ? null : unanswered.ceilingEntry(consumedBelow);
    if (oldest == null || hasReached(oldest.getValue().request())) {
      return 0;
    }
    long shownNs =
        ahead < WINDOW ? 0 : timeNs - oldest.getValue().request().sentNs() - pulseLeadNs / 2;
    return Math.max(
        shownNs * 9 / 8,
        Math.min(maxAgeNs / 2, maxAgeNs / 3 / WINDOW * Math.min(ahead, 2 * WINDOW)));
  }

  public int unansweredOwnCount() {
    return index.allOwn().size();
  }

  public void await(AwaitedRequest one) {
    unanswered.put(one.request().number(), one);
    index.add(one);
  }

  public void stopAwaiting(long number) {
    AwaitedRequest one = unanswered.remove(number);
    if (one != null) {
      index.remove(one);
    }
  }

  /** Returns whether a takeover may yet find one of a strategy's earlier requests dead. */
  public boolean mayLoseOneBefore(long number, int strategy) {
    Long last = index.intentsOf(strategy).lowerKey(number);
    return last != null && last >= consumedBelow;
  }

  /** Likewise, of those before an intent that has no number. Numbers and IDs rise together. */
  public boolean mayLoseOneBefore(Order intent) {
    Map.Entry<Long, AwaitedRequest> first =
        index.intentsOf(intent.strategy).ceilingEntry(consumedBelow);
    return first != null && first.getValue().request().intentId() < intent.id;
  }

  /** Returns the oldest unanswered request for any of a strategy's orders. */
  public LiveOrder.@Nullable Request oldestFor(int strategy) {
    Map.Entry<Long, AwaitedRequest> intent = index.intentsOf(strategy).firstEntry();
    Map.Entry<Long, AwaitedRequest> own = index.ownFor(strategy).firstEntry();
    Map.Entry<Long, AwaitedRequest> oldest =
        own == null || (intent != null && intent.getKey() < own.getKey()) ? intent : own;
    return oldest == null ? null : oldest.getValue().request();
  }

  /** Returns whether at least so many of the gateway's own requests since a time are unanswered. */
  public boolean awaitsOwnRequests(int count, long afterNs) {
    Iterator<AwaitedRequest> newestFirst = index.allOwn().descendingMap().values().iterator();
    int found = 0;
    while (found < count
        && newestFirst.hasNext()
        && newestFirst.next().request().sentNs() > afterNs) {
      found++;
    }
    return found == count;
  }

  /** Returns whether the venue has answered or echoed anything from a request on. */
  public boolean hasReached(LiveOrder.Request request) {
    return request.number() < consumedBelow
        || probe.echoedNs() - probe.roundTripNs() > request.sentNs();
  }

  public int unansweredCount() {
    return unanswered.size();
  }

  /** Returns the unanswered requests that were sent before a time, oldest first. */
  public Stream<AwaitedRequest> unansweredBefore(long timeNs) {
    return unanswered.values().stream().takeWhile(one -> one.request().sentNs() < timeNs);
  }

  /**
   * Returns the requests from before a time that this pulse should look at, oldest first. From
   * version 5 these are the next to be asked after, and a few in turn.
   */
  public List<AwaitedRequest> takeForReview(long beforeNs) {
    if (version.getAsInt() < 5) {
      return unansweredBefore(beforeNs).toList();
    }
    NavigableMap<Long, AwaitedRequest> some =
        firstFew(reviewedNumber == 0 ? Long.MIN_VALUE : reviewedNumber + 1, beforeNs);
    reviewedNumber = some.size() < REVIEWED_AT_ONCE ? 0 : some.lastKey();
    some.putAll(firstFew(queriedBelow, beforeNs));
    return List.copyOf(some.values());
  }

  private NavigableMap<Long, AwaitedRequest> firstFew(long fromNumber, long beforeNs) {
    TreeMap<Long, AwaitedRequest> few = new TreeMap<>();
    for (AwaitedRequest one : unanswered.tailMap(fromNumber).values()) {
      if (one.request().sentNs() >= beforeNs || few.size() == REVIEWED_AT_ONCE) {
        break;
      }
      few.put(one.request().number(), one);
    }
    return few;
  }

  /** Asks the venue what became of a request, if that is the next and the rate has room. */
  public void query(AwaitedRequest awaited) {
    Long next = unanswered.ceilingKey(queriedBelow);
    if (next != null && next == awaited.request().number() && hasRoomToAsk(awaited.request())) {
      askAfter(awaited);
    }
  }

  public void askAfter(AwaitedRequest awaited) {
    LiveOrder.Request request = awaited.request();
    queriedBelow = request.number() + 1;
    send(number -> new Outgoing.StatusRequest(number, request.id(), awaited.order().subject()));
  }

  public boolean hasQueried(LiveOrder.Request request) {
    return request.number() < queriedBelow;
  }

  /** Questions leave half of the rate to orders, but a busy login still asks after its oldest. */
  private boolean hasRoomToAsk(LiveOrder.Request request) {
    return throttle.hasRoom(false)
        && (throttle.isHalfFree() || request.number() == unanswered.firstKey());
  }

  public long openedNs() {
    return openedNs;
  }

  /**
   * Returns the venue's time up to which all that happened on this login is logged. Its session may
   * run ahead of its reports, as an unanswered request or a late report shows.
   */
  public long readUpToNs() {
    long upToNs = readUpToNs - (readUpToNs - reportedNs < DELAY_REMEMBERED_NS ? reportDelayNs : 0);
    return unanswered.isEmpty()
        ? upToNs
        : Math.min(upToNs, unanswered.firstEntry().getValue().request().sentNs());
  }

  long reportDelayNs() {
    return reportDelayNs;
  }

  void onReport(long eventNs, long sentNs) {
    reportDelayNs = Math.max(0, sentNs - eventNs);
    reportedNs = sentNs;
  }

  boolean countsFromBefore(long resetNs) {
    return numberedNs < resetNs;
  }

  /** Counts from 1 again, or stops and returns false if that could hide what became of an order. */
  boolean followReset(long resetNs) {
    if (!unanswered.isEmpty() || (hasOrders() && restartedNs < resetNs)) {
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
    pulseDueNs = 0;
    consumedSinceConnect = 0;
    if (hole == NONE) {
      throttle.onWrittenLate(unanswered.tailMap(consumedBelow).size());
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
    List<Long> requests = List.copyOf(unanswered.subMap(Math.min(asked.from(), end), end).keySet());
    boolean safe = requests.isEmpty() || (asked.allRead() && asked.from() >= consumedBelow);
    if (asked.from() > 0 && asked.from() < end && safe) {
      requests.forEach(number -> throttle.onSent());
      throttle.onGapFills(gapsAmong(asked.from(), requests, end));
      effects.onNumbered(holding.connection(), new Outgoing.Resend(asked.from(), end, requests));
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
    for (Long last = unanswered.lowerKey(nextOutgoing);
        last != null && last >= number;
        last = unanswered.lowerKey(last)) {
      AwaitedRequest one = Objects.requireNonNull(unanswered.get(last));
      stopAwaiting(last);
      LiveOrder.Request old = one.request();
      LiveOrder.Request moved =
          new LiveOrder.Request(
              old.number() + 1, old.id(), old.intent(), old.epoch(), old.sentNs());
      Collections.replaceAll(one.order().requests, old, moved);
      await(new AwaitedRequest(one.order(), moved));
    }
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
    List<AwaitedRequest> dead = List.copyOf(unanswered.tailMap(firstUnconsumed()).values());
    keepConsumed(unanswered.lowerKey(firstUnconsumed()));
    consumedBelow = filledTo + 1;
    hole = NONE;
    cut = NONE;
    openedNs = timeNs;
    numberedNs = Math.max(numberedNs, timeNs);
    unused = false;
    loggedOut = false;
    onAnswered();
    probe = Probe.NONE;
    holding = holding.at(Holding.Stage.OPEN);
    return dead;
  }

  /** Returns a strategy's requests from a number on, which will not be written. */
  List<AwaitedRequest> withdraw(int strategy, long number) {
    effects.onNumbered(holding.connection(), new Outgoing.Withdrawal(number, strategy));
    return Stream.of(index.intentsOf(strategy), index.ownFor(strategy))
        .flatMap(some -> some.tailMap(number).values().stream())
        .sorted(Comparator.comparingLong(one -> one.request().number()))
        .toList();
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

  /**
   * Returns for how long the venue has owed an answer. That it sends shows nothing of what it
   * hears.
   */
  long silentNs(long timeNs) {
    return askedNs == 0 ? 0 : timeNs - askedNs;
  }

  /** Returns whether an order that is written now would only grow old on its way. */
  public boolean isSilent(long timeNs) {
    return silentNs(timeNs) > SILENT_NS;
  }

  /** Returns whether the status calls it silent, which must be early enough for an alert. */
  public boolean isStalled(long timeNs) {
    return silentNs(timeNs) > STALLED_NS;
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

  public void onAsked(long timeNs) {
    askedNs = askedNs == 0 ? timeNs : askedNs;
  }

  void onEchoed(long timeNs) {
    probe = probe.echoed(timeNs);
    onAnswered();
  }

  /** Returns how long the way to the venue and back seems to take. */
  public long delayNs(long timeNs) {
    boolean probed = timeNs - probe.echoedNs() <= 2 * QUIET_NS;
    return Math.max(
        Math.max(probe.roundTripNs(), probe.waitedNs(timeNs)), probed ? 0 : silentNs(timeNs));
  }

  /** Returns whether two echoes in a row have been too slow for the usual age limit. */
  private boolean isSlow(long timeNs) {
    return Math.min(probe.roundTripNs(), probe.waitedNs(timeNs)) > SLOW_NS;
  }

  /** Returns whether it is open, and yet of no use. */
  public boolean isUnheard(long timeNs) {
    return holding.isOpen() && (isSilent(timeNs) || isSlow(timeNs));
  }

  /** Returns whether it is unheard, and its own traffic is not why. */
  public boolean isWorthGivingUp(long timeNs) {
    return isUnheard(timeNs)
        && !(isSilent(timeNs)
            ? congestion.explainsSilence(timeNs)
            : congestion.explainsSlowness(timeNs));
  }

  boolean hasJustEchoed(long timeNs) {
    return holding.isOpen() && timeNs - probe.echoedNs() < QUIET_NS;
  }

  private void onAnswered() {
    askedNs = 0;
  }

  void onReadUpTo(long venueNs) {
    readUpToNs = Math.max(readUpToNs, venueNs);
  }

  /**
   * Only the venue's next message shows that no fill is on its way, so a quiet login that may get a
   * report asks for one. Any other has nothing to wait for, but on an open market it asks too, or
   * only an order would find its link dead. An echo also tells a request that is slow from a venue
   * that does not hear, and shows whether a login that is unheard would fare better here.
   */
  public void onTime(long timeNs, Feed feed, boolean anyUnheard) {
    throttle.onTime(timeNs);
    ownShare.onTime(timeNs);
    congestion.measure(timeNs, consumedBelow, pulseLeadNs);
    congestion.onTime(timeNs, isBacklogged(timeNs, 0), nextIncoming);
    countsAnew = countedAnewNs != 0 && timeNs - countedAnewNs > Answers.OVERDUE_NS;
    if (liveOrders == 0 && !mayGetABust(feed)) {
      onReadUpTo(timeNs);
    }
    boolean doubtful =
        anyUnheard
            || timeNs - readUpToNs > QUIET_NS
            || (feed.isOpen() && timeNs - lastAnswerNs() > QUIET_NS)
            || Math.max(silentNs(timeNs), probe.roundTripNs()) > DOUBT_NS
            || unansweredBefore(timeNs - DOUBT_NS).findAny().isPresent();
    boolean spares = throttle.isScarce() && timeNs - probe.sentNs() < SPARING_PROBE_GAP_NS;
    if (holding.isOpen()
        && doubtful
        && !spares
        && !throttle.delaysAProbe()
        && timeNs - probe.sentNs() > (probe.awaited() ? ECHO_LOST_NS : QUIET_NS)) {
      probe = probe.sent(timeNs);
      onAsked(timeNs);
      say(Outgoing.Word.TEST_REQUEST, "quiet");
    }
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

  private long lastAnswerNs() {
    return Math.max(openedNs, Math.max(reportedNs, probe.echoedNs()));
  }

  /** The venue has shown that it has one of our messages. */
  public void onConsumed(long number) {
    onAnswered();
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
    } else if (newOutgoing > 0 && !unanswered.isEmpty()) {
      return "only the present numbers can show what became of the "
          + unanswered.size()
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
    disconnect("an operator restarted it");
  }

  private void countFrom(long outgoing, long incoming) {
    nextOutgoing = outgoing;
    nextIncoming = incoming;
    consumedBelow = 1;
    kept = Optional.empty();
    queriedBelow = 0;
    hole = NONE;
    cut = NONE;
  }

  /** A message that lacks only its number. */
  public interface Numbering {
    Outgoing with(long number);
  }
}
