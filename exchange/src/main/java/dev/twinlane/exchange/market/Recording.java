package dev.twinlane.exchange.market;

import dev.twinlane.api.TickKind;
import dev.twinlane.io.MalformedException;
import dev.twinlane.wire.Ticks;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.LongArrayList;

/** Collects those ticks of a file that a run will play, with time counted from the first. */
final class Recording implements TickSink {
  static final int MAX_TICKS = 10_000_000;

  private final double speed;
  private final long durationNs;
  private final Map<String, Tally> tallies = new LinkedHashMap<>();
  private final LongArrayList timesNs = new LongArrayList();
  private final LongArrayList firstWords = new LongArrayList();
  private final LongArrayList sizes = new LongArrayList();
  private long firstTimeNs;

  Recording(double speed, long durationNs) {
    this.speed = speed;
    this.durationNs = durationNs;
  }

  @Override
  public void onTick(long timeNs, String symbol, TickKind kind, long price, long size) {
    if (timesNs.isEmpty()) {
      firstTimeNs = timeNs;
    }
    long dueNs = (long) ((double) (timeNs - firstTimeNs) / speed);
    if (dueNs >= durationNs) {
      return;
    }
    MalformedException.check(
        timesNs.size() < MAX_TICKS,
        "the run would play more than " + MAX_TICKS + " ticks; lower the duration or the speed");
    Tally tally = tallies.computeIfAbsent(symbol, name -> new Tally(name, tallies.size()));
    tally.ticks++;
    timesNs.addLong(dueNs);
    firstWords.addLong(Ticks.firstWord(kind, tally.arrival, price));
    sizes.addLong(Math.min(size, Ticks.MAX_SIZE));
  }

  /** Returns the market, with the symbols numbered from the busiest down. */
  Market toMarket() {
    MalformedException.check(!timesNs.isEmpty(), "the file holds no quotes or trades");
    List<Tally> ranked =
        tallies.values().stream().sorted(Comparator.comparingInt(tally -> -tally.ticks)).toList();
    int[] ranks = new int[ranked.size()];
    for (int rank = 0; rank < ranks.length; rank++) {
      ranks[ranked.get(rank).arrival] = rank;
    }
    long[] words = firstWords.toLongArray();
    for (int i = 0; i < words.length; i++) {
      long word = words[i];
      words[i] = Ticks.firstWord(Ticks.kind(word), ranks[Ticks.symbol(word)], Ticks.price(word));
    }
    return new RecordedMarket(
        ranked.stream().map(tally -> tally.name).toList(),
        timesNs.toLongArray(),
        words,
        sizes.toLongArray(),
        durationNs == Market.NEVER_NS);
  }

  private static final class Tally {
    final String name;
    final int arrival;
    int ticks;

    Tally(String name, int arrival) {
      this.name = name;
      this.arrival = arrival;
    }
  }
}
