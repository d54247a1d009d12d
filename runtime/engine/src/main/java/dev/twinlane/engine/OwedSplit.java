package dev.twinlane.engine;

import dev.twinlane.api.Context;
import dev.twinlane.api.Strategy;
import dev.twinlane.wire.Lineage;
import java.util.Optional;

/**
 * What a replica must do to have a symbol's split. It learns of one from a change in that night, or
 * else from the next open.
 *
 * @param symbol its index
 * @param corrected the split of the same night whose place it takes, or none
 */
record OwedSplit(int symbol, long newShares, long oldShares, Lineage.Split corrected) {
  /** Returns nothing once a later day has opened, since that open has brought the split. */
  static Optional<OwedSplit> of(int symbol, Lineage.Split known, Lineage.Split split, long day) {
    if (split.equals(known)
        || split.reach() == Lineage.Reach.NOTHING
        || split.day() < Math.max(day, known.day())) {
      return Optional.empty();
    }
    Lineage.Split undone = known.day() == split.day() ? known : Lineage.Split.NONE;
    return Optional.of(
        new OwedSplit(
            symbol,
            split.newShares() * undone.oldShares(),
            split.oldShares() * undone.newShares(),
            undone));
  }

  void book(Runner runner, Ledger ledger) {
    Runnable split =
        () ->
            ledger.splits.split(
                symbol, newShares, oldShares, corrected, runner.position(), runner.timeNs());
    if (ledger.positions.early.has(symbol)) {
      // The opening auction has traded in the new shares.
      ledger.positions.withoutTodaysFills(symbol, split);
    } else {
      split.run();
    }
  }

  void tell(Strategy code, Context context) {
    code.onSplit(context, symbol, newShares, oldShares);
  }

  /** Books and tells it with no change around it. If either fails, the strategy faults. */
  void catchUp(Runner runner, Ledger ledger) {
    ReplicaFields fields = ledger.fields;
    if (fields.follows(Rule.ONE_START_OF_DAY)) {
      // Orders for today's auction in other symbols stay.
      fields.raise(
          ReplicaFields.Field.CANCEL_BELOW_ID, fields.get(ReplicaFields.Field.CLOSED_BELOW_ID));
      runner.expectNews();
    } else if (fields.follows(Rule.TERMS_ALWAYS_BOOKED)) {
      // What is still open is of the day before, and counts in its shares.
      runner.cancelOrders();
    }
    if (runner.prepareOrFault("the open", (code, context) -> bookOrName(runner, ledger))
        && ledger.fields.get(ReplicaFields.Field.STARTED) != 0) {
      runner.prepareOrFault("onSplit", this::tell);
    }
  }

  private void bookOrName(Runner runner, Ledger ledger) {
    try {
      book(runner, ledger);
    } catch (IllegalStateException | IllegalArgumentException | ArithmeticException refused) {
      throw new IllegalStateException(
          "the split of %s is not booked; give set-positions --split, and then resume"
              .formatted(ledger.subscription.symbolName(symbol)),
          refused);
    }
  }
}
