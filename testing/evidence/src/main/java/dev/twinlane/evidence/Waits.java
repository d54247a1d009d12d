package dev.twinlane.evidence;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongPredicate;

/** How long each tick-caused intent waited until the exchange took it. */
public final class Waits implements Arrivals.Listener {
  private final List<Replayed.Intent> byCauseTime;
  private final long[] waitsNs;

  Waits(Replayed log) {
    byCauseTime =
        log.intents.stream()
            .filter(Replayed.Intent::tickCaused)
            .sorted(Comparator.comparingLong(Replayed.Intent::causeTimeNs))
            .toList();
    waitsNs = new long[log.intents.size()];
    Arrays.fill(waitsNs, Latencies.ENDLESS_NS);
  }

  @Override
  public void onOrder(Arrival.OfOrder order) {
    Replayed.Intent intent = order.intent();
    if (order.taken() && intent != null) {
      waitsNs[intent.index()] =
          Math.min(waitsNs[intent.index()], order.at().timeNs() - intent.causeTimeNs());
    }
  }

  public Latencies causedIn(Span span) {
    return causedIn(span, causeNs -> true);
  }

  Latencies causedIn(Span span, LongPredicate causeNs) {
    Latencies waits = new Latencies();
    for (Replayed.Intent intent : intents(span)) {
      if (causeNs.test(intent.causeTimeNs())) {
        waits.add(waitsNs[intent.index()]);
      }
    }
    return waits;
  }

  /** Returns the waits in a span, by a name for their strategy. */
  Map<String, Latencies> grouped(Span span, Function<Replayed.Deployed, String> name) {
    Map<String, Latencies> groups = new TreeMap<>();
    for (Replayed.Intent intent : intents(span)) {
      groups
          .computeIfAbsent(name.apply(intent.strategy()), key -> new Latencies())
          .add(waitsNs[intent.index()]);
    }
    return groups;
  }

  private List<Replayed.Intent> intents(Span span) {
    int from = causedBefore(span.fromNs());
    return byCauseTime.subList(from, Math.max(from, causedBefore(span.toNs()))).stream()
        .filter(intent -> !wasRejectedUnsent(intent))
        .toList();
  }

  /** The FIX gateway answers a change to a finished order itself, so the venue never times it. */
  private boolean wasRejectedUnsent(Replayed.Intent intent) {
    return waitsNs[intent.index()] == Latencies.ENDLESS_NS
        && intent.outcome().equals(Words.REJECTED);
  }

  private int causedBefore(long timeNs) {
    int low = 0;
    for (int high = byCauseTime.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (byCauseTime.get(middle).causeTimeNs() < timeNs) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
