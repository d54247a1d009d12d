package dev.twinlane.gateway.state.report;

import dev.twinlane.gateway.state.GatewayState;
import dev.twinlane.gateway.state.login.Login;
import dev.twinlane.gateway.state.order.Agenda;
import dev.twinlane.gateway.state.order.Book;
import dev.twinlane.gateway.state.order.LiveOrder;
import dev.twinlane.gateway.state.order.LiveOrder.Request;
import dev.twinlane.gateway.state.report.Clues.Sign;
import dev.twinlane.gateway.state.report.Clues.Term;
import dev.twinlane.gateway.state.report.Execution.Kind;
import dev.twinlane.gateway.state.report.Execution.Status;
import dev.twinlane.wire.Order;
import org.jspecify.annotations.Nullable;

/**
 * Rewords each report, so that those who read it next see an order's end only where {@link Proofs}
 * lists one. In a doubt the order stays open, and the gateway asks after it or cancels it.
 */
final class Endings {
  private final GatewayState state;
  private final Book book;

  Endings(GatewayState state, Book book) {
    this.state = state;
    this.book = book;
  }

  private boolean applies() {
    return state.version() >= Clues.SINCE;
  }

  /**
   * Returns a report as its order's books are to read it. The result calls the order ended only if
   * that is proven. In a doubt the gateway asks after the order, or cancels it.
   *
   * @param named the unanswered request whose ID the report bears
   */
  Execution weigh(Login login, Execution said, @Nullable LiveOrder order, @Nullable Request named) {
    Execution news = reword(said, order, named);
    if (order == null || !order.rests() || !goesByProofs()) {
      return news;
    }
    Proofs proofs = new Proofs(said, order, named, Reading.mayBeACopy(login, order, said));
    if (said.kind() == Kind.REJECTED
        && said.facts().status() == Status.REJECTED
        && !said.facts().duplicate()
        && named == null
        && bearsItsId(said, order)) {
      order.calledRejected = true;
      onNotFound(order, order.asked ? Sign.HINT : Sign.CLAIM); // It may refuse the question.
    } else if (news.answersThatItLives()) {
      order.calledRejected = false; // A fill would not do, since it may be a late copy.
    }
    if (!proofs.proveTheEnd()) {
      return leaveOpen(news, order, named, proofs.restByTheBooks());
    }
    boolean foundFilled = said.kind() == Kind.INCONCLUSIVE;
    return foundFilled ? news.as(Kind.FOUND_CANCELLED, Status.ENDED, 0) : news;
  }

  private boolean goesByProofs() {
    return state.version() >= Proofs.SINCE;
  }

  /** Takes from a report all that would end its order, of which {@code rest} then stays. */
  private Execution leaveOpen(Execution news, LiveOrder order, @Nullable Request named, long rest) {
    boolean isNew = named != null && !isChange(named);
    Execution open =
        switch (news.kind()) {
          case FILL, BUSTED, CORRECTED, RESTATED -> withRest(news, order, rest);
          case ACCEPTED ->
              isNew && news.facts().status() != Status.ENDED ? news : withRest(news, order, rest);
          case CANCELLED -> notCancelled(news, order, named);
          case FOUND_CANCELLED -> news.as(Kind.INCONCLUSIVE, Status.UNSTATED, rest);
          case REJECTED -> notRejected(news, order, named);
          case CHANGE_REJECTED, NOTHING_TO_CHANGE -> isNew ? takenInDoubt(news, order) : news;
          case PENDING, FOUND_RESTING, INCONCLUSIVE, MESSAGE_REJECTED, OTHER -> news;
        };
    if (!open.equals(news) && !order.asked) {
      ask(order);
    }
    return open;
  }

  private static Execution withRest(Execution news, LiveOrder order, long rest) {
    if (news.resting() != 0) {
      return news;
    }
    Status status = news.facts().status() == Status.PENDING ? Status.PENDING : Status.RESTING;
    return news.as(news.kind(), status, rest > 0 ? rest : order.leavesQuantity);
  }

