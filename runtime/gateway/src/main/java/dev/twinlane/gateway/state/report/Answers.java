package dev.twinlane.gateway.state.report;

import dev.twinlane.gateway.state.Effects;
import dev.twinlane.gateway.state.GatewayState;
import dev.twinlane.gateway.state.Input;
import dev.twinlane.gateway.state.ReportStream.Occasion;
import dev.twinlane.gateway.state.login.AwaitedRequest;
import dev.twinlane.gateway.state.login.Login;
import dev.twinlane.gateway.state.login.Outgoing;
import dev.twinlane.gateway.state.order.Agenda;
import dev.twinlane.gateway.state.order.Book;
import dev.twinlane.gateway.state.order.CrossCancels;
import dev.twinlane.gateway.state.order.LiveOrder;
import dev.twinlane.gateway.state.order.LiveOrder.Request;
import dev.twinlane.gateway.state.order.Router;
import dev.twinlane.gateway.state.order.Transitions;
import dev.twinlane.wire.Order;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Hands what the venue says to its reading, and follows up what the venue has yet to say. */
public class Answers {
  /** A request that has no answer for this long is asked after, and shown to the operator. */
  public static final long OVERDUE_NS = 2_000_000_000L;

  /** So many of a login's repeated cancels may be on their way, so a throttle refuses only few. */
  private static final int RETRIES_AT_ONCE = 16;

  private final GatewayState state;
  private final Book book;
  private final Router router;
  private final Effects effects;
  private final Transitions transitions;
  private final Totals totals;
  private final Endings endings;
  final Trades trades;
  private final Reading reading;

  public Answers(
      GatewayState state, Book book, Router router, Transitions transitions, Effects effects) {
    this.state = state;
    this.book = book;
    this.router = router;
    this.effects = effects;
    this.transitions = transitions;
    totals = new Totals(state, book, transitions);
    endings = new Endings(state, book);
    trades = new Trades(state, book, transitions, totals, endings, effects, router::onSettled);
    reading = new Reading(state, book, transitions, totals, endings, effects);
  }

  public void apply(Login login, Execution news) {
    if (state.keptCopies(login.venue()).areToldBy(login)) {
      onCopy(login, news);
      return;
    } else if (CrossCancels.hasMade(news.clientOrderId())
        && !news.isTrade()
        && state.version() >= 5) {
      onCrossAnswer(login, news);
      return;
    }
    boolean ofMessage = news.kind() == Execution.Kind.MESSAGE_REJECTED;
    boolean byNumber = ofMessage && news.refusedNumber() > 0;
    AwaitedRequest refused = byNumber ? login.requests.get(news.refusedNumber()) : null;
    LiveOrder order = refused != null ? refused.order() : byNumber ? null : find(login, news);
    if (ofMessage) {
      effects.onAlarm(
          "the venue refused message "
              + (byNumber ? String.valueOf(news.refusedNumber()) : news.clientOrderId())
              + " of "
              + login.name()
              + ": "
              + news.details().reason());
    } else if (order == null
        && !news.resent()
        && !news.isTrade()
        && news.kind() != Execution.Kind.INCONCLUSIVE
        && !isALateAnswer(news)
        && !(login.mayBeOvertaken() && book.hasUsed(news.clientOrderId()))) {
      effects.onAlarm(
          "%s got %s for %s, which is no order known here"
              .formatted(login.name(), news.kind(), news.clientOrderId()));
    }
    Request named =
        refused != null
            ? refused.request()
            : order == null ? null : order.awaited(news.clientOrderId());
    read(login, news, order, named);
  }

  private void onCopy(Login login, Execution news) {
    if (state.judgesCopies()) {
      state.copyJudge().onCopy(login, news);
      return;
    }
    LiveOrder order = find(login, news);
    if (order != null && order.login.standing.isLost() && Copies.isNextStep(order, news)) {
      readCopy(login, order, news);
    }
  }

  /** Reads a copy that is its order's next step. */
  void readCopy(Login login, LiveOrder order, Execution news) {
    Request named = order.awaited(news.clientOrderId());
    if (named != null && named.kind() == Order.Kind.REPLACE) {
      // What its own login tells of the time before must not undo the new terms.
      order.copiedId = "";
      order.copiedUpToNs = news.timeNs();
    }
    read(login, news, order, named);
  }

