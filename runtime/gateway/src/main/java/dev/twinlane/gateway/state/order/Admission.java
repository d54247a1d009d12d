package dev.twinlane.gateway.state.order;

import dev.twinlane.gateway.state.GatewayState;
import dev.twinlane.gateway.state.login.Login;
import dev.twinlane.gateway.state.login.OpenRequests;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.VenueSymbols;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Tells a member which of its workers' intents are worth logging now. It changes nothing. */
public final class Admission {

  private final GatewayState state;
  private final Book book;

  public Admission(GatewayState state, Book book) {
    this.state = state;
    this.book = book;
  }

  /** Returns whether the log would pass over all further intents of an epoch. */
  public boolean isOver(int strategy, long epoch) {
    Account account = book.knownAccount(strategy);
    return account != null
        && (epoch < account.epoch
            || (epoch == account.epoch && account.right == Account.Right.REVOKED));
  }

  /**
   * Returns whether an intent would only add to a backlog at the venue, where it would grow old and
   * hold up other strategies.
   *
   * @param proposed how many of its strategy's intents are on their way to the log
   * @param proposedByAll likewise, of all this site's intents for its venue
   */
  public boolean addsToABacklog(Order intent, int proposed, int proposedByAll) {
    Account account = book.knownAccount(intent.strategy);
    if (account == null) {
      return false;
    }
    StrategyTrack track = account.peekTrackOf(intent);
    long timeNs = state.timeNs();
    Login login = likelyLogin(track);
    int allowed = login == null ? OpenRequests.FEW : login.requests.alwaysAllowed();
    if (proposed + track.queue.size() + track.unanswered.size() < allowed
        || (!intent.linked && Order.tooOldToSend(timeNs - intent.causeTimeNs, intent.maxAgeNs))) {
      return false;
    }
    // Queued changes do not count, since they step aside only for a new order that the log has.
    int coming = proposedByAll + track.queue.newOrders();
    return login != null
        ? login.requests.isBacklogged(timeNs, coming)
        : state.loginsAt(track.venue).stream()
            .anyMatch(one -> one.requests.isBacklogged(timeNs, coming));
  }

  /** Returns how much time the log will want an intent to have left for its way to the venue. */
  public long wayNs(Order intent) {
    Account account = book.knownAccount(intent.strategy);
    Login login = account == null ? null : likelyLogin(account.peekTrackOf(intent));
    if (login != null) {
      return wayNs(intent, login);
    }
    long mostNs = 0;
    for (Login one : state.loginsAt(VenueSymbols.venueOf(intent.symbol))) {
      mostNs = Math.max(mostNs, one.holding().isOpen() ? wayNs(intent, one) : 0);
    }
    return mostNs;
  }

  private long wayNs(Order intent, Login login) {
    return Math.max(
        Math.min(login.writeDelayNs(), intent.maxAgeNs / 3),
        login.requests.queueNs(state.timeNs(), intent.maxAgeNs));
  }

  private static @Nullable Login likelyLogin(StrategyTrack track) {
    return track.login() != null ? track.login() : track.loginOfNewestOrder();
  }

  /** Returns the name under which a strategy was last fenced. */
  public Optional<String> nameOf(int strategy) {
    return Optional.ofNullable(book.knownAccount(strategy)).map(account -> account.name);
  }
}
