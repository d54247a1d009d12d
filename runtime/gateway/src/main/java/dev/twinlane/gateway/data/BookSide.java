package dev.twinlane.gateway.data;

import dev.twinlane.api.TickKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One symbol's bids or offers. Until it is known whether the venue sends only the top, each entry
 * is read both ways. A quote on which the readings differ is <em>in doubt</em>, and so is one that
 * rests on an entry which may have fallen off a fixed depth. It waits for a snapshot to decide.
 */
final class BookSide {
  /** A price that only improves raises no doubt, and must not fill the side. */
  private static final int MOST_UNDECIDED_ENTRIES = 100;

  /** A true book does not grow this deep before anything behind its top is deleted. */
  private static final int MOST_NEVER_DELETED = 1000;

  final Book book;
  private final TickKind kind;
  private final Habits habits;
  private final Teller teller;

  /** Shared by all sides, since a change or a deletion may name nothing but its ID. */
  private final Map<String, BookSide> sideById;

  private final Entries top;
  private final Entries all;

  /** Whether {@link #all} has been given up, because the venue seemed to send only the top. */
  private boolean abridged;

  /** Whether {@link #all} may lack entries from that time. */
  private boolean incomplete;

  private final List<Doubt> doubts = new ArrayList<>(0);
  private final Teller.Quote told;
  private long toldPrice;

  /** A tick that waits, and what it becomes if the entries in doubt turn out to stand. */
  private record Doubt(Teller.Tick tick, long price, long size, Entries.@Nullable Shown restsOn) {}

  BookSide(Book book, TickKind kind, Map<String, BookSide> sideById, Habits habits, Teller teller) {
    this.book = book;
    this.kind = kind;
    this.sideById = sideById;
    this.habits = habits;
    this.teller = teller;
    top = new Entries(book.instrument.pricing(), kind, habits, false, this::onIdGone);
    all = new Entries(book.instrument.pricing(), kind, habits, true, this::onIdGone);
    told = new Teller.Quote(kind, book.number);
  }

  /** Returns an empty list for this side's entries of a snapshot. */
  Entries newSnapshot() {
    return new Entries(book.instrument.pricing(), kind, habits, true, id -> {});
  }

  /** Returns the reading that holds if no snapshot says otherwise. */
  private Entries presumed() {
    return habits.showsDepth && !abridged && !book.keepsToTheTop() ? all : top;
  }

  boolean isEmpty() {
    return presumed().size() == 0;
  }

  /** Returns 0 if the side is empty. */
  long bestPrice() {
    presumed().findBest();
    return presumed().bestPrice;
  }

  /** Returns the best price as of its last tick, even if that tick still waits. */
  long toldPrice() {
    return toldPrice;
  }

  boolean holds(String id) {
    return top.holds(id) || all.holds(id);
  }

  private void onId(String id) {
    if (!id.isEmpty()) {
      sideById.put(id, this);
    }
  }

  private void onIdGone(String id) {
    if (!holds(id)) {
      sideById.remove(id, this);
    }
  }

  void clear() {
    top.clear();
    all.clear();
  }

  void replace(Entries snapshot) {
    clear();
    incomplete = false;
    abridged = book.keepsToTheTop();
    if (!book.showsDepth) {
      top.become(snapshot, this::onId);
    }
    if (!abridged) {
      all.become(snapshot, this::onId);
    }
  }

  /** Applies an entry of a refresh, and returns whether it was taken for the side's only one. */
  boolean apply(DataEntry entry) {
    book.mayBeEmptied = false;
    if (entry.position() > 1) {
      book.onDepth();
    }
    if (book.keepsToTheTop()) {
      abridged = true;
      all.clear();
    } else if (abridged) {
      abridged = false;
      incomplete = true;
      all.become(top, this::onId);
      teller.ask(book);
    }
    if (book.showsDepth) {
      top.clear();
    }
    int atTop = top.size();
    int behindTop = all.size() - atTop;
    boolean aloneAtTop = !book.showsDepth && top.apply(entry);
    boolean aloneInAll = !abridged && all.apply(entry);
    if (entry.action == DataEntry.DELETE
        && !aloneInAll
        && top.size() == atTop
        && all.size() - atTop < behindTop) {
      book.onDeletionBehindTheTop();
    }
    if (holds(entry.id)) {
      onId(entry.id);
    }
    return presumed().equals(all) ? aloneInAll : aloneAtTop;
  }

