package dev.twinlane.gateway.data;

import dev.twinlane.api.TickKind;
import dev.twinlane.wire.Instrument;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One symbol's two sides, and what its snapshots have shown of how the venue keeps them. */
final class Book {
  /** A venue that deletes each old top just after it adds the new never gives a clear answer. */
  private static final int MOST_UNCLEAR_ANSWERS = 16;

  final int number;
  final BookSide bids;
  final BookSide offers;
  final LastTrades trades = new LastTrades();
  final Teller.Quote lastTrade;
  Instrument instrument;
  boolean awaitsSnapshot = true;
  boolean showsDepth;

  /** The ID of the last request for its snapshot alone. */
  String question = "";

  /** The ticker under which it was last subscribed to. */
  String askedAs = "";

  /** Whether its last snapshot had only a new trade, which may mean that no quote was left. */
  boolean mayBeEmptied;

  private final Habits habits;
  private boolean ownTopConfirmed;
  private int unclearAnswers;

  Book(
      int number,
      Instrument instrument,
      Map<String, BookSide> sideById,
      Habits habits,
      Teller teller) {
    this.number = number;
    this.instrument = instrument;
    this.habits = habits;
    lastTrade = new Teller.Quote(TickKind.TRADE, number);
    bids = new BookSide(this, TickKind.BID, sideById, habits, teller);
    offers = new BookSide(this, TickKind.ASK, sideById, habits, teller);
  }

  @Nullable BookSide side(char type) {
    return type == DataEntry.BID ? bids : type == DataEntry.OFFER ? offers : null;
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
    long offer = offers.bestPrice();
    learnFrom(newBids, newOffers);
    bids.replace(newBids);
    offers.replace(newOffers);
    tell(offer, timeNs);
  }

  /**
   * Takes a snapshot that was asked for by itself. That need not be in step with the subscription,
   * so it replaces only what the refreshes cannot have given. Returns false if it contradicts them
   * and does not show why.
   */
  boolean onAnswer(Entries newBids, Entries newOffers, long timeNs) {
    if (mayBeEmptied && newBids.size() + newOffers.size() == 0) {
      replace(newBids, newOffers, timeNs);
      return true;
    }
    habits.quotesOutlastTrades |= mayBeEmptied;
    long offer = offers.bestPrice();
    boolean contradicts = bids.isContradictedBy(newBids) || offers.isContradictedBy(newOffers);
    boolean addsUp = learnFrom(newBids, newOffers);
    if (addsUp) {
      bids.mend(newBids);
      offers.mend(newOffers);
    }
    tell(offer, timeNs);
    return addsUp || !contradicts;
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
    if (replacedSilently || (unclear && ++unclearAnswers >= MOST_UNCLEAR_ANSWERS)) {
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

  /** With no snapshot, a venue is taken to send what was asked for, unless it has sent more. */
  void decideWithoutSnapshot() {
    if (habits.fullBooks) {
      bids.keepAllStanding();
      offers.keepAllStanding();
    }
    habits.keepsToTheTop |= hasMoreThanTheTop();
    decide(habits.showsDepth);
  }

  private void decide(boolean entriesAddUp) {
    bids.decide(entriesAddUp);
    offers.decide(entriesAddUp);
  }

  /** If the bid has reached the former offer, that goes first, so that no crossed book shows. */
  private void tell(long formerOffer, long timeNs) {
    if (formerOffer > 0 && bids.bestPrice() >= formerOffer) {
      offers.tell(timeNs, false);
    }
    bids.tell(timeNs, false);
    offers.tell(timeNs, false);
  }
}
