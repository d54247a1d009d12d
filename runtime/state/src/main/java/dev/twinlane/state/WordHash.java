package dev.twinlane.state;

import org.agrona.DirectBuffer;

/**
 * The hash of memory is the sum, over its words, of a value that depends on the word and its
 * offset. A zero word adds nothing, and a change to one word always changes the sum. It guards
 * against accidents, not attackers. It is part of the snapshot format.
 */
public final class WordHash {
  private WordHash() {}

  /** Returns what the hash gains when the word at {@code offset} changes. */
  static long change(long offset, long from, long to) {
    long spread = (offset + 1) * 0x9e3779b97f4a7c15L;
    long key = spread ^ (spread >>> 29);
    return mix(to ^ key) - mix(from ^ key);
  }

  /** Returns the share of the hash of a range that lies at {@code offset} in its memory. */
  public static long of(long offset, DirectBuffer buffer, int index, int bytes) {
    long sum = 0;
    for (int at = 0; at < bytes; at += Long.BYTES) {
      long word = buffer.getLong(index + at);
      if (word != 0) {
        sum += change(offset + at, 0, word);
      }
    }
    return sum;
  }

  /** A bijection in which every input bit reaches every output bit. */
  private static long mix(long value) {
    long mixed = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
    return mixed ^ (mixed >>> 31);
  }
}
