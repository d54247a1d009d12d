package dev.twinlane.wire;

import dev.twinlane.api.TickKind;
import dev.twinlane.api.TradingStatus;

/**
 * The kinds of tick that only strategies which ask for them hear of. They are numbered on from the
 * {@link TickKind}s, and stored by position.
 */
public enum BookNews {
  /** The total size at a price, which is 0 once that is no longer among the best. */
  BID_LEVEL,
  ASK_LEVEL,
  /** Likewise, where the same event has changed a level that is still to come. */
  BID_LEVEL_AND_MORE,
  ASK_LEVEL_AND_MORE,
  /** The levels so far no longer hold. */
  LEVELS_VOID,
  /** All levels follow, up to {@link #LEVELS_END}. */
  LEVELS_BEGIN,
  LEVELS_END,
  /** The price is the ordinal of a {@link TradingStatus}. */
  STATUS;

  private static final int FIRST = TickKind.values().length;
  private static final BookNews[] ALL = values();
  private static final TradingStatus[] STATUSES = TradingStatus.values();

  /** How many kinds of tick there are, with these. */
  public static final int TICK_KINDS = FIRST + ALL.length;

  public static boolean is(long firstWord) {
    return Ticks.kindOrdinal(firstWord) >= FIRST;
  }

  public static BookNews of(long firstWord) {
    return ALL[Ticks.kindOrdinal(firstWord) - FIRST];
  }

  /** Returns what a {@link #STATUS} tells. */
  public static TradingStatus status(long firstWord) {
    long code = Ticks.price(firstWord);
    return code < STATUSES.length ? STATUSES[(int) code] : TradingStatus.UNKNOWN;
  }

  public long firstWord(int symbol, long price) {
    return Ticks.firstWord(FIRST + ordinal(), symbol, price);
  }
}
