package dev.twinlane.feed;

import dev.twinlane.io.Codec;
import dev.twinlane.io.Tag;

/**
 * What the two sites' handlers say to each other. The one that dials asks, and the other answers.
 */
@SuppressWarnings("ArrayRecordComponent")
sealed interface TwinMessage {
  String SERVICE = "feed-twin";
  Codec<TwinMessage> CODEC = Codec.of(TwinMessage.class);

  /** Where a handler stands. It can repeat the messages from {@code oldest} up to {@code next}. */
  @Tag(1)
  record Standing(
      int fingerprint, String session, long oldest, long next, TickNumberer.State numberer)
      implements TwinMessage {}

  @Tag(2)
  record AskMessages(long from, int count) implements TwinMessage {}

  /** A MoldUDP64 packet, or no bytes if it lacks the first message asked for. */
  @Tag(3)
  record Messages(byte[] packet) implements TwinMessage {}

  /** Asks for the next part of a copy of the books, or for the first part of a new one. */
  @Tag(4)
  record AskBooks() implements TwinMessage {}

  /** A part of the books as they were at {@code standing}. */
  @Tag(5)
  record BooksPart(Standing standing, int totalBytes, byte[] bytes) implements TwinMessage {}
}
