package dev.twinlane.engine.orders;

import dev.twinlane.api.Side;
import dev.twinlane.engine.Region;
import dev.twinlane.engine.SubscribedSymbols;
import dev.twinlane.wire.LimitEntry;
import dev.twinlane.wire.Measures;
import dev.twinlane.wire.OrderIds;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * A strategy's shares of its groups' limits, and the symbols in which it may only close positions.
 */
public final class Shares {
  // The head starts with the shares of gross and net value.
  private static final int SELF_TRADE_GROUP = 3;
  private static final int LIMITED = 4;

  /** 1 while it is stopped, and 2 while it is only held. */
  private static final int STOPPED = 5;

  private static final int AWAITED = 6;
  private static final int POLICY = 7;
  private static final int HEAD_WORDS = 8;

  // A symbol's row starts with the share of each side.
  /** Above 0 for a restricted symbol. The orders from before that have IDs below it. */
  private static final int RESTRICTED_FROM_ID = 2;

  private static final int ROW_WORDS = 3;

  static final long UNBOUND = Long.MAX_VALUE;

  /** A share is stored as one more than it is, so that zeroed memory binds nothing. */
  private final Region words;

  private final SubscribedSymbols symbols;

  public Shares(Region words, SubscribedSymbols symbols) {
    this.words = words;
    this.symbols = symbols;
  }

  public static long words(int symbols) {
    return row(symbols);
  }

  /** Returns whether it stops the strategy, whose open orders must then be cancelled. */
  public boolean apply(LimitEntry.Binding binding, long position) {
    boolean stops = binding.stopped() && words.get(STOPPED) != 1;
    words.update(POLICY, binding.policy());
    words.update(SELF_TRADE_GROUP, binding.selfTradeGroup());
    if (!binding.limited() && !isLimited()) {
      return false;
    }
    words.update(LIMITED, binding.limited() ? 1 : 0);
    words.update(STOPPED, binding.stopped() ? 1 : binding.held() ? 2 : 0);

    Set<Integer> former = new HashSet<>(measures());
    for (int measure : binding.measures()) {
      if (!former.remove(measure) && at(measure) >= 0) {
        words.set(at(measure), 1);
        words.set(AWAITED, 1);
      }
    }
    former.forEach(measure -> words.set(at(measure), 0));

    Set<Integer> restricted = new HashSet<>(binding.restricted());
    for (int symbol = 0; symbol < symbols.symbolCount(); symbol++) {
      boolean listed = restricted.contains(symbols.symbolId(symbol));
      if (listed != (restrictedFromId(symbol) != 0)) {
        words.set(row(symbol) + RESTRICTED_FROM_ID, listed ? OrderIds.of(position, 0) : 0);
      }
    }
    return stops;
  }

  public void apply(LimitEntry.Share share) {
    words.update(AWAITED, 0);
    share
        .amounts()
        .forEach(
            (measure, amount) -> {
              if (of(measure) != UNBOUND) {
                words.update(at(measure), amount + 1);
              }
            });
  }

  /** Returns the number of the policy that binds it. */
  public long policy() {
    return words.get(POLICY);
  }

  public boolean isLimited() {
    return words.get(LIMITED) != 0;
  }

  /** Returns whether it has had no share since a measure began to bind it. */
  public boolean isAwaited() {
    return words.get(AWAITED) != 0;
  }

  boolean isStopped() {
    return words.get(STOPPED) != 0;
  }

  int selfTradeGroup() {
    return (int) words.get(SELF_TRADE_GROUP);
  }

  /**
   * Returns the lowest ID that an order could have since a symbol is restricted, or 0 if it is not.
   */
  long restrictedFromId(int symbol) {
    return words.get(row(symbol) + RESTRICTED_FROM_ID);
  }

  /** Returns its share of a measure, or {@link #UNBOUND}. */
  long of(int measure) {
    long at = at(measure);
    long stored = at < 0 ? 0 : words.get(at);
    return stored == 0 ? UNBOUND : stored - 1;
  }

  /** Returns the measures that bind it. */
  List<Integer> measures() {
    List<Integer> bound = new ArrayList<>(PotentialExposure.MEASURES);
    bound.removeIf(measure -> of(measure) == UNBOUND);
    for (int symbol = 0; symbol < symbols.symbolCount(); symbol++) {
      if (words.get(row(symbol)) != 0) {
        bound.add(Measures.position(symbols.symbolId(symbol), Side.BUY));
      }
      if (words.get(row(symbol) + 1) != 0) {
        bound.add(Measures.position(symbols.symbolId(symbol), Side.SELL));
      }
    }
    return bound;
  }

  /** Returns where a share lies, or -1 for a symbol that only a change which failed has named. */
  private long at(int measure) {
    if (!Measures.isPosition(measure)) {
      return PotentialExposure.index(measure);
    }
    int symbol = symbols.symbol(Measures.symbolId(measure));
    return symbol < 0 ? -1 : row(symbol) + Measures.side(measure).ordinal();
  }

  private static long row(int symbol) {
    return HEAD_WORDS + (long) symbol * ROW_WORDS;
  }
}
