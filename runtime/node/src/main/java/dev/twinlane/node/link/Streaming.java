package dev.twinlane.node.link;

import dev.twinlane.io.Codec;
import dev.twinlane.io.Tag;

/**
 * A worker's stream of committed records. Besides these messages, the log node sends chunks: the
 * tag {@link #CHUNK_TAG}, the subscription's number, and {@link Records}. A chunk's last record has
 * the tag {@link #PROGRESS_TAG} and says that all up to its position has been sent.
 */
public sealed interface Streaming {
  String SERVICE = "stream";
  int CHUNK_TAG = 4;
  int CHUNK_HEADER_BYTES = 5;
  int PROGRESS_TAG = 0;

  Codec<Streaming> CODEC = Codec.of(Streaming.class);

  /**
   * Replaces the link's subscription. With no strategies, it just ends the last one.
   *
   * @param furthest the highest position that any of the replicas has reached. That one will not
   *     stop at an earlier change, so the log node must know of all such changes before it filters
   */
  @Tag(16)
  record Subscribe(int number, long from, long furthest, int[] strategies, int windowBytes)
      implements Streaming {}

  /** The worker has consumed this many more bytes of records. */
  @Tag(17)
  record Credit(int bytes) implements Streaming {}

  /** The log no longer reaches back to what the subscription needs. */
  @Tag(18)
  record Trimmed(int number, long logStart) implements Streaming {}
}
