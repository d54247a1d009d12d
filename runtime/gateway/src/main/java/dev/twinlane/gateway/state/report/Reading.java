package dev.twinlane.gateway.state.report;

import dev.twinlane.gateway.state.Effects;
import dev.twinlane.gateway.state.GatewayState;
import dev.twinlane.gateway.state.ReportStream.Occasion;
import dev.twinlane.gateway.state.fill.BookedFill;
import dev.twinlane.gateway.state.login.Login;
import dev.twinlane.gateway.state.order.Agenda;
import dev.twinlane.gateway.state.order.Book;
import dev.twinlane.gateway.state.order.LiveOrder;
import dev.twinlane.gateway.state.order.LiveOrder.Request;
import dev.twinlane.gateway.state.order.Transitions;
import dev.twinlane.gateway.state.report.Execution.Status;
import dev.twinlane.wire.Order;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Moves an order to where a report says that it is, whether or not anything awaits that report.
 * {@link Trades} reads those that move a position.
 */
public final class Reading {
  /** An order that is called unknown is asked after, unless its last report comes within this. */
  private static final long SECOND_OPINION_NS = 500_000_000L;

  private final GatewayState state;
  private final Book book;
  private final Transitions transitions;
  private final Totals totals;
  private final Endings endings;
  private final Effects effects;

  Reading(
      GatewayState state,
      Book book,
      Transitions transitions,
      Totals totals,
      Endings endings,
      Effects effects) {
    this.state = state;
    this.book = book;
    this.transitions = transitions;
    this.totals = totals;
    this.endings = endings;
    this.effects = effects;
  }

  /**
   * Returns whether a report is about the order that it names. A spread's leg is not, and is passed
   * over. Any other that would change the books with another symbol or side stops the login.
   */
  static boolean admits(Login login, @Nullable LiveOrder order, Execution news) {
    Execution.Facts facts = news.facts();
    if (facts.leg() && (order == null || !news.namesSymbolOf(order.root))) {
      return false;
    }
    boolean givesTerms =
        news.isTrade()
            || news.kind() == Execution.Kind.ACCEPTED
            || news.kind() == Execution.Kind.RESTATED;
    if (order == null || !givesTerms) {
      return true;
    }
    // A venue may have its own way to write a ticker, and then keeps to it.
    order.spelling = order.spelling.isEmpty() ? facts.ticker() : order.spelling;
    boolean respelt =
        facts.bearers().isEmpty()
            && !facts.ticker().isEmpty()
            && !facts.ticker().equals(order.spelling);
    if (respelt || !news.fits(order.root)) {
      login.stop(
          "the venue reports %s with another symbol or side than it was sent with: %s %s"
              .formatted(
                  order.ids.get(0), news.side().name().toLowerCase(Locale.ROOT), facts.ticker()));
      return false;
    }
    return true;
  }

  /** Returns whether a report may have come before, so that its figures may be out of date. */
  static boolean mayBeACopy(Login login, LiveOrder order, Execution news) {
    return news.resent() || login != order.login;
  }

  /** {@code named} is the unanswered request whose ID the news bears. */
  void read(Login login, LiveOrder order, Execution news, @Nullable Request named) {
    transitions.onHeard(order, news, named);
    boolean copy = mayBeACopy(login, order, news);
    switch (news.kind()) {
      case ACCEPTED -> {
        if (named == null) {
          onUnawaitedAcceptance(login, order, news);
        } else if (named.kind() != Order.Kind.CANCEL) {
          onAccepted(order, news, named);
        }
      }
      case PENDING -> {
        if (named != null) {
          order.pendingNew |= named.kind() == Order.Kind.NEW;
          order.shownId = named.kind() == Order.Kind.CANCEL ? named.id() : "";
        } else {
          order.asked = false;
          reviveIfPresumed(order, news);
        }
      }
      case REJECTED -> onRejected(order, news, named);
      case CHANGE_REJECTED, NOTHING_TO_CHANGE, MESSAGE_REJECTED -> {
        if (named != null) {
          onRefused(order, news, named);
        } else if (refutesTheOperator(order, news)) {
          // It rests on other terms than its strategy was told.
          order.doomed |= order.rests();
          book.moveChain(order, news.originalId());
          reviveIfPresumed(order, news);
        }
      }
      case RESTATED -> {
        if (hasClues()
            && named == null
            && movesOn(order, news)
            && !book.hasUsed(news.clientOrderId())) {
          moveChain(order, news);
        }
        onRestated(order, news, copy);
      }
      case CANCELLED -> onCancelled(order, news, named, copy);
      case FOUND_RESTING, FOUND_CANCELLED, INCONCLUSIVE -> onStatus(order, news, named);
      case OTHER -> {
        totals.onPromised(order, copy ? 0 : news.filledQuantity());
        effects.onAlarm(
            "the books pass over news of " + news.clientOrderId() + ": " + news.details().reason());
      }
      case FILL, BUSTED, CORRECTED -> throw new IllegalArgumentException("it is a trade");
    }
  }

