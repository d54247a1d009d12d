package dev.twinlane.fakes;

import org.agrona.DirectBuffer;

/**
 * Watches a world. Any method may inject a fault, which then strikes at that very point: a node
 * paused from {@link #onSend} has decided to send, but its frame has not left.
 */
public interface Observer {
  /** An agent gives a frame to an open link. */
  default void onSend(Route route, DirectBuffer buffer, int offset, int length) {}

  /** A frame is about to reach its handler. */
  default void onReceive(Route route, DirectBuffer buffer, int offset, int length) {}

  /** An agent has been polled, and its frames are about to leave. */
  default void onRound(FakeEndpoint<?> endpoint) {}

  /** A job has synced a file, and its agent does not know yet. */
  default void onSync(FakeNode node) {}

  default void onMessage(String endpoint, boolean alarm, String message) {}

  /** A node has stopped, for whatever reason. */
  default void onStop(FakeNode node) {}

  /** One direction of a link, between two endpoints. */
  record Route(String from, String to, String service) {}
}
