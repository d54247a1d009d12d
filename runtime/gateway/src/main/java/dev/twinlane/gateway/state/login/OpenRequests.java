package dev.twinlane.gateway.state.login;

import dev.twinlane.gateway.state.order.LiveOrder;
import dev.twinlane.wire.Order;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The requests of one login that have a number and no answer. */
public final class OpenRequests {
  /**
   * A pulse looks at so many overdue requests that were not asked after, and at as many in turn.
   */
  private static final int REVIEWED_AT_ONCE = 64;

  /** By their numbers. Only {@link #await} and {@link #stopAwaiting} change it. */
  private final TreeMap<Long, AwaitedRequest> unanswered = new TreeMap<>();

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
    Map.Entry<Long, AwaitedRequest> behind =
        unanswered.floorEntry(login.nextOutgoing() - Login.WINDOW);
    if (behind == null) {
      return false;
    }
    long sentNs = behind.getValue().request().sentNs();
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
    Map.Entry<Long, AwaitedRequest> behind =
        unanswered.floorEntry(
            login.nextOutgoing() + coming - login.hearing.congestion.mostUnderWay());
    return behind != null && !hasReached(behind.getValue().request());
  }

  /**
   * Returns how long a request may queue on its way to the venue. Until the oldest of a window
   * shows more, a window is taken to cost a third of an intent's age limit, and more of them half.
   */
  public long queueNs(long timeNs, long maxAgeNs) {
    long ahead = Math.min(unanswered.size(), login.nextOutgoing() - login.consumedBelow());
    Map.Entry<Long, AwaitedRequest> oldest =
        ahead < Login.WINDOW / 8 ? null : unanswered.ceilingEntry(login.consumedBelow());
    if (oldest == null || hasReached(oldest.getValue().request())) {
      return 0;
    }
    long shownNs =
        ahead < Login.WINDOW
            ? 0
            : timeNs - oldest.getValue().request().sentNs() - login.writeDelayNs() / 2;
    return Math.max(
        shownNs * 9 / 8,
        Math.min(maxAgeNs / 2, maxAgeNs / 3 / Login.WINDOW * Math.min(ahead, 2 * Login.WINDOW)));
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
    Long last = index.intentsOf(strategy).lowerKey(number);
    return last != null && last >= login.consumedBelow();
  }

  /** Likewise, of those before an intent that has no number. Numbers and IDs rise together. */
  public boolean mayLoseOneBefore(Order intent) {
    Map.Entry<Long, AwaitedRequest> first =
        index.intentsOf(intent.strategy).ceilingEntry(login.consumedBelow());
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
    return request.number() < login.consumedBelow()
        || login.hearing.probe.echoedNs() - login.hearing.probe.roundTripNs() > request.sentNs();
  }

  public int count() {
    return unanswered.size();
  }

  /** Returns the unanswered requests that were sent before a time, oldest first. */
  public Stream<AwaitedRequest> sentBefore(long timeNs) {
    return unanswered.values().stream().takeWhile(one -> one.request().sentNs() < timeNs);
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
    login.send(
        number -> new Outgoing.StatusRequest(number, request.id(), awaited.order().subject()));
  }

  public boolean hasQueried(LiveOrder.Request request) {
    return request.number() < queriedBelow;
  }

  /** Questions leave half of the rate to orders, but a busy login still asks after its oldest. */
  private boolean hasRoomToAsk(LiveOrder.Request request) {
    return login.throttle.hasRoom(false)
        && (login.throttle.isHalfFree() || request.number() == unanswered.firstKey());
  }

  public boolean isEmpty() {
    return unanswered.isEmpty();
  }

  public @Nullable AwaitedRequest get(long number) {
    return unanswered.get(number);
  }

  /** Returns when the oldest was sent, or the end of time. */
  long oldestSentNs() {
    return isEmpty() ? Long.MAX_VALUE : unanswered.firstEntry().getValue().request().sentNs();
  }

  /** Returns those from a number on. */
  public List<AwaitedRequest> from(long number) {
    return List.copyOf(unanswered.tailMap(number).values());
  }

  List<Long> numbers(long from, long end) {
    return List.copyOf(unanswered.subMap(from, end).keySet());
  }

  @Nullable Long numberBefore(long number) {
    return unanswered.lowerKey(number);
  }

  List<AwaitedRequest> ofStrategyFrom(int strategy, long number) {
    return Stream.of(index.intentsOf(strategy), index.ownFor(strategy))
        .flatMap(some -> some.tailMap(number).values().stream())
        .sorted(Comparator.comparingLong(one -> one.request().number()))
        .toList();
  }

  /** Gives each request from a number on the next number. */
  void shiftFrom(long number) {
    for (Long last = unanswered.lowerKey(login.nextOutgoing());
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
  }

  public Stream<AwaitedRequest> newestFirst() {
    return unanswered.descendingMap().values().stream();
  }

  public long firstNumber() {
    return unanswered.firstKey();
  }
}
