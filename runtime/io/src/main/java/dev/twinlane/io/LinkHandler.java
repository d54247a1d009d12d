package dev.twinlane.io;

import org.agrona.DirectBuffer;

/** Receives a link's events on the agent's thread, never from inside one of the agent's calls. */
public interface LinkHandler {
  default void onOpen(Link link) {}

  /**
   * Receives a frame, valid only during the call. Throwing {@link MalformedException} raises an
   * alarm and closes the link, with {@code onClose}; any other exception stops the node.
   */
  void onFrame(Link link, DirectBuffer buffer, int offset, int length);

  default void onClose(Link link) {}
}
