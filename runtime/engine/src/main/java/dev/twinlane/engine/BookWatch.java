package dev.twinlane.engine;

import dev.twinlane.api.Depth;
import dev.twinlane.api.LongArray;
import dev.twinlane.api.Setup;
import dev.twinlane.api.Side;
import dev.twinlane.api.TradingStatus;
import dev.twinlane.api.TradingStatuses;
import dev.twinlane.wire.BookNews;
import java.util.EnumSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the depth and the trading statuses that a strategy has asked for, and tells it of changes.
 * It writes outside the strategy's transaction, so both stay true through a fault.
 */
final class BookWatch {
  private static final Callback<ReplayCursor> DEPTH =
      new Callback<>("onDepth", (code, context, tick) -> code.onDepth(context, tick.symbol));
  private static final Callback<ReplayCursor> STATUS =
      new Callback<>(
          "onStatus",
          (code, context, tick) ->
              code.onStatus(context, tick.symbol, BookNews.status(tick.firstTickWord)));

  /** Set beside a status that the strategy has yet to be told. */
  private static final long UNTOLD = 1 << 8;

  private record Statuses(LongArray words) implements TradingStatuses {
    private static final TradingStatus[] ALL = TradingStatus.values();

    @Override
    public TradingStatus of(int symbol) {
      return ALL[(int) (words.get(symbol) & ~UNTOLD)];
    }
  }

  private @Nullable PriceLevels levels;
  private @Nullable Statuses statuses;

  Depth declareDepth(Setup setup) {
    levels =
        new PriceLevels(
            setup.array("#depth", (long) setup.symbolCount() * PriceLevels.SYMBOL_WORDS));
    return levels;
  }

  TradingStatuses declareStatuses(Setup setup) {
    statuses = new Statuses(setup.array("#status", setup.symbolCount()));
    return statuses;
  }

  Set<BookNews> wanted() {
    Set<BookNews> kinds = EnumSet.allOf(BookNews.class);
    kinds.removeIf(kind -> kind == BookNews.STATUS ? statuses == null : levels == null);
    return kinds;
  }

  /** Notes that some of a symbol's ticks were missed. The feed will soon repeat all of it. */
  void forget(int symbol) {
    if (levels != null) {
      levels.forget(symbol);
    }
    if (statuses != null) {
      statuses.words.set(symbol, TradingStatus.UNKNOWN.ordinal());
    }
  }

  /** Applies the news at the cursor, and returns whether the strategy was called. */
  boolean apply(ReplayCursor tick, Runner runner) {
    BookNews kind = BookNews.of(tick.firstTickWord);
    if (kind != BookNews.STATUS) {
      return levels != null
          && changes(levels, kind, tick)
          && !(runner.rationed && runner.ration.holds(tick))
          && tell(DEPTH, tick, runner);
    }
    int status = BookNews.status(tick.firstTickWord).ordinal();
    if (statuses == null || statuses.words.get(tick.symbol) == status) {
      return false;
    }
    statuses.words.set(tick.symbol, status);
    boolean told = tell(STATUS, tick, runner);
    if (!told && runner.follows(Rule.MISSED_STATUS_TOLD)) {
      statuses.words.set(tick.symbol, status | UNTOLD);
    }
    return told;
  }

  private static boolean changes(PriceLevels levels, BookNews kind, ReplayCursor tick) {
    switch (kind) {
      case LEVELS_VOID -> levels.forget(tick.symbol);
      case LEVELS_BEGIN -> levels.begin(tick.symbol);
      case LEVELS_END -> {
        return levels.end(tick.symbol);
      }
      case BID_LEVEL_AND_MORE -> levels.set(tick.symbol, Side.BUY, tick.price(), tick.size());
      case ASK_LEVEL_AND_MORE -> levels.set(tick.symbol, Side.SELL, tick.price(), tick.size());
      default -> {
        Side side = kind == BookNews.BID_LEVEL ? Side.BUY : Side.SELL;
        return levels.set(tick.symbol, side, tick.price(), tick.size());
      }
    }
    return false;
  }

  private static boolean tell(Callback<ReplayCursor> callback, ReplayCursor tick, Runner runner) {
    runner.advanceTime(tick.causeTimeNs);
    return runner.run(callback, tick);
  }
}
