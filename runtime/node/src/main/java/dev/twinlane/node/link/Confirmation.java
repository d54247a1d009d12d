package dev.twinlane.node.link;

import dev.twinlane.io.MalformedException;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * The leader's answer to a {@link Renewal}. It goes to the worker's own log node, which passes it
 * on once it has applied {@link #position} while still in {@link #term}. Mutable and reusable.
 */
public final class Confirmation {
  public static final int TAG = 6;
  public static final int BYTES = 45;

  public int worker;
  public long holder;
  public long askedNs;

  /** How long the lease runs from {@link #askedNs}. */
  public long lengthNs;

  public long term;

  /** The first position that the leader had not yet used. */
  public long position;

  public void write(MutableDirectBuffer buffer) {
    buffer.putByte(0, (byte) TAG);
    buffer.putInt(1, worker);
    buffer.putLong(5, holder);
    buffer.putLong(13, askedNs);
    buffer.putLong(21, lengthNs);
    buffer.putLong(29, term);
    buffer.putLong(37, position);
  }

  public void read(DirectBuffer buffer, int offset, int length) {
    MalformedException.check(length == BYTES, "a confirmation has the wrong length");
    worker = buffer.getInt(offset + 1);
    holder = buffer.getLong(offset + 5);
    askedNs = buffer.getLong(offset + 13);
    lengthNs = buffer.getLong(offset + 21);
    term = buffer.getLong(offset + 29);
    position = buffer.getLong(offset + 37);
  }
}
