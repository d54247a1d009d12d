package dev.twinlane.feed.book;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;

/**
 * The books as they were at one moment, written out a little at a time while they go on changing.
 * It has each symbol's halts in a byte, and then records of 20 bytes in any order.
 */
public final class BooksCopy {
  /** A part has at most so many bytes. */
  public static final int PART_BYTES = 1 << 20;

  /** One step takes about a tenth of a millisecond. */
  private static final int SLOTS_A_STEP = 8192;

  private final LiveOrders orders;
  private final int totalBytes;
  private final ArrayDeque<ByteBuffer> written = new ArrayDeque<>();
  private ByteBuffer draft;
  private int draftedBytes;
  private int takenBytes;

  /** {@code head} is full, with all that is no order. */
  BooksCopy(ByteBuffer head, LiveOrders orders) {
    this.orders = orders;
    totalBytes = head.capacity() + orders.count() * LiveOrders.SAVED_BYTES;
    draft = head;
    draftedBytes = head.capacity();
    orders.beginCopy(this);
  }

  public int totalBytes() {
    return totalBytes;
  }

  /** Writes some more, and returns whether all is written. Only then may another copy begin. */
  public boolean advance() {
    boolean whole = orders.continueCopy(SLOTS_A_STEP);
    if (whole && draft.position() > 0) {
      written.add(draft.flip());
      draft = ByteBuffer.allocate(0);
    }
    return whole;
  }

  public boolean hasPart() {
    return !written.isEmpty();
  }

  public byte[] takePart() {
    ByteBuffer first = written.element();
    byte[] part = new byte[Math.min(PART_BYTES, first.remaining())];
    if (!first.get(part).hasRemaining()) {
      written.remove();
    }
    takenBytes += part.length;
    return part;
  }

  public boolean isTaken() {
    return takenBytes == totalBytes;
  }

  void add(long id, int ladder, long price, long size) {
    if (!draft.hasRemaining()) {
      written.add(draft.flip());
      int most = PART_BYTES - PART_BYTES % LiveOrders.SAVED_BYTES;
      draft = ByteBuffer.allocate(Math.min(most, totalBytes - draftedBytes));
      draftedBytes += draft.capacity();
    }
    // ITCH has a price and a size in 32 bits.
    draft.putLong(id).putInt(ladder).putInt((int) price).putInt((int) size);
  }
}
