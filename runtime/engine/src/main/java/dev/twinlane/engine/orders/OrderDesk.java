package dev.twinlane.engine.orders;

import dev.twinlane.api.Denial;
import dev.twinlane.api.Receipt;
import dev.twinlane.api.Side;
import dev.twinlane.engine.Ledger;
import dev.twinlane.engine.ReplicaFields;
import dev.twinlane.engine.Rule;
import dev.twinlane.engine.Runner;
import dev.twinlane.engine.orders.OrderTicket.Leg;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.ManualEntry;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;

/**
 * Turns a strategy's requests into intents, or denies them. It writes in the event's transaction.
 */
public final class OrderDesk implements Receipt {
  /** An event's budget of writes allows for a few hundred requests. Each further one adds this. */
  private static final int WRITES_OF_A_REQUEST = 48;

  private final Runner runner;
  private final Ledger ledger;
  final RiskLimits risk;
  private final OrderTicket ticket;
  private final HedgeCheck hedgeCheck;
  private final long maxAgeNs;
  private final OpenOrders.Row target;
  private final OpenOrders.Row manualTarget;
  private final Order intent = new Order();
  private Denial denial = Denial.NONE;
  private long orderId;

  public OrderDesk(Runner runner, Ledger ledger, Deployment deployment) {
    this.runner = runner;
    this.ledger = ledger;
    this.risk = new RiskLimits(deployment, ledger, runner);
    this.hedgeCheck = ledger.hedgeCheck;
    this.ticket = new OrderTicket(this, ledger);
    this.maxAgeNs = deployment.limits().maxAgeNs();
    this.target = ledger.orders.view();
    this.manualTarget = ledger.manual.orders.view();
  }

  public OrderTicket ticket() {
    return ticket;
  }

  /** Voids the ticket. It is outside the replica's memory, so it must not outlive its event. */
  public void discardTicket() {
    ticket.discard();
  }

  /** Saves all the ticket's legs as intents, or denies them all. */
  Receipt send() {
    ticket.requireSendable();
    if (ticket.legCount == 0) {
      ticket.discard();
      return answer(Denial.QUANTITY, 0);
    }
    long firstId = nextId();
    Denial verdict = risk.conclude(checkLegs(), ticket.legCount);
    if (verdict == Denial.NONE) {
      ledger.groups().makeRoom(ticket.legCount);
      ledger.shareCheck.onSaved();
      for (int i = 0; i < ticket.legCount; i++) {
        saveLeg(i, firstId);
      }
    }
    ticket.discard();
    return answer(verdict, firstId);
  }

  private Denial checkLegs() {
    Denial verdict =
        either(
            roomInEvent(Order.Kind.NEW, ticket.legCount),
            risk.roomForOrders(ticket.legCount, ticket.mustSend));
    for (int i = 0; i < ticket.legCount; i++) {
      Leg leg = ticket.legs.get(i);
      boolean market = ticket.atMarket && i == 0;
      verdict =
          either(
              verdict,
              risk.terms(
                  leg.symbol,
                  leg.side,
                  leg.quantity,
                  leg.price,
                  market,
                  ticket.auction == Order.Auction.OPEN,
                  leg.alongside));
      verdict =
          either(
              verdict,
              ticket.mustSend
                  ? asHedge(i)
                  : risk.reduction(leg.symbol, leg.side, leg.quantity + leg.alongside));
    }
    if (verdict == Denial.NONE && ledger.shares.isLimited()) {
      ledger.shareCheck.begin();
      for (int i = 0; i < ticket.legCount; i++) {
        Leg leg = ticket.legs.get(i);
        verdict =
            either(
                verdict,
                ledger.shareCheck.leg(
                    leg.symbol, leg.side, leg.quantity, leg.alongside, leg.against));
      }
      verdict = byShareOfValue(verdict);
    }
    return verdict;
  }

