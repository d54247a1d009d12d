package dev.twinlane.feed.book;

import dev.twinlane.api.TickKind;
import dev.twinlane.wire.BookNews;
import dev.twinlane.wire.Pricing;

/** Receives the ticks of a file or a feed, in order of time. */
public interface TickSink {
  /** The size of a tick whose file has no column for it. */
  double UNLIMITED = Double.POSITIVE_INFINITY;

  /** The number of a symbol for which no book is to be kept. */
  int UNLISTED = -1;

  /** Takes a symbol that the file names for the first time, and returns its number. */
  int number(String symbol);

  /** Returns how a symbol's prices are to be stored. */
  default Pricing pricing(int symbol) {
    return Pricing.USUAL;
  }

  /** Returns whether a symbol's ticks are kept. */
  default boolean wants(int symbol) {
    return true;
  }

  /** Notes that the source has all of a day's orders, so that its price levels are true. */
  default void onWholeBooks() {}

  /** Returns whether it wants a symbol's price levels. */
  default boolean wantsDepth(int symbol) {
    return false;
  }

  /** Takes a price level or a trading status. */
  default void onNews(long timeNs, int symbol, BookNews kind, long price, long size) {}

  /** Notes that from {@code timeNs} on, nobody stands behind the quotes given so far. */
  default void onQuotesLapsed(long timeNs) {}

  /** Rows went on between two times, so quotes that gave no tick meanwhile still hold. */
  default void onQuotesHeld(long fromNs, long toNs) {}

  /**
   * Takes one tick.
   *
   * @param timeNs since 1970, or since midnight if the file has no dates
   * @param price as its {@link #pricing} stores it
   * @param size which may be a fraction
   */
  void onTick(long timeNs, int symbol, TickKind kind, long price, double size);
}