  /** Tells the best price with all the size there, if it has changed or {@code always}. */
  void tell(long timeNs, boolean always) {
    Entries presumed = presumed();
    boolean undecided = !book.showsDepth && !abridged && !book.keepsToTheTop();
    presumed.findBest();
    toldPrice = presumed.bestPrice;
    if (undecided && (!top.hasTheBestOf(all) || all.size() > MOST_UNDECIDED_ENTRIES)) {
      doubt(teller.hold(told, timeNs, top.bestPrice, top.bestSize, always), all.doubtful);
    } else if (presumed.doubtful != null) {
      doubt(teller.hold(told, timeNs, 0, 0, always), presumed.doubtful);
    } else {
      teller.tell(told, timeNs, presumed.bestPrice, presumed.bestSize, always);
    }
  }

  private void doubt(Teller.Tick tick, Entries.@Nullable Shown restsOn) {
    doubts.add(new Doubt(tick, widest().bestPrice, widest().bestSize, restsOn));
    teller.onDoubt(book);
  }

  private Entries widest() {
    return abridged ? top : all;
  }

  /** Tells its quote again, if it ever had one to tell. */
  void retell(long timeNs) {
    if (told.wasTold()) {
      tell(timeNs, true);
    }
  }

  /** Returns whether it has entries that a venue which sends only the top no longer has. */
  boolean hasMoreThanTheTop() {
    return !book.showsDepth && !abridged && (all.size() > top.size() || !all.hasTheBestOf(top));
  }

  boolean dropsSilently() {
    return all.dropsSilently;
  }

  boolean hasDoubts() {
    return !doubts.isEmpty();
  }

  /** Returns whether a snapshot lacks entries that the venue has never deleted. */
  boolean hasMoreThan(Entries snapshot) {
    return hasMoreThanTheTop() && (all.size() > snapshot.size() || !snapshot.hasTheBestOf(all));
  }

  /** Returns whether a snapshot has the latest entry in place of a better one that came before. */
  boolean hasLostItsBestIn(Entries snapshot) {
    return hasMoreThanTheTop() && snapshot.hasTheBestOf(top) && !snapshot.hasTheBestOf(all);
  }

  /** Returns whether these bids reach some offers only if every entry of both still stands. */
  boolean crossesOnlyInDepth(BookSide offers) {
    return all.reaches(offers.all) && !top.reaches(offers.top);
  }

  boolean isOvergrown() {
    return all.size() > MOST_NEVER_DELETED;
  }

  /** Returns whether a snapshot lacks some entries, and yet its best is not the latest of them. */
  boolean isContradictedBy(Entries snapshot) {
    return hasMoreThan(snapshot) && snapshot.hasTheBestOf(all) && !snapshot.hasTheBestOf(top);
  }

  /**
   * Takes a snapshot that may be out of step with the refreshes. It leaves a side alone that those
   * have given in depth, since a refresh by position must not apply twice.
   */
  void mend(Entries snapshot) {
    boolean needed =
        book.showsDepth
            ? abridged
                || incomplete
                || book.awaitsSnapshot
                || (snapshot.isByMaker() && !all.isByMaker())
            : snapshot.size() > 1
                || !snapshot.hasTheBestOf(widest())
                || !snapshot.hasTheBestOf(top);
    if (needed) {
      replace(snapshot);
    }
  }

  void keepAllStanding() {
    all.keepStanding(all.size());
  }

  void confirm(Entries snapshot) {
    widest().confirm(snapshot);
  }

  /** Lets its waiting ticks go, as an empty side wherever the two readings differ. */
  void hideDoubts() {
    for (Doubt doubt : doubts) {
      if (doubt.tick.shows(doubt.price, doubt.size)) {
        doubt.tick.release();
      } else {
        doubt.tick.releaseAs(0, 0);
        teller.onHidden(book);
      }
    }
    doubts.clear();
  }

  /** Lets its waiting ticks go, as all its entries give them or else as the latest does. */
  void decide(boolean entriesAddUp) {
    for (Doubt doubt : doubts) {
      if (!entriesAddUp) {
        doubt.tick.release();
      } else if (doubt.restsOn != null && widest().mayHaveFallenOff(doubt.restsOn)) {
        doubt.tick.releaseAs(0, 0);
      } else {
        doubt.tick.releaseAs(doubt.price, doubt.size);
      }
    }
    doubts.clear();
  }
}