  private void saveLeg(int i, long firstId) {
    Leg leg = ticket.legs.get(i);
    describe(Order.Kind.NEW, firstId + i, leg.symbol, leg.side);
    intent.linked = i > 0;
    intent.fillOrKill = ticket.fillOrKill;
    intent.shortSale = leg.shortSale;
    intent.immediate =
        ticket.immediate || (ticket.atMarket && i == 0 && ticket.auction == Order.Auction.NONE);
    intent.postOnly = ticket.postOnly;
    intent.auction = ticket.auction;
    intent.profile = ticket.profile;
    intent.selfTradeGroup = ledger.shares.selfTradeGroup();
    intent.tag = ledger.fields.follows(Rule.TAGS_SENT) ? ticket.tag : 0;
    save(leg.quantity, leg.price, ticket.mustSend);
    boolean marked = ticket.mustSend && ledger.fields.follows(Rule.ONLY_HEDGES_PASS);
    ledger.orders.add(intent, leg.symbol, ticket.tag, runner.timeNs(), marked);
    if (ticket.legCount > 1) {
      ledger.groups().addLeg(intent, firstId, leg.symbol, runner.timeNs());
    } else {
      ledger.groups().addSingle(intent, leg.symbol, ticket.hedgedId);
    }
  }

  /** Checks a leg of a must-send order against reduce-only. */
  private Denial asHedge(int index) {
    if (!ledger.restraints.isReduceOnly() || !ledger.fields.follows(Rule.ONLY_HEDGES_PASS)) {
      return Denial.NONE;
    }
    Leg leg = ticket.legs.get(index);
    double worth = 0;
    for (int i = 0; i < index; i++) {
      Leg earlier = ticket.legs.get(i);
      worth +=
          earlier.side == leg.side
              ? hedgeCheck.worth(earlier.symbol, earlier.quantity, earlier.price)
              : 0;
    }
    long firstRestrainedId = ledger.fields.get(ReplicaFields.Field.REDUCE_ONLY);
    boolean passes =
        (ticket.legCount == 1
                && leg.quantity
                    <= ledger.groupTable.lack(
                        ticket.hedgedId, firstRestrainedId, leg.symbol, leg.side, ledger.positions))
            || (hedgeCheck.passes(
                    leg.symbol, leg.side, leg.quantity, leg.price, leg.alongside, worth)
                && (index < ticket.legCount - 1
                    || hedgeCheck.fitsAllowance(ticket.legs, ticket.legCount)));
    return passes ? Denial.NONE : Denial.REDUCE_ONLY;
  }

  /** Saves an operator's order, if the limits allow it. A price of 0 stands for the market's. */
  Denial sendByHand(
      int symbol,
      Side side,
      long quantity,
      long price,
      boolean atOnce,
      boolean shortSale,
      int profile) {
    Denial verdict =
        either(
            risk.roomForManualOrder(),
            risk.terms(symbol, side, quantity, price, price == 0, false, 0));
    verdict = either(either(verdict, risk.reduction(symbol, side, quantity)), roomForIds(1));
    if (verdict == Denial.NONE && ledger.shares.isLimited()) {
      ledger.shareCheck.begin();
      verdict = byShareOfValue(ledger.shareCheck.leg(symbol, side, quantity, 0, 0));
    }
    if (verdict == Denial.NONE) {
      risk.spendOnManualOrder();
      ledger.shareCheck.onSaved();
      describe(Order.Kind.NEW, nextId(), symbol, side);
      intent.immediate = atOnce || price == 0;
      intent.shortSale = shortSale;
      intent.profile = profile;
      intent.selfTradeGroup = ledger.shares.selfTradeGroup();
      intent.failedChanges = (int) ledger.fields.get(ReplicaFields.Field.FAILED_CHANGES);
      save(quantity, price, Order.Cause.MANUAL, ManualEntry.MAX_AGE_NS);
      ledger.manual.orders.add(intent, symbol, 0, runner.timeNs(), false);
    }
    return verdict;
  }

  public Receipt cancel(long rootId) {
    Denial verdict = aim(Order.Kind.CANCEL, rootId);
    if (verdict == Denial.NONE) {
      saveCancel(target, runner.cursor().cause);
    }
    return answer(verdict, rootId);
  }

  Denial cancelByHand(long rootId) {
    return cancelAny(rootId, Order.Cause.MANUAL);
  }

  private Denial cancelAny(long rootId, Order.Cause cause) {
    int own = ledger.orders.find(rootId);
    int manual = ledger.manual.orders.find(rootId);
    if (own < 0 && manual < 0) {
      return Denial.UNKNOWN_ORDER;
    }
    OpenOrders.Row order = own >= 0 ? target.at(own) : manualTarget.at(manual);
    Denial verdict = roomToAmend(Order.Kind.CANCEL, order);
    if (verdict == Denial.NONE) {
      saveCancel(order, cause);
    }
    return verdict;
  }

