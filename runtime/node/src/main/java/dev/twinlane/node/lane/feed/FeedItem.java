package dev.twinlane.node.lane.feed;

import dev.twinlane.io.Codec;
import dev.twinlane.wire.Ticks;
import org.agrona.concurrent.UnsafeBuffer;

/** One reader's copy of an entry of a {@link FeedRing}. */
final class FeedItem {
  final UnsafeBuffer buffer = new UnsafeBuffer(new byte[Ticks.at(0, Ticks.MAX_COUNT)]);
  int length;

  /** The sequence numbers that it stands for. A run may also hold earlier ticks. */
  long first;

  long end;

  /** Restated quotes, and an open with many splits, can be longer than any run. */
  void copy(byte[] from, int offset, int bytes) {
    if (bytes > buffer.capacity()) {
      buffer.wrap(new byte[bytes]);
    }
    buffer.putBytes(0, from, offset, bytes);
    length = bytes;
  }

  boolean isRun() {
    return Codec.tag(buffer, 0) == Ticks.TAG;
  }
}
