package dev.twinlane.log;

import dev.twinlane.io.MalformedException;
import dev.twinlane.log.store.BatchView;
import org.agrona.DirectBuffer;

/**
 * The frequent messages between members, which allocate nothing: a tag, then numbers of 8 bytes, of
 * which the first is the sender's term.
 */
final class Frames {
  /** Term, {@link Flags}, last term, last position. */
  static final int BEAT = 0;

  /** Term, durable position, commit position, floor. */
  static final int ANNOUNCE = 1;

  /** Term, durable matching position, and for a refusal its attempt and where to resume. */
  static final int ACK = 2;

  /** A {@link BatchFrame} from the leader. */
  static final int APPEND = 3;

  /** A {@link BatchFrame} that answers a {@link PeerMessage.Pull}. */
  static final int PULLED = 4;

  /** A {@link BatchFrame} that answers a {@link PeerMessage.Mend}. */
  static final int MENDING = 5;

  /** The owner's bytes, with no numbers. */
  static final int FORWARD = 6;

  static final int FIRST_CONTROL = 16;
  static final int SHORT_BYTES = offsetOf(4);

  private Frames() {}

  static int offsetOf(int field) {
    return 1 + field * Long.BYTES;
  }

  static long field(DirectBuffer buffer, int offset, int field) {
    long value = buffer.getLong(offset + offsetOf(field));
    MalformedException.check(
        value >= 0 && value < BatchView.MAX_POSITION, "a number is impossible");
    return value;
  }

  static long term(DirectBuffer buffer, int offset) {
    long term = field(buffer, offset, 0);
    MalformedException.check(term < BatchView.MAX_TERM, "a term is impossible");
    return term;
  }
}