  private void saveCancel(OpenOrders.Row order, Order.Cause cause) {
    describe(Order.Kind.CANCEL, order.orderId(), order.symbol(), order.side());
    save(order.leavesQuantity(), order.storedPrice(), cause, Order.NEVER_EXPIRES);
    order.countPending(Order.Kind.CANCEL, 1);
  }

  /** Saves a cancel for an order that the books lack, if the outbox has room. */
  public void cancelUnbooked(Order resting, int symbol) {
    if (risk.roomForAmendment(Order.Kind.CANCEL) == Denial.NONE) {
      describe(Order.Kind.CANCEL, resting.rootId, symbol, resting.side);
      save(resting.quantity, resting.price, true);
    }
  }

  public Receipt replace(long rootId, long quantity, long limit) {
    Denial verdict = aim(Order.Kind.REPLACE, rootId);
    long price =
        verdict == Denial.NONE ? ledger.subscription.values.stored(target.symbol(), limit) : 0;
    if (verdict == Denial.NONE) {
      verdict =
          risk.terms(target.symbol(), target.side(), quantity, price, false, target.isForOpen(), 0);
      verdict = either(verdict, risk.reduction(target.symbol(), target.side(), quantity));
    }
    if (verdict == Denial.NONE && ledger.shares.isLimited()) {
      ledger.shareCheck.begin();
      verdict =
          byShareOfValue(ledger.shareCheck.leg(target.symbol(), target.side(), quantity, 0, 0));
    }
    // Replacing an order that has just ended, or is being cancelled, is a normal race and no
    // breach.
    if (verdict != Denial.UNKNOWN_ORDER && verdict != Denial.ALREADY_CANCELLING) {
      verdict = risk.conclude(verdict, 1);
    }
    if (verdict == Denial.NONE) {
      describe(Order.Kind.REPLACE, rootId, target.symbol(), target.side());
      save(quantity, price, false);
      target.countPending(Order.Kind.REPLACE, 1);
      ledger.shareCheck.onSaved();
      // The old quantity can nearly all fill before the new one takes its place.
      ledger.positions.addWorking(target.symbol(), target.side(), quantity);
    }
    return answer(verdict, rootId);
  }

  /** Returns whether the order rate allows so many requests now, or as many as it ever does. */
  public boolean hasRateFor(int count) {
    return risk.hasRateFor(count);
  }

  @Override
  public Denial denial() {
    return denial;
  }

  @Override
  public long orderId() {
    return orderId;
  }

  /** Ends the check against the groups' limits, of a request whose legs got {@code verdict}. */
  private Denial byShareOfValue(Denial verdict) {
    Denial whole =
        verdict == Denial.NONE ? ledger.shareCheck.value(runner.knownMarketNs()) : verdict;
    ledger.usageReporter.onVerdict(whole == Denial.NONE);
    if (ledger.usageReporter.urges(runner.timeNs())) {
      runner.announceCondition();
    }
    return whole;
  }

  /** Points {@link #target} at an order, if it can be amended now. */
  private Denial aim(Order.Kind kind, long rootId) {
    int row = ledger.orders.find(rootId);
    if (row < 0) {
      return Denial.UNKNOWN_ORDER;
    }
    return roomToAmend(kind, target.at(row));
  }

  private Denial roomToAmend(Order.Kind kind, OpenOrders.Row order) {
    return order.isCancelling()
        ? Denial.ALREADY_CANCELLING
        : either(roomInEvent(kind, 1), risk.roomForAmendment(kind));
  }

  private void describe(Order.Kind kind, long rootId, int symbol, Side side) {
    intent.id = nextId();
    intent.rootId = rootId;
    intent.kind = kind;
    intent.symbol = ledger.subscription.symbolId(symbol);
    intent.side = side;
    intent.linked = false;
    intent.immediate = false;
    intent.fillOrKill = false;
    intent.shortSale = false;
    intent.postOnly = false;
    intent.auction = Order.Auction.NONE;
    intent.profile = 0;
    intent.selfTradeGroup = 0;
    intent.tag = 0;
    intent.failedChanges =
        kind == Order.Kind.CANCEL ? (int) ledger.fields.get(ReplicaFields.Field.FAILED_CHANGES) : 0;
  }

