package dev.twinlane.lab.scenario;

import dev.twinlane.admin.toml.Section;
import dev.twinlane.feed.FeedHandler;
import dev.twinlane.wire.NamedFeed;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The keys of {@code [market]} that shape its ITCH feeds.
 *
 * @param feeds how many share the symbols
 * @param orders how many rest in the books of all feeds together at the open
 * @param deepRatio the share of messages that change no best price
 */
public record FeedBooks(int feeds, int orders, double deepRatio) {
  private static final List<String> KEYS = List.of("feeds", "book_orders", "deep_ratio");
  private static final double MOST_DEEP_RATIO = 0.99;

  /** What books hold if a scenario asks only for deep messages, which need orders to change. */
  private static final int USUAL_ORDERS_A_SYMBOL = 16;

  /** Returns the keys of one kind of market, and these. */
  static String[] besides(String... keys) {
    return Stream.concat(Stream.of(keys), KEYS.stream()).toArray(String[]::new);
  }

  /** Returns the market's numbers of a feed's symbols. The feeds count from 0 here. */
  public IntStream symbolsOf(int feed, int symbols) {
    return IntStream.iterate(feed, symbol -> symbol < symbols, symbol -> symbol + feeds);
  }

  static FeedBooks read(Section market, int symbols, boolean itch) {
    for (String key : KEYS) {
      market.require(
          itch || !market.has(key), key, key + " needs feed = \"moldudp64\" in [exchange]");
    }
    int feeds = market.count("feeds", 1, NamedFeed.MOST, 1);
    market.require(feeds <= symbols, "feeds", "each feed needs a symbol");
    double deepRatio = market.number("deep_ratio", 0, MOST_DEEP_RATIO, 0);
    int usual =
        deepRatio > 0 ? Math.min(FeedHandler.MOST_ORDERS, USUAL_ORDERS_A_SYMBOL * symbols) : 0;
    int orders = market.count("book_orders", 0, FeedHandler.MOST_ORDERS, usual);
    market.require(
        deepRatio == 0 || orders >= 4 * symbols,
        "book_orders",
        "with a deep_ratio, book_orders must be at least 4 for each symbol");
    return new FeedBooks(feeds, orders, deepRatio);
  }
}