  private void onAccepted(LiveOrder order, Execution news, Request named) {
    Occasion at = news.occasion();
    // Some venues count from 0 again after a replace.
    order.recounted |= news.filledQuantity() < order.filledQuantity;
    transitions.acceptIfNew(order, at);
    if (named.kind() == Order.Kind.REPLACE) {
      long asked = named.intent().quantity;
      boolean overtaken =
          named.id().equals(order.shownId) && (order.isAheadOf(news) || precedesAFill(order, news));
      boolean dropsItsFills =
          !overtaken
              && !order.isAheadOf(news)
              && order.filledQuantity > 0
              && news.filledQuantity() == 0;
      if (news.filledQuantity() > 0) {
        state.loginsAt(order.login.venue()).forEach(Login::doubtThatItCountsAnew);
      } else if (dropsItsFills && news.facts().anew()) {
        totals.recount(order, 0);
      } else if (dropsItsFills && (news.resting() > asked || order.login.countsAnew)) {
        state.loginsAt(order.login.venue()).forEach(one -> one.onCountedAnew(state.timeNs()));
        totals.recount(order, 0);
      }
      totals.onReported(order, news.filledQuantity());
      long stated = news.resting() == Execution.UNSTATED ? asked : news.resting();
      transitions.accept(order, named, overtaken ? order.leavesQuantity : stated, at);
      order.replacedMark = hasClues() ? markOf(news) : 0;
    } else if (news.facts().status() == Status.ENDED) {
      end(order, news, null);
    } else {
      totals.onPromised(order, news.filledQuantity());
      takeQuantity(order, news);
      if (hasClues() && news.resting() == 0 && news.filledQuantity() == 0) {
        endings.ask(order);
      }
    }
    takePrice(order, news, named);
  }

  private boolean hasClues() {
    return state.version() >= Clues.SINCE;
  }

  private static int markOf(Execution news) {
    return BookedFill.mark(news.details().executionId());
  }

  /** A venue may round a new order to its lots. No limit covers more than was asked for. */
  private void takeQuantity(LiveOrder order, Execution news) {
    long quantity = news.filledQuantity() + news.resting();
    if (order.rests()
        && news.resting() > 0
        && order.filledQuantity == 0
        && quantity != order.leavesQuantity) {
      order.wantedLeaves = quantity > order.root.quantity ? order.root.quantity : LiveOrder.ANY;
      transitions.restate(order, quantity, 0, news.occasion().implied());
    }
  }

  /** Returns whether the books have the same terms as a report, and have filled more of them. */
  private static boolean precedesAFill(LiveOrder order, Execution news) {
    long since = order.filledQuantity - news.filledQuantity();
    return since > 0 && news.resting() - since == order.leavesQuantity;
  }

  /** A dialect may rescale only the prices that it writes, unless it has shown otherwise. */
  private void takePrice(LiveOrder order, Execution news, Request named) {
    long price = news.priceFor(order.root);
    if (price == 0 || named.intent().isMarket()) {
      return;
    } else if (price == order.price && !order.login.readsPrices) {
      state.loginsAt(order.login.venue()).forEach(one -> one.readsPrices = true);
    }
    boolean believed =
        news.facts().repriced() || (news.facts().uncompared() && order.login.readsPrices);
    if (believed && order.rests() && price != order.price) {
      transitions.restate(order, order.leavesQuantity, price, news.occasion().implied());
    }
  }

  /** It is a repeat, the venue's own replace, or the answer to a request that was given up. */
  private void onUnawaitedAcceptance(Login login, LiveOrder order, Execution news) {
    String id = news.clientOrderId();
    boolean mayBeNew = login == order.login && (!news.resent() || hasClues());
    boolean inPlace = mayBeNew && order.rests() && (id.isEmpty() || id.equals(order.acceptedId()));
    if (!news.facts().replaced() || news.filledQuantity() < order.filledQuantity) {
      reviveIfPresumed(order, news);
    } else if (movesOn(order, news)) {
      moveChain(order, news);
      restate(order, news);
      order.replacedMark = hasClues() ? markOf(news) : 0;
    } else if (inPlace && hasOtherTerms(order, news)) {
      onReplacedInPlace(order, news);
    }
  }

