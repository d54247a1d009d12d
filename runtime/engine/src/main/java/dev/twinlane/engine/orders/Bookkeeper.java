package dev.twinlane.engine.orders;

import dev.twinlane.api.OrderEvent;
import dev.twinlane.api.Reason;
import dev.twinlane.api.Side;
import dev.twinlane.engine.Callback;
import dev.twinlane.engine.Ledger;
import dev.twinlane.engine.Replayer;
import dev.twinlane.engine.Replica;
import dev.twinlane.engine.ReplicaFields;
import dev.twinlane.engine.Rule;
import dev.twinlane.engine.Runner;
import dev.twinlane.wire.AccountCode;
import dev.twinlane.wire.AuditEntry;
import dev.twinlane.wire.LaneChange;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Applies grants and reports to one replica. It books a report in full before the strategy hears of
 * it, and outside the strategy's transaction, so a bug in the strategy cannot lose a fill.
 */
public final class Bookkeeper {
  /** Stands for an ID of another lane, which could name a different order in this one. */
  static final long ORDER_OF_ANOTHER_LANE = 0;

  private final Replica replica;
  private final Runner runner;
  private final Ledger ledger;
  private final ReplicaFields fields;
  private final OpenOrders.Row ownRoot;
  private final OpenOrders.Row manualRoot;
  private OpenOrders.Row root;

  /** One for each intent that the report settles. */
  private final List<OrderUpdate> updates = new ArrayList<>();

  /** From a correction's bust until its fill, the holding as it was. No decision reads it. */
  private @Nullable Holding uncorrected;

  public Bookkeeper(Replica replica, Runner runner, Ledger ledger) {
    this.replica = replica;
    this.runner = runner;
    this.ledger = ledger;
    updates.add(newUpdate());
    this.fields = ledger.fields;
    ownRoot = ledger.orders.view();
    manualRoot = ledger.manual.orders.view();
    root = ownRoot;
  }

  /** Returns the holdings to show. The venue makes a correction in one step, and the log in two. */
  public List<Holding> listedHoldings() {
    Holding whole = uncorrected;
    return replica.holdings().stream()
        .map(held -> whole != null && whole.symbolId() == held.symbolId() ? whole : held)
        .toList();
  }

  public void grant() {
    fields.set(ReplicaFields.Field.EPOCH, runner.cursor().position);
    listener().onCondition(replica);
  }

  public void report(Report report) {
    ledger.shareCheck.onReport(report);
    long epoch = fields.get(ReplicaFields.Field.EPOCH);
    if (report.type == Report.Type.CANCELLED_UNSENT) {
      if (report.epoch == epoch) {
        cancelledUnsent(report);
      }
      return;
    }
    uncorrected = null;
    runner.cursor().causedBy(Order.Cause.REPORT, withinToday(report.timeNs));
    runner.advanceToReport(report.timeNs);
    if (report.epoch > epoch) {
      contradict(report, "names epoch " + report.epoch + ", but the last grant is " + epoch);
    }
    switch (report.type) {
      case FENCED -> fenced(report.epoch);
      case FILL, BUSTED, CANCELLED, RESTATED -> unasked(report);
      case ACCEPTED, REJECTED -> taken(report);
      default -> throw new UnsupportedOperationException("nothing books a report " + report.type);
    }
  }

  /** Books a trade of an order from before the strategy changed lanes. The log may repeat it. */
  public void report(LaneChange.LateReport late) {
    if (late.number() == fields.get(ReplicaFields.Field.LATE_REPORTS) + 1) {
      fields.set(ReplicaFields.Field.LATE_REPORTS, late.number());
      Report report = Report.fromBytes(late.report());
      report.order.id = ORDER_OF_ANOTHER_LANE;
      report.order.rootId = ORDER_OF_ANOTHER_LANE;
      report.epoch = 0;
      report(report);
    }
  }

  /** Cancels all that is left in the outbox, since the emitter of that epoch never had it. */
  public void windUp(long epoch) {
    if (epoch == fields.get(ReplicaFields.Field.EPOCH)) {
      fields.set(ReplicaFields.Field.WOUND_UP, 1);
      while (ledger.intents.size() > 0) {
        settle(0, false, 0, updates.get(0));
        ledger.dropped.add(AuditEntry.Dropped.of(updates.get(0).order));
        listener().onOutcome(replica, updates.get(0).order, Report.Type.CANCELLED_UNSENT);
      }
    }
  }

  /** The time of its cause tells a decision's day, which is the day that its strategy is in. */
  private long withinToday(long reportNs) {
    return fields.follows(Rule.LATE_REPORTS_CAUSE_TODAY)
        ? Math.max(reportNs, fields.get(ReplicaFields.Field.OPENED_NS))
        : reportNs;
  }

