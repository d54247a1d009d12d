package dev.twinlane.gateway.data;

import dev.twinlane.api.TickKind;
import dev.twinlane.wire.Instrument;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One symbol's two sides, and what its snapshots have shown of how the venue keeps them. */
final class Book {
  /** A venue that deletes each old top just after it adds the new never gives a clear answer. */
  private static final int MOST_UNCLEAR_ANSWERS = 16;

  /**
   * A true book may be crossed for a message or two, while one side's deletions are on their way.
   */
  private static final int MOST_CROSSED_DOUBTS = 3;

  final int number;
  final BookSide bids;
  final BookSide offers;
  final LastTrades trades = new LastTrades();
  final Teller.Quote lastTrade;
  Instrument instrument;
  boolean awaitsSnapshot = true;
  boolean showsDepth;

  /** Whether the {@link Directory} has it under its ticker. */
  boolean followed;

  /** The ID of the last request for its snapshot alone. */
  String question = "";

  /** The ticker under which it was last subscribed to. */
  String askedAs = "";

  /** What the venue calls it, or empty until data has come under its request's ID. */
  String spelling = "";

  /** Whether its last snapshot had only a new trade, which may mean that no quote was left. */
  boolean mayBeEmptied;

  private final Habits habits;
  private boolean ownTopConfirmed;
  private int unclearAnswers;
  private int crossedDoubts;
  private final Teller teller;

  Book(
      int number,
      Instrument instrument,
      Map<String, BookSide> sideById,
      Habits habits,
      Teller teller) {
    this.number = number;
    this.instrument = instrument;
    this.habits = habits;
    this.teller = teller;
    lastTrade = new Teller.Quote(TickKind.TRADE, number);
    bids = new BookSide(this, TickKind.BID, sideById, habits, teller);
    offers = new BookSide(this, TickKind.ASK, sideById, habits, teller);
  }

  @Nullable BookSide side(char type) {
    return type == DataEntry.BID ? bids : type == DataEntry.OFFER ? offers : null;
  }

  /** Returns whether the venue has sent any of it since it was last asked for. */
  boolean isServed() {
    return !awaitsSnapshot || !bids.isEmpty() || !offers.isEmpty();
  }

  /** One symbol speaks for all only while the venue sends nothing but what was asked for. */
  boolean keepsToTheTop() {
    return !showsDepth && (habits.showsDepth ? ownTopConfirmed : habits.keepsToTheTop);
  }

  void onDepth() {
    showsDepth = true;
    habits.showsDepth = true;
  }

  void clear() {
    bids.clear();
    offers.clear();
  }

  /** Takes a whole snapshot of the subscription. */
  void replace(Entries newBids, Entries newOffers, long timeNs) {
    learnFrom(newBids, newOffers);
    bids.replace(newBids);
    offers.replace(newOffers);
    tell(timeNs);
  }

  /**
   * Takes a snapshot that was asked for by itself. That need not be in step with the subscription,
   * so it replaces only what the refreshes cannot have given.
   */
  void onAnswer(Entries newBids, Entries newOffers, long timeNs) {
    if (mayBeEmptied && newBids.size() + newOffers.size() == 0) {
      replace(newBids, newOffers, timeNs);
      return;
    }
    habits.quotesOutlastTrades |= mayBeEmptied;
    if (newBids.size() <= 1
        && newOffers.size() <= 1
        && (bids.isContradictedBy(newBids) || offers.isContradictedBy(newOffers))) {
      // It is cut to one level of a deeper book, or it is older than the refreshes.
      habits.cutsSnapshots = true;
      decideWithoutSnapshot();
      return;
    }
    if (learnFrom(newBids, newOffers)) {
      bids.mend(newBids);
      offers.mend(newOffers);
    }
    tell(timeNs);
  }

