package dev.twinlane.gateway.data;

import dev.twinlane.api.TickKind;
import dev.twinlane.io.MalformedException;
import dev.twinlane.wire.Pricing;
import dev.twinlane.wire.Ticks;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The entries of one side of a book, under one reading of the venue's messages. */
final class Entries {
  private static final int MAX_ENTRIES = 10_000;

  private final Pricing pricing;
  private final TickKind kind;
  private final Habits habits;

  /** Whether entries at several prices add to each other. If not, a quote replaces the last. */
  private final boolean inDepth;

  private final Consumer<String> onIdGone;
  private final List<Shown> entries = new ArrayList<>(1);
  private long deepestPosition;

  /** The position beyond which the venue has dropped entries without a word, or 0. */
  private long fixedDepth;

  /** Whether each market maker or exchange has one entry, which its next replaces. */
  private boolean byMaker;

  /** Whether the venue has ever done away with an entry without deleting it. */
  boolean dropsSilently;

  // The results of findBest.
  long bestPrice;
  long bestSize;

  /** An entry at the best price that may have fallen off. */
  @Nullable Shown doubtful;

  /** What is kept of an entry. */
  static final class Shown {
    private String id = "";
    private String maker = "";
    private long price;
    private long size;
    private boolean inactive;

    /** The deepest position to which others have pushed it. */
    private long pushedTo;
  }

  Entries(
      Pricing pricing, TickKind kind, Habits habits, boolean inDepth, Consumer<String> onIdGone) {
    this.pricing = pricing;
    this.kind = kind;
    this.habits = habits;
    this.inDepth = inDepth;
    this.onIdGone = onIdGone;
  }

  int size() {
    return entries.size();
  }

  boolean hasTwoPrices() {
    for (int i = 1; i < entries.size(); i++) {
      if (entries.get(i).price != entries.get(0).price) {
        return true;
      }
    }
    return false;
  }

  boolean holds(String id) {
    return indexOfId(id) >= 0;
  }

  /** The IDs go only once the list is empty, since each is then looked for in it. */
  void clear() {
    if (!entries.isEmpty()) {
      List<Shown> gone = List.copyOf(entries);
      entries.clear();
      gone.forEach(this::forget);
    }
  }

  /** Adds an entry of a snapshot. */
  void add(DataEntry entry) {
    for (int i = 0; i < entries.size() && !entry.maker.isEmpty(); i++) {
      byMaker = true;
      habits.makersHaveLevels |= entries.get(i).maker.equals(entry.maker);
    }
    replace(-1, entry);
  }

  /** Replaces its entries with copies of another's. */
  void become(Entries other, Consumer<String> onId) {
    clear();
    for (Shown one : other.entries) {
      Shown copy = new Shown();
      copy.id = one.id;
      copy.maker = one.maker;
      copy.price = one.price;
      copy.size = one.size;
      copy.inactive = one.inactive;
      entries.add(copy);
      onId.accept(one.id);
    }
    byMaker |= other.byMaker;
    deepestPosition = Math.max(deepestPosition, Math.max(other.deepestPosition, entries.size()));
  }

  /** Applies an entry of a refresh, and returns whether it was taken for the side's only one. */
  boolean apply(DataEntry entry) {
    // A change or a deletion that no price explains can only mean its maker's one entry.
    byMaker |=
        !byMaker
            && !entry.maker.isEmpty()
            && entry.action != DataEntry.NEW
            && indexOf(entry) < 0
            && entries.size() > 1
            && entries.stream().filter(shown -> shown.maker.equals(entry.maker)).count() == 1;
    boolean alone = !addsUp(entry);
    if (alone) {
      dropsSilently |= entries.size() > 1;
      applyToTop(entry);
    } else {
      applyInDepth(entry);
    }
    return alone;
  }

  private boolean addsUp(DataEntry next) {
    boolean addressed = !next.knownId().isEmpty() || next.position() > 0 || isByMaker(next);
    boolean deletesByPrice = next.action == DataEntry.DELETE && next.price(pricing) > 0;
    if (!inDepth) {
      return habits.showsOrders && !habits.showsDepth && (addressed || deletesByPrice);
    } else if (addressed || next.action == DataEntry.NEW) {
      return true;
    }
    // What names no entry that the book has can only mean the side.
    return next.action == DataEntry.DELETE ? deletesByPrice : indexOf(next) >= 0 || hasTwoPrices();
  }