  /** It may cancel a part, or refuse the change whose ID it bears. */
  private static Execution notCancelled(Execution news, LiveOrder order, @Nullable Request named) {
    long leaves = news.leavesQuantity();
    if (leaves > 0 && (leaves < order.leavesQuantity || !isChange(named))) {
      return news.as(Kind.CANCELLED, Status.RESTING, leaves);
    }
    order.doomed |= named != null && named.kind() == Order.Kind.CANCEL;
    Kind kind = isChange(named) ? Kind.CHANGE_REJECTED : Kind.INCONCLUSIVE;
    return news.as(kind, Status.UNSTATED, leaves);
  }

  /** {@link Reading} ends no order by the refusal of a change, a second copy or a question. */
  private static Execution notRejected(Execution news, LiveOrder order, @Nullable Request named) {
    boolean mayAnswer = named == null && order.asked && bearsItsId(news, order);
    if (isChange(named) || news.facts().duplicate() || mayAnswer) {
      return news;
    }
    return named != null
        ? takenInDoubt(news, order)
        : news.as(Kind.CHANGE_REJECTED, news.facts().status(), news.leavesQuantity());
  }

  /** A new order that may or may not be refused counts as accepted, so that it can be cancelled. */
  private static Execution takenInDoubt(Execution news, LiveOrder order) {
    order.doomed = true;
    return news.as(Kind.ACCEPTED, Status.RESTING, Execution.UNSTATED);
  }

  /** Reads the venues' other ways of saying a thing. Up to version 5, nothing else is checked. */
  private Execution reword(Execution news, @Nullable LiveOrder order, @Nullable Request named) {
    Status status = news.facts().status();
    boolean dormant = status == Status.DONE_FOR_DAY || status == Status.CALCULATED;
    if (order == null || !applies()) {
      return dormant ? news.as(news.kind(), Status.ENDED, news.leavesQuantity()) : news;
    }
    order.term = max(order.term, news.facts().clues().term());
    if (dormant) {
      return weighDormant(news, order, named);
    } else if (news.takesAFillBack() && order.rests() && contradictsItself(news)) {
      ask(order);
      return asResting(news, order, named);
    }
    return byItsStatus(news, order, named);
  }

  private Execution weighDormant(Execution news, LiveOrder order, @Nullable Request named) {
    boolean done = news.facts().status() == Status.DONE_FOR_DAY;
    boolean leavesSome = news.leavesQuantity() > 0;
    order.restsCalculated |= !done && leavesSome;
    boolean nothingLeft = order.restsCalculated ? news.leavesQuantity() == 0 : !leavesSome;
    boolean dayIsOver = order.term == Term.DAY && (done || nothingLeft);
    boolean staysEnded = !order.rests() && !(news.takesAFillBack() && leavesSome);
    if (dayIsOver || staysEnded) {
      return byItsStatus(news.as(news.kind(), Status.ENDED, news.leavesQuantity()), order, named);
    } else if (!done && (news.isTrade() || news.kind() == Kind.NOTHING_TO_CHANGE)) {
      ask(order); // Some venues call every corrected trade calculated.
    } else {
      order.doomed |= order.rests();
    }
    return asResting(news, order, named);
  }

  /** Some venues replace an order by cancelling it and entering another. */
  private static boolean mayCancelOnlyAnOldId(
      Execution news, LiveOrder order, @Nullable Request named) {
    return news.kind() == Kind.CANCELLED
        && news.resting() <= 0
        && named == null
        && order.rests()
        && order.ids.contains(news.clientOrderId())
        && !news.clientOrderId().equals(order.acceptedId())
        && !news.originalId().equals(order.acceptedId())
        && order.requests.stream().noneMatch(request -> request.kind() == Order.Kind.CANCEL);
  }

  private static boolean contradictsItself(Execution news) {
    return switch (news.facts().status()) {
      case ENDED -> news.leavesQuantity() != 0;
      case RESTING, PENDING -> news.leavesQuantity() == 0;
      default -> false;
    };
  }