  private void save(long quantity, long price, boolean neverExpires) {
    save(quantity, price, runner.cursor().cause, neverExpires ? Order.NEVER_EXPIRES : maxAgeNs);
  }

  private void save(long quantity, long price, Order.Cause cause, long ageNs) {
    intent.quantity = quantity;
    intent.price = price;
    intent.cause = cause;
    intent.causeTimeNs = runner.cursor().causeTimeNs;
    if (ageNs == Order.NEVER_EXPIRES && ledger.fields.follows(Rule.LASTING_INTENTS_ARE_TODAYS)) {
      // The time of its cause tells its day, and a feed may report a trade from before the open.
      intent.causeTimeNs =
          Math.max(intent.causeTimeNs, ledger.fields.get(ReplicaFields.Field.OPENED_NS));
    }
    intent.maxAgeNs = ageNs;
    if (OrderIds.ordinal(intent.id) >= OrderIds.FORMER_ORDINALS) {
      ledger.excuseWrites(WRITES_OF_A_REQUEST);
    }
    ledger.intents.add(intent);
    runner.countIntent();
  }

  /** Ordinals run on through all the callbacks that one entry causes. */
  private long nextId() {
    long afterLast = ledger.fields.get(ReplicaFields.Field.LAST_SAVED_ID) + 1;
    return Math.max(afterLast, ledger.fields.firstIdAt(runner.cursor().position));
  }

  private Denial roomInEvent(Order.Kind kind, int count) {
    Denial bar = ledger.restraints.bar();
    if (bar == Denial.STARTING || (bar != Denial.NONE && kind != Order.Kind.CANCEL)) {
      return bar;
    }
    return roomForIds(count);
  }

  private Denial roomForIds(int count) {
    boolean fits = OrderIds.position(nextId() + count - 1) == runner.cursor().position;
    return fits ? Denial.NONE : Denial.EVENT_FULL;
  }

  private Receipt answer(Denial verdict, long id) {
    denial = verdict;
    orderId = verdict == Denial.NONE ? id : 0;
    return this;
  }

  private static Denial either(Denial first, Denial second) {
    return first == Denial.NONE ? second : first;
  }

  /** Returns whether a cancel was denied for a reason that the next would meet too. */
  private static boolean lacksRoom(Denial verdict) {
    return verdict != Denial.NONE && verdict != Denial.ALREADY_CANCELLING;
  }

  /**
   * Cancels the strategy's orders with IDs below {@code id}, and the manual orders that are due to
   * be cancelled, as far as the outbox has room. Returns whether any of them is still open.
   */
  public boolean cancelBelow(long id) {
    OpenOrders orders = ledger.orders;
    boolean any = orders.size() > 0 && target.at(0).orderId() < id;
    int row = orders.firstUncancelled();
    for (; row < orders.size() && target.at(row).orderId() < id; row++) {
      long orderId = target.orderId();
      if (lacksRoom(
          orderId < ledger.manual.flatten.id()
              ? cancelByHand(orderId)
              : cancel(orderId).denial())) {
        break;
      }
      orders.noteCancellingUpTo(orderId);
    }
    for (row = 0; row < ledger.manual.orders.size(); row++) {
      long manualId = manualTarget.at(row).orderId();
      if (manualId < ledger.manual.cancelledBelowId()
          || manualId < ledger.shares.restrictedFromId(manualTarget.symbol())) {
        boolean chore =
            manualId > ledger.manual.flatten.id() && ledger.manual.wasAskedFor(manualId);
        cancelAny(manualId, chore ? Order.Cause.COMMAND : Order.Cause.MANUAL);
        any = true;
      }
    }
    return any;
  }

  /**
   * Cancels the orders that are older than a restriction or a split of their symbol. Returns
   * whether any is open, but for those that {@link #cancelBelow} has reached.
   */
  public boolean cancelBySymbol() {
    OpenOrders orders = ledger.orders;
    boolean limited = ledger.shares.isLimited();
    boolean any = false;
    for (int row = orders.firstUncancelled();
        (limited || orders.mayHaveOutdated) && row < orders.size();
        row++) {
      if (target.at(row).isOutdated()
          || (limited && target.orderId() < ledger.shares.restrictedFromId(target.symbol()))) {
        any = true;
        if (lacksRoom(cancel(target.orderId()).denial())) {
          break;
        }
      }
    }
    orders.mayHaveOutdated = any;
    return any;
  }
}
