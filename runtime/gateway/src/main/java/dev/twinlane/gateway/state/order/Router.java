package dev.twinlane.gateway.state.order;

import dev.twinlane.api.Reason;
import dev.twinlane.gateway.state.Days;
import dev.twinlane.gateway.state.Effects;
import dev.twinlane.gateway.state.GatewayState;
import dev.twinlane.gateway.state.Input;
import dev.twinlane.gateway.state.login.AwaitedRequest;
import dev.twinlane.gateway.state.login.Login;
import dev.twinlane.gateway.state.login.OpenRequests;
import dev.twinlane.gateway.state.login.Throttle;
import dev.twinlane.gateway.state.report.Answers;
import dev.twinlane.gateway.state.table.LongMap;
import dev.twinlane.io.Site;
import dev.twinlane.wire.CancelScope;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.VenueMessage;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Takes strategies' fences and intents, and gives each intent a number, a refusal, or back.
 *
 * <p>An intent goes back to its emitter only if it never had a number or the venue can no longer
 * consume it. It does so by way of a new epoch, whose holder is told which intents still await
 * their answers.
 *
 * <p>The protected methods are the rules that a {@link FormerRelease} overrides.
 */
public class Router {
  /** With so many unfinished orders, new ones are rejected. A log node's heap is sized for it. */
  public static final int MOST_ORDERS = 600_000;

  /** Hedges and later legs may be so many more. */
  public static final int RESERVED_ORDERS = 50_000;

  /** From version 5, long queues drain by so many intents between two pulses. */
  private static final int MOVED_BETWEEN_PULSES = 512;

  /** After this a queue goes back to its emitter, where halts and leases can reach it. */
  static final long LONGEST_WAIT_NS = 1_000_000_000L;

  private static final Comparator<StrategyTrack> WHOSE_TURN =
      Comparator.comparing((StrategyTrack one) -> !one.queue.isUrgent())
          .thenComparingLong(one -> one.turn)
          .thenComparingInt(one -> one.account.strategy)
          .thenComparingInt(one -> one.venue);

  public final CrossCancels crossCancels;
  public final DeadRequests deadRequests;

  protected final GatewayState state;
  protected final Book book;
  private final Effects effects;
  private final StuckChanges stuck;
  private final Routes routes;
  private final LongMap<Account> waiting = new LongMap<>();
  private long ownCancels;
  private long turns;

  public Router(GatewayState state, Book book, long ownCancels, Effects effects) {
    this.state = state;
    this.book = book;
    this.ownCancels = ownCancels;
    this.effects = effects;
    stuck = new StuckChanges(state);
    crossCancels = new CrossCancels(state, book, this, new Transitions(state, book, effects));
    deadRequests = new DeadRequests(state, book, this);
    routes = new Routes(state, this, stuck);
    book.accounts().stream().filter(Account::waits).forEach(this::noteThatItWaits);
    turns = book.tracks().mapToLong(one -> one.turn).max().orElse(0);
  }

  public long ownCancels() {
    return ownCancels;
  }

  public void fence(Site site, Input.Fence fence) {
    Account account = book.account(fence.strategy());
    if (fence.epoch() > account.epoch) {
      beginEpoch(account, site, fence);
      advance(account);
    }
  }

  protected void beginEpoch(Account account, Site site, Input.Fence fence) {
    if (account.series != fence.series()) {
      account.tracks.forEach(track -> track.answeredId = -1);
    }
    account.lane = fence.lane();
    account.series = fence.series();
    account.name = fence.name();
    account.profiles = fence.profiles();
    account.epoch = fence.epoch();
    account.site = site;
    account.right = Account.Right.FENCING;
    account.clearQueues();
  }

  public void submit(Input.Submit submit) {
    Order intent = OrderBytes.read(submit.order());
    Account account = book.account(intent.strategy);
    if (submit.epoch() != account.epoch || account.right != Account.Right.TRADING) {
      return;
    } else if (intent.id <= account.trackOf(intent).seenId) {
      effects.onAlarm(
          "dropped " + account.clientOrderId(intent) + ", which is not its strategy's newest ID");
      return;
    }
    book.movedSincePulse = Math.max(0, book.movedSincePulse - 1);
    onSubmitted(account, intent);
    account.enqueue(intent, state.timeNs());
    advance(account);
  }

