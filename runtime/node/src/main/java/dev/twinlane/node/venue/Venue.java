package dev.twinlane.node.venue;

import dev.twinlane.io.Agent;
import dev.twinlane.wire.CancelScope;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Submission;
import dev.twinlane.wire.VenueMessage;
import java.util.function.Consumer;

/** Where orders go. It keeps the epochs, and puts {@code FENCED} into the report stream. */
public interface Venue extends Agent {
  /** Returns a number for the present connection, never used before, or 0 while none works. */
  long session();

  /** Returns how long the connection takes to echo. */
  RoundTrips echoes();

  /** Returns whether the connection echoes. While it does not, an order might arrive at any age. */
  boolean echoing();

  /** Returns what is known here of the venue's clock. */
  VenueClock clock();

  /** See {@link VenueClock#arrivalTimeNs}. */
  default long arrivalTimeNs(long nowNs) {
    return clock().arrivalTimeNs(nowNs);
  }

  /** Returns when the last trading day ended, on its clock, as far as is known here; or 0. */
  long dayEndedNs();

  /** Returns the latest time heard from it that surely precedes the next open, or 0. */
  default long timeOfTodayNs() {
    return clock().lastEchoNs();
  }

  /** The strategy's orders that follow are of the {@code series} that its deployment names. */
  void fence(int strategy, long epoch, int series, String name);

  /** Returns whether each {@code FENCED} comes with a {@link VenueMessage.Inherited}. */
  default boolean isGateway() {
    return false;
  }

  /** See {@link VenueMessage.Declare}. */
  default void declare(long epoch, Order intent) {}

  /** Names who hears the direct answers to fences and to late orders. */
  void onAnswer(Consumer<VenueMessage.Answer> listener);

  void send(Submission submission);

  /**
   * Cancels all of a strategy's resting orders within a scope, whoever holds its epoch.
   *
   * @param asOfNs when, on the venue's clock, the reason was last known to stand
   */
  void cancelAll(int strategy, CancelScope scope, long asOfNs);

  /** Has a venue that queues orders give back those of a strategy, by revoking its epoch. */
  default void onHalted(int strategy) {}

  /** Sends what was queued without waiting for the end of the round. */
  void flush();

  /** Returns whether so many intents are on the link that a further one would wait long there. */
  default boolean isCrowded() {
    return false;
  }

  /** Returns how many of the intents that were sent are known to have left the link. */
  default long intentsRead() {
    return 0;
  }
}
