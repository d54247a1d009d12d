package dev.twinlane.feed;

import dev.twinlane.api.TickKind;
import dev.twinlane.feed.book.Books;
import dev.twinlane.feed.book.TickSink;
import dev.twinlane.wire.BookNews;
import dev.twinlane.wire.Ticks;
import java.util.Arrays;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Repeats statuses and levels while no message does. The sites cannot agree on when that is, so
 * these ticks take no numbers. They change nothing for a strategy that knows them already.
 */
final class QuietRepeats implements TickSink {
  private static final long QUIET_NS = 500_000_000;
  private static final long EVERY_NS = 1_500_000_000;

  /** A whole round at once could back a link up, and the same symbols would always be left out. */
  private static final long RUN_GAP_NS = 2_000_000;

  private final TickNumberer numberer;
  private final TickServer server;
  private final int symbols;
  private final UnsafeBuffer run = new UnsafeBuffer(new byte[Ticks.at(0, Ticks.MAX_COUNT)]);
  private int count;
  private long messageNs;
  private long dueNs;

  /** Where the round stands. A message only interrupts it, so that every symbol has its turn. */
  private int symbol;

  private long roundBeganNs;

  QuietRepeats(TickNumberer numberer, TickServer server, int symbols) {
    this.numberer = numberer;
    this.server = server;
    this.symbols = symbols;
  }

  /** Returns when it is next due. Between rounds, the server's heartbeats wake the agent. */
  long poll(boolean booksAreCurrent, long nowNs) {
    if (numberer.timeNs() != messageNs || !booksAreCurrent || numberer.owesLeap()) {
      messageNs = numberer.timeNs();
      dueNs = Math.max(dueNs, nowNs + QUIET_NS);
    } else if (nowNs >= dueNs) {
      roundBeganNs = symbol == 0 ? nowNs : roundBeganNs;
      // A lane may pass over any run, so none parts a symbol's levels.
      for (count = 0; symbol < symbols && count + Books.MOST_REPEATED <= Ticks.MAX_COUNT; ) {
        numberer.repeat(symbol++, this);
      }
      if (count > 0) {
        server.repeat(Arrays.copyOf(run.byteArray(), Ticks.at(0, count)));
      }
      symbol = symbol == symbols ? 0 : symbol;
      dueNs = symbol == 0 ? roundBeganNs + EVERY_NS : nowNs + RUN_GAP_NS;
    }
    return symbol == 0 ? Long.MAX_VALUE : dueNs;
  }

  @Override
  public void onNews(long timeNs, int symbol, BookNews kind, long price, long size) {
    run.putLong(Ticks.at(0, count), kind.firstWord(symbol, price));
    run.putLong(
        Ticks.at(0, count) + Long.BYTES,
        Ticks.secondWord(Math.min(size, Ticks.MAX_SIZE), 0, count));
    count++;
  }

  @Override
  public int number(String symbol) {
    return numberer.number(symbol);
  }

  @Override
  public void onTick(long timeNs, int symbol, TickKind kind, long price, double size) {
    throw new IllegalStateException("only statuses and levels are repeated");
  }
}
