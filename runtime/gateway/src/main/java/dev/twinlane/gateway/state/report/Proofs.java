package dev.twinlane.gateway.state.report;

import dev.twinlane.gateway.state.order.LiveOrder;
import dev.twinlane.gateway.state.order.LiveOrder.Request;
import dev.twinlane.gateway.state.report.Clues.Sign;
import dev.twinlane.gateway.state.report.Clues.Term;
import dev.twinlane.gateway.state.report.Execution.Kind;
import dev.twinlane.gateway.state.report.Execution.Status;
import dev.twinlane.wire.Order;
import org.jspecify.annotations.Nullable;

/**
 * The table of all that proves the end of a resting order. An order that ends in the books is never
 * cancelled again, so any other report leaves it open.
 *
 * @param named the unanswered request whose ID the report bears
 * @param mayBeACopy whether the report may have come before
 */
public record Proofs(Execution news, LiveOrder order, @Nullable Request named, boolean mayBeACopy) {
  public static final int SINCE = 6;

  boolean proveTheEnd() {
    boolean cancelled = status() == Status.ENDED;
    boolean filled = status() == Status.FILLED && news.filledQuantity() > 0 && leavesNothing();
    boolean usedUp = leavesNothing() && restByTheBooks() == 0;
    if (status() == Status.DONE_FOR_DAY || status() == Status.CALCULATED) {
      return usedUp || isDayOver();
    }
    return switch (news.kind()) {
      case CANCELLED -> cancelled || (status() == Status.REJECTED ? isNew() : leavesNothing());
      case FOUND_CANCELLED -> true;
      case FILL -> usedUp || (isCurrent() && (cancelled || filled || isLastFill()));
      case CORRECTED -> usedUp;
      case RESTATED -> isCurrent() && (cancelled || filled);
      case ACCEPTED -> isNew() ? cancelled || status() == Status.REJECTED : usedUp || filled;
      case PENDING -> (cancelled && leavesNothing()) || (isNew() && status() == Status.REJECTED);
      case REJECTED -> isNew() ? !isCalledAlive() : isRejectedAfterAll();
      case MESSAGE_REJECTED -> isNew();
      case CHANGE_REJECTED, NOTHING_TO_CHANGE ->
          isNew() && order.requests.size() == 1 && !isCalledAlive();
      case INCONCLUSIVE -> filled && isCurrent() && isLevelWithTheBooks();
      case BUSTED, FOUND_RESTING, OTHER -> false;
    };
  }

  /**
   * Returns whether the refusal of its cancel proves that an order is gone. It may call the order
   * ended or unknown. It may show that an earlier rejection meant the order, since the cancel has
   * an answer of its own. An OrderID of NONE counts only if a question agrees, and not at the first
   * cancel, since some venues word every refusal so.
   */
  static boolean isGone(LiveOrder order) {
    boolean unknownAgain = order.refusalSign == Sign.CLAIM && order.hasOutlivedACancel();
    return order.refusalSign == Sign.PROOF
        || (order.answerSign == Sign.CLAIM && (order.calledRejected || unknownAgain));
  }

  /** Returns what rests after the report, going by the fills and by what was asked for. */
  long restByTheBooks() {
    long total = news.filledQuantity();
    long more = total - order.filledQuantity;
    long traded =
        switch (news.kind()) {
          case FILL -> more == 0 ? 0 : Math.max(more, news.lastQuantity());
          case CORRECTED, ACCEPTED -> Math.max(0, more);
          default -> 0;
        };
    long rest = order.leavesQuantity - traded;
    if (named != null && named.kind() == Order.Kind.REPLACE) {
      long asked = named.intent().quantity;
      long replaced = asked - Math.max(0, total - order.filledAtReplace);
      // A fill under a replace's ID may be on the old terms or on the new.
      rest = news.kind() == Kind.ACCEPTED ? replaced : Math.min(rest, replaced);
    }
    return Math.max(0, rest);
  }

  /** Some venues call every corrected trade calculated, and some every order that has a fill. */
  private boolean isDayOver() {
    boolean ofTheOrder = news.kind() == Kind.CANCELLED || news.kind() == Kind.FOUND_CANCELLED;
    boolean nothingLeft = order.restsCalculated ? news.leavesQuantity() == 0 : leavesNothing();
    return order.term == Term.DAY
        && (status() == Status.DONE_FOR_DAY || (ofTheOrder && nothingLeft));
  }

  /** Nothing of an immediate order can rest, and a fill with no status has only its quantities. */
  private boolean isLastFill() {
    return leavesNothing() && (order.root.immediate || status() == Status.UNSTATED);
  }

  private boolean isLevelWithTheBooks() {
    return order.requests.isEmpty() && news.filledQuantity() == order.filledQuantity;
  }

  /** Some venues refuse a change or a question under the order's own ID. */
  private boolean isRejectedAfterAll() {
    boolean rejected =
        status() == Status.REJECTED || (status() == Status.UNSTATED && leavesNothing());
    return status() == Status.ENDED || (rejected && order.requests.isEmpty() && !mayBeACopy);
  }

  private boolean isCalledAlive() {
    return switch (status()) {
      case FILLED -> true;
      case RESTING, PENDING -> news.leavesQuantity() != 0;
      default -> false;
    };
  }

  /** Some venues call an ID filled or cancelled once a replace has taken its place. */
  private boolean isCurrent() {
    String id = news.clientOrderId();
    return id.equals(order.acceptedId()) || !order.ids.contains(id);
  }

  private boolean isNew() {
    return named != null && named.kind() == Order.Kind.NEW;
  }

  private boolean leavesNothing() {
    return news.leavesQuantity() == 0
        || (news.leavesQuantity() == Execution.UNSTATED
            && status() != Status.RESTING
            && status() != Status.PENDING);
  }

  private Status status() {
    return news.facts().status();
  }
}
