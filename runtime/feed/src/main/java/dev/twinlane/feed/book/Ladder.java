package dev.twinlane.feed.book;

import dev.twinlane.api.TickKind;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The price levels of one side of one symbol, but for the first few, which {@link Ladders} has. A
 * level that empties keeps its place until the array is full, since its price often comes again.
 */
public final class Ladder {
  private static final int WIDTH = 2;
  private static final int WORDS_A_CACHE_LINE = 8;
  private static final TickKind[] KINDS = {TickKind.BID, TickKind.ASK};
  private static final long[] NO_LEVELS = {};

  final int symbol;
  final TickKind kind;
  final int number;

  /** Null unless its depth is wanted. */
  @Nullable ShownLevels shown;

  /** For each level from the worst on, its key and its size. */
  private long[] levels = NO_LEVELS;

  private int end;

  /** Keeps the compiler from dropping the reads that fetch the levels. */
  long fetched;

  Ladder(int symbol, int number) {
    this.symbol = symbol;
    this.number = number;
    kind = kind(number);
  }

  static TickKind kind(int number) {
    return KINDS[number & 1];
  }

  static int sign(int number) {
    return 1 - 2 * (number & 1);
  }

  /** Returns the key of its first level, or {@link Ladders#NO_KEY}. */
  long firstKey() {
    while (end > 0 && levels[end - 1] == 0) {
      end -= WIDTH;
    }
    return end == 0 ? Ladders.NO_KEY : levels[end - WIDTH];
  }

  /** Moves the key and size of its first level into an array, if it has one. */
  void moveFirst(long[] into, int at) {
    if (firstKey() != Ladders.NO_KEY) {
      end -= WIDTH;
      into[at] = levels[end];
      into[at + 1] = levels[end + 1];
    }
  }

  /** Fills the rest of an array with prices and sizes in turn, and then with zeros. */
  void copyFirst(long[] into, int start) {
    for (int to = start, at = end - WIDTH; to < into.length; to += WIDTH, at -= WIDTH) {
      into[to] = at < 0 ? 0 : Math.abs(levels[at]);
      into[to + 1] = at < 0 ? 0 : levels[at + 1];
    }
  }

  /** Makes the changes that {@link Ladders} has noted. */
  void apply(long[] notes, int from, int count) {
    // A search would wait for each of its cache lines in turn.
    long sum = 0;
    for (int at = from; at < from + count; at += WORDS_A_CACHE_LINE) {
      sum += notes[at];
    }
    int reach = 2 * count * WORDS_A_CACHE_LINE;
    for (int at = Math.max(0, end - reach); at < end; at += WORDS_A_CACHE_LINE) {
      sum += levels[at];
    }
    fetched = sum;
    for (int i = from; i < from + count; i++) {
      int unused = Long.SIZE - Ladders.SIZE_BITS;
      apply(notes[i] >> Ladders.SIZE_BITS, notes[i] << unused >> unused);
    }
  }

  void apply(long key, long size) {
    int at = firstFrom(key);
    if (at == end || levels[at] != key) {
      insert(at, key, size);
      return;
    }
    levels[at + 1] += size;
    if (shown != null && levels[at + 1] == 0) {
      // Depth is read after each change, and must not have empty levels to pass over.
      end -= WIDTH;
      System.arraycopy(levels, at + WIDTH, levels, at, end - at);
    }
  }

  private void insert(int place, long key, long size) {
    int at = place;
    if (end == levels.length) {
      makeRoom();
      at = firstFrom(key);
    }
    System.arraycopy(levels, at, levels, at + WIDTH, end - at);
    end += WIDTH;
    levels[at] = key;
    levels[at + 1] = size;
  }

  private void makeRoom() {
    int kept = 0;
    for (int at = 0; at < end; at += WIDTH) {
      levels[kept] = levels[at];
      levels[kept + 1] = levels[at + 1];
      kept += levels[at + 1] == 0 ? 0 : WIDTH;
    }
    end = kept;
    if (2 * kept >= levels.length) {
      levels = Arrays.copyOf(levels, Math.max(2 * levels.length, 2 * WORDS_A_CACHE_LINE));
    }
  }

  /** Returns where the first level that is no worse than {@code key} starts. */
  private int firstFrom(long key) {
    long[] all = levels;
    int level = 0;
    // It halves by arithmetic, since a branch here would be mispredicted half of the time.
    for (int left = end >> 1; left > 0; left >>= 1) {
      int half = left >> 1;
      level += (left - half) & (int) ((all[WIDTH * (level + half)] - key) >> 63);
    }
    return WIDTH * level;
  }
}
