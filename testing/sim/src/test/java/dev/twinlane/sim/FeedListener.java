package dev.twinlane.sim;

import dev.twinlane.api.Context;
import dev.twinlane.api.Strategy;
import dev.twinlane.api.Tick;
import dev.twinlane.api.TickKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * A strategy that holds what it hears against the sources' own lists: every event once and in
 * order, unless it has been told of a gap, and never a quote that is not the source's present one.
 * No worker restarts, so it may keep its notes outside its state.
 */
final class FeedListener implements Strategy {
  final List<String> flaws = new ArrayList<>();
  final int[] symbols;
  int gaps;
  int silences;
  int closes;

  /** The most by which a trade has been older than one that came before it. */
  long worstDisorderNs;

  /** The most by which a quote's time has lain after the quote was replaced. */
  long worstRedatingNs;

  /** The most by which a quote's time has lain after its source's last event. */
  long mostAheadNs;

  private final List<View> views;
  private long latestNs;

  /** What it knows of one feed. */
  private static final class View {
    final TrueFeed feed;
    final Map<List<Object>, Integer> quotes = new HashMap<>();
    int lastTrade;

    /** The last event, if every one since the last trade has come, and else 0. */
    int last;

    View(TrueFeed feed) {
      this.feed = feed;
    }
  }

  FeedListener(List<TrueFeed> feeds) {
    views = feeds.stream().map(View::new).toList();
    symbols = symbolsOf(feeds);
  }

  static int[] symbolsOf(List<TrueFeed> feeds) {
    return feeds.stream().flatMapToInt(feed -> IntStream.of(feed.symbols)).sorted().toArray();
  }

  @Override
  public void onQuote(Context context, Tick quote) {
    View view = take(quote);
    List<Long> madeNs = view.feed.timesNs;
    if (!madeNs.isEmpty()) {
      mostAheadNs = Math.max(mostAheadNs, quote.timeNs() - madeNs.get(madeNs.size() - 1));
    }
    if (quote.size() > 0) {
      worstRedatingNs =
          Math.max(worstRedatingNs, quote.timeNs() - view.feed.replacedNs((int) quote.size()));
    }
    view.quotes.put(List.of(symbols[quote.symbol()], quote.kind()), (int) quote.size());
  }

  @Override
  public void onTrade(Context context, Tick trade) {
    View view = take(trade);
    int serial = (int) trade.size();
    expect(serial > view.lastTrade, view, "the trade " + serial + " follows " + view.lastTrade);
    view.lastTrade = serial;
    view.last = serial;
    view.quotes.forEach(
        (side, shown) -> {
          int truth = view.feed.quoteAfter(serial, (int) side.get(0), (TickKind) side.get(1));
          expect(shown == 0 || shown == truth, view, side + " shows " + shown + ", not " + truth);
        });
    worstDisorderNs = Math.max(worstDisorderNs, latestNs - trade.timeNs());
    latestNs = Math.max(latestNs, trade.timeNs());
  }

  private View take(Tick tick) {
    int symbol = symbols[tick.symbol()];
    View view = views.stream().filter(one -> one.feed.has(symbol)).findAny().orElseThrow();
    int serial = (int) tick.size();
    var heard = new TrueFeed.Event(serial, symbol, tick.kind(), (int) tick.price());
    expect(
        serial == 0 || heard.equals(view.feed.events.get(serial - 1)), view, heard + " is false");
    if (view.last != 0) {
      expect(serial == view.last + 1, view, serial + " follows " + view.last + " with no gap told");
      view.last = serial;
    }
    return view;
  }

  private void expect(boolean holds, View view, String flaw) {
    if (!holds && flaws.size() < 5) {
      flaws.add(view.feed.name + ": " + flaw);
    }
  }

  /** Returns the last trade that it has heard of a feed. */
  int lastTrade(TrueFeed feed) {
    return views.stream().filter(view -> view.feed.equals(feed)).findAny().orElseThrow().lastTrade;
  }

  /** Returns how many sides it has been told are empty. */
  long emptySides() {
    return views.stream()
        .flatMap(view -> view.quotes.values().stream())
        .filter(size -> size == 0)
        .count();
  }

  /** Returns the sides whose last quote at the source it does not show. */
  List<String> unknownQuotes() {
    List<String> unknown = new ArrayList<>();
    for (View view : views) {
      for (int symbol : view.feed.symbols) {
        for (TickKind side : List.of(TickKind.BID, TickKind.ASK)) {
          int truth = view.feed.quoteAfter(view.feed.events.size(), symbol, side);
          if (view.quotes.getOrDefault(List.<Object>of(symbol, side), 0) != truth) {
            unknown.add(TrueFeed.ticker(symbol) + " " + side);
          }
        }
      }
    }
    return unknown;
  }

  @Override
  public void onFeedGap(Context context, long missedItems) {
    gaps++;
    forget();
  }

  @Override
  public void onFeedSilent(Context context) {
    silences++;
  }

  @Override
  public void onClose(Context context) {
    closes++;
    forget();
  }

  private void forget() {
    for (View view : views) {
      view.quotes.clear();
      view.last = 0;
    }
  }
}