  protected void onSubmitted(Account account, Order intent) {
    if (intent.linked) {
      account.onLaterLeg(intent, state.version() >= 5);
    }
    if (intent.kind != Order.Kind.CANCEL) {
      List<Login> logins = state.loginsAt(account.trackOf(intent).venue);
      for (int i = 0; i < logins.size(); i++) {
        logins.get(i).ownShare.onWanted(intent.strategy, state.timeNs());
      }
    }
  }

  /**
   * What is queued would go out after the halt, so it goes back to the emitter. A strategy that is
   * only late keeps its queue: the quotes there are too old to go out, and the hedges must.
   */
  public void halt(Input.Halt halt) {
    Account account = book.account(halt.strategy());

    state.logins().forEach(login -> login.onHalted(halt.strategy(), state.timeNs()));
    long untilNs = halt.untilNs(state.timeNs());
    boolean queued = untilNs == 0 ? account.hasQueued() : account.hasQueuedCausedBy(untilNs);
    if (queued && halt.cancels() != CancelScope.QUOTES) {
      revoke(account);
    }
    book.sweeps.begin(
        account, Sweep.Cause.halt(halt.cancels(), untilNs), this, state.version() >= 5);
  }

  /** Cancels the orders of all strategies that something has ended. */
  public void sweep(Sweep.Cause cause) {
    book.accounts()
        .forEach(account -> book.sweeps.begin(account, cause, this, state.version() >= 5));
  }

  boolean isEndedBy(Sweep.Cause cause, Account account, LiveOrder order) {
    return switch (cause.kind()) {
      case HALT -> isToBeDoomed(account, order, cause.scope(), cause.timeNs());
      case LOGIN_RENUMBERED -> order.login.name().equals(cause.login());
      case VENUE_CLOSED -> Days.endsWithItsVenue(order, cause.close().orElseThrow());
      case DAY_CLOSED -> state.days().endsWithTheDay(order, cause.timeNs());
      case AUCTION_OVER -> state.days().endsWithTheAuction(order);
    };
  }

  protected boolean isToBeDoomed(
      Account account, LiveOrder order, CancelScope scope, long untilNs) {
    return !order.doomed && account.isTaken(order, scope, untilNs);
  }

  /** It revokes even an empty queue, since intents may be on their way from a worker or a site. */
  public void recall(Input.Recall recall) {
    for (Account account : book.accounts()) {
      if (Entry.names(recall.strategy(), account.name)) {
        revoke(account);
        state.logins().forEach(login -> login.recall(account.strategy));
        halt(new Input.Halt(account.strategy, recall.cancels(), recall.asOfNs()));
      }
    }
  }

  public void doom(LiveOrder order) {
    order.doomed = true;
    book.touch(order);
    askIfDue(order);
  }

  /** Does what the end of an order's request has made possible. */
  public void onSettled(LiveOrder order) {
    crossCancels.endIfConfirmed(order);
    askAgainIfEnded(order);
    askIfDue(order);
    book.retireIfFinished(order);
    advance(book.accountOf(order));
  }

  protected void askAgainIfEnded(LiveOrder order) {
    if (!order.rests()
        && !order.requests.isEmpty()
        && order.login.requests.hasQueried(order.requests.get(0))) {
      book.agenda.put(Agenda.Task.ASK, order, state.timeNs() + Answers.OVERDUE_NS);
    }
  }

  /** Takes back requests that the venue will never consume. Their IDs stay unused. */
  public void giveBack(List<AwaitedRequest> dead) {
    for (AwaitedRequest one : dead) {
      takeBack(one.order(), one.request());
      if (!one.request().isOwn()) {
        revoke(book.accountOf(one.order()));
      }
    }
    dead.forEach(one -> onSettled(one.order()));
  }