  /** Decides the doubts by a snapshot, and returns whether it found that entries add up. */
  private boolean learnFrom(Entries newBids, Entries newOffers) {
    boolean several = newBids.size() > 1 || newOffers.size() > 1;
    mayBeEmptied = false;
    habits.sendsSnapshots = true;
    habits.showsOrders |= several;
    if (newBids.hasTwoPrices() || newOffers.hasTwoPrices()) {
      onDepth();
    }
    boolean addsUp = showsDepth || several;
    boolean replacedSilently =
        !addsUp && (bids.hasMoreThan(newBids) || offers.hasMoreThan(newOffers));
    boolean unclear = !addsUp && (bids.hasDoubts() || offers.hasDoubts());
    // A snapshot that is cut to one level lacks entries too, but never the best of them.
    boolean proved =
        replacedSilently && (bids.hasLostItsBestIn(newBids) || offers.hasLostItsBestIn(newOffers));
    if (proved || (unclear && ++unclearAnswers >= MOST_UNCLEAR_ANSWERS)) {
      ownTopConfirmed = true;
      habits.keepsToTheTop = true;
    }
    bids.confirm(newBids);
    offers.confirm(newOffers);
    decide(addsUp || (!replacedSilently && deletesEachEntry()));
    return addsUp || (!replacedSilently && hasMoreThanTheTop());
  }

  private boolean deletesEachEntry() {
    return !bids.dropsSilently() && !offers.dropsSilently();
  }

  private boolean hasMoreThanTheTop() {
    return bids.hasMoreThanTheTop() || offers.hasMoreThanTheTop();
  }

  /** Returns whether a doubt has outlasted its message. It has not if that deleted the old top. */
  boolean needsSnapshot() {
    boolean needs = (bids.hasDoubts() || offers.hasDoubts()) && (showsDepth || hasMoreThanTheTop());
    if (!needs) {
      decide(deletesEachEntry());
    }
    return needs;
  }

  /** With no snapshot, only the refreshes can show the style. Until they do, nothing is guessed. */
  void decideWithoutSnapshot() {
    if (habits.fullBooks) {
      bids.keepAllStanding();
      offers.keepAllStanding();
    }
    crossedDoubts = bids.crossesOnlyInDepth(offers) ? crossedDoubts + 1 : 0;
    if (!habits.showsDepth
        && (crossedDoubts >= MOST_CROSSED_DOUBTS || bids.isOvergrown() || offers.isOvergrown())) {
      habits.keepsToTheTop = true;
    }
    if (isOfKnownStyle()) {
      decide(habits.showsDepth);
    } else if (!hasMoreThanTheTop()) {
      decide(deletesEachEntry());
    } else {
      bids.hideDoubts();
      offers.hideDoubts();
    }
  }

  boolean isOfKnownStyle() {
    return habits.showsDepth || habits.keepsToTheTop;
  }

  /** Notes that the venue has deleted an entry that a later one would have replaced at the top. */
  void onDeletionBehindTheTop() {
    if (teller.hasHidden() && deletesEachEntry()) {
      onDepth();
    }
  }

  private void decide(boolean entriesAddUp) {
    bids.decide(entriesAddUp);
    offers.decide(entriesAddUp);
  }

  /** Tells whichever of its quotes have changed. */
  void tell(long timeNs) {
    tellWithoutCrossing(bids, timeNs);
    offers.tell(timeNs, false);
  }

  /** Returns whether a side's best has reached the price that was last told of the other. */
  boolean wouldCross(BookSide side) {
    long bid = side.equals(bids) ? bids.bestPrice() : bids.toldPrice();
    long offer = side.equals(bids) ? offers.toldPrice() : offers.bestPrice();
    return offer > 0 && bid >= offer;
  }

  /** Tells a side, after the other if that one has made way for it. */
  void tellWithoutCrossing(BookSide side, long timeNs) {
    if (wouldCross(side)) {
      (side.equals(bids) ? offers : bids).tell(timeNs, false);
    }
    side.tell(timeNs, false);
  }
}
