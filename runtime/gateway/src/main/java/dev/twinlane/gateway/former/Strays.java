package dev.twinlane.gateway.former;

import dev.twinlane.gateway.state.GatewayState;
import dev.twinlane.gateway.state.login.Login;
import dev.twinlane.gateway.state.login.Outgoing;
import dev.twinlane.gateway.state.order.Account;
import dev.twinlane.gateway.state.order.Book;
import dev.twinlane.gateway.state.order.LiveOrder;
import dev.twinlane.gateway.state.order.Router;
import dev.twinlane.gateway.state.report.Execution;
import dev.twinlane.wire.CancelScope;
import dev.twinlane.wire.Order;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Cancels orders that only the venue's parked news shows, when a halt or the close cannot wait for
 * the emitter that would declare them. Nothing awaits such a cancel. Its answer is parked too, and
 * is booked as if the venue had ended the order unasked.
 */
public final class Strays {
  private final GatewayState state;
  private final Book book;
  private final Router router;

  public Strays(GatewayState state, Book book, Router router) {
    this.state = state;
    this.book = book;
    this.router = router;
  }

  public void cancelWhereDue() {
    if (book.parking.isEmpty()) {
      return;
    }
    for (int strategy : book.parking) {
      Account account = book.account(strategy);
      if (account.inherited.cancelled == CancelScope.ALL || state.days().hasEndedTheDay()) {
        resting(account).values().forEach(last -> cancelOnce(account, last));
      }
    }
  }

  /** Returns, by ID, the last news of each order that rests under an ID which the books lack. */
  private Map<String, InheritedIntents.Parked> resting(Account account) {
    Map<String, InheritedIntents.Parked> resting = new LinkedHashMap<>();
    for (InheritedIntents.Parked parked : account.inherited.parked) {
      Execution news = parked.news();
      switch (news.kind()) {
        case ACCEPTED, FILL, CANCELLED -> {
          resting.remove(news.originalId());
          resting.remove(news.clientOrderId());
          if (news.kind() != Execution.Kind.CANCELLED
              && news.leavesQuantity() > 0
              && news.symbol() >= 0
              && Book.parse(news.clientOrderId()).isPresent()
              && !isAcceptedInTheBooks(news.clientOrderId())) {
            resting.put(news.clientOrderId(), parked);
          }
        }
        default -> {}
      }
    }
    return resting;
  }

  private boolean isAcceptedInTheBooks(String id) {
    LiveOrder order = book.find(id);
    return order != null && order.awaited(id) == null;
  }

  private void cancelOnce(Account account, InheritedIntents.Parked last) {
    Login login = state.login(last.login());
    Execution news = last.news();
    if (!login.holding().isOpen()
        || !login.throttle.hasRoom(true)
        || !account.inherited.chased.add(
            new InheritedIntents.Chased(news.clientOrderId(), login.holding().connection()))) {
      return;
    }
    Order cancel = new Order();
    cancel.kind = Order.Kind.CANCEL;
    String id = router.nextOwnId();
    Outgoing.Subject order =
        new Outgoing.Subject(
            news.clientOrderId(), news.details().venueOrderId(), account.name, termsOf(news));
    long quantity = news.filledQuantity() + news.leavesQuantity();
    login.send(
        number ->
            new Outgoing.Unawaited(
                number, new Outgoing.Request(number, id, order, cancel, quantity)));
  }

  private Order termsOf(Execution news) {
    LiveOrder known = book.find(news);
    if (known != null) {
      return known.root;
    }
    Order terms = new Order();
    terms.symbol = news.symbol();
    terms.side = news.side();
    return terms;
  }
}
