package dev.twinlane.feed.book;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.agrona.collections.Int2IntHashMap;
import org.jspecify.annotations.Nullable;

/**
 * What trades have proved about the orders that books lack after a loss. No order rests at a better
 * price than an executed one's, and none that is older than an executed one rests at its price. So
 * each side is exact from some price on, its <em>horizon</em>.
 *
 * <p>An unseen order may be replaced by one at any price, in a message that names no side. That is
 * a <em>stray</em> until its side shows.
 */
final class Unseen {
  /** In place of a book, for a locate code that several symbols share. */
  static final int AMBIGUOUS = -2;

  private static final int NO_BOOK = -3;

  // The kinds of saved record. Each stands where an order has its ladder.
  private static final int HORIZON = -1;
  private static final int LOCATE = -2;
  private static final int FIRST_STRAY = -3;

  private static final Comparator<Stray> BY_PRICE =
      Comparator.comparingLong(Stray::price).thenComparingLong(Stray::id);

  record Stray(long id, int book, long price, long size) {}

  /** By ladder, the price times its sign. */
  private final Map<Integer, Long> horizons = new TreeMap<>();

  private final Int2IntHashMap bookByLocate = new Int2IntHashMap(NO_BOOK);
  private final Map<Long, Stray> strays = new HashMap<>();

  /** By price, since a busy symbol can have thousands. */
  private final List<NavigableSet<Stray>> straysByBook;

  Unseen(int books) {
    straysByBook =
        IntStream.range(0, books)
            .<NavigableSet<Stray>>mapToObj(i -> new TreeSet<>(BY_PRICE))
            .toList();
  }

  /** {@code book} is {@link TickSink#UNLISTED} for a symbol that has none. */
  void onLocate(int locate, int book) {
    int known = bookByLocate.get(locate);
    bookByLocate.put(locate, known == NO_BOOK || known == book ? book : AMBIGUOUS);
  }

  /** Returns a negative number if it knows no one book. */
  int book(int locate) {
    return bookByLocate.get(locate);
  }

  /** Notes that a ladder lacks no order at a price or better. */
  void prove(int ladder, long price) {
    horizons.merge(ladder, Ladder.sign(ladder) * price, Math::min);
  }

  boolean hasHorizon(int ladder) {
    return horizons.containsKey(ladder);
  }

  /** Forgets every horizon, and returns the ladders that had one. */
  List<Integer> forgetHorizons() {
    List<Integer> ladders = List.copyOf(horizons.keySet());
    horizons.clear();
    return ladders;
  }

  /** Returns whether a ladder's best level is the venue's. */
  boolean isExact(int ladder, long bestPrice) {
    int sign = Ladder.sign(ladder);
    NavigableSet<Stray> own = straysByBook.get(ladder / 2);
    return sign * bestPrice >= horizons.getOrDefault(ladder, Long.MAX_VALUE)
        && (own.isEmpty() || sign * (sign > 0 ? own.last() : own.first()).price < sign * bestPrice);
  }

  void add(Stray stray) {
    remove(stray.id);
    strays.put(stray.id, stray);
    straysByBook.get(stray.book).add(stray);
  }

  @Nullable Stray remove(long id) {
    Stray stray = strays.remove(id);
    if (stray != null) {
      straysByBook.get(stray.book).remove(stray);
    }
    return stray;
  }

  int strays() {
    return strays.size();
  }

  /** Returns a book's strays at or below one price, and those at or above another. */
  List<Stray> straysBeyond(int book, long upTo, long from) {
    NavigableSet<Stray> own = straysByBook.get(book);
    Stray lastBelow = new Stray(Long.MAX_VALUE, book, upTo, 0);
    List<Stray> beyond = new ArrayList<>(own.headSet(lastBelow, true));
    beyond.addAll(own.tailSet(new Stray(Long.MIN_VALUE, book, Math.max(from, upTo + 1), 0), true));
    return beyond;
  }

  int savedBytes() {
    return (horizons.size() + bookByLocate.size() + strays.size()) * LiveOrders.SAVED_BYTES;
  }

  /** Writes records in the form of saved orders. */
  void save(ByteBuffer out) {
    horizons.forEach((ladder, key) -> out.putLong(key).putInt(HORIZON).putInt(ladder).putInt(0));
    bookByLocate.forEachInt(
        (locate, book) -> out.putLong(book).putInt(LOCATE).putInt(locate).putInt(0));
    for (Stray stray : strays.values()) {
      out.putLong(stray.id).putInt(FIRST_STRAY - stray.book);
      out.putInt((int) stray.price).putInt((int) stray.size);
    }
  }

  void restore(long first, int kind, long third, long fourth) {
    switch (kind) {
      case HORIZON -> horizons.put((int) third, first);
      case LOCATE -> bookByLocate.put((int) third, (int) first);
      default -> add(new Stray(first, FIRST_STRAY - kind, third, fourth));
    }
  }
}
