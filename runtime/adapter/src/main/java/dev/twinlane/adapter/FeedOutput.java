package dev.twinlane.adapter;

/**
 * Takes what a {@link FeedDecoder} has read. Use it only during a call to the decoder.
 *
 * <p>Times are nanoseconds since 1970. Give the source's own if it has them, and else {@link
 * #nowNs}. Prices are as strategies see them, which {@link #price} works out. A tick of the symbol
 * {@link #UNLISTED} only shows that the source lives.
 */
public interface FeedOutput {
  int UNLISTED = -1;

  /** Returns a ticker's place among the feed's tickers, or {@link #UNLISTED}. */
  int symbol(CharSequence ticker);

  /** Returns the price nearest to a decimal such as {@code 101.25}. */
  long price(int symbol, CharSequence decimal);

  /** Likewise for {@code digits} of which the last {@code decimals} follow the point. */
  long price(int symbol, long digits, int decimals);

  /** Gives a symbol's best bid. With a size of 0 there is none. */
  void bid(long timeNs, int symbol, long price, long size);

  /** Gives a symbol's best ask. With a size of 0 there is none. */
  void ask(long timeNs, int symbol, long price, long size);

  void trade(long timeNs, int symbol, long price, long size);

  /**
   * Begins a message of a source that numbers its messages, and returns whether to give its ticks
   * now. If not, pass over the message: it has come before, or its datagram will be decoded again
   * once the messages before it have come.
   */
  boolean message(long number);

  /** Says that the source had nothing more to tell at this time. */
  void heartbeat(long timeNs);

  /** Likewise, for a source that names its next message's number, which may show a loss. */
  void heartbeat(long timeNs, long nextNumber);

  /** Says that ticks are missing. Strategies hear of a gap, and every quote is unknown. */
  void gap();

  /** Writes to the source. Only a feed over TCP can. */
  void send(byte[] bytes);

  /** Returns the cluster's present time. */
  long nowNs();
}
