package dev.twinlane.adapter;

import java.util.List;
import java.util.Map;

/**
 * Makes the decoders of a kind of feed that {@code cluster.toml} names. It is found by {@link
 * java.util.ServiceLoader}, so its jar lists it in {@code
 * META-INF/services/dev.twinlane.adapter.FeedAdapter}.
 */
public interface FeedAdapter {
  /** Returns what a feed's {@code kind} calls it. */
  String name();

  /**
   * Returns a decoder for one connection. {@code cluster configure} calls this too, so it must not
   * connect to anything.
   *
   * @param options the feed's {@code options}
   * @param tickers the feed's symbols, under their venues' names. A symbol is its place in this
   *     list
   * @throws IllegalArgumentException if the options are wrong, with a message for the operator
   */
  FeedDecoder decoder(Map<String, String> options, List<String> tickers);
}
