package dev.twinlane.io;

import org.agrona.DirectBuffer;

/** One connection. Its frames arrive in order with none missing, until it closes. */
public interface Link {
  /**
   * A link closes with an alarm rather than send a longer frame. In the simulator that is a bug.
   */
  int MAX_FRAME_BYTES = 16 << 20;

  /** A link closes rather than queue more than this. */
  long MAX_BACKLOG_BYTES = 64 << 20;

  /** A link closes when the peer's process has been silent this long. Idle links stay open. */
  long SILENCE_LIMIT_NS = 10_000_000_000L;

  /** Returns the node at the other end, as its certificate names it. */
  String peer();

  /** Returns the highest cluster version that the dialer knows. */
  default int dialersVersion() {
    return Versions.OWN.newest();
  }

  /** Copies a non-empty frame into the queue. Does nothing unless the link is open. */
  void send(DirectBuffer buffer, int offset, int length);

  /** Hands queued frames to the socket now, without waiting for the end of the round. */
  void flush();

  /** Returns how much is queued and not yet taken by the socket. */
  long backlogBytes();

  /** Closes the link and may drop its queue. The handler hears no more of it, not even onClose. */
  void close();
}
