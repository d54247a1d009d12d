package dev.twinlane.gateway.data;

import dev.twinlane.api.TickKind;
import dev.twinlane.io.MalformedException;
import dev.twinlane.wire.Pricing;
import dev.twinlane.wire.Ticks;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** One symbol's bids or offers, as far as the venue shows them, and the quote last told of them. */
final class BookSide {
  private static final int MAX_ENTRIES = 10_000;

  private final int symbol;
  private final Pricing pricing;
  private final TickKind kind;

  /** Shared by all sides, since a change or a deletion may name nothing but its ID. */
  private final Map<String, BookSide> sideById;

  private final Habits habits;
  private final List<Shown> entries = new ArrayList<>(1);
  private long deepestPosition;
  private long toldPrice = DataEntry.ABSENT;
  private long toldSize;

  /** What is kept of an entry. */
  private static final class Shown {
    String id = "";
    long price;
    long size;
    boolean inactive;

    /** The deepest position to which others have pushed it. */
    long pushedTo;
  }

  BookSide(
      int symbol, Pricing pricing, TickKind kind, Map<String, BookSide> sideById, Habits habits) {
    this.habits = habits;
    this.symbol = symbol;
    this.pricing = pricing;
    this.kind = kind;
    this.sideById = sideById;
  }

  /** Returns whether entries add to each other here. If not, each quote replaces the last. */
  boolean isInDepth(DataEntry next) {
    habits.showsDepth |= next.position() > 1;
    boolean addressed = !next.knownId().isEmpty() || next.position() > 0;
    boolean deletesByPrice =
        next.action == DataEntry.DELETE && next.price(pricing) != DataEntry.ABSENT;
    if (!habits.showsDepth) {
      return habits.showsOrders && (addressed || deletesByPrice);
    } else if (addressed || next.action == DataEntry.NEW) {
      return true;
    }
    // What names no entry that the book has can only mean the side.
    return next.action == DataEntry.DELETE ? deletesByPrice : indexOf(next) >= 0 || hasTwoPrices();
  }

  private boolean hasTwoPrices() {
    return entries.size() > 1 && entries.get(0).price != entries.get(entries.size() - 1).price;
  }

  boolean isEmpty() {
    return entries.isEmpty();
  }

  boolean holds(String id) {
    return !id.isEmpty() && entries.stream().anyMatch(entry -> entry.id.equals(id));
  }

  void clear() {
    while (!entries.isEmpty()) {
      remove(entries.size() - 1);
    }
  }

  /** Adds an entry of a snapshot. */
  void add(DataEntry entry) {
    replace(-1, entry);
    habits.showsOrders |= entries.size() > 1;
    habits.showsDepth |= hasTwoPrices();
  }

  /** Applies an entry of a venue that shows only the top, where each quote replaces the last. */
  void applyToTop(DataEntry entry) {
    boolean emptiesAnEntry =
        entry.action != DataEntry.NEW && !entry.id.isEmpty() && entry.size() == 0;
    if (entry.action != DataEntry.DELETE && !emptiesAnEntry) {
      while (entries.size() > 1) {
        remove(1);
      }
      replace(entries.isEmpty() ? -1 : 0, entry);
    } else if (!entries.isEmpty() && !namesAnother(entry, entries.get(0))) {
      clear();
    }
  }

