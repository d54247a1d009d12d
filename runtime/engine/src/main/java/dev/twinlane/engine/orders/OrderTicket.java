package dev.twinlane.engine.orders;

import dev.twinlane.api.Receipt;
import dev.twinlane.api.Side;
import dev.twinlane.api.Ticket;
import dev.twinlane.engine.Ledger;
import dev.twinlane.engine.Rule;
import dev.twinlane.wire.Order;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The order that a strategy is filling in. Each replica reuses one, and its desk sends it. */
public final class OrderTicket implements Ticket {
  /** One new order on the ticket. */
  static final class Leg {
    Side side = Side.BUY;
    int symbol;
    long quantity;
    long price;
    boolean shortSale;

    /** How many shares the earlier legs have in this symbol and on this side. */
    long alongside;

    /** The same for the other side. */
    long against;
  }

  private static final int FORMER_MAX_LEGS = 8;

  private final OrderDesk desk;
  private final Ledger ledger;
  final List<Leg> legs = new ArrayList<>();

  /**
   * For each symbol, the index of its latest leg. It is not cleared between tickets, so a reader
   * checks that the leg is on this ticket and has that symbol.
   */
  private final int[] latestLegs;

  private boolean isBasket;
  int legCount;
  boolean mustSend;
  boolean immediate;
  boolean fillOrKill;
  boolean postOnly;
  Order.Auction auction = Order.Auction.NONE;
  int profile;

  /** Whether the first leg is a market order. */
  boolean atMarket;

  long tag;
  long hedgedId;

  OrderTicket(OrderDesk desk, Ledger ledger) {
    this.desk = desk;
    this.ledger = ledger;
    latestLegs = new int[ledger.subscription.symbolCount()];
  }

  public Ticket open(Side side, int symbol, long quantity, long price) {
    clear();
    return addLeg(side, symbol, quantity, price);
  }

  public Ticket openBasket() {
    clear();
    isBasket = true;
    return this;
  }

  private void clear() {
    discard();
    mustSend = false;
    immediate = false;
    fillOrKill = false;
    postOnly = false;
    auction = Order.Auction.NONE;
    profile = 0;
    atMarket = false;
    tag = 0;
    hedgedId = Groups.UNNAMED;
  }

  public Ticket openAtMarket(Side side, int symbol, long quantity) {
    open(side, symbol, quantity, 0);
    atMarket = true;
    legs.get(0).price = 0;
    return this;
  }

  void discard() {
    isBasket = false;
    legCount = 0;
  }

  @Override
  public Ticket mustSend() {
    mustSend = true;
    return this;
  }

  @Override
  public Ticket immediateOrCancel() {
    immediate = true;
    return this;
  }

  @Override
  public Ticket fillOrKill() {
    fillOrKill = true;
    return immediateOrCancel();
  }

  @Override
  public Ticket postOnly() {
    postOnly = true;
    return this;
  }

  @Override
  public Ticket atOpen() {
    auction = Order.Auction.OPEN;
    return this;
  }

  @Override
  public Ticket atClose() {
    auction = Order.Auction.CLOSE;
    return this;
  }

  @Override
  public Ticket profile(int number) {
    if (number < 1 || number > MAX_PROFILE) {
      throw new IllegalArgumentException("a profile is from 1 to " + MAX_PROFILE);
    }
    profile = number;
    return this;
  }

  @Override
  public Ticket shortSale() {
    requireOpen();
    if (legCount == 0 || legs.get(legCount - 1).side != Side.SELL) {
      throw new IllegalArgumentException("only a sale can be short");
    }
    legs.get(legCount - 1).shortSale = true;
    return this;
  }

  @Override
  public Ticket tag(long tag) {
    this.tag = tag;
    return this;
  }

  @Override
  public Ticket hedges(long legId) {
    hedgedId = Math.max(0, legId);
    return this;
  }

  @Override
  public Ticket linkedWith(Side side, int symbol, long quantity, long price) {
    requireOpen();
    if (legCount == MAX_LEGS
        || (legCount == FORMER_MAX_LEGS && !ledger.fields.follows(Rule.WIDE_BASKETS))) {
      throw new IllegalArgumentException("an order can have " + legCount + " legs at most");
    }
    return addLeg(side, symbol, quantity, price);
  }

  @Override
  public Receipt send() {
    return desk.send();
  }

  /** Throws if it was sent already, or if its terms contradict each other. */
  void requireSendable() {
    requireOpen();
    boolean inAuction = auction != Order.Auction.NONE;
    if (postOnly && (immediate || atMarket || inAuction)) {
      throw new IllegalArgumentException("only a limit order for the day can be post-only");
    } else if (immediate && inAuction) {
      throw new IllegalArgumentException("an order for an auction cannot be immediate");
    }
  }

  private Ticket addLeg(Side side, int symbol, long quantity, long price) {
    if (legCount == legs.size()) {
      legs.add(new Leg());
    }
    Leg leg = legs.get(legCount);
    leg.side = Objects.requireNonNull(side);
    leg.symbol = Objects.checkIndex(symbol, ledger.subscription.symbolCount());
    leg.quantity = quantity;
    leg.price = ledger.subscription.values.stored(symbol, price);
    leg.shortSale = false;
    countEarlierShares(leg);
    legCount++;
    return this;
  }

  private void requireOpen() {
    if (legCount == 0 && !isBasket) {
      throw new IllegalStateException("a ticket can be sent once, in the callback that made it");
    }
  }

  /** Adds up what the legs before the newest have in its symbol. */
  private void countEarlierShares(Leg leg) {
    Leg before = legs.get(Math.min(latestLegs[leg.symbol], legCount));
    leg.alongside = 0;
    leg.against = 0;
    if (latestLegs[leg.symbol] < legCount && before.symbol == leg.symbol) {
      long onItsSide = before.alongside + before.quantity;
      leg.alongside = before.side == leg.side ? onItsSide : before.against;
      leg.against = before.side == leg.side ? before.against : onItsSide;
    }
    latestLegs[leg.symbol] = legCount;
  }
}