  private void fenced(long epoch) {
    if (fields.raise(ReplicaFields.Field.FENCED_EPOCH, epoch)) {
      listener().onCondition(replica);
    }
  }

  private void taken(Report report) {
    fields.raise(ReplicaFields.Field.LAST_TAKEN_ID, report.order.id);
    int row = ledger.intents.find(report.order.id);
    if (row < 0) {
      contradict(report, "names intent " + report.order.id + ", which is not in the outbox");
      if (report.type == Report.Type.ACCEPTED && fields.follows(Rule.STRAY_ORDERS_BOOKED)) {
        bookAsReported(report, updates.get(0), 0);
      }
      return;
    }
    OrderUpdate update = updates.get(0);
    boolean accepted = report.type == Report.Type.ACCEPTED;
    ledger.intents.read(row, update.order);
    boolean strays =
        accepted
            && fields.follows(Rule.STRAY_ORDERS_BOOKED)
            && !update.order.sameTerms(report.order);
    boolean replaced = strays && !isSameRequest(update.order, report.order);
    settle(row, accepted && !replaced, restsAfter(report, update.order), update);
    if (!update.order.linked) {
      ledger.intents.unlinkFrom(row);
    }
    compareTerms(report, update.order);
    listener().onOutcome(replica, update.order, report.type);
    if (strays) {
      bookAsReported(report, replaced ? newUpdate() : update, update.tag);
    }
    if (accepted && report.order.kind == Order.Kind.NEW && pointsAt(report.order)) {
      noteAccount(report);
    }
    update.reason = report.reason;
    if (!accepted || replaced) {
      tell(Callback.REJECTED, update);
    } else if (update.order.kind == Order.Kind.CANCEL) {
      tell(Callback.CANCELLED, update);
    } else {
      tell(Callback.ACCEPTED, update);
    }
  }

  /** Points {@link #root} at an order, if that is open. */
  private boolean pointsAt(Order order) {
    int own = ledger.orders.find(order.rootId);
    int row = own >= 0 ? own : ledger.manual.orders.find(order.rootId);
    root = own >= 0 ? ownRoot : manualRoot;
    if (row >= 0) {
      root.at(row);
    }
    return row >= 0;
  }

  /** Gives {@link #root} its account, at the first answer that shows it. */
  private void noteAccount(Report report) {
    if (fields.follows(Rule.FILLS_KEEP_THEIR_ACCOUNT) && root.account() == AccountCode.UNKNOWN) {
      int code =
          ledger.manual.flatten.hasSent(report.order)
              ? ledger.accounts.ofClosing(root.symbol(), report.order.profile, report.sentAccount)
              : report.sentAccount;
      if (code != AccountCode.UNKNOWN) {
        root.setAccount(code);
      }
    }
  }

  /** Returns the {@link AccountKey} of a trade. */
  private int accountOf(Report trade, int symbol, boolean open) {
    int profile = trade.order.profile;
    if (!fields.follows(Rule.FILLS_KEEP_THEIR_ACCOUNT)) {
      return profile;
    } else if (open) {
      noteAccount(trade);
    }
    int code = open ? root.account() : trade.sentAccount;
    return ledger.accounts.keyOf(symbol, profile, code, trade.echoedAccount);
  }

  private static boolean isSameRequest(Order held, Order sent) {
    return held.kind == sent.kind
        && held.rootId == sent.rootId
        && held.symbol == sent.symbol
        && held.side == sent.side;
  }

  /**
   * Books an order on the terms in the venue's report, when a faulty emitter sent something other
   * than the outbox holds.
   */
  private void bookAsReported(Report report, OrderUpdate update, long tag) {
    Order sent = update.order;
    sent.copyFrom(report.order);
    if (!findRoot(update) && sent.kind == Order.Kind.NEW && update.symbol >= 0) {
      ledger.orders.adopt(sent, update.symbol, tag, runner.timeNs());
    }
    if (findRoot(update)) {
      boolean cancel = sent.kind == Order.Kind.CANCEL;
      root.setPrice(cancel ? root.storedPrice() : sent.price);
      setLeaves(update, cancel ? 0 : restsAfter(report, sent));
    } else if (sent.kind == Order.Kind.NEW
        && update.symbol >= 0
        && fields.follows(Rule.ONE_SIDED_INTENTS_END)) {
      runner.cancelUnbooked(sent, update.symbol);
    }
  }

