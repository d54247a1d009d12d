package dev.twinlane.lab.scenario;

import java.util.Arrays;
import java.util.BitSet;

/**
 * What each lane logs of the feed, in a worker thread's fair shares. A symbol counts once in a
 * lane.
 */
final class LaneTicks {
  /** Roughly what a logged tick costs a lane's thread. */
  private static final double TICK_NS = 100;

  private final double[] shareBySymbol;
  private final BitSet[] symbols;
  private final double[] shares;

  /** {@code rates} has each symbol's ticks, and {@code loadShare} is in those times nanoseconds. */
  LaneTicks(double[] rates, int lanes, double loadShare) {
    shareBySymbol = Arrays.stream(rates).map(rate -> rate * TICK_NS / loadShare).toArray();
    symbols = new BitSet[lanes];
    Arrays.setAll(symbols, lane -> new BitSet());
    shares = new double[lanes];
  }

  /** Returns half of what some symbols would add here to the sum of the squares of all shares. */
  double cost(int lane, int[] wanted) {
    double more = more(lane, wanted);
    return more * (shares[lane] + more / 2);
  }

  void add(int lane, int[] wanted) {
    shares[lane] += more(lane, wanted);
    Arrays.stream(wanted).forEach(symbols[lane]::set);
  }

  private double more(int lane, int[] wanted) {
    double more = 0;
    for (int symbol : wanted) {
      more += symbols[lane].get(symbol) ? 0 : shareBySymbol[symbol];
    }
    return more;
  }
}
