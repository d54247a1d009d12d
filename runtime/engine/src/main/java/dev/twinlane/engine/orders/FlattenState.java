package dev.twinlane.engine.orders;

import dev.twinlane.api.Reason;
import dev.twinlane.engine.Ledger;
import dev.twinlane.engine.Region;
import dev.twinlane.engine.ReplicaFields.Field;
import dev.twinlane.engine.orders.Verdict.Fate;
import dev.twinlane.wire.Order;
import java.util.List;
import java.util.stream.IntStream;

/** How far a strategy's latest flatten has come, in all and in each symbol. */
final class FlattenState {
  private static final int ID = 0;
  private static final int SLIPPAGE_BPS = 1;
  private static final int NEXT_ROUND_NS = 2;
  private static final int NEXT_SYMBOL = 3;
  private static final int UNDER_WAY = 4;
  private static final int SYMBOLS = 5;

  // A symbol's word holds a verdict, whether its last order was immediate and has got nothing, the
  // rejections in a row, and its price at the start.
  private static final long EMPTY_HANDED = 1L << Verdict.BITS;
  private static final int REJECTIONS_SHIFT = Verdict.BITS + 1;
  private static final int PRICE_SHIFT = REJECTIONS_SHIFT + 4;
  private static final int MOST_REJECTIONS = 10;

  private final Region words;
  private final Ledger ledger;

  FlattenState(Region words, Ledger ledger) {
    this.words = words;
    this.ledger = ledger;
  }

  static long words(int symbols) {
    return SYMBOLS + (long) symbols;
  }

  void begin(long id, int slippageBps, long untilNs) {
    for (long word = 0; word < words.length(); word++) {
      words.update(word, 0);
    }
    words.set(ID, id);
    words.set(UNDER_WAY, 1);
    words.set(SLIPPAGE_BPS, slippageBps);
    ledger.fields.set(Field.FLATTEN_UNTIL_NS, untilNs);
  }

  void end() {
    words.set(UNDER_WAY, 0);
  }

  /** Returns that of its request, below which no order is its own. */
  long id() {
    return words.get(ID);
  }

  long slippageBps() {
    return words.get(SLIPPAGE_BPS);
  }

  long untilNs() {
    return ledger.fields.get(Field.FLATTEN_UNTIL_NS);
  }

  /** While it is under way, no other manual order is taken. */
  boolean hasSent(Order order) {
    return order.cause == Order.Cause.MANUAL && isUnderWay() && order.rootId >= id();
  }

  boolean isUnderWay() {
    return words.get(UNDER_WAY) != 0;
  }

  long nextRoundNs() {
    return words.get(NEXT_ROUND_NS);
  }

  int nextSymbol() {
    return (int) words.get(NEXT_SYMBOL);
  }

  void goOnAt(long timeNs, int symbol) {
    words.update(NEXT_ROUND_NS, timeNs);
    words.update(NEXT_SYMBOL, symbol);
  }

  /** Returns the first price that it was given for a symbol. */
  long startPrice(int symbol, long present) {
    if (word(symbol) >>> PRICE_SHIFT == 0) {
      words.set(words(symbol), word(symbol) | present << PRICE_SHIFT);
    }
    return word(symbol) >>> PRICE_SHIFT;
  }

  boolean hasGivenUp(int symbol) {
    return rejections(symbol) >= MOST_REJECTIONS;
  }

  void setEmptyHanded(int symbol, boolean empty) {
    words.update(words(symbol), (word(symbol) & ~EMPTY_HANDED) | (empty ? EMPTY_HANDED : 0));
  }

  /** Returns whether another order of the firm kept the last one from taking anything. */
  boolean isBlocked(int symbol) {
    return (word(symbol) & EMPTY_HANDED) != 0
        && Verdict.in(word(symbol)).reason() == Reason.SELF_TRADE;
  }

  void note(int symbol, Verdict verdict) {
    write(symbol, verdict, rejections(symbol));
  }

  void onAnswer(int symbol, Verdict verdict) {
    if (Verdict.in(word(symbol)).fate() != Fate.CLOSING) {
      write(
          symbol,
          verdict,
          verdict.fate() == Fate.REJECTED ? Math.min(MOST_REJECTIONS, rejections(symbol) + 1) : 0);
    }
  }

  List<ManualResult.Left> left() {
    return IntStream.range(0, ledger.subscription.symbolCount())
        .filter(
            symbol ->
                ledger.accounts.next(symbol).shares() != 0 || ledger.accounts.isInDoubt(symbol))
        .mapToObj(
            symbol ->
                new ManualResult.Left(
                    ledger.subscription.symbolId(symbol),
                    ledger.positions.held(symbol),
                    why(symbol)))
        .toList();
  }

  private Verdict why(int symbol) {
    if (ledger.accounts.next(symbol).shares() == 0) {
      return Verdict.of(Fate.ACCOUNT_UNKNOWN);
    }
    Verdict last = Verdict.in(word(symbol));
    boolean blind =
        ledger.fields.get(Field.FEED_SILENT) != 0
            || !ledger.subscription.isSubscribed(symbol)
            || ledger.prices.isOld(symbol);
    return blind && last.fate() == Fate.CANCELLED ? Verdict.of(Fate.PRICE_OLD) : last;
  }

  private long rejections(int symbol) {
    return (word(symbol) & ((1L << PRICE_SHIFT) - 1)) >>> REJECTIONS_SHIFT;
  }

  private void write(int symbol, Verdict verdict, long rejections) {
    long price = word(symbol) >>> PRICE_SHIFT;
    words.update(
        words(symbol),
        price << PRICE_SHIFT
            | rejections << REJECTIONS_SHIFT
            | (word(symbol) & EMPTY_HANDED)
            | verdict.word());
  }

  private long word(int symbol) {
    return words.get(words(symbol));
  }
}