  /** The order's own login may repeat the answer, in its place among that order's reports. */
  private void onCrossAnswer(Login login, Execution news) {
    LiveOrder order = find(login, news);
    if (order == null) {
      return;
    }
    boolean cancels = news.kind() == Execution.Kind.CANCELLED;
    boolean chained = state.version() >= CrossCancels.CHAINED_FROM;
    boolean confirms =
        cancels
            && (chained
                ? new Proofs(news, order, null, true).proveTheEnd()
                : news.leavesQuantity() <= 0);
    if ((login == order.login && (cancels || chained))
        || router.crossCancels.onAnswer(order, news, confirms)) {
      read(login, news, order, null);
    } else if (chained) {
      router.onSettled(order);
    }
  }

  /** {@code order} and {@code named} are the order and the request that the news bears, if any. */
  protected void read(
      Login login, Execution said, @Nullable LiveOrder order, @Nullable Request named) {
    boolean ofAnotherLeg = said.facts().leg() && order != null && !said.namesSymbolOf(order.root);
    Execution news = ofAnotherLeg ? said : endings.weigh(login, said, order, named);
    boolean rested = order != null && order.rests();
    if (order != null) {
      noticeThatItLives(order, news);
    }
    if (!Reading.admits(login, order, news)) {
      if (order != null && order.rests() && news.facts().leg()) {
        // Its total will show if the spread's own fill never comes.
        book.agenda.put(Agenda.Task.ASK, order, state.timeNs() + OVERDUE_NS);
      }
      return;
    } else if (order != null && !Reading.mayBeACopy(login, order, news)) {
      totals.onNextTotal(order, news);
    }
    if (news.isTrade()) {
      trades.read(login, news);
    } else if (order != null) {
      reading.read(login, order, news, named);
    }
    if (order == null) {
      return;
    } else if (rested && !order.rests() && news.facts().clues().fractional()) {
      login.stop(
          "%s has ended with a fraction of a unit filled, which the books cannot hold"
              .formatted(order.ids.get(0)));
    }
    router.onSettled(order);
  }

  private void noticeThatItLives(LiveOrder order, Execution news) {
    boolean found = order.asked && news.answersThatItLives();
    if (!found && !news.showsItResting()) {
      return;
    }
    Endings.onShownResting(order);
    if (order.vanishedNs != 0) {
      // A cancel has missed it, so it gets another.
      book.stopWaitingFor(order);
      order.doomed = true;
      if (found) {
        transitions.onCancelRefused(order);
      }
    }
  }

  protected boolean isALateAnswer(Execution news) {
    return news.kind() == Execution.Kind.FOUND_CANCELLED && book.hasUsed(news.clientOrderId());
  }

  protected @Nullable LiveOrder find(Login login, Execution news) {
    return book.find(login, news);
  }

  public void onSearched(Input.Searched searched) {
    trades.onSearched(searched.results());
  }

  /** Returns the time of the oldest trade that the venue has shown and the books still lack. */
  public long bookedUpToNs() {
    return Math.min(trades.waitingSinceNs(), totals.lackingSinceNs());
  }

  /** Ends an order that a cancel has missed, or cancels it again if its end is not proven. */
  protected final void endVanished(LiveOrder order) {
    if (order.rests() && !endings.isGone(order)) {
      transitions.onCancelRefused(order);
      router.onSettled(order);
      return;
    }
    String why = "the venue no longer has " + order.ids.get(0) + ", and never reported its end";
    if (!order.ended) {
      effects.onAlarm(why + ". It counts as cancelled; check its fills");
    }
    transitions.presumeEnded(order);
    transitions.cancel(order, state.now(why));
    router.onSettled(order);
  }