  /**
   * Takes back one track's unwritten requests. The first was too old, or is refused. The others
   * return to their queue if they can, since a new epoch would make them older still.
   */
  public void onWithdrawn(Input.Withdraw why, List<AwaitedRequest> dead) {
    if (dead.isEmpty() || dead.get(0).request().number() != why.number()) {
      giveBack(dead);
      return;
    }
    StrategyTrack track = book.trackOf(dead.get(0).order());
    List<Unwritten> unwritten = Unwritten.toQueueAgain(track, dead, state.timeNs());
    if (unwritten.isEmpty()) {
      giveBack(dead);
      return;
    }
    dead.forEach(one -> takeBack(one.order(), one.request()));
    unwritten.forEach(one -> one.addTo(track.queue));
    IntentQueue.Queued first = track.queue.first();
    track.queue.remove(first);
    if (why.refusal().isEmpty()) {
      onLate(track.account, first.id());
    } else {
      refuse(track, first, new Objection(Reason.NONE, why.refusal()));
    }
    long delayNs = state.timeNs() - first.sinceNs();
    for (IntentQueue.Queued one : track.queue.newestFirst().toList()) {
      if (wouldBeTooOld(one.intent(), 2 * delayNs)) {
        track.queue.remove(one);
        onLate(track.account, one.id());
      }
    }
    dead.forEach(one -> onSettled(one.order()));
  }

  private void takeBack(LiveOrder order, LiveOrder.Request request) {
    book.stopAwaiting(order, request);
    if (request.kind() == Order.Kind.NEW) {
      order.leavesQuantity = 0;
      book.forget(order);
      if (state.version() >= 5) {
        // No summary has a forgotten order, so a member that starts from one would lack its tasks.
        book.agenda.clear(order);
      }
    }
    if (!request.isOwn()) {
      order.cancelsSent -= order.cancelsSent > 0 && request.kind() == Order.Kind.CANCEL ? 1 : 0;
      book.trackOf(order).refusals.tailMap(request.intentId(), false).clear();
    }
  }

  /** Begins the work that is spread over the pulses anew. */
  public void onPulse() {
    book.movedSincePulse = 0;
    book.sweeps.onPulse(this);
    crossCancels.onPulse();
  }

  /** Gives each queue that waits one intent's turn at a time, the urgent ones first. */
  public void advanceAll() {
    state.logins().forEach(this::sendOwnRequests);
    if (waiting.isEmpty()) {
      return;
    }
    PriorityQueue<StrategyTrack> line = new PriorityQueue<>(WHOSE_TURN);
    // A step can make another track less urgent, so even the empty ones affect the heap's order.
    waiting.values().forEach(account -> line.addAll(account.tracks));
    while (!line.isEmpty()) {
      StrategyTrack track = line.remove();
      if (step(track)) {
        line.add(track);
      }
    }
    waiting.values().forEach(this::rest);
  }

  private void advance(Account account) {
    for (int i = 0; i < account.tracks.size(); i++) {
      while (step(account.tracks.get(i))) {}
    }
    rest(account);
  }

  private boolean step(StrategyTrack track) {
    boolean moves =
        !track.queue.isEmpty()
            && book.movedSincePulse < MOVED_BETWEEN_PULSES
            && handle(track, track.queue.first());
    if (moves) {
      track.queue.remove(track.queue.first());
      book.movedSincePulse += state.version() >= 5 ? 1 : 0;
    }
    return moves;
  }

  /** Does what is due once a queue can move no further. */
  private void rest(StrategyTrack track) {
    reportRefusals(track);
    if (track.queue.isEmpty()) {
      return;
    }
    for (IntentQueue.Queued expired : track.queue.takeExpired(state.timeNs())) {
      onLate(track.account, expired.id());
    }
    long overNs = track.queue.waitedNs(state.timeNs()) - LONGEST_WAIT_NS;
    // A login that is at its rate has room again within one window.
    track.queue.stale |=
        overNs > Throttle.WINDOW_NS
            || (overNs > 0 && state.loginsAt(track.venue).stream().noneMatch(Login::isThrottled));
    if (track.queue.stale && !mayTradeMeanwhile()) {
      revoke(track.account);
    }
  }

