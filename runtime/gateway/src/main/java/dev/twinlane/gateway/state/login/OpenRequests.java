package dev.twinlane.gateway.state.login;

import dev.twinlane.gateway.state.order.LiveOrder;
import dev.twinlane.gateway.state.table.LongMap;
import dev.twinlane.gateway.state.table.SortedKeys;
import dev.twinlane.wire.Order;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The requests of one login that have a number and no answer. */
public final class OpenRequests {
  /** A strategy that wants no more requests than this at once is quiet. */
  public static final int FEW = 8;

  /**
   * A pulse looks at so many overdue requests that were not asked after, and at as many in turn.
   */
  private static final int REVIEWED_AT_ONCE = 64;

  /** By their numbers. Only {@link #await} and {@link #stopAwaiting} change it. */
  private final LongMap<AwaitedRequest> unanswered = new LongMap<>();

  public final Pace pace = new Pace();
  private final RequestIndex index = new RequestIndex();

  /** No request below this is asked after again. */
  long queriedBelow;

  /** The overdue request after which the next pulse goes on, or 0 for the oldest. */
  long reviewedNumber;

  private final Login login;
  private final IntSupplier version;

  OpenRequests(Login login, IntSupplier version) {
    this.login = login;
    this.version = version;
  }

  /**
   * Returns whether the venue is a window behind. A request that it never answers counts briefly.
   */
  public boolean isCrowded(long timeNs) {
    AwaitedRequest behind = floor(login.nextOutgoing() - Login.WINDOW);
    if (behind == null) {
      return false;
    }
    long sentNs = behind.request().sentNs();
    return timeNs - sentNs
        < (login.hearing.probe.echoedNs() >= sentNs ? Hearing.STALLED_NS : Hearing.ECHO_LOST_NS);
  }

  /**
   * Returns whether the venue answers, but has more requests to work off than it soon will,
   * counting some that are about to get numbers. Whatever gets a number now waits behind those.
   */
  public boolean isBacklogged(long timeNs, int coming) {
    if (unanswered.size() + coming < Login.WINDOW
        || !login.holding().isOpen()
        || login.hearing.isSilent(timeNs)) {
      return false;
    }
    AwaitedRequest behind = floor(login.nextOutgoing() + coming - pace.mostUnderWay());
    return behind != null && !hasReached(behind.request());
  }

  /**
   * Returns how long a request may queue on its way to the venue. Until the oldest of a window
   * shows more, or the venue's pace less, a window is taken to cost a third of an intent's age
   * limit, and more of them half.
   */
  public long queueNs(long timeNs, long maxAgeNs) {
    long ahead = Math.min(unanswered.size(), login.nextOutgoing() - login.consumedBelow());
    AwaitedRequest oldest =
        ahead < Login.WINDOW / 8 ? null : ceiling(unanswered, login.consumedBelow());
    if (oldest == null || hasReached(oldest.request())) {
      return 0;
    }
    long shownNs =
        ahead < Login.WINDOW ? 0 : timeNs - oldest.request().sentNs() - login.writeDelayNs() / 2;
    long presumedNs =
        Math.min(maxAgeNs / 2, maxAgeNs / 3 / Login.WINDOW * Math.min(ahead, 2 * Login.WINDOW));
    return Math.max(shownNs * 9 / 8, Math.min(presumedNs, pace.mostNeededNs(ahead)));
  }

  /**
   * Returns how many requests a strategy may have under way, whatever the backlog. A crowd shares
   * one window, so that a strategy with little to send finds no long queue.
   */
  public int alwaysAllowed() {
    return Math.max(1, Math.min(FEW, Login.WINDOW / (index.strategies() + 1)));
  }

  public int ownCount() {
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
    AwaitedRequest first = ceiling(index.intentsOf(strategy), login.consumedBelow());
    return first != null && first.request().number() < number;
  }

  /** Likewise, of those before an intent that has no number. Numbers and IDs rise together. */
  public boolean mayLoseOneBefore(Order intent) {
    AwaitedRequest first = ceiling(index.intentsOf(intent.strategy), login.consumedBelow());
    return first != null && first.request().intentId() < intent.id;
  }

  /** Returns the oldest unanswered request for any of a strategy's orders. */
  public LiveOrder.@Nullable Request oldestFor(int strategy) {
    AwaitedRequest intent = ceiling(index.intentsOf(strategy), Long.MIN_VALUE);
    AwaitedRequest own = ceiling(index.ownFor(strategy), Long.MIN_VALUE);
    AwaitedRequest oldest =
        own == null || (intent != null && intent.request().number() < own.request().number())
            ? intent
            : own;
    return oldest == null ? null : oldest.request();
  }

  /** Returns whether at least so many of the gateway's own requests since a time are unanswered. */
  public boolean awaitsOwnRequests(int count, long afterNs) {
    Iterator<AwaitedRequest> newestFirst = index.allOwn().descending().iterator();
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
    return request.number() < login.consumedBelow()
        || login.hearing.probe.echoedNs() - login.hearing.probe.roundTripNs() > request.sentNs();
  }

