package dev.twinlane.gateway.session;

import dev.twinlane.gateway.state.GatewayState;
import dev.twinlane.gateway.state.fill.Differences;
import dev.twinlane.gateway.state.login.Login;
import dev.twinlane.gateway.state.report.Copies;
import dev.twinlane.gateway.state.report.Execution;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * Checks one drop copy's trades at its holder, for as long as the log is at cluster version 5 and
 * keeps no copies. It measures a copy's age by the books' own time, since they may be behind.
 */
final class FormerCopyCheck {
  private static final long BOOKED_WITHIN_NS = 5 * Connection.SECOND_NS;
  private static final int MOST_UNBOOKED = 4096;

  private final Consumer<String> alarm;
  private final ArrayDeque<Unbooked> unbooked = new ArrayDeque<>();
  private final Differences differences = new Differences(Differences.Saved.EMPTY);

  /** Whether the last fill bore its booked ExecID. With other IDs, a fill would count twice. */
  private boolean idsMatch;

  /** When the books last had a lost login, whose trades are known to be late. */
  private long lostNs;

  private record Unbooked(Execution trade, long sinceNs) {}

  FormerCopyCheck(Consumer<String> alarm) {
    this.alarm = alarm;
  }

  /** Returns whether to log a copy, which the log then applies or drops at once. */
  boolean isNeeded(GatewayState state, Login login, Execution news, long sentNs) {
    Copies books = state.copies();
    if (isKnown(books, login, news)) {
      return false;
    } else if (news.isTrade() && unbooked.size() < MOST_UNBOOKED) {
      unbooked.add(new Unbooked(news, Math.max(sentNs, state.timeNs())));
    }
    return (idsMatch || !news.isTrade())
        && !news.isUnreadTrade()
        && books.isOfALostLogin(login, news);
  }

  private boolean isKnown(Copies books, Login login, Execution news) {
    idsMatch |= books.showsTheSameIds(login, news);
    return books.addsNothing(login, news);
  }

  void check(GatewayState state, Login login, boolean anyLost) {
    Copies books = state.copies();
    lostNs = anyLost ? state.timeNs() : lostNs;
    for (int left = unbooked.size(); left > 0; left--) {
      Unbooked one = unbooked.remove();
      if (isKnown(books, login, one.trade)) {
        continue;
      }
      if (state.timeNs() - Math.max(one.sinceNs, lostNs) <= BOOKED_WITHIN_NS) {
        unbooked.add(one);
      } else if (!books.isOurs(one.trade)) {
        differences.add(login.name(), one.trade, Differences.Kind.STRANGERS, state.timeNs());
      } else if (!books.mayBeForgotten(login, one.trade)) {
        differences.add(login.name(), one.trade, Differences.Kind.LACKING, state.timeNs());
        idsMatch &= one.trade.kind() != Execution.Kind.FILL;
      }
    }
    differences.review(state.timeNs(), one -> books.isBooked(login, one.trade()), alarm);
  }

  String difference() {
    return differences.describe();
  }
}
