package dev.twinlane.engine.orders;

import dev.twinlane.api.Side;
import dev.twinlane.api.TickKind;
import dev.twinlane.engine.Region;
import dev.twinlane.engine.ReplicaFields;
import dev.twinlane.engine.Rule;
import dev.twinlane.wire.Ticks;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongToDoubleFunction;

/**
 * The latest prices of a strategy's symbols. They reach its memory only when that must be hashed or
 * saved, which spares a hashed write for each delivery.
 */
public final class MarketPrices {
  // A row starts with a price for each kind of tick. That of an empty side is 0, and those of an
  // earlier day are negated. The last price follows, and is negated once ticks have been missed.
  // Then come the Mark, and the last price's time.
  private static final int KINDS = TickKind.values().length;
  private static final int LAST = KINDS;
  private static final int MARK = KINDS + 1;
  private static final int PRICED_NS = KINDS + 2;

  /** 1 while the symbol is changed, and its row has a last price and no price of an earlier day. */
  private static final int TICKING = KINDS + 3;

  // A worker's arrays start on a cache line, after a header of two words. So each row is one line.
  private static final int WIDTH = 8;
  private static final int FIRST_ROW = WIDTH - 2;

  private static final int BID = TickKind.BID.ordinal();
  private static final int ASK = TickKind.ASK.ordinal();
  private static final int TRADE = TickKind.TRADE.ordinal();

  private final Region savedLast;
  private final Region savedQuotes;
  private final Region savedTimes;

  /** How far each mark is from the last price. That is mostly 0, which needs no write. */
  private final Region savedMarks;

  private final Positions positions;
  private final ReplicaFields fields;
  private final long[] rows;

  /** A bit for each symbol whose prices in the memory may be out of date. */
  private final long[] changed;

  public MarketPrices(
      Region savedLast,
      Region savedQuotes,
      Region savedTimes,
      Region savedMarks,
      Positions positions,
      ReplicaFields fields) {
    this.positions = positions;
    this.savedLast = savedLast;
    this.savedQuotes = savedQuotes;
    this.savedTimes = savedTimes;
    this.savedMarks = savedMarks;
    this.fields = fields;
    changed = new long[(int) savedLast.length() / Long.SIZE + 1];
    rows = new long[row((int) savedLast.length())];
    for (int symbol = 0; symbol < savedLast.length(); symbol++) {
      rows[row(symbol) + LAST] = savedLast.get(symbol);
      rows[row(symbol) + MARK] = lastTick(symbol) + savedMarks.get(symbol);
      rows[row(symbol) + PRICED_NS] = savedTimes.get(symbol);
      for (int kind = 0; kind < KINDS; kind++) {
        rows[row(symbol) + kind] = savedQuotes.get((long) symbol * KINDS + kind);
      }
    }
  }

  private static int row(int symbol) {
    return FIRST_ROW + symbol * WIDTH;
  }

  public static long tailWords(int symbols) {
    return (long) symbols * KINDS;
  }

  /** Notes a tick, whose words are as {@link Ticks} has them. */
  public void note(int symbol, long firstWord, long secondWord, long timeNs) {
    if (!notePlain(symbol, firstWord, secondWord, timeNs)) {
      long price = Ticks.size(secondWord) == 0 ? 0 : Ticks.price(firstWord);
      noteSlowly(symbol, Ticks.kindOrdinal(firstWord), price, timeNs);
    }
  }

  /** Notes a tick that needs no more than a few stores. Any other must go to {@link #note}. */
  public boolean notePlain(int symbol, long firstWord, long secondWord, long timeNs) {
    if (!isTicking(symbol)) {
      return false;
    }
    long price = Ticks.price(firstWord);
    int row = row(symbol);
    long[] all = rows;
    all[row + Ticks.kindOrdinal(firstWord)] = price;
    // The kinds come in no order, so one test of signs stands for all that makes a tick unusual.
    long plainness = Mark.plainness(price, all[row + BID], all[row + ASK]);
    if ((plainness | (price - 1) | (Ticks.size(secondWord) - 1) | all[row + MARK]) < 0) {
      return false;
    }
    all[row + PRICED_NS] = timeNs;
    all[row + MARK] = price;
    all[row + LAST] = price;
    return true;
  }

  /** Adds the objects that {@link #notePlain} reads. */
  public void addUsedByTicks(List<Object> used) {
    used.add(this);
    used.add(rows);
  }

  /** Reads a symbol's row, to bring it into the cache. The result means nothing. */
  public long touch(int symbol) {
    return rows[row(symbol)];
  }

  private boolean isTicking(int symbol) {
    return rows[row(symbol) + TICKING] != 0;
  }