  public int count() {
    return unanswered.size();
  }

  /** Returns the unanswered requests that were sent before a time, oldest first. */
  public Stream<AwaitedRequest> sentBefore(long timeNs) {
    return unanswered.from(Long.MIN_VALUE).takeWhile(one -> one.request().sentNs() < timeNs);
  }

  /**
   * Returns the requests from before a time that this pulse should look at, oldest first. From
   * version 5 these are the next to be asked after, and a few in turn.
   */
  public List<AwaitedRequest> takeForReview(long beforeNs) {
    if (version.getAsInt() < 5) {
      return sentBefore(beforeNs).toList();
    }
    NavigableMap<Long, AwaitedRequest> some =
        firstFew(reviewedNumber == 0 ? Long.MIN_VALUE : reviewedNumber + 1, beforeNs);
    reviewedNumber = some.size() < REVIEWED_AT_ONCE ? 0 : some.lastKey();
    some.putAll(firstFew(queriedBelow, beforeNs));
    return List.copyOf(some.values());
  }

  private NavigableMap<Long, AwaitedRequest> firstFew(long fromNumber, long beforeNs) {
    TreeMap<Long, AwaitedRequest> few = new TreeMap<>();
    for (int at = unanswered.ceiling(fromNumber); at != SortedKeys.NONE; at = unanswered.next(at)) {
      AwaitedRequest one = unanswered.value(at);
      if (one.request().sentNs() >= beforeNs || few.size() == REVIEWED_AT_ONCE) {
        break;
      }
      few.put(one.request().number(), one);
    }
    return few;
  }

  /** Asks the venue what became of a request, if that is the next and the rate has room. */
  public void query(AwaitedRequest awaited) {
    AwaitedRequest next = ceiling(unanswered, queriedBelow);
    if (next != null
        && next.request().number() == awaited.request().number()
        && hasRoomToAsk(awaited.request())) {
      askAfter(awaited);
    }
  }

  public void askAfter(AwaitedRequest awaited) {
    LiveOrder.Request request = awaited.request();
    queriedBelow = request.number() + 1;
    login.send(
        number -> new Outgoing.StatusRequest(number, request.id(), awaited.order().subject()));
  }

  public boolean hasQueried(LiveOrder.Request request) {
    return request.number() < queriedBelow;
  }

  /** Questions leave half of the rate to orders, but a busy login still asks after its oldest. */
  private boolean hasRoomToAsk(LiveOrder.Request request) {
    return login.throttle.hasRoom(false)
        && (login.throttle.isHalfFree() || request.number() == firstNumber());
  }

  public boolean isEmpty() {
    return unanswered.isEmpty();
  }

  public @Nullable AwaitedRequest get(long number) {
    return unanswered.get(number);
  }

  /** Returns when the oldest was sent, or the end of time. */
  long oldestSentNs() {
    return isEmpty() ? Long.MAX_VALUE : unanswered.value(unanswered.first()).request().sentNs();
  }

  /** Returns those from a number on. */
  public List<AwaitedRequest> from(long number) {
    return unanswered.from(number).toList();
  }

  List<Long> numbers(long from, long end) {
    return unanswered
        .from(from)
        .map(one -> one.request().number())
        .takeWhile(number -> number < end)
        .toList();
  }

  @Nullable Long numberBefore(long number) {
    int before = unanswered.lower(number);
    return before == SortedKeys.NONE ? null : unanswered.key(before);
  }

  List<AwaitedRequest> ofStrategyFrom(int strategy, long number) {
    return Stream.of(index.intentsOf(strategy), index.ownFor(strategy))
        .flatMap(some -> some.from(number))
        .sorted(Comparator.comparingLong(one -> one.request().number()))
        .toList();
  }

  /** Gives each request from a number on the next number. */
  void shiftFrom(long number) {
    for (Long last = numberBefore(login.nextOutgoing());
        last != null && last >= number;
        last = numberBefore(last)) {
      AwaitedRequest one = Objects.requireNonNull(unanswered.get(last));
      stopAwaiting(last);
      LiveOrder.Request old = one.request();
      LiveOrder.Request moved =
          new LiveOrder.Request(
              old.number() + 1, old.id(), old.intent(), old.epoch(), old.sentNs());
      Collections.replaceAll(one.order().requests, old, moved);
      await(new AwaitedRequest(one.order(), moved));
    }
  }

  public Stream<AwaitedRequest> newestFirst() {
    return unanswered.descending();
  }

  public long firstNumber() {
    return unanswered.key(unanswered.first());
  }

  private @Nullable AwaitedRequest floor(long number) {
    return unanswered.valueOrNull(unanswered.floor(number));
  }

  private static @Nullable AwaitedRequest ceiling(LongMap<AwaitedRequest> some, long number) {
    return some.valueOrNull(some.ceiling(number));
  }
}
