package dev.twinlane.market;

import dev.twinlane.api.TickKind;
import dev.twinlane.feed.book.TickSink;
import dev.twinlane.io.MalformedException;
import dev.twinlane.wire.BookNews;
import dev.twinlane.wire.Pricing;
import dev.twinlane.wire.Ticks;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.agrona.collections.LongArrayList;
import org.agrona.collections.LongHashSet;

/** Collects those ticks of a file that a run will play, with time counted from the first. */
final class Recording implements TickSink {
  private static final int SYMBOLS_SHOWN = 10;
  private static final ZoneId NASDAQ = ZoneId.of("America/New_York");

  final Spool spool = new Spool();
  final SizeScale sizes;
  final Set<String> notes = new LinkedHashSet<>();
  final LongArrayList lapsesNs = new LongArrayList();

  /** By its start, the end of each time in which a file's quotes did not lapse. */
  final NavigableMap<Long, Long> heldNs = new TreeMap<>();

  final List<String> names = new ArrayList<>();

  /** If several files were merged, each time at which one begins after all before it have ended. */
  final LongHashSet fileStartsNs = new LongHashSet();

  long firstTimeNs;

  /** That in which the file's days are counted. */
  ZoneId zone;

  private final FileOptions options;
  private final double speed;
  private final long durationNs;
  private final Set<String> wanted;
  private final Set<BookNews> news;
  private final Function<String, Pricing> pricings;
  private final BitSet unwanted = new BitSet();
  private long[] tickCounts = new long[16];
  private boolean hasTicks;
  private boolean wholeBooks;

  Recording(
      FileOptions options,
      double speed,
      long durationNs,
      Set<BookNews> news,
      Function<String, Pricing> pricings) {
    this.pricings = pricings;
    this.news = news;
    this.options = options;
    zone = ZoneId.of(options.timeZone().isEmpty() ? "UTC" : options.timeZone());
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
  public Pricing pricing(int symbol) {
    return pricings.apply(names.get(symbol));
  }

  /** ITCH and LOBSTER fix what a price is. */
  void requireUsualPrices() {
    for (String name : names) {
      MalformedException.check(
          pricings.apply(name).storesAs(Pricing.USUAL),
          "in this format the prices of " + name + " have 4 decimals, and are above 0");
    }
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
  public void onQuotesHeld(long fromNs, long toNs) {
    heldNs.merge(fromNs, toNs, Math::max);
  }

  @Override
  public void onTick(long timeNs, int symbol, TickKind kind, long price, double size) {
    hasTicks = true;
    add(timeNs, symbol, Ticks.firstWord(kind, symbol, price), size);
  }

  @Override
  public void onWholeBooks() {
    wholeBooks = true;
  }

  @Override
  public boolean wantsDepth(int symbol) {
    return wholeBooks && news.contains(BookNews.BID_LEVEL) && !unwanted.get(symbol);
  }

  @Override
  public void onNews(long timeNs, int symbol, BookNews kind, long price, long size) {
    if (wholeBooks && news.contains(kind)) {
      add(timeNs, symbol, kind.firstWord(symbol, price), (double) size);
    }
  }

  void add(long timeNs, int symbol, long firstWord, double size) {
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
      spool.add(dueNs, firstWord, size);
    }
  }

  /** Puts times that count from midnight at Nasdaq on the day that the file's name gives. */
  void dateBy(String fileName) {
    LocalDate date = FileDate.in(fileName).orElse(null);
    String advice = "its name holds no date, as AAPL_2024-01-31 does";
    if (date == null) {
      MalformedException.check(
          options.timeZone().isEmpty() || options.guesses(),
          "a time zone needs a day, but " + advice);
      notes.add("The file's times are put on 1 January 1970, since " + advice + ".");
      return;
    }
    zone = options.timeZone().isEmpty() ? NASDAQ : zone;
    Instant first = date.atStartOfDay().plusNanos(firstTimeNs).atZone(zone).toInstant();
    firstTimeNs = ChronoUnit.NANOS.between(Instant.EPOCH, first);
  }

  void endFile() {
    MalformedException.check(hasTicks, "the file holds no quotes or trades");
    spool.finish();
  }

  /** Takes over all that a file's recording knows beside its ticks and symbols. */
  void adopt(Recording part, boolean first) {
    notes.addAll(part.notes);
    wholeBooks = part.wholeBooks && (first || wholeBooks);
    zone = first ? part.zone : zone;
  }

  /** Returns the market, with the symbols numbered from the busiest down. */
  RecordedMarket toMarket() {
    for (String symbol : wanted) {
      MalformedException.check(
          names.contains(symbol) && spool.count() > 0,
          "the file has no ticks of %s; its symbols include %s"
              .formatted(
                  Row.quote(symbol),
                  String.join(", ", names.stream().limit(SYMBOLS_SHOWN).toList())));
    }
    if (!wholeBooks && !news.isEmpty()) {
      notes.add("Only an ITCH file gives depth and trading status, so both stay unknown.");
    }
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
