package dev.twinlane.adapter;

import java.nio.ByteBuffer;

/**
 * Turns what one connection to a source of market data brings into ticks. All its methods run on
 * the feed's own thread, and must not block. If one throws, the connection ends, strategies hear of
 * a gap, and the next connection gets a new decoder.
 */
public interface FeedDecoder {
  /** Logs on and subscribes, if the source needs that. It comes before any other call. */
  default void onConnect(FeedOutput out) {}

  /**
   * Reads one or more whole messages from the buffer's position on, and moves the position past
   * them. It is called again for as long as it does so. An incomplete message is to be left unread:
   * over TCP it comes again with the rest, and in a datagram it is dropped.
   *
   * @param bytes valid only during the call, and big-endian unless the decoder sets another order
   */
  void decode(ByteBuffer bytes, FeedOutput out);

  /**
   * Is called about once a millisecond. Here a decoder sends its heartbeats, or takes what a
   * vendor's library has queued on another thread.
   */
  default void poll(FeedOutput out) {}

  /**
   * Hears that numbered messages were lost, before the next one is read. Every quote is then
   * unknown, so a decoder forgets any books, and asks for a snapshot if it can.
   */
  default void onGap(FeedOutput out) {}

  /** Releases what {@link #onConnect} has opened. No call follows. */
  default void close() {}
}
