package dev.twinlane.fixvenue;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.EOFException;
import java.io.IOException;
import java.net.ProtocolException;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.Arrays;
import org.agrona.CloseHelper;

/** A socket that never blocks, with the framing of FIX 4.4 in both directions. */
final class Link implements AutoCloseable {
  private static final String VERSION = "FIX.4.4";
  private static final byte[] START = ("8=" + VERSION + "\u00019=").getBytes(ISO_8859_1);
  private static final int TRAILER_BYTES = "10=000|".length();
  private static final int FIRST_BYTES = 1 << 16;
  private static final int MOST_BODY_BYTES = 1 << 22;

  /** The JDK copies all that it is offered, so a backlog goes in slices. */
  private static final int SLICE_BYTES = 1 << 18;

  final SocketChannel socket;

  private final Outbound header = new Outbound();
  private final Outbound frame = new Outbound();
  private byte[] in = new byte[FIRST_BYTES];
  private int inFrom;
  private int inTo;
  private byte[] out = new byte[FIRST_BYTES];
  private int outFrom;
  private int outTo;

  Link(SocketChannel socket) throws IOException {
    this.socket = socket;
    socket.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
  }

  /** Reads what has come, and returns whether more may be waiting. Earlier messages are void. */
  boolean read() throws IOException {
    System.arraycopy(in, inFrom, in, 0, inTo - inFrom);
    inTo -= inFrom;
    inFrom = 0;
    if (inTo == in.length) {
      in = Arrays.copyOf(in, 2 * in.length);
    }
    int count = socket.read(ByteBuffer.wrap(in, inTo, in.length - inTo));
    if (count < 0) {
      throw new EOFException("the other side closed the connection");
    }
    inTo += count;
    return inTo == in.length;
  }

  /** Shows the next message that has been read whole, and returns whether there is one. */
  boolean next(Inbound message) throws ProtocolException {
    int at = inFrom + START.length;
    if (at > inTo) {
      return false;
    } else if (!Arrays.equals(in, inFrom, at, START, 0, START.length)) {
      throw new ProtocolException("a message does not begin as one of " + VERSION);
    }
    int bodyBytes = 0;
    for (; at < inTo && in[at] != Inbound.END_OF_FIELD; at++) {
      bodyBytes = 10 * bodyBytes + in[at] - '0';
      if (in[at] < '0' || in[at] > '9' || bodyBytes > MOST_BODY_BYTES) {
        throw new ProtocolException("a message has an impossible BodyLength");
      }
    }
    int end = at + 1 + bodyBytes + TRAILER_BYTES;
    if (end > inTo) {
      return false;
    }
    trailer(in, inFrom, end - TRAILER_BYTES);
    if (!Arrays.equals(in, end - TRAILER_BYTES, end, frame.bytes(), 0, TRAILER_BYTES)) {
      throw new ProtocolException("a message has a wrong BodyLength or CheckSum");
    } else if (!message.wrap(in, inFrom, end)) {
      throw new ProtocolException("a message has a malformed field");
    }
    inFrom = end;
    return true;
  }

  /**
   * Frames a message for the next {@link #write}.
   *
   * @param firstSentNs when it was first sent if this is a resend, or else 0
   */
  void queue(Outbound body, String from, String to, int number, long nowNs, long firstSentNs) {
    header.begin(body.type).add(Tag.MSG_TYPE, body.type).add(Tag.MSG_SEQ_NUM, number);
    header.add(Tag.SENDER_COMP_ID, from).addTimestamp(Tag.SENDING_TIME, nowNs);
    header.add(Tag.TARGET_COMP_ID, to);
    if (firstSentNs != 0) {
      header.add(Tag.POSS_DUP_FLAG, 'Y').addTimestamp(Tag.ORIG_SENDING_TIME, firstSentNs);
    }
    if (body.possResend) {
      header.add(Tag.POSS_RESEND, 'Y');
    }
    frame.begin(body.type).add(Tag.BEGIN_STRING, VERSION);
    frame.add(Tag.BODY_LENGTH, header.length() + body.length());
    makeRoom(frame.length() + header.length() + body.length() + TRAILER_BYTES);
    int start = outTo;
    append(frame);
    append(header);
    append(body);
    append(trailer(out, start, outTo));
  }

  /** Writes as much as the socket takes, and returns how many bytes still wait. */
  int write() throws IOException {
    for (int taken = SLICE_BYTES; taken == SLICE_BYTES && outFrom < outTo; outFrom += taken) {
      taken = socket.write(ByteBuffer.wrap(out, outFrom, Math.min(SLICE_BYTES, outTo - outFrom)));
    }
    if (outFrom == outTo) {
      outFrom = 0;
      outTo = 0;
    }
    return outTo - outFrom;
  }

  @Override
  public void close() {
    CloseHelper.quietClose(socket);
  }

  private Outbound trailer(byte[] bytes, int from, int to) {
    int sum = 0;
    for (int at = from; at < to; at++) {
      sum += bytes[at];
    }
    return frame.begin(Type.OTHER).addDigits(Tag.CHECK_SUM, sum & 0xFF, 3);
  }

  private void makeRoom(int bytes) {
    if (outTo + bytes > out.length) {
      int waiting = outTo - outFrom;
      out =
          Arrays.copyOfRange(out, outFrom, outFrom + Math.max(FIRST_BYTES, 2 * (waiting + bytes)));
      outFrom = 0;
      outTo = waiting;
    }
  }

  private void append(Outbound fields) {
    System.arraycopy(fields.bytes(), 0, out, outTo, fields.length());
    outTo += fields.length();
  }
}
