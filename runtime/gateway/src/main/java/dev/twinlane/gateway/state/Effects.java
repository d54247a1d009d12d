package dev.twinlane.gateway.state;

import dev.twinlane.gateway.state.fill.BookedFill;
import dev.twinlane.gateway.state.fill.FillSearch;
import dev.twinlane.gateway.state.login.Outgoing;
import dev.twinlane.wire.VenueMessage;
import java.util.Optional;

/** What applying an input asks of a member. Both sites hear the same, and act on what is theirs. */
public interface Effects {
  void onNumbered(long connection, Outgoing message);

  void onAnswer(VenueMessage.Answer answer);

  /** A run of {@link Ticks} is published. The state keeps none. */
  void onTicks(byte[] run);

  /** A number of the feed stands for ticks that only one of several venues has missed. */
  default void onGap(long sequence, int venue) {}

  /**
   * The state no longer has a fill, and may ask for it by {@link GatewayState#fillSearches}. It has
   * no place at cluster version 3.
   */
  default void onForgotten(BookedFill fill, Optional<FillSearch.Place> place) {}

  void onNote(String text);

  void onAlarm(String text);
}
