package dev.twinlane.gateway.log;

import dev.twinlane.gateway.state.Input;
import dev.twinlane.io.MalformedException;
import dev.twinlane.io.Site;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * An input with its place in its site's tenure, as it is forwarded and as it is logged. In the log
 * it is the body of one of {@link Records}, behind the leader's time.
 */
final class Proposal {
  private static final int LIFE = 1;
  private static final int NUMBER = LIFE + Long.BYTES;
  private static final int INPUT = NUMBER + Long.BYTES;

  /** The number of a {@link Input.Join}, which precedes its tenure. */
  static final long JOIN = 0;

  private static final ThreadLocal<ExpandableArrayBuffer> SCRATCH =
      ThreadLocal.withInitial(ExpandableArrayBuffer::new);

  private Proposal() {}

  static DirectBuffer of(Site site, long life, long number, Input input) {
    ExpandableArrayBuffer scratch = SCRATCH.get();
    scratch.putByte(0, (byte) site.ordinal());
    scratch.putLong(LIFE, life);
    scratch.putLong(NUMBER, number);
    int length = INPUT + Input.CODEC.encode(input, scratch, INPUT);
    return new UnsafeBuffer(Arrays.copyOf(scratch.byteArray(), length));
  }

  static Site site(DirectBuffer buffer, int offset) {
    return buffer.getByte(offset) == 0 ? Site.NORTH : Site.SOUTH;
  }

  static long life(DirectBuffer buffer, int offset) {
    return buffer.getLong(offset + LIFE);
  }

  static long number(DirectBuffer buffer, int offset) {
    return buffer.getLong(offset + NUMBER);
  }

  /** Throws {@link MalformedException} if the bytes are no proposal. */
  static Input input(DirectBuffer buffer, int offset, int length) {
    MalformedException.check(length > INPUT, "a proposal is too short");
    Input input = Input.CODEC.decode(buffer, offset + INPUT, length - INPUT);
    MalformedException.check(
        (input instanceof Input.Join) == (number(buffer, offset) == JOIN),
        "a proposal has the wrong number");
    return input;
  }
}
