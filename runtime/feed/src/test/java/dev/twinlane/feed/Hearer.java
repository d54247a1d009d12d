package dev.twinlane.feed;

import dev.twinlane.api.Depth;
import dev.twinlane.api.TickKind;
import dev.twinlane.api.TradingStatus;
import dev.twinlane.feed.PlainMarket.Trade;
import dev.twinlane.feed.PlainMarket.Truth;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/**
 * Keeps what a strategy would know from all that a lane has heard. After each message, that must be
 * what was true in the {@link PlainMarket}. It may be unknown only where a gap has said so.
 */
final class Hearer {
  private static final Map.Entry<Long, Long> EMPTY = Map.entry(0L, 0L);

  /** A round of repeats, and some slack. */
  private static final long KNOWN_WITHIN_NS = 2_100_000_000L;

  /** How many quotes it has found right in books that were whole, and after a loss. */
  long quotesRight;

  long quotesRightAfterAGap;
  long depthsRight;

  private final PlainMarket market;
  private final Map<Integer, Map.Entry<Long, Long>> quotes = new HashMap<>();
  private final List<Map<Long, Long>> levels = List.of(new HashMap<>(), new HashMap<>());
  private final TradingStatus[] statuses = new TradingStatus[2];
  private boolean depthKnown;
  private boolean depthComing;
  private long timeNs;
  private long gapNs;
  private long knownByNs;

  /** Every trade up to this time has been heard or excused. */
  private long tradesToNs;

  private boolean excused = true;
  private boolean gapPending;

  Hearer(PlainMarket market) {
    this.market = market;
    forget();
  }

  /** Throws {@link AssertionError} at the first difference. */
  Hearer hear(List<Lane.Heard> story) {
    boolean unchecked = false;
    for (Lane.Heard heard : story) {
      if (heard.what().equals("gap")) {
        unchecked = false;
        excused = true;
        gapPending = true;
        quotes.clear();
        forget();
        continue;
      }
      if (heard.timeNs() != timeNs && unchecked) {
        compare();
      }
      unchecked = !(heard.what() instanceof String);
      if (heard.what().equals("open")) {
        tradesToNs = heard.timeNs() - 1;
        excused = false;
        knownByNs = heard.timeNs() + KNOWN_WITHIN_NS;
        forget();
      } else if (heard.what().equals("close")) {
        missNoTradeBefore(heard.timeNs());
      } else {
        expect(heard.timeNs() >= timeNs, "time goes back to " + heard);
        timeNs = heard.timeNs();
        missNoTradeBefore(timeNs);
        take(heard.what());
      }
    }
    return this;
  }

  private void forget() {
    depthKnown = false;
    depthComing = false;
    Arrays.fill(statuses, TradingStatus.UNKNOWN);
  }

  private void take(Object what) {
    if (what instanceof Lane.Tick tick && tick.kind() == TickKind.TRADE) {
      Trade trade = market.trades.get(timeNs);
      expect(
          trade != null
              && trade.equals(new Trade(tick.symbol(), tick.price(), tick.size(), trade.orderNs())),
          "a false trade: " + tick);
      expect(timeNs > tradesToNs, "a repeated trade: " + tick);
      tradesToNs = timeNs;
    } else if (what instanceof Lane.Tick tick) {
      quotes.put(2 * tick.symbol() + tick.kind().ordinal(), Map.entry(tick.price(), tick.size()));
    } else if (what instanceof Lane.News news) {
      switch (news.kind()) {
        case STATUS -> statuses[news.symbol()] = TradingStatus.values()[(int) news.price()];
        case BID_LEVEL, BID_LEVEL_AND_MORE -> levels.get(0).put(news.price(), news.size());
        case ASK_LEVEL, ASK_LEVEL_AND_MORE -> levels.get(1).put(news.price(), news.size());
        case LEVELS_VOID -> {
          depthKnown = false;
          knownByNs = timeNs + KNOWN_WITHIN_NS;
        }
        case LEVELS_BEGIN -> {
          depthComing = true;
          levels.stream().filter(side -> !depthKnown).forEach(Map::clear);
        }
        case LEVELS_END -> depthKnown = depthComing;
      }
    }
  }

  /** An execution names no price, so that of an order from before a gap cannot be told. */
  private void missNoTradeBefore(long endNs) {
    gapNs = gapPending ? endNs : gapNs;
    gapPending = false;
    if (endNs - 1 > tradesToNs) {
      for (Trade trade : market.trades.subMap(tradesToNs + 1, endNs).values()) {
        expect(
            excused || trade.symbol() == 2 || trade.orderNs() <= gapNs, "a lost trade: " + trade);
      }
      tradesToNs = endNs - 1;
    }
    excused = false;
  }

  private void compare() {
    Truth truth = Objects.requireNonNull(market.truths.floorEntry(timeNs)).getValue();
    boolean whole = gapNs < truth.sessionNs();
    quotes.forEach(
        (side, quote) -> {
          Map.Entry<Long, Long> best = truth.sides().get(side).firstEntry();
          TradingStatus status = truth.statuses().get(side / 2);
          boolean shown = status == TradingStatus.TRADING || status == TradingStatus.UNKNOWN;
          expect(
              quote.equals(shown && best != null ? best : EMPTY) || (!whole && quote.equals(EMPTY)),
              "a false quote on side " + side + ": " + quote + " for " + best + ", " + status);
          quotesRight += whole ? 1 : 0;
          quotesRightAfterAGap += !whole && !depthKnown && !quote.equals(EMPTY) ? 1 : 0;
        });
    boolean mayNotKnow = !whole || timeNs < knownByNs;
    for (int symbol = 0; symbol < statuses.length; symbol++) {
      expect(
          statuses[symbol] == truth.statuses().get(symbol)
              || (mayNotKnow && statuses[symbol] == TradingStatus.UNKNOWN),
          "a false status: " + statuses[symbol] + " for " + truth.statuses().get(symbol));
    }
    expect(depthKnown || mayNotKnow, "a false depth: none");
    for (int side = 0; side < 2 && depthKnown; side++) {
      levels.get(side).values().removeIf(size -> size == 0);
      Map<Long, Long> best =
          truth.sides().get(side).entrySet().stream()
              .limit(Depth.LEVELS)
              .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
      expect(levels.get(side).equals(best), "a false depth on side " + side);
      depthsRight++;
    }
  }

  private void expect(boolean holds, String breach) {
    if (!holds) {
      throw new AssertionError(breach + ", at " + timeNs);
    }
  }
}
