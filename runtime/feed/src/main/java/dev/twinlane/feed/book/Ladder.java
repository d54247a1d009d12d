package dev.twinlane.feed.book;

import dev.twinlane.api.TickKind;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The price levels of one side of one symbol, but for the best, which {@link Ladders} has. Changes
 * are made in batches, so that their array is fetched into the cache once for many.
 */
public final class Ladder {
  private static final int WIDTH = 2;
  private static final TickKind[] KINDS = {TickKind.BID, TickKind.ASK};

  final int symbol;
  final TickKind kind;
  final int number;

  /** Null unless its depth is wanted. */
  @Nullable ShownLevels shown;

  private final int sign;

  /** For each level from the worst on, its price times the sign, and its size. */
  private long[] levels = new long[8 * WIDTH];

  private int end;

  /** Changes to {@link #levels}, in the same form, that have yet to be made. */
  private final long[] deferred = new long[32 * WIDTH];

  private int deferredEnd;

  Ladder(int symbol, int number) {
    this.symbol = symbol;
    this.number = number;
    kind = kind(number);
    sign = sign(number);
  }

  static TickKind kind(int number) {
    return KINDS[number & 1];
  }

  static int sign(int number) {
    return 1 - 2 * (number & 1);
  }

  long fetch() {
    return deferred[deferredEnd];
  }

  /** Moves the price and size of its first level into an array, if it has one. */
  boolean removeFirst(long[] into, int at) {
    catchUp();
    if (end == 0) {
      return false;
    }
    end -= WIDTH;
    into[at] = sign * levels[end];
    into[at + 1] = levels[end + 1];
    return true;
  }

  /** Fills an array, past its best level, with prices and sizes in turn, and then with zeros. */
  void copyFirst(long[] into) {
    catchUp();
    for (int at = WIDTH; at < into.length; at += WIDTH) {
      into[at] = at > end ? 0 : sign * levels[end - at];
      into[at + 1] = at > end ? 0 : levels[end - at + 1];
    }
  }

  void change(long price, long size) {
    deferred[deferredEnd++] = sign * price;
    deferred[deferredEnd++] = size;
    if (deferredEnd == deferred.length) {
      catchUp();
    }
  }

  private void catchUp() {
    for (int at = 0; at < deferredEnd; at += WIDTH) {
      apply(deferred[at], deferred[at + 1]);
    }
    deferredEnd = 0;
  }

  private void apply(long key, long size) {
    int at = firstFrom(key);
    if (at == end || levels[at] != key) {
      if (end == levels.length) {
        levels = Arrays.copyOf(levels, 2 * end);
      }
      System.arraycopy(levels, at, levels, at + WIDTH, end - at);
      end += WIDTH;
      levels[at] = key;
      levels[at + 1] = size;
    } else if ((levels[at + 1] += size) == 0) {
      end -= WIDTH;
      System.arraycopy(levels, at + WIDTH, levels, at, end - at);
    }
  }

  /** Returns where the first level that is no worse than {@code key} starts. */
  private int firstFrom(long key) {
    int level = 0;
    // It halves by arithmetic, since a branch here would be mispredicted half of the time.
    for (int left = end / WIDTH; left > 0; left /= 2) {
      level += (left - left / 2) & (int) ((levels[WIDTH * (level + left / 2)] - key) >> 63);
    }
    return WIDTH * level;
  }
}
