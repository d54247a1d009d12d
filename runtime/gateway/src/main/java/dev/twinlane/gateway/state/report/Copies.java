package dev.twinlane.gateway.state.report;

import dev.twinlane.gateway.state.order.Book;
import dev.twinlane.gateway.state.order.CrossCancels;
import dev.twinlane.gateway.state.order.LiveOrder;
import dev.twinlane.wire.Order;

/**
 * Judges what another login says of an order whose own login is lost. Such a report may be late or
 * repeated, and others may be missing before it. So it counts only if it is exactly the order's
 * next step, and all else waits for the order's own login. That a report is missing proves nothing.
 */
public final class Copies {
  private final Book book;

  public Copies(Book book) {
    this.book = book;
  }

  static boolean isNextStep(LiveOrder order, Execution news) {
    if (order.recounted || order.lacksFills() || !order.rests() || !news.fits(order.root)) {
      return false;
    }
    String id = news.clientOrderId();
    LiveOrder.Request first = order.requests.isEmpty() ? null : order.requests.get(0);
    Order.Kind answered = first != null && first.id().equals(id) ? first.kind() : null;
    boolean isCurrent = id.equals(order.acceptedId());
    return switch (news.kind()) {
      case ACCEPTED ->
          (answered == Order.Kind.NEW || answered == Order.Kind.REPLACE)
              && !order.chainBroken
              && news.filledQuantity() == order.filledQuantity;
      case REJECTED -> answered == Order.Kind.NEW && !news.facts().duplicate();
      case FILL ->
          isCurrent
              && !news.details().executionId().isEmpty()
              && news.filledQuantity() == order.filledQuantity + news.lastQuantity()
              && news.leavesQuantity() == order.leavesQuantity - news.lastQuantity();
      case CANCELLED ->
          (isCurrent || answered == Order.Kind.CANCEL || CrossCancels.hasMade(id))
              && endsIt(order, news);
      default -> false;
    };
  }

  /** Returns whether a report cancels an order, and shows that nothing else has happened to it. */
  public static boolean endsIt(LiveOrder order, Execution news) {
    return news.kind() == Execution.Kind.CANCELLED
        && news.leavesQuantity() <= 0
        && order.rests()
        && order.requests.stream().allMatch(request -> request.kind() == Order.Kind.CANCEL)
        && !order.recounted
        && news.filledQuantity() == order.filledQuantity;
  }

  /** This and the following change nothing, so a member may ask outside the log. */
  public boolean isOfALostLogin(Execution news) {
    return book.isOnALostLogin(news.clientOrderId()) || book.isOnALostLogin(news.originalId());
  }

  public boolean isOurs(Execution news) {
    return book.hasUsed(news.clientOrderId())
        || book.hasUsed(news.originalId())
        || book.symbolOf(news.clientOrderId()) >= 0;
  }

  public boolean isBooked(Execution fill) {
    return book.executions.withId(fill.details().executionId()).findAny().isPresent();
  }

  public boolean mayBeForgotten(Execution fill) {
    return fill.timeNs() <= book.executions.anyForgottenUpToNs();
  }
}
