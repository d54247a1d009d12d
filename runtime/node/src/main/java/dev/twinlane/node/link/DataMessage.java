package dev.twinlane.node.link;

import dev.twinlane.io.Codec;
import dev.twinlane.io.Tag;

/**
 * How a data set travels, one piece at a time: an operator pushes it to both log nodes, and workers
 * pull it from theirs. A log node that lacks one pulls it from the other.
 */
public sealed interface DataMessage {
  String SERVICE = "data";
  long MAX_BYTES = 64L << 30;

  /** Small enough to copy and encrypt without holding up the agent. */
  int PIECE_BYTES = 64 << 10;

  Codec<DataMessage> CODEC = Codec.of(DataMessage.class);

  /**
   * Part of a data set of {@code bytes} in all. Nodes read and write it as a {@link PieceFrame}.
   * One that is pushed is answered by a {@link Progress}, and is ignored unless it is the next.
   */
  @Tag(16)
  record Piece(String hash, long bytes, long offset, byte[] content) implements DataMessage {}

  /** Asks for a piece. A node that lacks the data set stays silent. */
  @Tag(17)
  record Get(String hash, long offset) implements DataMessage {}

  /**
   * How much of a data set a log node has. Once that is all of it, it is checked and durable.
   *
   * @param refusal why it was given up, or empty
   */
  @Tag(18)
  record Progress(long bytes, String refusal) implements DataMessage {}

  /** What the log node served did not match its hash. */
  @Tag(19)
  record Spoiled(String hash) implements DataMessage {}
}