  /**
   * A new epoch would interrupt what still trades, so it is put off until a stale queue can move.
   */
  protected boolean mayTradeMeanwhile() {
    return state.venues().size() != 1 || state.choice().takesOrders();
  }

  private void rest(Account account) {
    for (int i = 0; i < account.tracks.size(); i++) {
      rest(account.tracks.get(i));
    }
    // While no login is open the intents are best left with the emitter. At night it has none.
    boolean idle = !state.feed().isOpen() && !account.gaveBack;
    if (account.right == Account.Right.FENCING && (idle || state.choice().takesOrders())) {
      beginTrading(account);
    }
    if (account.waits()) {
      noteThatItWaits(account);
    } else if (account.isWaiting) {
      account.isWaiting = false;
      waiting.removeKey(account.strategy);
    }
  }

  private void noteThatItWaits(Account account) {
    account.isWaiting = true;
    waiting.put(account.strategy, account);
  }

  protected void beginTrading(Account account) {
    effects.onAnswer(account.beginTrading());
    Order named = new Order();
    named.strategy = account.strategy;
    state.reports().add(Report.Type.FENCED, named, account.epoch, 0, state.now(""));
  }

  /** Deals with the head of a queue, or returns false if that must wait. */
  private boolean handle(StrategyTrack track, IntentQueue.Queued head) {
    Account account = track.account;
    Order intent = head.intent();
    boolean bygone = intent.causeTimeNs < state.feed().dayEndedNs(track.venue);
    // The head of a long queue is nearly too old, and would waste its number on a withdrawal.
    long marginNs = Math.min(track.queue.waitedNs(state.timeNs()), intent.maxAgeNs) / 5;
    long ageNs = state.timeNs() - intent.causeTimeNs + marginNs;
    if (!intent.linked && !bygone && Order.tooOldToSend(ageNs, intent.maxAgeNs)) {
      onLate(account, intent.id);
      return true;
    } else if (intent.linked && account.isInDoubtElsewhere(head.firstId(), track)) {
      return false;
    }

    LiveOrder order = account.orders.get(intent.rootId);
    if (order != null && watchesForStuckChanges()) {
      StuckChanges.Obstacle obstacle = stuck.toStepAsideFor(track, intent, order);
      if (obstacle != null) {
        boolean ends =
            intent.kind == Order.Kind.CANCEL || obstacle == StuckChanges.Obstacle.LOGIN_LOST;
        if (ends && order.vanishedNs == 0) {
          doom(order);
        }
        return refuse(track, head, new Objection(Reason.NONE, obstacle.words(ends)));
      } else if (StuckChanges.isOneCancelTooMany(intent, order) || order.cannotBeSized(intent)) {
        return false;
      }
    }
    boolean chained = order != null && !order.requests.isEmpty();
    // Some venues refuse a change to an order that is pending, so it waits while it can afford to.
    if (order != null && chained && !(track.queue.isPressed(state.timeNs()) && order.mayChain())) {
      return false;
    }
    Objection objection =
        isBeyondObjection(intent, order) ? null : Objection.to(state, track, intent, order);
    if (objection != null) {
      return refuse(track, head, objection);
    }
    Login login = routes.loginFor(track, intent, order);
    if (login == null) {
      return false;
    } else if (wouldBeTooOld(intent, login.writeDelayNs()) || wouldArriveTooOld(intent, login)) {
      onLate(account, intent.id);
      return true;
    } else if (track.queue.stale && needsItsEmittersWord(track, intent)) {
      revoke(account);
      return false;
    }

    String id = account.clientOrderId(intent);
    order = order == null ? open(intent, id, login) : order;
    // This cancel fails if the request before it does, and the order must end all the same.
    order.doomed |= chained && intent.kind == Order.Kind.CANCEL;

    send(order, id, intent, account.epoch);
    onSent(order, intent);
    return true;
  }