  /**
   * Returns what rests after an accepted request. If a fill crossed a replace, a venue that counts
   * total quantities leaves less than was asked for.
   */
  private long restsAfter(Report accepted, Order request) {
    return request.kind == Order.Kind.REPLACE && fields.follows(Rule.REPLACE_LEAVES_AS_REPORTED)
        ? accepted.leavesQuantity
        : request.quantity;
  }

  /**
   * Removes a whole linked group from the outbox before it tells anyone, so that neither the
   * emitter nor the strategy sees half a group.
   */
  private void cancelledUnsent(Report report) {
    int row = ledger.intents.find(report.order.id);
    if (row < 0) {
      return;
    }
    int count = 0;
    do {
      if (count == updates.size()) {
        updates.add(newUpdate());
      }
      settle(row, false, 0, updates.get(count++));
    } while (ledger.intents.isLinked(row));
    compareTerms(report, updates.get(0).order);
    for (int i = 0; i < count; i++) {
      listener().onOutcome(replica, updates.get(i).order, report.type);
    }
    // A cancellation says nothing about the market, so an order that it causes counts as being as
    // old as the strategy's prices.
    long causeNs =
        fields.follows(Rule.FEED_TIME)
            ? runner.knownMarketNs()
            : Math.max(report.timeNs, runner.timeNs());
    runner.cursor().causedBy(Order.Cause.REPORT, causeNs);
    for (int i = 0; i < count; i++) {
      tell(Callback.CANCELLED_UNSENT, updates.get(i));
    }
  }

  /**
   * Moves an intent from the outbox into {@code update}, and applies its outcome to its order.
   *
   * @param rests what an accepted replace leaves open
   */
  private void settle(int row, boolean accepted, long rests, OrderUpdate update) {
    Order intent = update.order;
    ledger.intents.read(row, intent);
    ledger.intents.remove(row);
    update.reason = Reason.NONE;
    boolean open = findRoot(update);
    if (intent.kind == Order.Kind.REPLACE) {
      ledger.positions.addWorking(update.symbol, intent.side, -intent.quantity);
    }
    if (!open) {
      return;
    }
    root.countPending(intent.kind, -1);
    if (accepted && intent.kind == Order.Kind.REPLACE) {
      root.setPrice(intent.price);
      setLeaves(update, rests);
    } else if (intent.kind == (accepted ? Order.Kind.CANCEL : Order.Kind.NEW)) {
      setLeaves(update, 0);
    } else if (intent.kind == Order.Kind.CANCEL) {
      ledger.orders.noteNotCancelling(intent.rootId);
    }
  }

  /**
   * Books a report that answers no intent: a fill, a bust, a restatement or the venue's own cancel.
   */
  private void unasked(Report report) {
    if (report.type.isTrade()
        && replica.successor() != 0
        && fields.follows(Rule.REPORTS_FOLLOW_A_MOVE)) {
      return;
    }
    OrderUpdate update = updates.get(0);
    update.order.copyFrom(report.order);
    update.reason = report.reason;
    boolean open = findRoot(update);
    if (report.type.isTrade() && update.symbol >= 0) {
      ledger.enterDayOf(report.order, update.symbol);
      Report booked = ledger.splits.inTodaysShares(report, update.symbol);
      if (booked.fillQuantity == 0 && report.fillQuantity != 0) {
        noteConversion(report, booked, update.symbol);
        if (open) {
          endWithoutShares(update, report.leavesQuantity);
        }
        return;
      }
      trade(booked, update.symbol, open);
      noteConversion(report, booked, update.symbol);
      update.order.quantity = booked.fillQuantity;
      update.order.price = booked.fillPrice;
    }
    if (!open && mayFollowTheEnd(report) && update.symbol >= 0) {
      update.tag = report.order.tag;
    } else if (!open) {
      contradict(report, "names order " + report.order.rootId + ", which is not open");
      return;
    } else if (root.symbol() != update.symbol || root.side() != report.order.side) {
      contradict(report, "gives order " + report.order.rootId + " another symbol or side");
      return;
    } else {
      if (report.type == Report.Type.RESTATED) {
        update.order.price = report.fillPrice == 0 ? root.storedPrice() : report.fillPrice;
        root.setPrice(update.order.price);
      }
      setLeaves(update, report.type == Report.Type.CANCELLED ? 0 : report.leavesQuantity);
    }
    tell(
        switch (report.type) {
          case FILL -> Callback.FILL;
          case BUSTED -> Callback.BUST;
          case RESTATED -> Callback.RESTATED;
          default -> Callback.CANCELLED;
        },
        update);
  }

  private void noteConversion(Report reported, Report booked, int symbol) {
    long more = booked.bought() - reported.bought();
    ledger.rebookings.note(runner, AuditEntry.Rebooked.Kind.CONVERSION, symbol, more, 0);
  }

