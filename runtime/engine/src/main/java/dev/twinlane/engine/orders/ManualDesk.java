package dev.twinlane.engine.orders;

import dev.twinlane.api.Denial;
import dev.twinlane.engine.Ledger;
import dev.twinlane.engine.ReplicaFields;
import dev.twinlane.engine.Rule;
import dev.twinlane.engine.Runner;
import dev.twinlane.engine.orders.Verdict.Fate;
import dev.twinlane.wire.AuditEntry.Rebooked;
import dev.twinlane.wire.ManualEntry;
import java.util.Optional;

/**
 * Carries out operators' requests in one replica. It runs none of the strategy's code, so it works
 * while that is paused or faulted.
 */
public final class ManualDesk {
  private final Runner runner;
  private final Ledger ledger;
  private final OrderDesk desk;
  private final ManualBooks books;
  private final Flattener flattener;
  private final boolean retired;

  /** Spares each clock entry a read of the memory. */
  private boolean flattening;

  public ManualDesk(Runner runner, Ledger ledger, OrderDesk desk, boolean retired) {
    this.runner = runner;
    this.ledger = ledger;
    this.desk = desk;
    this.retired = retired;
    books = ledger.manual;
    flattener = new Flattener(runner, ledger, desk);
    flattening = books.flatten.isUnderWay();
  }

  public void apply(ManualEntry entry) {
    review();
    if (books.requests.find(entry.request().key()) == 0) {
      long id = ledger.fields.firstIdAt(runner.cursor().position);
      books.requests.add(id, entry.request().key(), entry.request().digest());
      books.requests.judge(id, carryOut(id, entry));
      goOn();
      runner.announceIntents();
    }
  }

  /** Returns whether {@link #goOn} may have something to do. */
  public boolean isFlattening() {
    return flattening;
  }

  /** Takes a flatten further. */
  public void goOn() {
    review();
    if (flattening) {
      flattener.step();
      runner.announceIntents();
    }
  }

  /** Ends a flatten that something has come to bar, so that it does not wake up later. */
  public void review() {
    if (flattening && books.flatten.isUnderWay()) {
      flattensBar().ifPresent(flattener::end);
    }
    flattening = flattening && books.flatten.isUnderWay();
  }

  private Optional<Verdict> flattensBar() {
    if (books.flatten.untilNs() == 0) {
      return Optional.of(Verdict.of(Fate.RESUMED));
    }
    return ledger.fields.contradiction().isEmpty()
        ? bar()
        : Optional.of(Verdict.of(Fate.BOOKS_IN_DOUBT));
  }

  private Optional<Verdict> bar() {
    if (retired) {
      return Optional.of(Verdict.of(Fate.RETIRED));
    } else if (ledger.restraints.isHalted()) {
      return Optional.of(Verdict.of(Denial.HALTED));
    }
    return Optional.of(Verdict.of(Fate.MARKET_CLOSED))
        .filter(any -> ledger.fields.get(ReplicaFields.Field.MARKET_OPEN) == 0);
  }

  private Verdict carryOut(long id, ManualEntry entry) {
    if (entry instanceof ManualEntry.ManualRepeat) {
      return Verdict.of(Fate.FORGOTTEN);
    } else if (entry instanceof ManualEntry.ManualCancel cancel) {
      return Verdict.of(desk.cancelByHand(cancel.order()));
    } else if (runner.timeNs() - entry.request().timeNs() > entry.lastsNs()) {
      return Verdict.of(Fate.TOO_LATE);
    } else if (entry instanceof ManualEntry.Flatten order) {
      flattener.begin(id, order);

      flattening = true;
      return Verdict.of(Fate.CLOSING);
    } else if (books.flatten.isUnderWay()) {
      return Verdict.of(Fate.BEING_FLATTENED);
    } else if (entry instanceof ManualEntry.ManualOrder order) {
      return bar().orElseGet(() -> send(order));
    }
    return adjust(id, (ManualEntry.Adjust) entry);
  }

  private Verdict send(ManualEntry.ManualOrder order) {
    int symbol = ledger.subscription.symbol(order.symbol());
    return symbol < 0
        ? Verdict.of(Fate.NOT_SUBSCRIBED)
        : Verdict.of(
            desk.sendByHand(
                symbol,
                order.side(),
                order.quantity(),
                order.price(),
                order.immediate(),
                order.shortSale(),
                0));
  }

  private Verdict adjust(long id, ManualEntry.Adjust order) {
    Positions positions = ledger.positions;
    int symbol = ledger.subscription.symbol(order.symbol());
    if (symbol < 0) {
      return Verdict.of(Fate.NOT_SUBSCRIBED);
    }
    long price = order.price() != 0 ? order.price() : ledger.prices.last(symbol);
    if (price == 0) {
      return Verdict.of(Denial.NO_MARKET_PRICE);
    } else if (!positions.adjust(symbol, order.shares(), price)) {
      return Verdict.of(Denial.COST);
    }
    if (order.price() == 0 && ledger.fields.follows(Rule.SETTING_REPLACES_CORRECTIONS)) {
      positions.noteCorrection(symbol, order.shares(), price);
    }
    ledger.shareCheck.forgetSums();
    ledger.hedgeCheck.renewAllowance();
    books.onTrade(symbol, order.shares());
    ledger.rebookings.note(runner, Rebooked.Kind.ADJUST, symbol, order.shares(), price);
    books.requests.addShares(id, positions.held(symbol));
    return Verdict.of(Fate.ADJUSTED);
  }
}