  private void noteSlowly(int symbol, int kind, long price, long timeNs) {
    int row = row(symbol);
    if (!isTicking(symbol)) {
      noteFirst(symbol, price);
    }
    rows[row + kind] = price;
    if (price != 0) {
      long before = rows[row + MARK];
      long mark =
          kind == TRADE && isOddTrade(row, price)
              ? before
              : Mark.after(before, kind == TRADE, price, rows[row + BID], rows[row + ASK]);
      rows[row + LAST] = price;
      rows[row + MARK] = mark;
      rows[row + PRICED_NS] = timeNs;
      if (before < 0 && mark > 0) {
        noteFirstSound(symbol, -before, mark);
      }
    }
  }

  private boolean isOddTrade(int row, long price) {
    return Mark.isOddTrade(price, rows[row + LAST], rows[row + BID], rows[row + ASK])
        && fields.follows(Rule.PRICES_GO_BY_THE_BOOK);
  }

  /** If the quote from which the day has counted turns out a stub, it counts from this price. */
  private void noteFirstSound(int symbol, long doubted, long price) {
    if (refutes(doubted, price)) {
      positions.markOpenAgain(symbol, price);
    }
  }

  private boolean refutes(long doubted, long price) {
    return Math.max(doubted, price) > 2 * Math.min(doubted, price)
        && fields.follows(Rule.STUBS_MARK_NOTHING);
  }

  /** A strategy's own fill can show that the only quote which it has marked at is a stub. */
  void onFill(int symbol, long price) {
    long doubted = -rows[row(symbol) + MARK];
    if (doubted > 0 && price > 0 && refutes(doubted, price)) {
      positions.markOpenAgain(symbol, price);
      rows[row(symbol) + MARK] = -price;
      markChanged(symbol);
    }
  }

  /** Prepares for what may be a symbol's first tick of a day, or its first price of all. */
  private void noteFirst(int symbol, long price) {
    for (int at = row(symbol); at < row(symbol) + KINDS; at++) {
      rows[at] = Math.max(0, rows[at]);
    }
    if (price != 0 && last(symbol) == 0) {
      positions.onFirstPrice(symbol, price);
    } else if (price != 0 && wasLeftBehind(symbol)) {
      positions.markOpenAgain(symbol, price);
      rows[row(symbol) + MARK] = 0;
    }
    markChanged(symbol);
    rows[row(symbol) + TICKING] = price == 0 ? 0 : 1;
  }

  /** Notes that a symbol's price is not followed, so that no later day may count from it. */
  public void leaveBehind(int symbol) {
    noteMissedTicks(symbol);
    rows[row(symbol) + MARK] = -last(symbol);
  }

  private boolean wasLeftBehind(int symbol) {
    return isOld(symbol)
        && rows[row(symbol) + MARK] < 0
        && fields.follows(Rule.STUBS_MARK_NOTHING)
        && pricedNs(symbol) < fields.get(ReplicaFields.Field.OPENED_NS);
  }

  private void markChanged(int symbol) {
    changed[symbol >>> 6] |= 1L << symbol;
    rows[row(symbol) + TICKING] = 0;
  }

  /** Returns the price of the last tick of any kind that had one, or 0. */
  public long lastTick(int symbol) {
    return Math.abs(rows[row(symbol) + LAST]);
  }

  /** Returns the last price that was no stub quote, or 0. See {@link Mark}. */
  public long last(int symbol) {
    return fields.follows(Rule.STUBS_MARK_NOTHING)
        ? Math.abs(rows[row(symbol) + MARK])
        : lastTick(symbol);
  }

  /** Likewise, but 0 while that is in doubt. */
  long soundLast(int symbol) {
    return Math.max(0, rows[row(symbol) + MARK]);
  }

  /** Returns the time of the last price, or 0 if that is unknown. */
  public long pricedNs(int symbol) {
    return rows[row(symbol) + PRICED_NS];
  }

  /** Returns whether it has missed ticks of a symbol since the last price. */
  boolean isOld(int symbol) {
    return rows[row(symbol) + LAST] < 0;
  }

  /** Returns the quote that an order on this side would meet, or else the last trade, or else 0. */
  long facing(int symbol, Side side) {
    long quote = rows[row(symbol) + (side == Side.BUY ? ASK : BID)];
    return Math.abs(quote != 0 ? quote : rows[row(symbol) + TRADE]);
  }

  /**
   * Returns the quote that an order on this side would meet, unless the book has a stub. Then it is
   * the mark, or if nothing has borne that out, what the quotes leave of the position's cost price.
   */
  long soundFacing(int symbol, Side side) {
    long bid = Math.abs(rows[row(symbol) + BID]);
    long ask = Math.abs(rows[row(symbol) + ASK]);
    if (Mark.isSound(bid, ask)) {
      return side == Side.BUY ? ask : bid;
    }
    long paid = positions.averagePrice(symbol);
    return soundLast(symbol) == 0 && bid + ask != 0 && paid > 0
        ? Mark.amidStubs(paid, bid, ask)
        : last(symbol);
  }