  /** PossResend says only that a report may have come before. Its ExecID tells whether it has. */
  private void onReplacedInPlace(LiveOrder order, Execution news) {
    boolean known = markOf(news) == order.replacedMark || isRestatedAlready(order, news, true);
    if (order.recounted || (news.resent() && markOf(news) == 0)) {
      endings.ask(order);
    } else if (!news.resent() || !known) {
      if (hasClues()) {
        book.executions.put(BookedFill.of(order.login.name(), order.root, news), false, true);
      }
      restate(order, news);
      if (news.resent()) {
        endings.ask(order); // A later change may have overtaken it.
      }
    }
  }

  /** Returns whether the venue gives the order an ID of its own making. */
  private static boolean movesOn(LiveOrder order, Execution news) {
    String id = news.clientOrderId();
    return !id.isEmpty() && !order.ids.contains(id) && news.originalId().equals(order.acceptedId());
  }

  private void moveChain(LiveOrder order, Execution news) {
    book.moveChain(order, news.clientOrderId());
    transitions.onHeard(order, news, null);
  }

  private static boolean hasOtherTerms(LiveOrder order, Execution news) {
    long price = news.priceFor(order.root);
    return news.resting() != order.leavesQuantity || (price != 0 && price != order.price);
  }

  /** Returns whether it refuses the change that an operator has settled as accepted. */
  private static boolean refutesTheOperator(LiveOrder order, Execution refusal) {
    return (order.presumedEnded || order.settledId.equals(order.acceptedId()))
        && refusal.facts().status() == Status.RESTING
        && refusal.clientOrderId().equals(order.acceptedId())
        && order.ids.contains(refusal.originalId());
  }

  private void reviveIfPresumed(LiveOrder order, Execution news) {
    if (order.presumedEnded && !order.rests() && news.resting() != 0) {
      transitions.setLeaves(order, news.resting() > 0 ? news.resting() : order.root.quantity);
    }
  }

  /** The refusal of a second copy bears the order's ID, and the state of the first. */
  private void onRejected(LiveOrder order, Execution news, @Nullable Request named) {
    Status status = news.facts().status();
    boolean lives =
        status == Status.FILLED
            || ((status == Status.RESTING || status == Status.PENDING) && news.resting() != 0);
    boolean ofTheOrder =
        order.ids.contains(news.clientOrderId())
            && (news.originalId().isEmpty() || status != Status.UNSTATED || news.resting() == 0);
    if (named != null && named.kind() != Order.Kind.NEW) {
      onRefused(order, news, named);
    } else if (named != null && lives && news.facts().duplicate()) {
      transitions.acceptIfNew(order, news.occasion().implied());
      totals.onPromised(order, news.filledQuantity());
    } else if (named != null) {
      order.presumedEnded = lives || news.facts().duplicate();
      transitions.reject(order, named, news.occasion());
    } else if (!lives && order.asked) {
      // It may refuse only the question. A cancel ends the order either way.
      order.asked = false;
      order.doomed |= order.vanishedNs == 0;
      endings.onNotFound(order, Clues.Sign.HINT);
    } else if (!lives && ofTheOrder && !news.facts().duplicate()) {
      end(order, news, null);
    } else if (!lives) {
      endings.ask(order);
    }
  }

  /**
   * A refusal that calls the order gone may overtake its last report, so the order ends only if
   * that does not come soon.
   */
  private void onRefused(LiveOrder order, Execution news, Request request) {
    boolean decisive = order.rests() && !order.chainBroken && order.requests.indexOf(request) == 0;
    boolean filled = news.facts().status() == Status.FILLED;
    boolean gone = filled || news.kind() == Execution.Kind.NOTHING_TO_CHANGE;
    if (decisive && filled && !order.ended) {
      totals.onPromised(order, order.filledQuantity + order.leavesQuantity);
    } else if (decisive && gone && request.kind() == Order.Kind.REPLACE) {
      order.doomed = true;
    } else if (decisive && gone) {
      book.onVanished(order, state.timeNs());
      endings.onCancelMissed(order, news);
      Status status = news.facts().status();
      if (status == Status.REJECTED || (status == Status.UNSTATED && hasClues())) {
        book.agenda.put(Agenda.Task.ASK, order, state.timeNs() + SECOND_OPINION_NS);
      } else {
        book.agenda.remove(Agenda.Task.ASK, order);
      }
      if (request.isOwn()) {
        order.leaveAlone();
        book.stopAwaiting(order, request);
        return;
      }
    }
    transitions.reject(order, request, news.occasion());
  }

