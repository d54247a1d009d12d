package dev.twinlane.bench.floor;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;

/**
 * A batch of ticks. Only their size matters, so its payload is whatever the buffer held.
 *
 * @param scheduledNs when the exchange was to send it, counted from the open
 * @param orders how many orders its ticks cause, or {@link #LAST}
 */
record Frame(long scheduledNs, int orders, int payloadBytes) {
  static final int LAST = -1;
  static final int MAX_PAYLOAD_BYTES = 1 << 20;

  private static final int SENT_AT = Integer.BYTES;
  private static final int HEADER_BYTES = 2 * Integer.BYTES + 2 * Long.BYTES;

  /** Returns a buffer for {@link #send}. */
  static ByteBuffer buffer() {
    return ByteBuffer.allocateDirect(HEADER_BYTES + MAX_PAYLOAD_BYTES);
  }

  static boolean isWhole(ByteBuffer received) throws IOException {
    if (received.remaining() < HEADER_BYTES) {
      return false;
    }
    int payloadBytes = received.getInt(received.position());
    if (payloadBytes < 0 || payloadBytes > MAX_PAYLOAD_BYTES) {
      throw new IOException("something other than the benchmark has connected");
    }
    return received.remaining() >= HEADER_BYTES + payloadBytes;
  }

  static long sentNs(ByteBuffer received) {
    return received.getLong(received.position() + SENT_AT);
  }

  static Frame read(ByteBuffer received) {
    int payloadBytes = received.getInt();
    received.position(received.position() + Long.BYTES);
    Frame frame = new Frame(received.getLong(), received.getInt(), payloadBytes);
    received.position(received.position() + payloadBytes);
    return frame;
  }

  /** Sends the frame with a share of its payload. */
  void send(SocketChannel to, ByteBuffer buffer, double share) throws IOException {
    int bytes = (int) (payloadBytes * share);
    buffer.clear().putInt(bytes).putLong(System.nanoTime()).putLong(scheduledNs).putInt(orders);
    buffer.limit(HEADER_BYTES + bytes).rewind();
    while (buffer.hasRemaining()) {
      to.write(buffer);
    }
  }
}
