package dev.twinlane.feed.book;

import dev.twinlane.api.TickKind;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The price levels of one side of one symbol. Only the best is needed at once. Changes to the
 * others are made in batches, so that their array is fetched into the cache once for many.
 */
public final class Ladder {
  private static final int WIDTH = 2;

  final TopOfBook top;
  final int symbol;
  final TickKind kind;
  final int number;

  /** Null unless its depth is wanted. */
  @Nullable ShownLevels shown;

  /** Whether the best level has changed since {@link #top} was told. */
  boolean bestMoved;

  private final int sign;

  /** For each level but the best, its price times the sign, and its size. */
  private long[] levels = new long[8 * WIDTH];

  private int end;

  /** Changes to {@link #levels}, in the same form, that have yet to be made. */
  private final long[] deferred = new long[32 * WIDTH];

  private int deferredEnd;
  private long bestKey;
  private long bestSize;

  Ladder(TopOfBook top, TickKind kind, int number) {
    this.top = top;
    symbol = top.symbol;
    this.kind = kind;
    this.number = number;
    sign = kind == TickKind.BID ? 1 : -1;
  }

  long bestPrice() {
    return sign * bestKey;
  }

  long bestSize() {
    return bestSize;
  }

  /** Reads what a change will need, and returns a sum of no meaning. */
  long fetch() {
    return bestKey + deferred[deferredEnd];
  }

  /** Returns whether there is a level better than {@code price}, or at it if {@code inclusive}. */
  boolean reaches(long price, boolean inclusive) {
    return bestSize > 0 && bestKey >= sign * price + (inclusive ? 0 : 1);
  }

  /** Adds to the size at a price, or takes from it. A level lasts while it has a size. */
  void change(long price, long size) {
    long key = sign * price;
    if (bestSize != 0 && key < bestKey) {
      defer(key, size);
      return;
    }
    bestMoved = true;
    if (bestSize == 0 || key > bestKey) {
      if (bestSize != 0) {
        defer(bestKey, bestSize);
      }
      bestKey = key;
      bestSize = size;
    } else if ((bestSize += size) == 0) {
      catchUp();
      bestKey = end == 0 ? 0 : levels[end - WIDTH];
      bestSize = end == 0 ? 0 : levels[end - 1];
      end = Math.max(0, end - WIDTH);
    }
  }

  /** Fills an array with the best levels' prices and sizes in turn, and then with zeros. */
  void copyBest(long[] into) {
    catchUp();
    into[0] = bestPrice();
    into[1] = bestSize;
    for (int at = WIDTH; at < into.length; at += WIDTH) {
      into[at] = at > end ? 0 : sign * levels[end - at];
      into[at + 1] = at > end ? 0 : levels[end - at + 1];
    }
  }

  private void defer(long key, long size) {
    deferred[deferredEnd++] = key;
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