  private static Execution asResting(Execution news, LiveOrder order, @Nullable Request named) {
    long traded = news.isTrade() ? Math.max(0, news.filledQuantity() - order.filledQuantity) : 0;
    long unsaid =
        isChange(named) && news.kind() == Kind.ACCEPTED
            ? Execution.UNSTATED
            : Math.max(0, order.leavesQuantity - traded);
    long leaves = news.leavesQuantity() > 0 ? news.leavesQuantity() : unsaid;
    Kind kind =
        switch (news.kind()) {
          case CANCELLED -> isChange(named) ? Kind.CHANGE_REJECTED : Kind.FOUND_RESTING;
          case FOUND_CANCELLED -> Kind.FOUND_RESTING;
          case NOTHING_TO_CHANGE -> Kind.CHANGE_REJECTED;
          default -> news.kind();
        };
    return news.as(kind, leaves == 0 ? Status.FILLED : Status.RESTING, leaves);
  }

  /** Some venues answer every request with its own ExecType, and refuse it only by the status. */
  private Execution byItsStatus(Execution news, LiveOrder order, @Nullable Request named) {
    Status status = news.facts().status();
    boolean leavesSome = news.leavesQuantity() > 0;
    boolean refuses =
        status == Status.REJECTED
            && switch (news.kind()) {
              case ACCEPTED, PENDING -> true;
              case CANCELLED -> leavesSome;
              default -> false;
            };
    Kind kind = news.kind();
    if (refuses && named != null) {
      kind = isChange(named) ? Kind.NOTHING_TO_CHANGE : Kind.REJECTED;
    } else if (refuses || mayRefuseAChange(news, order, named)) {
      kind = Kind.CHANGE_REJECTED;
      order.doomed |= order.rests();
      onNotFound(order, Sign.HINT);
    } else if (mayCancelOnlyAnOldId(news, order, named)) {
      kind = Kind.INCONCLUSIVE;
      ask(order);
      onNotFound(order, Sign.HINT);
    } else if (status == Status.ENDED && kind == Kind.PENDING && !leavesSome) {
      kind = Kind.CANCELLED;
    }
    return kind == news.kind() ? news : news.as(kind, status, news.leavesQuantity());
  }

  /** Some venues answer a change under its order's ID. */
  private boolean mayRefuseAChange(Execution news, LiveOrder order, @Nullable Request named) {
    return news.kind() == Kind.REJECTED
        && (!goesByProofs() || bearsItsId(news, order))
        && news.facts().status() == Status.REJECTED
        && !news.facts().duplicate()
        && named == null
        && order.rests()
        && !order.requests.isEmpty();
  }

  private static boolean bearsItsId(Execution news, LiveOrder order) {
    return news.clientOrderId().isEmpty() || order.ids.contains(news.clientOrderId());
  }

  private static boolean isChange(@Nullable Request request) {
    return request != null && request.kind() != Order.Kind.NEW;
  }

  /**
   * Hears the refusal of a cancel that calls the order gone. One that calls it filled comes here
   * only once its strategy has heard of its end.
   */
  void onCancelMissed(LiveOrder order, Execution refusal) {
    if (applies()) {
      boolean filled = goesByProofs() && refusal.facts().status() == Status.FILLED;
      order.refusalSign = filled ? Sign.PROOF : max(Sign.HINT, refusal.facts().clues().sign());
    }
  }

  /** Hears another message that calls the order gone, such as the answer to a question. */
  void onNotFound(LiveOrder order, Sign sign) {
    if (applies()) {
      order.answerSign = max(order.answerSign, sign);
    }
  }

  static void onShownResting(LiveOrder order) {
    order.refusalSign = Sign.NONE;
    order.answerSign = Sign.NONE;
  }

  /** Returns whether an order that a cancel has missed is known to be gone. */
  boolean isGone(LiveOrder order) {
    return goesByProofs()
        ? Proofs.isGone(order)
        : !applies() || order.refusalSign.provesWith(order.answerSign);
  }

  /** Has the gateway ask the venue whether an order still rests. */
  void ask(LiveOrder order) {
    if (order.rests()) {
      book.agenda.put(Agenda.Task.ASK, order, state.timeNs());
    }
  }

  private static <T extends Comparable<T>> T max(T one, T other) {
    return one.compareTo(other) >= 0 ? one : other;
  }
}