  /** If a fill of no whole share ends an order, the strategy hears that as a cancellation. */
  private void endWithoutShares(OrderUpdate update, long leaves) {
    setLeaves(update, leaves);
    if (leaves == 0) {
      tell(Callback.CANCELLED, update);
    }
  }

  private static boolean mayFollowTheEnd(Report report) {
    return report.type == Report.Type.BUSTED
        || report.reason == Reason.AFTER_END
        || report.reason == Reason.CORRECTION;
  }

  /**
   * A bust is booked as the opposite trade, which makes the position and the whole profit right.
   */
  private void trade(Report report, int symbol, boolean open) {
    Positions positions = ledger.positions;
    long orderId = report.order.rootId;
    Side side = report.order.side;
    long shares = report.bought();
    OptionalLong trueCost = OptionalLong.empty();
    if (report.type == Report.Type.BUSTED) {
      uncorrected = report.reason == Reason.CORRECTION ? replica.holding(symbol) : null;
      trueCost = ledger.recentFills.remove(orderId, symbol, -shares, report.fillPrice, positions);
      if (open && fields.follows(Rule.CROSSED_BUSTS_STAY_WORKING)) {
        root.onBust(report.fillQuantity);
      }
    } else {
      if (fields.follows(Rule.FILLS_KEPT)) {
        ledger.recentFills.add(orderId, symbol, shares, report.fillPrice, positions);
      }
      if (open) {
        ledger.prices.onFill(symbol, report.fillPrice);
      }
      if (open && root.isMustSend()) {
        ledger.hedgeCheck.onFill(symbol, side, report.fillQuantity, report.fillPrice);
      }
    }
    if (!positions.fill(symbol, shares, report.fillPrice)) {
      runner.fault("booking a fill", new IllegalStateException("a cost or profit is out of range"));
    }
    // A gateway guesses an order that it has forgotten, and gives it no profile and no age limit.
    if ((open || report.order.maxAgeNs != 0) && fields.follows(Rule.ACCOUNTS_KEPT)) {
      ledger.accounts.onFill(
          symbol,
          accountOf(report, symbol, open),
          shares,
          report.order.cause == Order.Cause.MANUAL);
    }
    if (trueCost.isPresent()) {
      positions.setCost(symbol, trueCost.getAsLong());
    }
    ledger.groups().onFill(orderId, symbol, side, side.sign() * shares);
  }

  /** Gives the strategy an event, or keeps it for when the strategy can hear it. */
  private void tell(Callback<OrderEvent> callback, OrderUpdate update) {
    if (update.manual || update.order.cause == Order.Cause.MANUAL) {
      ledger.manual.onEvent(callback, update);
      if (update.manual) {
        runner.expectNews();
        return;
      }
    }
    boolean called = runner.run(callback, update);
    if ((!called || runner.isFaulted()) && fields.follows(Rule.FAULT_CANCELS_AND_KEEPS_REPORTS)) {
      ledger.missed.add(callback, update, called);
    }
  }

  /** Points {@link #root} at the update's order and fills the update in, if that order is open. */
  private boolean findRoot(OrderUpdate update) {
    boolean open = pointsAt(update.order);
    update.manual =
        open
            ? root.equals(manualRoot)
            : update.order.cause == Order.Cause.MANUAL
                || ledger.manual.wasAskedFor(update.order.rootId);
    update.symbol = ledger.subscription.symbol(update.order.symbol);
    update.tag = open ? root.tag() : 0;
    update.leavesQuantity = open ? root.leavesQuantity() : 0;
    return open;
  }

  private void setLeaves(OrderUpdate update, long leaves) {
    update.leavesQuantity = leaves;
    ledger.groups().onLeaves(root.orderId(), leaves);
    root.setLeaves(leaves);
  }

  private void compareTerms(Report report, Order held) {
    if (!held.sameTerms(report.order)) {
      contradict(report, "gives intent " + held.id + " other terms than the outbox holds");
    }
  }

  /**
   * Keeps the first contradiction, as later ones mostly follow from it. From version 2 of the rules
   * it pauses the strategy, and its orders are cancelled.
   */
  private void contradict(Report report, String how) {
    if (fields.follows(Rule.CONTRADICTION_PAUSES)) {
      runner.cancelOrders();
    }
    if (fields.contradiction().isEmpty()) {
      fields.setContradiction(
          "the " + report.type + " report at position " + runner.cursor().position + " " + how);
      listener().onCondition(replica);
    }
  }

  private Replayer.Listener listener() {
    return runner.cursor().listener;
  }

  private OrderUpdate newUpdate() {
    return new OrderUpdate(ledger.subscription.values);
  }
}
