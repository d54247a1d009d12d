package dev.twinlane.state.snapshot;

import dev.twinlane.io.Codec;
import dev.twinlane.io.Tag;

/**
 * The conversation in which a worker pulls a snapshot from its twin. Every request stands alone, so
 * a fetch resumes on a new link. Replies come in order and repeat the request's {@code turn}.
 *
 * <p>The reply to a {@link Read} is a <em>piece</em>, laid out by hand so that it makes no garbage:
 * the tag, the turn, the offset, then the bytes, or none if all are zero.
 */
sealed interface FetchMessage {
  /** The name carries the version of the messages and of the hash. */
  String SERVICE = "snapshots-2";

  /** Small enough to copy and encrypt without holding up the agent. */
  int PIECE_BYTES = 128 << 10;

  /** How many pieces may be asked for and not yet stored. */
  int WINDOW = 16;

  int PIECE_TAG = 0;
  int PIECE_TURN_AT = 1;
  int PIECE_OFFSET_AT = PIECE_TURN_AT + Integer.BYTES;
  int PIECE_CONTENT_AT = PIECE_OFFSET_AT + Long.BYTES;

  Codec<FetchMessage> CODEC = Codec.of(FetchMessage.class);

  /** Asks for the newest trusted snapshot in a range that has at least some proof. */
  @Tag(1)
  record Ask(int turn, int clusterId, int strategy, long minPosition, long maxPosition, Proof least)
      implements FetchMessage {}

  /** Asks for the piece at {@code offset} of a snapshot that was offered. */
  @Tag(2)
  record Read(int turn, Header header, long offset) implements FetchMessage {}

  @Tag(3)
  record Offer(int turn, Header header) implements FetchMessage {}

  /** There is no such snapshot, or no longer. */
  @Tag(4)
  record Refusal(int turn) implements FetchMessage {}
}
