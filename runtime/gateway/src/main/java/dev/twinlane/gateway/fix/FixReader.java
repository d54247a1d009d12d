package dev.twinlane.gateway.fix;

import com.paritytrading.philadelphia.FIXConfig;
import com.paritytrading.philadelphia.FIXMessage;
import com.paritytrading.philadelphia.FIXMessageParser;
import com.paritytrading.philadelphia.FIXRuntimeException;
import dev.twinlane.io.MalformedException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a connection's bytes into messages. A garbled message is passed over, as FIX asks, and shows
 * as a gap in the numbers.
 */
public final class FixReader {
  /** With its raw copy, a message must fit a batch of the log. */
  public static final int MAX_MESSAGE_BYTES = 256 << 10;

  private final int maxFields;
  private final int maxValueBytes;
  private final FIXMessageParser parser;
  private final ByteBuffer bytes = ByteBuffer.allocate(MAX_MESSAGE_BYTES);
  private @Nullable FIXMessage parsed;
  private int start;

  /** Hears each message, which is valid only during the call. */
  public interface Listener {
    /** Returns whether to go on. */
    boolean onMessage(FIXMessage message);
  }

  public FixReader(int maxFields, int maxValueBytes) {
    this.maxFields = maxFields;
    this.maxValueBytes = maxValueBytes;
    // A value's capacity includes its separator.
    FIXConfig config =
        FIXConfig.newBuilder()
            .setMaxFieldCount(maxFields)
            .setFieldCapacity(maxValueBytes + 1)
            .build();
    parser = new FIXMessageParser(config, message -> parsed = message);
  }

  /** Throws {@link MalformedException} if a message is past a limit, or cannot be framed. */
  public void read(DirectBuffer buffer, int offset, int length, Listener listener) {
    for (int taken = 0; taken < length; ) {
      MalformedException.check(
          bytes.hasRemaining(), "a message is longer than " + MAX_MESSAGE_BYTES + " bytes");
      int piece = Math.min(length - taken, bytes.remaining());
      buffer.getBytes(offset + taken, bytes, piece);
      taken += piece;
      bytes.flip();
      while (parse()) {
        if (!listener.onMessage(Objects.requireNonNull(parsed))) {
          return;
        }
      }
      bytes.compact();
    }
  }

  /** Returns the bytes of the message that the listener is hearing. */
  public byte[] raw() {
    return Arrays.copyOfRange(bytes.array(), start, bytes.position());
  }

  private boolean parse() {
    start = bytes.position();
    try {
      return parser.parse(bytes);
    } catch (IOException e) {
      throw new MalformedException(
          "a message has over "
              + maxFields
              + " fields, or a value of over "
              + maxValueBytes
              + " bytes");
    } catch (FIXRuntimeException | IllegalArgumentException | IndexOutOfBoundsException e) {
      throw new MalformedException("a message has an impossible BodyLength or CheckSum");
    }
  }
}
