package dev.twinlane.lab.feed;

import dev.twinlane.api.TickKind;
import dev.twinlane.feed.book.ItchDecoder;
import dev.twinlane.feed.book.ItchWriter;
import dev.twinlane.feed.mold.RecentMessages;
import dev.twinlane.io.BadInputException;
import dev.twinlane.market.Market;
import dev.twinlane.wire.Ticks;

/** Tells a market's ticks as ITCH messages, in which one order stands for each quote. */
final class ItchMarket {
  private final Market market;
  private final String[] symbols;
  private final long openNs;
  private final ItchWriter writer = new ItchWriter();

  /** For each symbol, the order behind its bid and that behind its ask, or 0. */
  private final long[] orders;

  private long tick;

  ItchMarket(Market market, long openNs) {
    this.market = market;
    this.openNs = openNs;
    symbols = market.symbols().toArray(String[]::new);
    orders = new long[2 * symbols.length];
  }

  /**
   * Adds the messages of up to {@code most} ticks that are scheduled before a time since the open.
   */
  void tell(long beforeNs, int most, RecentMessages messages) {
    for (long end = Math.min(tick + most, market.ticksBefore(beforeNs)); tick < end; tick++) {
      long timeNs = market.timeNs(tick);
      writer.timeNs = (openNs + timeNs) % ItchDecoder.DAY_NS;
      write(market.firstWord(tick, timeNs), (int) market.size(tick));
    }
    writer.drainTo(messages);
  }

  private void write(long word, int size) {
    String symbol = symbols[Ticks.symbol(word)];
    int price = (int) Ticks.price(word);
    if (Integer.toUnsignedLong(price) != Ticks.price(word)) {
      throw new BadInputException(symbol + " has a price above 429,496, which ITCH cannot hold");
    } else if (Ticks.kind(word) == TickKind.TRADE) {
      writer.hiddenTrade(size, symbol, price);
      return;
    }
    boolean bid = Ticks.kind(word) == TickKind.BID;
    int quote = 2 * Ticks.symbol(word) + (bid ? 0 : 1);
    long former = orders[quote];
    orders[quote] = size == 0 || price == 0 ? 0 : tick + 1;
    if (former != 0 && orders[quote] != 0) {
      writer.replace(former, orders[quote], size, price);
    } else if (former != 0) {
      writer.delete(former);
    } else if (orders[quote] != 0) {
      writer.add(orders[quote], bid ? 'B' : 'S', size, symbol, price);
    }
  }
}
