package dev.twinlane.exchange.market;

import java.util.List;

/** A recording held in memory. It is played once, or over and over for an endless feed. */
final class RecordedMarket implements Market {
  private static final long REPEAT_PAUSE_NS = 1_000_000;

  private final List<String> symbols;
  private final long[] timesNs;
  private final long[] firstWords;
  private final long[] sizes;
  private final long periodNs;
  private final long rounds;

  RecordedMarket(
      List<String> symbols, long[] timesNs, long[] firstWords, long[] sizes, boolean repeats) {
    this.symbols = symbols;
    this.timesNs = timesNs;
    this.firstWords = firstWords;
    this.sizes = sizes;
    periodNs = timesNs[timesNs.length - 1] + REPEAT_PAUSE_NS;
    rounds = repeats ? Math.max(1, NEVER_NS / periodNs) : 1;
  }

  @Override
  public List<String> symbols() {
    return symbols;
  }

  @Override
  public int symbolCount() {
    return symbols.size();
  }

  @Override
  public long timeNs(long tick) {
    long round = tick / timesNs.length;
    return round < rounds ? round * periodNs + timesNs[place(tick)] : NEVER_NS;
  }

  @Override
  public long ticksBefore(long timeNs) {
    long round = Math.min(Math.max(0, timeNs) / periodNs, rounds - 1);
    long intoNs = timeNs - round * periodNs;
    int low = 0;
    int high = timesNs.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (timesNs[middle] < intoNs) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return round * timesNs.length + low;
  }

  @Override
  public long firstWord(long tick, long tickTimeNs) {
    return firstWords[place(tick)];
  }

  @Override
  public long size(long tick) {
    return sizes[place(tick)];
  }

  private int place(long tick) {
    return (int) (tick % timesNs.length);
  }
}
