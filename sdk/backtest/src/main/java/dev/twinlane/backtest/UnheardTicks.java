package dev.twinlane.backtest;

import dev.twinlane.api.TickKind;
import dev.twinlane.engine.LocalLane;
import dev.twinlane.wire.BookNews;
import dev.twinlane.wire.Ticks;
import java.util.Map;
import java.util.TreeMap;

/**
 * What a file says while the market is closed. As with a live feed, those ticks only build the
 * books, and the strategy hears at the open what they have left standing.
 */
final class UnheardTicks {
  private record Quote(long firstWord, long size) {}

  private final StandingNews news = new StandingNews();

  /** The latest of each side of each symbol, by its first word with no price. */
  private final Map<Long, Quote> quotes = new TreeMap<>();

  private boolean newsChanged;
  private long count;

  /** Depth comes as changes, so it is followed by day too. */
  void onHeardNews(long firstWord, long size) {
    news.take(firstWord, size);
  }

  /** Takes a tick that the strategy does not get, and returns whether it is a quote. */
  boolean take(long firstWord, long size) {
    count++;
    if (BookNews.is(firstWord)) {
      news.take(firstWord, size);
      newsChanged = true;
      return false;
    } else if (Ticks.kind(firstWord) == TickKind.TRADE) {
      return false;
    }
    long side = Ticks.firstWord(Ticks.kind(firstWord), Ticks.symbol(firstWord), 0);
    quotes.put(side, new Quote(firstWord, size));
    return true;
  }

  void forgetQuotes() {
    quotes.clear();
  }

  void restate(LocalLane lane, Blotter blotter, long timeNs) {
    for (Quote quote : quotes.values()) {
      blotter.onTick(timeNs, quote.firstWord, quote.size);
      lane.appendTick(timeNs, quote.firstWord, quote.size);
    }
    if (newsChanged) {
      news.repeat(lane, timeNs);
    }
    quotes.clear();
    newsChanged = false;
  }

  long count() {
    return count;
  }
}