  /** Returns whether every symbol has a price that is not old. */
  public boolean areAllKnown() {
    for (int symbol = 0; symbol < savedLast.length(); symbol++) {
      if (last(symbol) == 0 || isOld(symbol)) {
        return false;
      }
    }
    return true;
  }

  /** Returns the last price as {@link #takeOver} takes it: negated if it is old. */
  public long portableLast(int symbol) {
    return isOld(symbol) ? -last(symbol) : last(symbol);
  }

  /** Takes a last price that was noted in another lane. */
  public void takeOver(int symbol, long lastPrice, long pricedNs) {
    rows[row(symbol) + LAST] = lastPrice;
    rows[row(symbol) + MARK] = Math.abs(lastPrice);
    rows[row(symbol) + PRICED_NS] = pricedNs;
    markChanged(symbol);
  }

  /**
   * Takes a last price that came by no tick, unless it has a later one. No order is judged by it.
   */
  void mark(int symbol, long price, long timeNs) {
    if (timeNs >= pricedNs(symbol)) {
      noteFirst(symbol, price);
      takeOver(symbol, price, timeNs);
      noteMissedTicks(symbol);
    }
  }

  /** Forgets all but the last prices. */
  public void forgetQuotes() {
    for (int row = FIRST_ROW; row < rows.length; row += WIDTH) {
      Arrays.fill(rows, row, row + KINDS, 0);
    }
  }

  /** Marks each symbol at its last tick. */
  public void forgetMarks() {
    for (int row = FIRST_ROW; row < rows.length; row += WIDTH) {
      rows[row + MARK] = Math.abs(rows[row + LAST]);
    }
  }

  /** Forgets when the last prices came. */
  public void forgetTimes() {
    for (int row = FIRST_ROW; row < rows.length; row += WIDTH) {
      rows[row + PRICED_NS] = 0;
    }
  }

  /** Begins a day. Each symbol keeps its quotes and its last trade only until its next tick. */
  public void ageQuotes() {
    for (int symbol = 0; symbol < savedLast.length(); symbol++) {
      for (int at = row(symbol); at < row(symbol) + KINDS; at++) {
        rows[at] = -Math.abs(rows[at]);
      }
      markChanged(symbol);
    }
  }

  /** Multiplies all prices of one symbol. */
  public void split(int symbol, LongToDoubleFunction scale) {
    for (int at = row(symbol); at <= row(symbol) + MARK; at++) {
      long price = Math.round(scale.applyAsDouble(Math.abs(rows[at])));
      rows[at] = Long.signum(rows[at]) * Math.max(1, Math.min(price, Ticks.MAX_PRICE));
    }
    markChanged(symbol);
  }

  /** Forgets all prices of one symbol. */
  public void forget(int symbol) {
    Arrays.fill(rows, row(symbol), row(symbol + 1), 0);
    markChanged(symbol);
  }

  /** Forgets all but the last price of one symbol, and takes that for old. */
  public void noteMissedTicks(int symbol) {
    rows[row(symbol) + LAST] = -lastTick(symbol);
    Arrays.fill(rows, row(symbol), row(symbol) + KINDS, 0);
    markChanged(symbol);
  }

  /** Brings the memory up to date. */
  public void flush() {
    for (int word = 0; word < changed.length; word++) {
      if (changed[word] != 0) {
        flush(word * Long.SIZE, changed[word]);
        changed[word] = 0;
      }
    }
  }

  private void flush(int first, long symbols) {
    int kinds = fields.follows(Rule.QUOTES_KEPT) ? KINDS : 0;
    boolean marked = fields.follows(Rule.STUBS_MARK_NOTHING);
    boolean timed = fields.follows(Rule.PRICE_TIMES);
    for (long rest = symbols; rest != 0; rest &= rest - 1) {
      int symbol = first + Long.numberOfTrailingZeros(rest);
      rows[row(symbol) + TICKING] = 0;
      savedLast.update(symbol, rows[row(symbol) + LAST]);
      if (marked) {
        savedMarks.update(symbol, rows[row(symbol) + MARK] - lastTick(symbol));
      }
      if (timed) {
        savedTimes.update(symbol, pricedNs(symbol));
      }
      for (int kind = 0; kind < kinds; kind++) {
        savedQuotes.update((long) symbol * KINDS + kind, rows[row(symbol) + kind]);
      }
    }
  }
}
