package dev.twinlane.gateway.state.report;

import dev.twinlane.gateway.state.GatewayState;
import dev.twinlane.gateway.state.fill.BookedFill;
import dev.twinlane.gateway.state.fill.FillFinder;
import dev.twinlane.gateway.state.login.Login;
import dev.twinlane.gateway.state.order.Book;
import dev.twinlane.gateway.state.order.CrossCancels;
import dev.twinlane.gateway.state.order.LiveOrder;
import dev.twinlane.wire.Order;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Compares a copy with the books. It changes nothing, so a member may ask outside the log. A copy
 * may be late or repeated, and others may be missing before it. So it moves an order on only if it
 * is exactly that order's next step. That a copy is missing proves nothing.
 */
public final class Copies {
  private final GatewayState state;
  private final Book book;

  public Copies(GatewayState state, Book book) {
    this.state = state;
    this.book = book;
  }

  /** After a bust an order's totals can come round again, so there the time must fit too. */
  static boolean mayFollow(LiveOrder order, Execution news) {
    return (order.recounted && news.kind() == Execution.Kind.FILL)
        ? news.timeNs() >= order.toldNs && fitsNext(order, news)
        : isNextStep(order, news);
  }

  static boolean isNextStep(LiveOrder order, Execution news) {
    return !order.recounted && fitsNext(order, news);
  }

  private static boolean fitsNext(LiveOrder order, Execution news) {
    if (order.lacksFills() || !order.rests() || !news.fits(order.root)) {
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

  /** {@code login} is the one that has heard the copy, here and below. */
  @Nullable LiveOrder orderOf(Login login, Execution news) {
    LiveOrder order = book.peek(news.clientOrderId());
    order = order != null ? order : book.peek(news.originalId());
    return order != null && order.login.venue() == login.venue() ? order : null;
  }

  public boolean isOfALostLogin(Login login, Execution news) {
    LiveOrder order = orderOf(login, news);
    return order != null && order.login.standing.isLost();
  }

  /** Books that are behind the log may say no of an order that is new. */
  public boolean isOurs(Execution news) {
    return book.hasUsed(news.clientOrderId())
        || book.hasUsed(news.originalId())
        || book.peek(news.clientOrderId()) != null;
  }

  /** The books forget the IDs that the venue made, and those of a strategy's last deployment. */
  boolean mayBeAnOldOwnFill(Login login, Execution news) {
    return isBooked(login, news)
        || (Book.parse(news.clientOrderId()).isPresent() && mayBeForgotten(login, news));
  }

  /** Returns whether these books, or any later ones, have no use for a copy. */
  public boolean addsNothing(Login login, Execution news) {
    LiveOrder order = orderOf(login, news);
    String id = news.clientOrderId();
    return switch (news.kind()) {
      case FILL, BUSTED, CORRECTED ->
          isBooked(login, news)
              || (news.facts().leg()
                  && isOurs(news)
                  && (order == null || !news.namesSymbolOf(order.root)));
      case ACCEPTED, REJECTED -> (order == null || order.awaited(id) == null) && !mayBeTooNew(id);
      case CANCELLED ->
          order != null ? !order.rests() : !mayBeTooNew(id) && !mayBeTooNew(news.originalId());
      default -> true;
    };
  }

  private boolean mayBeTooNew(String id) {
    return !id.isEmpty() && !book.hasUsed(id) && Book.parse(id).isPresent();
  }

  /** Returns whether a copy shows that its drop copy bears the order logins' ExecIDs. */
  public boolean showsTheSameIds(Login login, Execution news) {
    return news.kind() == Execution.Kind.FILL
        && !news.details().executionId().isEmpty()
        && isBooked(login, news);
  }

  /** Returns whether memory has a trade, by its venue, order and ExecID and with its figures. */
  public boolean isBooked(Login login, Execution trade) {
    LiveOrder order = orderOf(login, trade);
    FillFinder finder = new FillFinder(state, book, login, order, trade);
    if (trade.isUnreadTrade()) {
      return isOurs(trade)
          && trade.details().refersTo().isEmpty()
          && finder.recent(trade.details().executionId()) != null;
    } else if (trade.kind() == Execution.Kind.FILL) {
      return !isBeyond(order, trade) && (finder.isRecentRepeat() || lacksOnlyAnId(order, trade));
    }
    BookedFill fill = finder.recent(trade.details().refersTo());
    if (fill == null || fill.stands()) {
      return false;
    } else if (trade.kind() == Execution.Kind.CORRECTED && trade.lastQuantity() > 0) {
      return finder.isRecentRepeat();
    }
    BookedFill last = lastFormOfItsFill(login, trade);
    return last != null && !last.stands();
  }

  /** Where a venue gives no ExecIDs, only the totals can show a fill. */
  private static boolean lacksOnlyAnId(@Nullable LiveOrder order, Execution fill) {
    return fill.details().executionId().isEmpty() && order != null && !order.lacksFills();
  }

  /** Returns whether an order's total shows that a fill is new, whatever its ExecID. */
  private static boolean isBeyond(@Nullable LiveOrder order, Execution fill) {
    return order != null && !order.recounted && fill.filledQuantity() > order.filledQuantity;
  }

  /** Returns what the corrections have made of the fill that a bust names, if memory has that. */
  @Nullable BookedFill lastFormOfItsFill(Login login, Execution bust) {
    FillFinder finder = new FillFinder(state, book, login, orderOf(login, bust), bust);
    Set<String> seen = new HashSet<>();
    BookedFill fill = finder.recent(bust.details().refersTo());
    while (fill != null && !fill.successor().isEmpty()) {
      fill = seen.add(fill.id()) ? finder.recent(fill.successor()) : null;
    }
    return fill;
  }

  /** Returns whether a copy is of a fill that may have been booked, and have left memory since. */
  public boolean mayBeForgotten(Login login, Execution news) {
    return news.kind() == Execution.Kind.FILL
        && news.timeNs() <= book.executions.anyForgottenUpToNs()
        && !isBeyond(orderOf(login, news), news);
  }
}