  /** Applies an entry of a venue that shows more, by ID, else by position, else by price. */
  void applyInDepth(DataEntry entry) {
    int index = indexOf(entry);
    if (entry.action != DataEntry.DELETE) {
      replace(index, entry);
      if (entry.position() > 0) {
        dropWhatFellOff(entry.position());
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
      if (next.pushedTo > deepestPosition
          && !isBetter(added.price, next.price)
          && (added.id.isEmpty() || added.price != next.price)) {
        habits.fixedDepths.add(deepestPosition);
      }
    }
    for (int i = entries.size() - 1; i >= 0; i--) {
      Shown shown = entries.get(i);
      shown.pushedTo = Math.max(shown.pushedTo, i + 1L);
      if (shown.pushedTo > deepestPosition && habits.fixedDepths.contains(deepestPosition)) {
        remove(i);
      }
    }
  }

  private boolean isBetter(long price, long other) {
    return kind == TickKind.BID ? price > other : price < other;
  }

  /** Tells the best price with all the size there, if it has changed or {@code always}. */
  void tell(long timeNs, boolean always, MarketData.TickSink ticks) {
    long price = 0;
    long size = 0;
    for (int i = 0; i < entries.size(); i++) {
      Shown entry = entries.get(i);
      if (entry.price <= 0 || entry.size == 0 || entry.inactive) {
        continue;
      } else if (size == 0 || isBetter(entry.price, price)) {
        price = entry.price;
        size = 0;
      }
      if (entry.price == price) {
        // A quote that names no size sets no limit.
        size = entry.size < 0 ? Ticks.MAX_SIZE : Math.min(Ticks.MAX_SIZE, size + entry.size);
      }
    }
    if (always || price != toldPrice || size != toldSize) {
      toldPrice = price;
      toldSize = size;
      ticks.onTick(timeNs, kind, symbol, price, size);
    }
  }

  /** Returns whether it has an entry that reaches the quote last told of the other side. */
  boolean crosses(BookSide other) {
    for (int i = 0; i < entries.size() && other.toldSize > 0; i++) {
      if (!isBetter(other.toldPrice, entries.get(i).price)) {
        return true;
      }
    }
    return false;
  }

  /** Tells its quote again, if it ever had one to tell. */
  void retell(long timeNs, MarketData.TickSink ticks) {
    if (toldPrice != DataEntry.ABSENT) {
      tell(timeNs, true, ticks);
    }
  }

  /** A venue may add the new top before it deletes the old. */
  private boolean namesAnother(DataEntry deletion, Shown top) {
    long price = deletion.price(pricing);
    return (deletion.id.isEmpty() || top.id.isEmpty())
        ? (price > 0 && price != top.price)
        : !deletion.knownId().equals(top.id);
  }

  /** A snapshot need not give IDs, so a change under an unknown one may mean an entry without. */
  private int indexOf(DataEntry entry) {
    String id = entry.knownId();
    for (int i = 0; i < entries.size() && !id.isEmpty(); i++) {
      if (entries.get(i).id.equals(id)) {
        return i;
      }
    }
    long position = entry.position();
    if (entry.action == DataEntry.NEW && (position > 0 || !id.isEmpty())) {
      return -1;
    }
    long price = entry.price(pricing);
    for (int i = 0; i < entries.size(); i++) {
      Shown shown = entries.get(i);
      if ((id.isEmpty() || shown.id.isEmpty())
          && (position > 0 ? i + 1 == position : shown.price == price)) {
        return i;
      }
    }
    return -1;
  }

  /** A change keeps what it does not name. An index of -1 adds the entry. */
  private void replace(int index, DataEntry entry) {
    Shown shown = index >= 0 ? remove(index) : new Shown();
    boolean changes = index >= 0 && entry.action != DataEntry.NEW;
    long price = entry.price(pricing);
    shown.price = changes && price == DataEntry.ABSENT ? shown.price : price;
    shown.size = changes && entry.size() == DataEntry.ABSENT ? shown.size : entry.size();
    shown.id = entry.id;
    shown.pushedTo = 0;
    shown.inactive =
        (changes && price == DataEntry.ABSENT && !entry.hasCondition)
            ? shown.inactive
            : entry.inactive;
    MalformedException.check(entries.size() < MAX_ENTRIES, "a book has over 10,000 entries a side");
    boolean placed = entry.position() > 0;
    entries.add(
        placed ? (int) Math.min(entry.position() - 1, entries.size()) : entries.size(), shown);
    if (!entry.id.isEmpty()) {
      sideById.put(entry.id, this);
    }
    deepestPosition = Math.max(deepestPosition, entry.position());
  }

  private Shown remove(int index) {
    Shown entry = entries.remove(index);
    if (!entry.id.isEmpty()) {
      sideById.remove(entry.id, this);
    }
    return entry;
  }
}