  private boolean isByMaker(DataEntry entry) {
    return isByMaker() && !entry.maker.isEmpty();
  }

  private void applyToTop(DataEntry entry) {
    boolean emptiesAnEntry =
        entry.action != DataEntry.NEW && !entry.id.isEmpty() && entry.size() == 0;
    if (entry.action != DataEntry.DELETE && !emptiesAnEntry) {
      keepFirst(1);
      replace(entries.isEmpty() ? -1 : 0, entry);
    } else if (!entries.isEmpty() && !namesAnother(entry, entries.get(0))) {
      clear();
    }
  }

  /** A venue may add the new top before it deletes the old. */
  private boolean namesAnother(DataEntry deletion, Shown top) {
    long price = deletion.price(pricing);
    return (deletion.id.isEmpty() || top.id.isEmpty())
        ? (price > 0 && price != top.price)
        : !deletion.knownId().equals(top.id);
  }

  private void applyInDepth(DataEntry entry) {
    long position = entry.position();
    // A position counts the entries before it, so none of those has fallen off.
    keepStanding(entry.action == DataEntry.NEW ? position - 1 : position);
    int index = indexOf(entry);
    if (entry.action != DataEntry.DELETE) {
      replace(index, entry);
      if (position > 0) {
        dropWhatFellOff(position);
      }
    } else if (index >= 0) {
      remove(index);
    }
  }

  /**
   * FIX has a venue delete each entry, but one of a fixed depth may let the last fall off. That
   * shows when it fills the place of such an entry with one that is no better.
   */
  private void dropWhatFellOff(long position) {
    if (position < entries.size()) {
      Shown added = entries.get((int) position - 1);
      Shown next = entries.get((int) position);
      if (mayHaveFallenOff(next)
          && !isBetter(added.price, next.price)
          && (added.price != next.price
              || (added.id.isEmpty() && added.maker.equals(next.maker)))) {
        fixedDepth = deepestPosition;
        dropsSilently = true;
      }
    }
    for (int i = entries.size() - 1; i >= 0; i--) {
      Shown shown = entries.get(i);
      shown.pushedTo = Math.max(shown.pushedTo, i + 1L);
      if (mayHaveFallenOff(shown) && fixedDepth == deepestPosition) {
        remove(i);
      }
    }
  }

  boolean mayHaveFallenOff(Shown shown) {
    return shown.pushedTo > deepestPosition;
  }

  /** Entries fall off from the end, so all stand up to the last that a snapshot still shows. */
  void confirm(Entries snapshot) {
    int count = entries.size();
    while (count > 0 && mayHaveFallenOff(entries.get(count - 1))) {
      long price = entries.get(count - 1).price;
      if (snapshot.countAt(price) >= countAt(price)) {
        keepStanding(count);
        return;
      }
      count--;
    }
    keepFirst(count);
  }

  /** Notes that none of the first entries has fallen off. */
  void keepStanding(long count) {
    for (int i = 0; i < Math.min(count, entries.size()); i++) {
      entries.get(i).pushedTo = 0;
    }
  }

  private long countAt(long price) {
    return entries.stream().filter(shown -> shown.price == price).count();
  }

  boolean isByMaker() {
    return byMaker && !habits.makersHaveLevels;
  }

  private boolean isBetter(long price, long other) {
    return kind == TickKind.BID ? price > other : price < other;
  }

  /** Finds the best price, and all the size there. Both are 0 if the side is empty. */
  void findBest() {
    bestPrice = 0;
    bestSize = 0;
    doubtful = null;
    for (int i = 0; i < entries.size(); i++) {
      Shown entry = entries.get(i);
      if (entry.price <= 0 || entry.size == 0 || entry.inactive) {
        continue;
      } else if (bestSize == 0 || isBetter(entry.price, bestPrice)) {
        bestPrice = entry.price;
        bestSize = 0;
        doubtful = null;
      }
      if (entry.price == bestPrice) {
        // A quote that names no size sets no limit.
        bestSize =
            entry.size < 0 ? Ticks.MAX_SIZE : Math.min(Ticks.MAX_SIZE, bestSize + entry.size);
        doubtful = mayHaveFallenOff(entry) ? entry : doubtful;
      }
    }
  }

