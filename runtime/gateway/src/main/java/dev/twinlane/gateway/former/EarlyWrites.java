package dev.twinlane.gateway.former;

import dev.twinlane.gateway.state.GatewayState;
import dev.twinlane.gateway.state.Input;
import dev.twinlane.gateway.state.login.Login;
import dev.twinlane.gateway.state.order.Account;
import dev.twinlane.gateway.state.order.Book;
import dev.twinlane.gateway.state.order.LiveOrder;
import dev.twinlane.gateway.state.order.OrderBytes;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Order;

/**
 * Follows a holder of release 0.4, which writes its own site's intents at once and logs them
 * afterwards. {@link LostWriteCounts} finds what such a holder takes with it when it is lost. This
 * release writes only what is logged, and asks for no licence.
 */
public final class EarlyWrites {
  /** The most that one connection has written and the log lacks. */
  public static final int MOST_UNLOGGED = 256;

  private final GatewayState state;
  private final Book book;
  private final EarlyWriteRouter router;

  public EarlyWrites(GatewayState state, Book book, EarlyWriteRouter router) {
    this.state = state;
    this.book = book;
    this.router = router;
  }

  /** Takes what concerns a licence, which outlasts a connection that the log has ended. */
  public void apply(Site site, Login login, Input.OnConnection news) {
    EarlyWriteLicence licence = login.licence;
    if (licence == null
        && news instanceof Input.Mark
        && login.holding().isOpen()
        && login.holding().connection() == news.connection()) {
      // The holder writes early only once it has applied this entry, and so all fences before it.
      licence = new EarlyWriteLicence(news.connection(), site, 0, state.position(), 0);
    }
    if (licence == null || licence.connection() != news.connection()) {
      return;
    } else if (news instanceof Input.Mark mark) {
      login.licence = licence.movedTo(mark.number(), mark.position());
      if (mark.position() > 0) {
        router.advanceAll();
      }
    } else if (news instanceof Input.Wrote wrote) {
      login.licence = licence.movedTo(wrote.number() + 1, 0);
      book(login, wrote);
    } else if (news instanceof Input.Disconnect) {
      login.licence = null;
    }
  }

  public void raiseCeiling(Site site, long timeNs) {
    for (Login login : state.logins()) {
      if (login.licence != null && login.licence.site() == site) {
        login.licence = login.licence.raisedTo(timeNs);
      }
    }
  }

  private void book(Login login, Input.Wrote wrote) {
    login.requests.from(wrote.number()).forEach(moved -> book.touch(moved.order()));
    login.insert(wrote.number());
    login.hearing.onAsked(state.timeNs());
    Order intent = OrderBytes.read(wrote.order());
    router.addWritten(
        login,
        new LiveOrder.Request(wrote.number(), wrote.id(), intent, wrote.epoch(), state.timeNs()));
    Account account = book.account(intent.strategy);
    account.inherited.onWrittenEarly(account, intent);
  }

  /** Returns whether an account's {@code FENCED} must wait. */
  public boolean holds(Account account) {
    return awaitsUndeclared(account)
        || state.logins().stream()
            .anyMatch(login -> login.licence != null && mayWriteFor(account, login.licence));
  }

  private boolean awaitsUndeclared(Account account) {
    for (UndeclaredIds ids : account.inherited.undeclared) {
      if (mayYetLog(ids.span)
          && account.inherited.doubtful.values().stream()
              .anyMatch(intent -> ids.has(account, OrderBytes.read(intent)))) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether a living holder has yet to say that it has logged all of a span. */
  boolean mayYetLog(UndeclaredIds.Span span) {
    EarlyWriteLicence licence = state.login(span.login()).licence;
    return licence != null
        && licence.connection() == span.connection()
        && licence.seenPosition() < span.fencePosition();
  }

  private static boolean mayWriteFor(Account account, EarlyWriteLicence licence) {
    InheritedIntents inherited = account.inherited;
    return inherited.tradedAt(licence.site())
        && inherited.reign.endPosition() > licence.seenPosition()
        && inherited.doubtful.values().stream()
            .anyMatch(intent -> OrderBytes.read(intent).causeTimeNs <= licence.ceilingNs());
  }
}
