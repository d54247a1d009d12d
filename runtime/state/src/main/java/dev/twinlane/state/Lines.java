package dev.twinlane.state;

import java.lang.ref.Reference;
import org.agrona.DirectBuffer;
import org.agrona.UnsafeApi;
import org.jspecify.annotations.Nullable;

/**
 * A memory's words as they are stored, with no bounds checks. Each cache line holds seven words and
 * then their sum, so that one fetch from main memory brings both. Any change to one word alters the
 * sum.
 *
 * <p>An offset counts the bytes of the content alone. A place counts the sums too.
 */
public final class Lines {
  static final int LINE_WORDS = 7;

  /** The content of one line. */
  static final int CONTENT_BYTES = LINE_WORDS * Long.BYTES;

  /** The content of one page of the machine. A memory has whole pages. */
  static final int PAGE_BYTES = 64 * CONTENT_BYTES;

  private static final int LINE_BYTES = CONTENT_BYTES + Long.BYTES;

  /** 2^64 / 56, rounded up. */
  private static final long PER_LINE = 0x0492492492492493L;

  /** A seventh of 2^32, rounded up. It divides the words below {@link #NARROW_WORDS} exactly. */
  private static final long SEVENTH = 613_566_757;

  static final long NARROW_WORDS = 1L << 30;

  // One for each word of a line. They are odd, so multiplying by one loses no bit.
  private static final int W0 = 0x5bd1e995;
  private static final int W1 = 0x7feb352d;
  private static final int W2 = 0x68e31da5;
  private static final int W3 = 0x45d9f3b1;
  private static final int W4 = 0x735a2d97;
  private static final int W5 = 0x4cf5ad43;
  private static final int W6 = 0x61c88647;
  private static final int[] WEIGHTS = {W0, W1, W2, W3, W4, W5, W6, 0};

  private final Block block;
  private final long storedBytes;

  Lines(long memoryBytes, boolean zeroed) {
    storedBytes = Memory.footprint(memoryBytes);
    block = new Block(storedBytes, zeroed ? storedBytes : 0, memoryBytes, storedBytes);
  }

  /** Returns how much room some content takes. */
  static long storedBytes(long contentBytes) {
    return place((contentBytes + PAGE_BYTES - 1) / PAGE_BYTES * PAGE_BYTES);
  }

  /** Only the optimizing compiler makes one instruction of a wide product. */
  static long place(long offset) {
    long word = offset >>> 3;
    long line = word < NARROW_WORDS ? narrowLine(word) : Math.multiplyHigh(offset, PER_LINE);
    return offset + line * Long.BYTES;
  }

  /** Returns the place of a word, by its number, which is below {@link #NARROW_WORDS}. */
  static long narrowPlace(long word) {
    return (word + narrowLine(word)) * Long.BYTES;
  }

  private static long narrowLine(long word) {
    return (word * SEVENTH) >>> 32;
  }

  /** Returns the storage, which the static methods take so that an access follows no pointer. */
  Block block() {
    return block;
  }

  /** Returns whether the line of a place matches its sum. */
  @SuppressWarnings("ReachabilityFenceUsage") // no access can throw once it has begun
  static boolean isSound(Block block, long place) {
    boolean sound = isSound(block.array(), block.origin() + place);
    Reference.reachabilityFence(block);
    return sound;
  }

  /** Likewise by a {@link Block}'s array and an address in it. */
  static boolean isSound(long @Nullable [] array, long address) {
    long line = address & -LINE_BYTES;
    return Block.get(array, line + CONTENT_BYTES) == addUp(array, line);
  }

  /** Returns whether all lines from that of one address to that of another are sound. */
  static boolean areSound(long @Nullable [] array, long first, long last) {
    boolean sound = true;
    for (long line = first & -LINE_BYTES; line <= last; line += LINE_BYTES) {
      sound &= isSound(array, line);
    }
    return sound;
  }

  /** Changes a word and its sum. A line that was not sound stays so. */
  static void replace(long @Nullable [] array, long address, long former, long value) {
    long change = (folded(value) - folded(former)) * WEIGHTS[(int) (address >>> 3) & 7];
    long sum = Block.get(array, address | CONTENT_BYTES) + change;
    Block.put(array, address, value);
    Block.put(array, address | CONTENT_BYTES, sum);
  }

  private static long addUp(long @Nullable [] array, long line) {
    return folded(array, line) * W0
        + folded(array, line + 8) * W1
        + folded(array, line + 16) * W2
        + folded(array, line + 24) * W3
        + folded(array, line + 32) * W4
        + folded(array, line + 40) * W5
        + folded(array, line + 48) * W6;
  }

  private static long folded(long @Nullable [] array, long address) {
    return Block.upperHalf(array, address) ^ Block.get(array, address);
  }

  /** A product never carries a bit downwards, so two words' top bits would cancel without this. */
  private static long folded(long word) {
    return word ^ (word >>> Integer.SIZE);
  }

  /** Reads a word, unchecked. */
  public long get(long offset) {
    return block.get(place(offset));
  }

  /** Writes a word, and leaves its sum as it is. */
  public void put(long offset, long value) {
    block.put(place(offset), value);
  }

  /** Stores the sums of a range that was written by {@link #put}. */
  void addUp(long offset, int bytes) {
    long end = place(offset + bytes);
    for (long line = place(offset) & -LINE_BYTES; line < end; line += LINE_BYTES) {
      block.put(line + CONTENT_BYTES, addUp(block.array(), block.origin() + line));
    }
  }

  /** Makes all of it resident without changing it, even while another thread writes it. */
  void touch() {
    block.touch(0, storedBytes);
  }

  void copyTo(long offset, DirectBuffer to, int bytes) {
    to.boundsCheck(0, bytes);
    byte[] array = to.byteArray();
    long at = to.addressOffset();
    long end = at + bytes;
    long place = place(offset);
    for (; at + Long.BYTES <= end; at += Long.BYTES, place = after(place)) {
      UnsafeApi.putLong(array, at, block.get(place));
    }
    block.copyTo(place, array, at, end - at);
  }

  void copyFrom(long offset, DirectBuffer from, int bytes) {
    from.boundsCheck(0, bytes);
    byte[] array = from.byteArray();
    long at = from.addressOffset();
    long end = at + bytes;
    long place = place(offset);
    block.touch(place, place(offset + bytes) - place);
    for (; at + Long.BYTES <= end; at += Long.BYTES, place = after(place)) {
      block.put(place, UnsafeApi.getLong(array, at));
    }
    addUp(offset, bytes);
  }

  /** Returns the place of the next word. */
  private static long after(long place) {
    long next = place + Long.BYTES;
    return (next & CONTENT_BYTES) == CONTENT_BYTES ? next + Long.BYTES : next;
  }

  void retain() {
    block.retain();
  }

  public void release() {
    block.release();
  }
}