  private void onRestated(LiveOrder order, Execution news, boolean copy) {
    transitions.acceptIfNew(order, news.occasion().implied());
    boolean repeat = isRestatedAlready(order, news, copy);
    boolean outdated =
        copy
            && ((order.ended && !order.presumedEnded)
                || news.filledQuantity() < order.filledQuantity);
    if (order.isAheadOf(news)) {
      endings.ask(order);
    } else if (!repeat && !outdated) {
      book.executions.put(BookedFill.of(order.login.name(), order.root, news), false, true);
      if (news.facts().clues().rescaled() && news.resting() != order.leavesQuantity) {
        totals.recount(order, news.filledQuantity());
        order.rescaled = true;
        order.doomed |= order.rests();
      }
      restate(order, news);
    }
  }

  private boolean isRestatedAlready(LiveOrder order, Execution news, boolean copy) {
    return book.executions
        .withId(news.details().executionId())
        .anyMatch(known -> known.isOf(order.root) && (copy || known.timeNs() == news.timeNs()));
  }

  private void restate(LiveOrder order, Execution news) {
    totals.onReported(order, news.filledQuantity());
    order.recounted |= news.filledQuantity() < order.filledQuantity;
    transitions.restate(order, news.resting(), news.priceFor(order.root), news.occasion());
  }

  /** A venue may cancel only a part, and then says by the order's status that the rest stays. */
  private void onCancelled(LiveOrder order, Execution news, @Nullable Request named, boolean copy) {
    Status status = news.facts().status();
    boolean smaller = news.resting() < order.leavesQuantity;
    boolean answers = named != null && named.kind() != Order.Kind.NEW;
    boolean stays =
        (status == Status.RESTING && (smaller || !answers))
            || (status == Status.PENDING && smaller);
    if (!stays || news.resting() <= 0) {
      end(order, news, named);
      return;
    }
    onRestated(order, news, copy);
    if (named != null && answers) {
      order.doomed |= named.kind() == Order.Kind.CANCEL;
      transitions.reject(order, named, news.occasion().implied());
    } else if (!smaller && !copy) {
      endings.ask(order);
    }
  }

  /** The end also answers the change that it names, and a cancel that the venue called pending. */
  private void end(LiveOrder order, Execution news, @Nullable Request named) {
    Occasion at = news.occasion();
    if (order.rests() || !order.recounted) {
      totals.onReported(order, news.filledQuantity());
    }
    transitions.acceptIfNew(order, at.implied());
    Request change =
        named != null && named.kind() != Order.Kind.NEW ? named : order.awaited(order.shownId);
    if (change != null && change.kind() == Order.Kind.CANCEL) {
      transitions.accept(order, change, 0, at);
      return;
    } else if (change != null && change.id().equals(order.shownId)) {
      transitions.accept(order, change, order.leavesQuantity, at);
    } else if (change != null) {
      transitions.reject(order, change, at);
      book.moveChain(order, change.id());
    }
    transitions.cancel(order, at);
  }

  /** An answer to a question may overtake a fill, which will then say more. */
  private void onStatus(LiveOrder order, Execution news, @Nullable Request named) {
    boolean surveyed =
        order.asked && order.rests() && news.clientOrderId().equals(order.acceptedId());
    order.asked = false;
    Status status = news.facts().status();
    if (news.filledQuantity() > order.filledQuantity) {
      totals.onPromised(order, news.resent() ? 0 : news.filledQuantity());
    } else if (news.kind() == Execution.Kind.FOUND_CANCELLED) {
      // Some venues call an ID cancelled once a replace has taken its place.
      String id = news.clientOrderId();
      if (id.equals(order.acceptedId()) || !order.ids.contains(id)) {
        end(order, news, named);
      }
    } else if (news.kind() == Execution.Kind.FOUND_RESTING) {
      transitions.acceptIfNew(order, news.occasion());
      boolean current =
          surveyed && order.requests.isEmpty() && news.filledQuantity() == order.filledQuantity;
      if (current && news.resting() > 0 && news.resting() != order.leavesQuantity) {
        restate(order, news);
      }
      reviveIfPresumed(order, news);
    } else if (named != null
        && !order.rests()
        && (status == Status.FILLED || status == Status.REJECTED)) {
      transitions.reject(order, named, state.now("its order has ended"));
    } else if (surveyed && status == Status.REJECTED) {
      // Some venues find no order by a question. A cancel ends it either way.
      order.doomed |= order.requests.isEmpty() && order.vanishedNs == 0;
      endings.onNotFound(order, Clues.Sign.CLAIM);
    }
  }
}
