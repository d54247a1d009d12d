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

  /** Term, how much of the leader's log is durable at the sender, commit position. */
  static final int ACK = 2;

  /** A {@link BatchFrame} from the leader, or passed on by the witness. */
  static final int APPEND = 3;

  /** A {@link BatchFrame} that answers a {@link PeerMessage.Pull}. */
  static final int PULLED = 4;

  /** A {@link BatchFrame} that answers a {@link PeerMessage.Mend}. */
  static final int MENDING = 5;

  /** The sender's life, a serial number and the owner's bytes: see {@link Forwarder}. */
  static final int FORWARD = 6;

  /** Term, the refused frame's attempt, where to resume. */
  static final int REFUSAL = 7;

  /**
   * Follows each periodic heartbeat. Term, stamp, the receiver's last stamp, how long that was
   * held, the sender's disk time, its time from tick to commit, the third member's, and its life.
   */
  static final int TIMES = 8;

  static final int FIRST_CONTROL = 16;
  static final int SHORT_BYTES = offsetOf(4);
  static final int TIMES_BYTES = offsetOf(8);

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
