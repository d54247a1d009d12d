package dev.twinlane.market;

import dev.twinlane.api.TickKind;
import dev.twinlane.io.MalformedException;
import dev.twinlane.wire.Ticks;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.agrona.collections.LongArrayList;

/** Collects those ticks of a file that a run will play, with time counted from the first. */
final class Recording implements TickSink {
  private static final int SYMBOLS_SHOWN = 10;

  final Spool spool = new Spool();
  final SizeScale sizes;
  final Set<String> notes = new LinkedHashSet<>();
  final LongArrayList lapsesNs = new LongArrayList();
  long firstTimeNs;

  private final double speed;
  private final long durationNs;
  private final Set<String> wanted;
  private final List<String> names = new ArrayList<>();
  private final BitSet unwanted = new BitSet();
  private long[] tickCounts = new long[16];
  private boolean hasTicks;

  Recording(FileOptions options, double speed, long durationNs) {
    this.speed = speed;
    this.durationNs = durationNs;
    wanted = new LinkedHashSet<>(options.symbols());
    sizes = new SizeScale(options.sizeScale());
  }

  @Override
  public int number(String symbol) {
    MalformedException.check(names.size() < Ticks.MAX_SYMBOLS, "there are too many symbols");
    int number = names.size();
    names.add(symbol);
    unwanted.set(number, !wanted.isEmpty() && !wanted.contains(symbol));
    if (number == tickCounts.length) {
      tickCounts = Arrays.copyOf(tickCounts, 2 * number);
    }
    return number;
  }

  @Override
  public boolean wants(int symbol) {
    hasTicks |= unwanted.get(symbol);
    return !unwanted.get(symbol);
  }

  @Override
  public void onQuotesLapsed(long timeNs) {
    lapsesNs.addLong(timeNs);
  }

  @Override
  public void onTick(long timeNs, int symbol, TickKind kind, long price, double size) {
    hasTicks = true;
    if (unwanted.get(symbol)) {
      return;
    }
    if (spool.count() == 0) {
      firstTimeNs = timeNs;
    }
    long sinceNs = timeNs - firstTimeNs;
    MalformedException.check(sinceNs < Market.NEVER_NS - 1, "the file spans more than 9 years");
    long dueNs = speed == 1 ? sinceNs : (long) ((double) sinceNs / speed);
    sizes.see(size);
    if (dueNs < durationNs) {
      tickCounts[symbol]++;
      spool.add(dueNs, Ticks.firstWord(kind, symbol, price), size);
    }
  }

  /** Returns the market, with the symbols numbered from the busiest down. */
  RecordedMarket toMarket() {
    MalformedException.check(hasTicks, "the file holds no quotes or trades");
    for (String symbol : wanted) {
      MalformedException.check(
          names.contains(symbol) && spool.count() > 0,
          "the file has no ticks of %s; its symbols include %s"
              .formatted(
                  Row.quote(symbol),
                  String.join(", ", names.stream().limit(SYMBOLS_SHOWN).toList())));
    }
    spool.finish();
    sizes.settle(notes::add);
    List<Integer> ranked =
        IntStream.range(0, names.size())
            .filter(number -> tickCounts[number] > 0)
            .boxed()
            .sorted(Comparator.comparingLong(number -> -tickCounts[number]))
            .toList();
    int[] ranks = new int[names.size()];
    for (int rank = 0; rank < ranked.size(); rank++) {
      ranks[ranked.get(rank)] = rank;
    }
    List<String> symbols = ranked.stream().map(names::get).toList();
    return new RecordedMarket(this, symbols, ranks, durationNs == Market.NEVER_NS);
  }
}
