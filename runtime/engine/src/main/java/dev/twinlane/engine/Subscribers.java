package dev.twinlane.engine;

import java.util.Arrays;
import java.util.List;

/** For each symbol of the feed, which of some replicas get its ticks, in flat arrays. */
final class Subscribers {
  /** A symbol's places run from {@code starts[id]} up to {@code starts[id + 1]}. */
  private final int[] starts;

  /** For each place, the replica's index in the list given. */
  final int[] replicas;

  /** For each place, the symbol as that replica numbers it. */
  final int[] symbols;

  Subscribers(List<SubscribedSymbols> all) {
    int limit = 0;
    for (SubscribedSymbols one : all) {
      for (int symbol = 0; symbol < one.symbolCount(); symbol++) {
        limit = Math.max(limit, one.symbolId(symbol) + 1);
      }
    }
    starts = new int[limit + 1];
    for (SubscribedSymbols one : all) {
      for (int symbol = 0; symbol < one.symbolCount(); symbol++) {
        starts[one.symbolId(symbol) + 1] += one.isSubscribed(symbol) ? 1 : 0;
      }
    }
    for (int id = 1; id <= limit; id++) {
      starts[id] += starts[id - 1];
    }
    replicas = new int[starts[limit]];
    symbols = new int[starts[limit]];
    int[] next = Arrays.copyOf(starts, limit);
    for (int replica = 0; replica < all.size(); replica++) {
      SubscribedSymbols one = all.get(replica);
      for (int symbol = 0; symbol < one.symbolCount(); symbol++) {
        if (one.isSubscribed(symbol)) {
          int place = next[one.symbolId(symbol)]++;
          replicas[place] = replica;
          symbols[place] = symbol;
        }
      }
    }
  }

  /** Returns a symbol's first place. Its last lies just before the next symbol's first. */
  int start(int symbolId) {
    return starts[Math.min(symbolId, starts.length - 1)];
  }
}
