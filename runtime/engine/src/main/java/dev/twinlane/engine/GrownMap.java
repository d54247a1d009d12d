package dev.twinlane.engine;

import dev.twinlane.api.LongArray;
import dev.twinlane.api.LongMap;
import dev.twinlane.api.StateShape;
import java.util.function.LongUnaryOperator;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.MutableBoolean;

/**
 * The words that a map has once the entries of a smaller one are put into it, in the order of their
 * slots: its size, and then its slots.
 *
 * <p>Keys lie in the order of their hashes at any capacity, but for collisions. The keys between
 * two empty slots therefore fit between the same two places of a larger map, and meet no others
 * there. That does not hold for a smaller one. journal/slow-changes.md has the proof.
 */
final class GrownMap implements Reshaping {
  private static final int FIRST_SLOT = 1;

  private final StateShape from;
  private final StateShape to;

  /** Kept so that a long run of colliding keys is not laid out again for each of its pages. */
  private volatile Stretch latest = new Stretch(0, 0, new SparseWords(0));

  /** New slots that are laid out, from {@code first} to before {@code end}. */
  private record Stretch(long first, long end, SparseWords words) {}

  GrownMap(StateShape from, StateShape to) {
    this.from = from;
    this.to = to;
  }

  @Override
  public LongUnaryOperator words(LongArray old, long first, long end) {
    LongMap source = from.asMap(old);
    long slotWords = (old.length() - FIRST_SLOT) / source.slots();
    long firstSlot = Math.max(0, first - FIRST_SLOT) / slotWords;
    long endSlot = Math.max(0, end - 1 - FIRST_SLOT) / slotWords + 1;
    Stretch stretch = latest;
    if (firstSlot < stretch.first || endSlot > stretch.end) {
      stretch = layOut(source, firstSlot, endSlot);
      latest = stretch;
    }
    SparseWords words = stretch.words;
    return index -> index < FIRST_SLOT ? source.size() : words.get(index);
  }

  /** Slots are counted on past both ends of a map here, since a run of keys can wrap around. */
  private Stretch layOut(LongMap source, long firstSlot, long endSlot) {
    long before = firstSlot * from.size() / to.size() - 1;
    while (isUsed(source, before)) {
      before--;
    }
    long after = endSlot * from.size() / to.size();
    while (isUsed(source, after)) {
      after++;
    }
    SparseWords words = new SparseWords(to.words());
    LongMap.Visitor put = to.asMap(words)::put;
    long slots = source.slots();
    long start = Math.floorMod(before, slots);
    long stop = start + Math.min(after - before, slots);
    // What has wrapped around comes first in the order of the slots.
    source.forEach(0, stop - slots, put);
    source.forEach(start, Math.min(stop, slots), put);
    return new Stretch(newSlotBehind(before), newSlotBehind(after), words);
  }

  private long newSlotBehind(long oldSlot) {
    return Math.floorDiv((oldSlot + 1) * to.size(), from.size());
  }

  private static boolean isUsed(LongMap map, long slot) {
    long wrapped = Math.floorMod(slot, map.slots());
    MutableBoolean used = new MutableBoolean();
    map.forEach(wrapped, wrapped + 1, (key, value) -> used.set(true));
    return used.get();
  }

  /** Takes room only for the words that are not zero. */
  private static final class SparseWords implements LongArray {
    private static final int USUAL_WORDS = 512;

    private final Long2LongHashMap words = new Long2LongHashMap(USUAL_WORDS, 0.65f, 0);
    private final long length;

    SparseWords(long length) {
      this.length = length;
    }

    @Override
    public long length() {
      return length;
    }

    @Override
    public long get(long index) {
      return words.get(index);
    }

    @Override
    public void set(long index, long value) {
      if (value == 0) {
        words.remove(index);
      } else {
        words.put(index, value);
      }
    }
  }
}