  protected void onSent(LiveOrder order, Order intent) {
    order.cancelsSent += intent.kind == Order.Kind.CANCEL ? 1 : 0;
    takeTurn(order);
    crossCancels.consider(order);
  }

  protected final void takeTurn(LiveOrder order) {
    book.trackOf(order).turn = ++turns;
  }

  protected boolean watchesForStuckChanges() {
    return true;
  }

  /** A withdrawal delays all that follows, and so brings on the next. This keeps clear of one. */
  private boolean wouldBeTooOld(Order intent, long delayNs) {
    long ageNs = state.timeNs() - intent.causeTimeNs + Math.min(delayNs, intent.maxAgeNs / 3);
    return !intent.linked && Order.tooOldToSend(ageNs, intent.maxAgeNs);
  }

  /** Nothing takes an order back from a socket, so it must be able to outlast the queue ahead. */
  private boolean wouldArriveTooOld(Order intent, Login login) {
    long ageNs =
        state.timeNs()
            - intent.causeTimeNs
            + login.requests.queueNs(state.timeNs(), intent.maxAgeNs);
    return state.version() >= 5 && !intent.linked && Order.tooOldToSend(ageNs, intent.maxAgeNs);
  }

  /** Neither a halt nor a lease takes a cancel, so that would only come back. */
  protected boolean needsItsEmittersWord(StrategyTrack track, Order head) {
    return head.kind != Order.Kind.CANCEL && track.queue.waitedNs(state.timeNs()) > LONGEST_WAIT_NS;
  }

  protected boolean isBeyondObjection(Order intent, @Nullable LiveOrder order) {
    return intent.kind == Order.Kind.CANCEL && order != null;
  }

  private static boolean refuse(StrategyTrack track, IntentQueue.Queued head, Objection why) {
    track.refusals.put(
        head.id(),
        new StrategyTrack.Refusal(
            head.id(),
            OrderBytes.of(head.intent()),
            track.account.epoch,
            why.reason(),
            why.words()));
    return true;
  }

  protected final LiveOrder open(Order intent, String id, Login login) {
    LiveOrder order = new LiveOrder(intent, id, book.account(intent.strategy).name, login);
    order.doomed =
        !state.feed().isOpenAt(login.venue())
            && !state.feed().isForComingOpen(order, state.timeNs());
    book.add(order);
    return order;
  }

  /**
   * A member holds a burst back from the log, but not one for several venues, since that would make
   * each wait for the slowest. Such a burst waits here. A short queue may pass a backlog that is a
   * window longer.
   */
  private boolean addsToABacklog(StrategyTrack track, Login login) {
    return state.version() >= 5
        && state.venues().size() > 1
        && track.unanswered.size() >= login.requests.alwaysAllowed()
        && login.requests.isBacklogged(
            state.timeNs(), track.queue.size() > OpenRequests.FEW ? 0 : -Login.WINDOW);
  }

  protected boolean isHeldBack(StrategyTrack track, Order intent, Login login) {
    if (addsToABacklog(track, login)) {
      return true;
    } else if (intent.kind == Order.Kind.NEW) {
      return state.reports().isFull();
    }
    boolean inBulk = intent.kind == Order.Kind.CANCEL && track.unanswered.size() >= Login.WINDOW;
    // A number on a lost holder's login would bind the track until the takeover.
    return (inBulk && login.requests.isCrowded(state.timeNs()))
        || !track.reaches(login, state.timeNs());
  }

  protected @Nullable Site punctualHolder(StrategyTrack track, Login login) {
    return track.reaches(login, state.timeNs()) ? login.holding().holder().orElseThrow() : null;
  }

  private void onLate(Account account, long id) {
    effects.onAnswer(new VenueMessage.TooLate(account.strategy, account.epoch, id));
    account.dropLaterLegs(id);
  }

