package dev.twinlane.engine;

import dev.twinlane.wire.Ticks;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** For each symbol of the feed, the strategies that get its ticks, in flat arrays. */
final class Subscribers {
  /** A symbol's subscribers stand from {@code starts[id]} up to {@code starts[id + 1]}. */
  private final int[] starts;

  private final Runner[] runners;
  private final int[] symbols;

  Subscribers(List<Replica> replicas) {
    record Subscriber(int symbolId, Runner runner, int symbol) {}
    List<Subscriber> all = new ArrayList<>();
    for (Replica replica : replicas) {
      SubscribedSymbols subscription = replica.subscription();
      for (int symbol = 0; symbol < subscription.symbolCount(); symbol++) {
        if (subscription.isSubscribed(symbol)) {
          all.add(new Subscriber(subscription.symbolId(symbol), replica.runner(), symbol));
        }
      }
    }
    all.sort(Comparator.comparingInt(Subscriber::symbolId));
    runners = all.stream().map(Subscriber::runner).toArray(Runner[]::new);
    symbols = all.stream().mapToInt(Subscriber::symbol).toArray();
    starts = new int[all.isEmpty() ? 0 : all.get(all.size() - 1).symbolId() + 2];

    all.forEach(subscriber -> starts[subscriber.symbolId() + 1]++);
    for (int id = 1; id < starts.length; id++) {
      starts[id] += starts[id - 1];
    }
  }

  /** Asks the subscribers of the cursor's tick which state it will use. */
  void prefetch(ReplayCursor tick, Prefetcher prefetcher) {
    int id = Ticks.symbol(tick.firstTickWord);
    if (id + 1 < starts.length) {
      for (int i = starts[id], end = starts[id + 1]; i < end; i++) {
        tick.symbol = symbols[i];
        runners[i].prefetch(prefetcher);
      }
    }
  }

  /** Hands the cursor's tick to its subscribers, and returns how many got it. */
  int deliver(ReplayCursor tick) {
    int id = Ticks.symbol(tick.firstTickWord);
    if (id + 1 >= starts.length) {
      return 0;
    }

    int delivered = 0;
    for (int i = starts[id], end = starts[id + 1]; i < end; i++) {
      tick.symbol = symbols[i];
      delivered += runners[i].tick() ? 1 : 0;
    }
    return delivered;
  }
}
