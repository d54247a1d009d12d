package dev.twinlane.gateway.state.order;

import dev.twinlane.gateway.state.Input;
import dev.twinlane.gateway.state.login.Login;
import dev.twinlane.wire.CancelScope;
import java.util.Optional;

/**
 * A wish to cancel those of one strategy's orders that something has ended, and how far that has
 * come.
 *
 * @param afterId the last order that it has looked at
 * @param upToId the strategy's newest order when it began
 */
public record Sweep(Cause cause, int strategy, long afterId, long upToId) {

  /** A summary stores these by position. */
  public enum Kind {
    HALT,
    LOGIN_RENUMBERED,
    VENUE_CLOSED,
    DAY_CLOSED,
    AUCTION_OVER
  }

  /**
   * What has ended orders. Each kind uses only some of the components.
   *
   * @param timeNs a halt's date or 0, or when the day closed
   */
  public record Cause(
      Kind kind, CancelScope scope, long timeNs, String login, Optional<Input.CloseVenue> close) {
    static Cause halt(CancelScope scope, long untilNs) {
      return new Cause(Kind.HALT, scope, untilNs, "", Optional.empty());
    }

    public static Cause renumbering(Login login) {
      return new Cause(Kind.LOGIN_RENUMBERED, CancelScope.ALL, 0, login.name(), Optional.empty());
    }

    public static Cause of(Input.CloseVenue close) {
      return new Cause(Kind.VENUE_CLOSED, CancelScope.ALL, 0, "", Optional.of(close));
    }

    public static Cause of(Kind kind, long timeNs) {
      return new Cause(kind, CancelScope.ALL, timeNs, "", Optional.empty());
    }
  }
}
