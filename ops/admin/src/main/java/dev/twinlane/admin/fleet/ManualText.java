package dev.twinlane.admin.fleet;

import dev.twinlane.admin.client.SymbolNames;
import dev.twinlane.api.Denial;
import dev.twinlane.api.Reason;
import dev.twinlane.engine.orders.ManualResult;
import dev.twinlane.engine.orders.Verdict;
import dev.twinlane.engine.orders.Verdict.Fate;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** What became of manual requests, in words. */
final class ManualText {
  private static final Set<Fate> REFUSALS =
      Set.of(
          Fate.DENIED,
          Fate.TOO_LATE,
          Fate.MARKET_CLOSED,
          Fate.NOT_SUBSCRIBED,
          Fate.RETIRED,
          Fate.BEING_FLATTENED);

  private ManualText() {}

  static boolean isRefusal(Verdict verdict) {
    return REFUSALS.contains(verdict.fate());
  }

  /** Returns why a request was refused, if that rests on what the strategy's code has done. */
  static Optional<String> refusalByState(Verdict verdict) {
    return switch (verdict.fate()) {
      case DENIED, NOT_SUBSCRIBED, BEING_FLATTENED -> Optional.of(obstacle(verdict));
      default -> Optional.empty();
    };
  }

  /** Follows the name of an order or a cancel. */
  static String ofIntent(Verdict verdict) {
    return switch (verdict.fate()) {
      case SAVED -> "is saved, but the venue has not answered yet";
      case RESTING -> "rests at the venue";
      case FILLED -> "is filled";
      case REJECTED -> "was rejected by the venue; explain says why";
      case CANCELLED_UNSENT -> "was cancelled unsent; explain says why";
      default ->
          verdict.reason() == Reason.SELF_TRADE
              ? "is cancelled, since it met an order of the firm"
              : "is cancelled";
    };
  }

  static Outcome ofFlatten(String name, ManualResult result, SymbolNames symbols) {
    Fate fate = result.verdict().fate();
    if (result.left().isEmpty()
        && result.openOrders() == 0
        && fate != Fate.TOO_LATE
        && fate != Fate.RESUMED
        && fate != Fate.BOOKS_IN_DOUBT) {
      return Outcome.of(name + " is flat, with no open orders, and stays paused.");
    }
    List<String> lines = new ArrayList<>();
    lines.add(name + " is NOT FLAT: " + obstacle(result.verdict()) + ".");
    if (fate == Fate.RESUMED && result.left().isEmpty() && result.openOrders() == 0) {
      lines.add("  It holds nothing now, but is free to trade.");
    }
    for (ManualResult.Left left : result.left()) {
      // What stood in the way of this flatten says nothing of shares that came later.
      boolean untried =
          left.why().fate() == Fate.CLOSING || fate == Fate.FLAT || fate == Fate.RESUMED;
      lines.add(
          "  It holds "
              + (left.quantity() == 0 && left.why().fate() != Fate.ACCOUNT_UNKNOWN
                  ? "as much long in one account as short in another, of"
                  : left.quantity())
              + " "
              + symbols.name(left.symbolId())
              + (untried ? "" : ": " + obstacle(left.why()))
              + ".");
    }
    if (result.left().stream().anyMatch(left -> left.why().fate() == Fate.ACCOUNT_UNKNOWN)) {
      lines.add(
          "  Look at the broker's statement, and flatten again with --account NAME if one account"
              + " holds all that is left, or with --account SYMBOL=SHARES@NAME for each part."
              + " To close shares in a former account, give that a profile in the settings first.");
    }
    if (result.openOrders() > 0) {
      lines.add("  It has " + result.openOrders() + " open orders, which can still fill.");
    }
    return new Outcome(lines, false);
  }

  static String obstacle(Verdict verdict) {
    return switch (verdict.fate()) {
      case CLOSING -> "its flatten is still under way; status says what is slow";
      case SAVED, RESTING -> "an order is under way";
      case FILLED -> "its limits let it close only so much at a time";
      case CANCELLED ->
          verdict.reason() == Reason.SELF_TRADE
              ? "its orders meet another strategy's; flatten that one too, or pause it with --cancel-orders"
              : "the market did not take it at its price";
      case REJECTED -> "the venue rejects its orders; export orders says why";
      case CANCELLED_UNSENT -> "its orders did not reach the venue";
      case ADJUSTED, FLAT -> "it was, but has traded since";
      case DENIED -> denial(verdict.denial());
      case TOO_LATE -> "the request was held up for too long on its way";
      case MARKET_CLOSED -> "the market is closed";
      case NOT_SUBSCRIBED -> "it does not have that symbol; subscribe it first";
      case RETIRED -> "it is retired";
      case BEING_FLATTENED -> "it is being flattened";
      case BOOKS_IN_DOUBT ->
          "a report has contradicted its books; check them with reconcile, and close by single orders";
      case FORGOTTEN ->
          "this repeats an earlier request, so nothing new was done; the actions and exports say what came of that";
      case TIME_UP -> "the time is up";
      case RESUMED -> "it was resumed meanwhile";
      case SUPERSEDED -> "a later flatten has taken over";
      case ACCOUNT_UNKNOWN ->
          "no fill says in which account some shares lie, among those that it has now";
      case PRICE_OLD -> "its last price is old, and the market did not take it there";
      case PRICE_TOO_FAR -> "the price has moved by more than the slippage allowed";
    };
  }

  private static String denial(Denial denial) {
    return switch (denial) {
      case HALTED -> "it is halted; lift that first, which ends no pause";
      case UNKNOWN_ORDER -> "that order is not open";
      case ALREADY_CANCELLING -> "that order is being cancelled already";
      case NO_MARKET_PRICE -> "it has no price of that symbol (NO_MARKET_PRICE)";
      case GROUP_GROSS, GROUP_NET, GROUP_POSITION ->
          "its share of a group's limit is too small, and grows in a moment if the group has room ("
              + denial
              + ")";
      default -> "its limits deny that (" + denial + ")";
    };
  }
}