  /**
   * Asks once after each request that an open login has left unanswered. A new order that the venue
   * keeps pending, as brokers do before the open, counts as accepted, so that it can be cancelled.
   */
  public void query(Login login) {
    trades.onTime();
    cancelAgain(login);
    if (!login.holding().isOpen() || state.timeNs() - login.openedNs() < OVERDUE_NS) {
      return;
    }
    if (totals.stopsForMissingFills(login)) {
      return;
    }
    survey(login);
    book.takeVanished(login, state.timeNs() - OVERDUE_NS).forEach(this::endVanished);
    for (AwaitedRequest one : login.requests.takeForReview(state.timeNs() - OVERDUE_NS)) {
      LiveOrder order = one.order();
      if (order.pendingNew && one.request().kind() == Order.Kind.NEW) {
        transitions.acceptIfNew(order, state.now("the venue keeps it pending"));
        router.onSettled(order);
      } else if (isShownByAFill(one)) {
        transitions.accept(
            order, one.request(), order.leavesQuantity, state.now("the venue has filled it"));
        router.onSettled(order);
      } else {
        login.requests.query(one);
        router.cancelPastAReplace(order);
      }
    }
  }

  private static boolean isShownByAFill(AwaitedRequest one) {
    return one.request().id().equals(one.order().shownId)
        && one.request().kind() == Order.Kind.REPLACE
        && one.order().requests.indexOf(one.request()) == 0;
  }

  private void cancelAgain(Login login) {
    LiveOrder order;
    while ((order = book.agenda.due(Agenda.Task.CANCEL_AGAIN, login, state.timeNs())) != null
        && login.holding().isOpen()
        && login.throttle.hasRoom(true)
        && !login.requests.awaitsOwnRequests(RETRIES_AT_ONCE, state.timeNs() - OVERDUE_NS)) {
      book.agenda.remove(Agenda.Task.CANCEL_AGAIN, order);
      router.onSettled(order);
    }
  }

  /**
   * A venue may drop a lost connection's orders without a report, so each is asked after. The
   * questions are spread out, so that they leave the venue's rate to orders.
   */
  private void survey(Login login) {
    book.survey.goOn(login, state.timeNs(), state.version() >= 5);
    LiveOrder order = book.agenda.due(Agenda.Task.ASK, login, state.timeNs());
    if (order != null && login.throttle.hasRoom(false)) {
      book.agenda.remove(Agenda.Task.ASK, order);
      if (order.rests() && order.requests.isEmpty()) {
        order.asked = true;
        if (order.vanishedNs != 0) {
          order.vanishedNs = Math.max(order.vanishedNs, state.timeNs() - OVERDUE_NS / 2);
        }
        login.send(
            number -> new Outgoing.StatusRequest(number, order.acceptedId(), order.subject()));
      } else if (!order.rests() && !order.requests.isEmpty()) {
        String id = order.requests.get(0).id();
        login.send(number -> new Outgoing.StatusRequest(number, id, order.subject()));
      }
    }
  }

  /** Returns a login's requests that should have been answered by now, oldest first. */
  public Stream<AwaitedRequest> overdue(Login login) {
    return login.requests.sentBefore(state.timeNs() - OVERDUE_NS);
  }

  /** Reports an outcome on an operator's word, and sends nothing again. Returns a refusal. */
  public String settle(String id, boolean accepted) {
    LiveOrder order = book.find(id);
    if (order == null || order.isFinished()) {
      return "the gateway has no unanswered request or resting order " + id;
    }
    Occasion at = state.now("an operator settled it");
    Request request = order.awaited(id);
    if (order.requests.isEmpty() && !accepted) {
      transitions.cancel(order, at);
    } else if (request == null && !accepted && state.version() >= Proofs.SINCE) {
      for (Request waiting : order.requests) {
        if (!waiting.isOwn()) {
          return "settle " + waiting.id() + " first, which is unanswered and for the same order";
        }
      }
      // The gateway's own requests only served to end the order.
      List.copyOf(order.requests).forEach(own -> book.stopAwaiting(order, own));
      transitions.cancel(order, at);
    } else if (request == null) {
      return id + " is answered already";
    } else if (state.timeNs() - request.sentNs() <= OVERDUE_NS) {
      return id + " was sent a moment ago, and the venue may yet answer";
    } else if (!request.equals(order.requests.get(0))) {
      return "settle "
          + order.requests.get(0).id()
          + " first, which was sent before it for the same order";
    } else if (accepted) {
      long quantity = request.intent().quantity;
      transitions.accept(order, request, quantity, at);
    } else {
      transitions.reject(order, request, at);
    }
    transitions.onSettledByHand(order, id);
    effects.onNote("an operator settled " + id + " as " + (accepted ? "accepted" : "not accepted"));
    router.onSettled(order);
    return "";
  }
}
