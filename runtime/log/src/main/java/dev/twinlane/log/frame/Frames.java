package dev.twinlane.log.frame;

import dev.twinlane.io.MalformedException;
import dev.twinlane.io.VarintReader;
import dev.twinlane.log.store.BatchView;

/**
 * The frequent messages between members, which allocate nothing: a tag, then numbers as varints, of
 * which the first is the sender's term.
 */
public final class Frames {
  /** Term, {@link Flags}, last term, last position. */
  public static final int BEAT = 0;

  /** Term, durable position, commit position, floor. */
  public static final int ANNOUNCE = 1;

  /** Term, how much of the leader's log is durable at the sender, commit position. */
  public static final int ACK = 2;

  /** A {@link BatchFrame} from the leader, or passed on by the witness. */
  public static final int APPEND = 3;

  /** A {@link BatchFrame} that answers a pull. */
  public static final int PULLED = 4;

  /** A {@link BatchFrame} that answers a request for repair. */
  public static final int MENDING = 5;

  /** The sender's life, a serial number and the owner's bytes. */
  public static final int FORWARD = 6;

  /** Term, the refused frame's attempt, where to resume. */
  public static final int REFUSAL = 7;

  /**
   * Follows each periodic heartbeat. Term, stamp, the receiver's last stamp, how long that was
   * held, the sender's disk time, its time from tick to commit, the third member's, its life, and
   * the bytes a second that it appends as the leader.
   */
  public static final int TIMES = 8;

  /**
   * Times the link to the witness. It has no term: the sender's time, a length, and that filler.
   */
  public static final int BURST = 9;

  /** The witness's answer: that time and that length. */
  public static final int BURST_TAKEN = 10;

  /**
   * An {@link #APPEND} to the witness that names its input. It starts with the mark of that input
   * and the size of its batches.
   */
  public static final int NAMING = 11;

  public static final int FIRST_CONTROL = 16;

  private Frames() {}

  public static long number(VarintReader in) {
    return in.get(BatchView.MAX_POSITION - 1);
  }

  public static long term(VarintReader in) {
    return in.get(BatchView.MAX_TERM - 1);
  }

  public static void checkEnd(VarintReader in) {
    MalformedException.check(!in.hasMore(), "a frame has the wrong length");
  }
}
