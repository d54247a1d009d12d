package dev.twinlane.gateway.former;

import dev.twinlane.gateway.state.Effects;
import dev.twinlane.gateway.state.GatewayState;
import dev.twinlane.gateway.state.fill.BookedFill;
import dev.twinlane.gateway.state.login.AwaitedRequest;
import dev.twinlane.gateway.state.login.Login;
import dev.twinlane.gateway.state.order.Book;
import dev.twinlane.gateway.state.order.LiveOrder;
import dev.twinlane.gateway.state.order.Router;
import dev.twinlane.gateway.state.order.Transitions;
import dev.twinlane.gateway.state.report.Answers;
import dev.twinlane.gateway.state.report.Execution;
import dev.twinlane.gateway.state.report.Trades;
import dev.twinlane.wire.Order;
import org.jspecify.annotations.Nullable;

/** Hands the venue's news to {@link FormerReading}, and follows up as cluster version 3 does. */
final class FormerAnswers extends Answers {
  private final GatewayState state;
  private final Book book;
  private final Router router;
  private final Transitions transitions;
  private final FormerReading reading;

  FormerAnswers(
      GatewayState state, Book book, Router router, Transitions transitions, Effects effects) {
    super(state, book, router, transitions, effects);
    this.state = state;
    this.book = book;
    this.router = router;
    this.transitions = transitions;
    reading = new FormerReading(state, book, transitions, effects);
  }

  @Override
  protected @Nullable LiveOrder find(Login login, Execution news) {
    return book.find(news);
  }

  @Override
  protected boolean isALateAnswer(Execution news) {
    return false;
  }

  @Override
  protected void read(
      Login login, Execution news, @Nullable LiveOrder known, LiveOrder.@Nullable Request named) {
    LiveOrder order = reading.read(login, news, known, named);
    if (order != null) {
      router.onSettled(order);
    }
  }

  void onFound(BookedFill fill) {
    reading.onFound(state.login(fill.login()), fill, router::onSettled);
  }

  @Override
  public long bookedUpToNs() {
    return Long.MAX_VALUE;
  }

  @Override
  public void query(Login login) {
    if (!login.holding().isOpen() || state.timeNs() - login.openedNs() < OVERDUE_NS) {
      return;
    }
    book.executions
        .take(bust -> bust.fill().login().equals(login.name()) && bust.isOverdue(state.timeNs()))
        .forEach(bust -> Trades.giveUp(login, bust.news()));
    book.takeVanished(login, state.timeNs() - OVERDUE_NS).forEach(this::endVanished);
    for (AwaitedRequest one : overdue(login).toList()) {
      if (one.order().pendingNew && one.request().kind() == Order.Kind.NEW) {
        transitions.acceptIfNew(one.order(), state.now("the venue keeps it pending"));
        router.onSettled(one.order());
      } else if (!login.requests.hasQueried(one.request())) {
        login.requests.askAfter(one);
      }
    }
  }
}