  /** Finds the best of both, and compares them. */
  boolean hasTheBestOf(Entries other) {
    findBest();
    other.findBest();
    return bestPrice == other.bestPrice && bestSize == other.bestSize;
  }

  /** Returns whether the best of these bids is at or above the best of some offers. */
  boolean reaches(Entries offers) {
    findBest();
    offers.findBest();
    return offers.bestPrice > 0 && bestPrice >= offers.bestPrice;
  }

  private int indexOfId(String id) {
    for (int i = 0; i < entries.size() && !id.isEmpty(); i++) {
      if (entries.get(i).id.equals(id)) {
        return i;
      }
    }
    return -1;
  }

  /**
   * Looks by ID, else by position, else by maker or price. A snapshot need not give IDs, so a
   * change under an unknown one may mean an entry without.
   */
  private int indexOf(DataEntry entry) {
    String id = entry.knownId();
    int byId = indexOfId(id);
    long position = entry.position();
    if (byId >= 0 || (entry.action == DataEntry.NEW && (position > 0 || !id.isEmpty()))) {
      return byId;
    }
    for (int i = 0; i < entries.size(); i++) {
      Shown shown = entries.get(i);
      if ((id.isEmpty() || shown.id.isEmpty())
          && (position > 0 ? i + 1 == position : isMeant(shown, entry))) {
        return i;
      }
    }
    return -1;
  }

  private boolean isMeant(Shown shown, DataEntry entry) {
    boolean sameMaker = shown.maker.equals(entry.maker);
    return isByMaker(entry)
        ? sameMaker
        : shown.price == entry.price(pricing)
            && (sameMaker || shown.maker.isEmpty() || entry.maker.isEmpty());
  }

  /** A change keeps what it does not name. An index of -1 adds the entry. */
  private void replace(int index, DataEntry entry) {
    // Most entries take the place of a side's only one, which then stays where it is.
    boolean inPlace = index == 0 && entries.size() == 1 && entries.get(0).id.isEmpty();
    Shown former = inPlace ? entries.get(0) : index >= 0 ? remove(index) : null;
    boolean changes = former != null && entry.action != DataEntry.NEW;
    dropsSilently |= former != null && !changes;
    // An entry that is added again had fallen off, which a quote in doubt must still see.
    Shown shown = former != null && (changes || !mayHaveFallenOff(former)) ? former : new Shown();
    long price = entry.price(pricing);
    shown.price = changes && price == DataEntry.ABSENT ? shown.price : price;
    shown.size = changes && entry.size() == DataEntry.ABSENT ? shown.size : entry.size();
    shown.id = entry.id;
    shown.maker = changes && entry.maker.isEmpty() ? shown.maker : entry.maker;
    shown.pushedTo = 0;
    shown.inactive =
        (changes && price == DataEntry.ABSENT && !entry.hasCondition)
            ? shown.inactive
            : entry.inactive;
    MalformedException.check(entries.size() < MAX_ENTRIES, "a book has over 10,000 entries a side");
    long position = entry.position();
    if (!inPlace) {
      entries.add(
          position > 0 ? (int) Math.min(position - 1, entries.size()) : entries.size(), shown);
    } else if (!shown.equals(former)) {
      entries.set(0, shown);
    }
    deepestPosition = Math.max(deepestPosition, position);
  }

  private void keepFirst(int count) {
    while (entries.size() > count) {
      remove(entries.size() - 1);
    }
  }

  private Shown remove(int index) {
    Shown entry = entries.remove(index);
    forget(entry);
    return entry;
  }

  private void forget(Shown entry) {
    if (!entry.id.isEmpty()) {
      onIdGone.accept(entry.id);
    }
  }
}