  /** A refusal counts as taken. An earlier request that then died would be sent behind it. */
  private void reportRefusals(StrategyTrack track) {
    while (!track.refusals.isEmpty()
        && !mayLoseOneBefore(track, track.refusals.firstEntry().getValue())) {
      StrategyTrack.Refusal refusal = track.refusals.pollFirstEntry().getValue();
      Order intent = OrderBytes.read(refusal.intent());
      LiveOrder order = track.account.orders.get(intent.rootId);
      long leaves = intent.kind == Order.Kind.NEW || order == null ? 0 : order.reportedLeaves();
      track.answeredId = Math.max(track.answeredId, intent.id);
      state
          .reports()
          .add(
              Report.Type.REJECTED,
              intent,
              refusal.epoch(),
              leaves,
              state.now(refusal.words()).because(refusal.reason()));
    }
  }

  private boolean mayLoseOneBefore(StrategyTrack track, StrategyTrack.Refusal refusal) {
    Login last = track.unanswered.valueOrNull(track.unanswered.lower(refusal.id()));
    return last != null && mayLoseOneBefore(last, OrderBytes.read(refusal.intent()));
  }

  protected boolean mayLoseOneBefore(Login login, Order intent) {
    return login.requests.mayLoseOneBefore(intent);
  }

  private void askIfDue(LiveOrder order) {
    crossCancels.consider(order);
    if (book.noteIfDue(order)) {
      sendOwnRequests(order.login);
    }
  }

  private void sendOwnRequests(Login login) {
    while (!login.ownRequestsDue.isEmpty()
        && login.holding().isOpen()
        && login.throttle.hasRoom(true)
        && !(state.feed().isOpen() && login.ownShare.isUsedUp(login.throttle.rate()))
        && !isCrowded(login)) {
      LiveOrder order = login.ownRequestsDue.take(book.shelf);
      if (crossCancels.endIfConfirmed(order)) {
        book.retireIfFinished(order);
      } else if (order.needsOwnRequest()) {
        cancelOrTrim(order);
      }
    }
  }

  /**
   * From version 5, strategies that keep a login crowded cannot starve the gateway's own cancels.
   */
  protected boolean isCrowded(Login login) {
    return (state.version() < 5 || login.requests.ownCount() >= Login.WINDOW / 2)
        && login.requests.isCrowded(state.timeNs());
  }

  /** An order that must end does not wait for good for the answer to its replace. */
  public void cancelPastAReplace(LiveOrder order) {
    if (order.doomed
        && order.rests()
        && !order.requests.isEmpty()
        && order.requests.get(order.requests.size() - 1).kind() == Order.Kind.REPLACE
        && !order.dueNs.containsKey(Agenda.Task.CANCEL_AGAIN)
        && order.login.throttle.hasRoom(true)) {
      order.chainBroken = false; // So a refusal is followed by a pause.
      cancelOrTrim(order);
    }
  }

  private void cancelOrTrim(LiveOrder order) {
    order.login.ownShare.onSent();
    Order own = new Order();
    own.strategy = order.root.strategy;
    own.kind = order.allowedLeaves() == 0 ? Order.Kind.CANCEL : Order.Kind.REPLACE;
    own.quantity = order.allowedLeaves();
    own.price = order.price;
    own.maxAgeNs = Order.NEVER_EXPIRES;
    send(order, nextOwnId(), own, LiveOrder.Request.OWN);
  }

  /** It is shorter than any strategy's ID, and the time sets it apart from another log's. */
  public String nextOwnId() {
    return "X"
        + Long.toString(state.timeNs() / 1_000_000, Character.MAX_RADIX)
        + Long.toString(ownCancels++, Character.MAX_RADIX);
  }

  void send(LiveOrder order, String id, Order intent, long epoch) {
    long number = order.login.send(next -> order.request(next, id, intent));
    order.login.hearing.onAsked(state.timeNs());
    book.await(order, new LiveOrder.Request(number, id, intent, epoch, state.timeNs()));
  }

  /** An epoch that awaits {@code FENCED} has sent nothing, and will find all in its outbox. */
  public void revoke(Account account) {
    if (account.right == Account.Right.TRADING) {
      account.right = Account.Right.REVOKED;

      account.gaveBack = true;
      account.clearQueues();
      effects.onAnswer(new VenueMessage.Revoked(account.strategy, account.epoch));
    }
  }
}
