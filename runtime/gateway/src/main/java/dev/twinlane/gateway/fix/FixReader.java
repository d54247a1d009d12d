package dev.twinlane.gateway.fix;

import com.paritytrading.philadelphia.FIXConfig;
import com.paritytrading.philadelphia.FIXMessage;
import com.paritytrading.philadelphia.FIXMessageParser;
import com.paritytrading.philadelphia.FIXRuntimeException;
import dev.twinlane.io.MalformedException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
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

  /** A message of a type that the gateway does not read may be this long. Only its start counts. */
  private static final int MAX_UNREAD_BYTES = 100 << 20;

  private static final int START_BYTES = 16 << 10;
  private static final char SEPARATOR = 1;
  private static final int TRAILER_BYTES = "10=000|".length();

  private final String head;
  private final String otherHead;
  private final int maxFields;
  private final int maxValueBytes;
  private final FIXMessageParser parser;
  private final ByteBuffer bytes = ByteBuffer.allocate(MAX_MESSAGE_BYTES);
  private @Nullable FIXMessage parsed;
  private int start;
  private boolean tooLong;

  /** How much is yet to come of a message that was cut short. */
  private int toSkip;

  /** Hears each message, which is valid only during the call. */
  public interface Listener {
    /** Returns whether to go on. */
    boolean onMessage(FIXMessage message);
  }

  public FixReader(FixVersion version, int maxFields, int maxValueBytes) {
    head = "8=" + version.beginString() + SEPARATOR + "9=";
    otherHead =
        "a message does not begin as "
            + version.beginString()
            + " does; check the venue's version in cluster.toml";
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
      int piece = Math.min(length - taken, bytes.remaining());
      buffer.getBytes(offset + taken, bytes, piece);
      taken += piece;
      bytes.flip();
      while (skipRest()) {
        int whole = nextLength();
        int kept = whole > MAX_MESSAGE_BYTES ? START_BYTES : whole;
        if (whole == 0 || kept > bytes.remaining()) {
          break;
        }
        start = bytes.position();
        bytes.position(start + kept);
        toSkip = whole - kept;
        boolean sound = toSkip == 0 ? parseOrAbridge(whole) : parseStart();
        if (sound && !listener.onMessage(Objects.requireNonNull(parsed))) {
          return;
        }
      }
      bytes.compact();
    }
  }

  /** Returns whether the next byte begins a message. */
  private boolean skipRest() {
    int skipped = Math.min(toSkip, bytes.remaining());
    bytes.position(bytes.position() + skipped);
    toSkip -= skipped;
    return toSkip == 0;
  }

  /** Returns whether it has refused a message that is past a limit even without its free text. */
  public boolean foundTooLong() {
    return tooLong;
  }

  /** Returns the bytes of the message that the listener is hearing. */
  public byte[] raw() {
    return Arrays.copyOfRange(bytes.array(), start, bytes.position());
  }

  /**
   * Returns the length of the next message, or 0 if that has not come. The parser takes any
   * BodyLength on trust, and a negative one makes it loop.
   */
  private int nextLength() {
    int body = 0;
    for (int at = 0; at < bytes.remaining(); at++) {
      int next = bytes.get(bytes.position() + at);
      if (at < head.length()) {
        MalformedException.check(next == head.charAt(at), otherHead);
      } else if (next == SEPARATOR && at > head.length()) {
        return at + 1 + body + TRAILER_BYTES;
      } else {
        MalformedException.check(next >= '0' && next <= '9', "a BodyLength is no number");
        body = 10 * body + next - '0';
        if (at + 2 + body + TRAILER_BYTES > MAX_UNREAD_BYTES) {
          throw longerThan(MAX_UNREAD_BYTES);
        }
      }
    }
    return 0;
  }

  private MalformedException longerThan(int limitBytes) {
    tooLong = true;
    return new MalformedException("a message is longer than " + limitBytes + " bytes");
  }

  private boolean parseStart() {
    String text = new String(raw(), StandardCharsets.ISO_8859_1);
    if (FreeText.isRead(text.split(String.valueOf(SEPARATOR), 4)[2])) {
      throw longerThan(MAX_MESSAGE_BYTES);
    }
    return parse(FreeText.abridgeStart(text, maxValueBytes));
  }

  private boolean parseOrAbridge(int length) {
    try {
      return (parse(bytes.slice(start, length))
              && !DataFields.occurIn(Objects.requireNonNull(parsed)))
          || parse(DataFields.withoutSeparators(raw()));
    } catch (MalformedException e) {
      if (!tooLong) {
        throw e;
      }
      tooLong = false;
      return parse(FreeText.abridge(DataFields.withoutSeparators(raw()).array(), maxValueBytes));
    }
  }

  /** Returns false if the message is garbled. */
  private boolean parse(ByteBuffer message) {
    try {
      return parser.parse(message);
    } catch (IOException e) {
      tooLong = true;
      throw new MalformedException(
          "a message has over "
              + maxFields
              + " fields, or a value of over "
              + maxValueBytes
              + " bytes");
    } catch (FIXRuntimeException e) {
      throw new MalformedException("a message has an impossible CheckSum");
    }
  }
}
