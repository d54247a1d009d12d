package dev.twinlane.gateway.state;

import dev.twinlane.gateway.state.order.Book;
import dev.twinlane.gateway.state.order.LiveOrder;
import dev.twinlane.gateway.state.order.Sweep;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Sequences;

/** Opens and closes the trading days, and ends the orders that may not outlast them. */
public final class Days {
  private final GatewayState state;
  private final Book book;

  private final Effects effects;

  /** Whether orders for the closing auction are yet to be cancelled. */
  private boolean awaitsAuction;

  Days(GatewayState state, Book book, Effects effects, boolean awaitsAuction) {
    this.state = state;
    this.book = book;

    this.effects = effects;
    this.awaitsAuction = awaitsAuction;
  }

  boolean awaitsAuction() {
    return awaitsAuction;
  }

  void onTime() {
    if (awaitsAuction
        && state.timeNs() - state.feed().day(state.feed().today()).closeNs()
            > GatewayState.AUCTION_NS) {
      endAuction();
    }
  }

  void closeVenue(Input.CloseVenue close) {
    state.router().sweep(Sweep.Cause.of(close));
    state.feed().shut(close.venue(), close.shutUntilNs());
    if (close.auctionToo()) {
      state.feed().onSessionOver(close.venue(), close.closedNs());
    }
  }

  /** Returns whether no order may rest any more. */
  public boolean hasEndedTheDay() {
    return !state.feed().isOpen() && !awaitsAuction;
  }

  String openDay(int day) {
    if (day > state.feed().today()) {
      if (day > Math.min(state.feed().today() + 1, Sequences.MAX_DAYS) || state.feed().isOpen()) {
        return "day "
            + day
            + " cannot open after day "
            + state.feed().today()
            + (state.feed().isOpen() ? ", which is open" : "");
      }
      if (awaitsAuction) {
        endAuction();
      }
      book.sweeps.finish(state.router());
      state.feed().open(state.timeNs());
      state.reports().beginDay(day);
      effects.onNote("day " + day + " is open");
    }
    return "";
  }

  String closeDay(Input.CloseDay close) {
    int day = close.day();
    if (day > state.feed().today()) {
      return "day " + day + " has not opened";
    } else if (day == state.feed().today() && state.feed().isOpen()) {
      state.feed().close(state.timeNs(), close.goingOn());
      awaitsAuction = close.byCalendar();
      // An operator's close spares no order for a coming open.
      long closedNs = close.byCalendar() ? state.timeNs() : Long.MAX_VALUE;
      state.router().sweep(Sweep.Cause.of(Sweep.Kind.DAY_CLOSED, closedNs));
      effects.onNote("day " + day + " has closed");
    }
    return "";
  }

  private void endAuction() {
    awaitsAuction = false;
    state.router().sweep(Sweep.Cause.of(Sweep.Kind.AUCTION_OVER, 0));
  }

  public static boolean endsWithItsVenue(LiveOrder order, Input.CloseVenue close) {
    return order.login.venue() == close.venue()
        && order.root.causeTimeNs <= Math.max(close.closedNs(), close.nightUntilNs())
        && (close.auctionToo() || order.root.auction != Order.Auction.CLOSE);
  }

  public boolean endsWithTheDay(LiveOrder order, long closedNs) {
    return !state.feed().outlastsTheDay(order)
        && !state.feed().isForComingOpen(order, closedNs)
        && (!awaitsAuction || order.root.auction != Order.Auction.CLOSE);
  }

  public boolean endsWithTheAuction(LiveOrder order) {
    return order.root.auction == Order.Auction.CLOSE && !state.feed().outlastsTheDay(order);
  }
}
