package dev.twinlane.engine;

import dev.twinlane.engine.orders.Holding;
import dev.twinlane.engine.orders.Positions;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Pricing;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A command that sets positions, judged against the books as they are before it. */
final class Setting {
  /** A smaller change of the quantity is taken for a correction, whatever its price. */
  private static final double LEAST_SPLIT = 1.09;

  /** How far the cost of a split position may differ, by rounding. */
  private static final double COST_SLACK = 1.01;

  /** How far its value may differ, since the market has moved. */
  private static final double VALUE_SLACK = 1.1;

  private final Replica old;
  private final Entry.Change.Action action;
  private final List<Deployment.Carried> typed;
  private final Map<Integer, Deployment.Carried> byId;
  private final List<Holding> heldBefore;
  private final List<Holding> repeated;
  private Optional<String> unsaidSplit = Optional.empty();

  Setting(Replica old, Entry.Change.Action action, List<Deployment.Carried> typed) {
    this.old = old;
    this.action = action;
    this.typed = typed;
    boolean sets = action.setsPositions();
    heldBefore = sets ? old.holdings() : List.of();
    byId = typed.stream().collect(Collectors.toMap(Deployment.Carried::symbol, held -> held));
    repeated = sets ? findRepeated() : List.of();
  }

  /** Looks at the books on which it is about to act, which have all the splits that are logged. */
  void review(Ledger books) {
    boolean judges = action.setsPositions() && action != Entry.Change.Action.SPLIT_POSITIONS;
    unsaidSplit =
        typed.stream()
            .filter(any -> judges)
            .flatMap(one -> asSplit(one, books).stream())
            .findFirst();
  }

  /**
   * Returns whether it repeats positions of a day that has closed. As those of the next day, they
   * would replace what has filled since.
   */
  boolean isLateRepeat() {
    return !repeated.isEmpty();
  }

  /** Returns why a dry run refuses it. */
  Optional<String> refusal() {
    return repeated.stream()
        .findFirst()
        .map(
            held ->
                "these positions were set already, and fills or a split have since made "
                    + name(held.symbolId())
                    + " "
                    + held.quantity()
                    + ". If you mean them for the next day, use adjust, or give another price")
        .or(() -> unsaidSplit);
  }

  /** Returns the positions, as they were, that it has changed in some books without naming them. */
  List<Holding> erased(Ledger after) {
    return IntStream.range(0, heldBefore.size())
        .filter(symbol -> after.positions.held(symbol) != heldBefore.get(symbol).quantity())
        .mapToObj(heldBefore::get)
        .filter(held -> !byId.containsKey(held.symbolId()))
        .toList();
  }

  /** Returns the positions that it would change by repeating an earlier command. */
  private List<Holding> findRepeated() {
    LastSetting last = old.ledger().lastSetting;
    long nowNs = old.timeNs();
    boolean asAWhole =
        (last.wouldRepeatLate(nowNs) && typed.equals(old.deployment().carried()))
            || (!typed.isEmpty() && typed.stream().allMatch(one -> last.repeatsLate(one, nowNs)));
    // Zeroing the others is a repeat only as part of the same command.
    boolean sameFigures = typed.stream().allMatch(last::repeats);
    return heldBefore.stream()
        .filter(held -> byId.containsKey(held.symbolId()) || !action.setsOnlyNamedPositions())
        .filter(
            held -> {
              int id = held.symbolId();
              Deployment.Carried figures = byId.getOrDefault(id, new Deployment.Carried(id, 0, 0));
              boolean late =
                  (byId.containsKey(id) || sameFigures) && last.repeatsLate(figures, nowNs);
              return (asAWhole || late) && held.quantity() != figures.quantity();
            })
        .toList();
  }

  /**
   * Objects if quantity and price change against each other, so that the cost or the value stays.
   * Only the operator knows whether that is a split, and a wrong guess books a loss.
   */
  private Optional<String> asSplit(Deployment.Carried figures, Ledger books) {
    Positions positions = books.positions;
    int symbol = books.subscription.symbol(figures.symbol());
    Pricing pricing = books.subscription.instrument(symbol).pricing();
    boolean open = books.isInItsDay(symbol);
    double shares = (double) (open ? positions.startShares(symbol) : positions.held(symbol));
    double cost = (double) (open ? positions.startCost(symbol) : positions.cost(symbol));
    double mark = (double) (open ? positions.markAtOpen(symbol) : books.prices.last(symbol));
    double quantity = (double) figures.quantity();
    double price = (double) figures.price();
    if (pricing.signed() || shares * quantity <= 0 || mark == 0) {
      return Optional.empty();
    }
    // A price at the mark, or at the old cost price, is one of the old shares.
    double fromOld = Math.min(apart(price, mark), apart(price, cost / shares));
    if (apart(shares, quantity) >= LEAST_SPLIT
        && fromOld > COST_SLACK
        && (apart(quantity * price, cost) <= COST_SLACK
            || apart(quantity * price, shares * mark) <= Math.min(VALUE_SLACK, fromOld))) {
      return Optional.of(
          ("the figures for %s look like its %d shares after a split, whose change of price would"
                  + " count as profit or loss. If it was split, give --split. If not, set the"
                  + " quantity at the old price of %s first, and then the price")
              .formatted(
                  books.subscription.symbolName(symbol),
                  (long) shares,
                  pricing.decimal(Math.round(cost / shares)).stripTrailingZeros().toPlainString()));
    }
    return Optional.empty();
  }

  /** Returns by what factor two amounts of one sign differ. */
  private static double apart(double one, double other) {
    return Math.max(one / other, other / one);
  }

  private String name(int symbolId) {
    return old.subscription().symbolName(old.subscription().symbol(symbolId));
  }
}
