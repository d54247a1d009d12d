package dev.twinlane.market;

import dev.twinlane.api.Prices;
import dev.twinlane.api.TickKind;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.Pricing;
import dev.twinlane.wire.Ticks;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * A market that is a pure function of its configuration and seed. Ticks come in fives: a bid and an
 * ask for one symbol, the same for a second, and a trade in a third. Quoting both sides together
 * keeps a quiet symbol's last bid and ask from crossing.
 */
final class GeneratedMarket implements Market {
  static final int PATTERN_TICKS = 5;
  private static final int TRADE_PLACE = 4;

  private static final int FETCHED_TICKS = 32 * PATTERN_TICKS;

  private static final long LOT = 10;
  private static final int MAX_LOTS = 50;

  /** Each day starts this much further along the walk, so prices gap overnight. */
  private static final long DAY_NS = 86_400_000_000_000L;

  private final MarketConfig config;
  private final long seed;

  /** How many symbols there are without those that listings add. */
  private final int symbolCount;

  private final List<String> names;
  private final long[] tickSizes;

  /** By symbol, those whose prices are not stored as a share's. */
  private final Int2ObjectHashMap<Instrument> scaled;

  private final long reshuffleEveryNs;
  private final Schedule schedule;
  private final Zipf zipf;
  private final PriceWalk walk;
  private final long symbolKey;
  private final long sizeKey;
  private final long shuffleKey;
  private final long firstStep;

  // The stretch between two reshuffles that was used last.
  private long shuffleFromNs;
  private long shuffleUntilNs;
  private int busiest;

  // The last draw, which an ask shares with the bid before it.
  private long drawnTick = -1;
  private long drawnStep;
  private long roll;
  private int symbol;
  private long tickSize;
  private long bid;

  /** Keeps the compiler from dropping the reads of {@link #fetch}. */
  @SuppressWarnings("unused")
  private int fetched;

  GeneratedMarket(MarketConfig config, long seed) {
    this.config = config;
    this.seed = seed;
    symbolCount = config.symbols();
    names =
        Stream.concat(
                IntStream.range(0, symbolCount).mapToObj(number -> "S" + number),
                config.addedNames().stream())
            .toList();
    tickSizes = new long[names.size()];
    Arrays.fill(tickSizes, Prices.CENT);
    scaled = new Int2ObjectHashMap<>();
    for (Instrument listed : config.listings()) {
      int number = names.indexOf(listed.name());
      tickSizes[number] = listed.tickSize();
      if (!listed.pricing().storesAs(Pricing.USUAL)) {
        scaled.put(number, listed);
      }
    }
    long everyNs = config.reshuffleEveryNs();
    reshuffleEveryNs = everyNs == 0 ? NEVER_NS : Math.min(everyNs, NEVER_NS);
    schedule = new Schedule(config.rates(), config.bursts());
    zipf = new Zipf(symbolCount, config.zipf());
    walk = new PriceWalk(Dice.roll(seed, 0));
    symbolKey = Dice.roll(seed, 1);
    sizeKey = Dice.roll(seed, 2);
    shuffleKey = Dice.roll(seed, 3);
    firstStep = 0;
  }

  private GeneratedMarket(GeneratedMarket first, int day) {
    config = first.config;
    seed = first.seed;
    symbolCount = first.symbolCount;
    names = first.names;
    tickSizes = first.tickSizes;
    scaled = first.scaled;
    reshuffleEveryNs = first.reshuffleEveryNs;
    schedule = first.schedule;
    zipf = first.zipf;
    walk = first.walk;
    symbolKey = Dice.roll(first.symbolKey, day);
    sizeKey = Dice.roll(first.sizeKey, day);
    shuffleKey = first.shuffleKey;
    firstStep = PriceWalk.stepOf((day - 1) * DAY_NS);
  }

  @Override
  public Market onDay(int day) {
    return day == 1 ? this : new GeneratedMarket(this, day);
  }

  @Override
  public List<String> symbols() {
    return names;
  }

  @Override
  public int symbolCount() {
    return names.size();
  }

  /** A listing leaves the market the same one, so that an exchange's journal goes on. */
  @Override
  public long fingerprint(long durationNs) {
    return config.listings().isEmpty()
        ? Market.super.fingerprint(durationNs)
        : new GeneratedMarket(config.withListings(List.of()), seed).fingerprint(durationNs);
  }

  @Override
  public long timeNs(long tick) {
    return schedule.timeNs(tick);
  }

  @Override
  public long ticksBefore(long timeNs) {
    return schedule.ticksBefore(timeNs);
  }

  @Override
  public long firstWord(long tick, long tickTimeNs) {
    int place = (int) (tick % PATTERN_TICKS);
    int isAsk = place & 1;
    long step = PriceWalk.stepOf(tickTimeNs);
    if (tick - isAsk != drawnTick || step != drawnStep) {
      draw(tick - isAsk, step);
    }
    return word(place, symbol, bid, tickSize, roll);
  }

  /** Returns a tick as it would be if it were of a symbol that the configuration lacks. */
  long firstWordOf(int other, Instrument instrument, long tick, long tickTimeNs) {
    long otherBid = bidOf(other, instrument, PriceWalk.stepOf(tickTimeNs));
    return word(
        (int) (tick % PATTERN_TICKS),
        other,
        otherBid,
        instrument.tickSize(),
        Dice.roll(symbolKey, tick));
  }

  private static long word(int place, int symbol, long bid, long tickSize, long roll) {
    int isAsk = place & 1;
    long spread = tickSize * (1 + (symbol & 1));
    return place == TRADE_PLACE
        ? Ticks.firstWord(TickKind.TRADE, symbol, bid + spread * (roll & 1))
        : Ticks.firstWord(isAsk == 0 ? TickKind.BID : TickKind.ASK, symbol, bid + spread * isAsk);
  }

  /** One that can be negative wanders about zero, as a spread does. */
  private long bidOf(int number, Instrument instrument, long step) {
    Pricing pricing = instrument.pricing();
    long fair =
        pricing.signed()
            ? walk.drift(number, firstStep + step)
            : walk.price(number, firstStep + step);
    long ticks = Math.floorDiv(fair * (pricing.unit() / Prices.UNIT), instrument.tickSize());
    return pricing.zero() + (pricing.signed() ? ticks : Math.max(1, ticks)) * instrument.tickSize();
  }

  @Override
  public long size(long tick) {
    return LOT * (1 + Dice.below(Dice.roll(sizeKey, tick), MAX_LOTS));
  }

  /** Reads what the next draws will need. In a loop this short the cache misses overlap. */
  private void fetch(long firstTick) {
    int sum = 0;
    for (long tick = firstTick; tick < firstTick + FETCHED_TICKS; tick += PATTERN_TICKS) {
      for (int place = 0; place < PATTERN_TICKS; place += 2) {
        sum += zipf.rank(Dice.roll(symbolKey, tick + place));
      }
    }
    fetched = sum;
  }

  private void draw(long tick, long step) {
    if (tick == drawnTick + 1 && tick % FETCHED_TICKS == 0) {
      fetch(tick);
    }
    drawnTick = tick;
    drawnStep = step;
    roll = Dice.roll(symbolKey, tick);
    symbol = symbolOf(zipf.rank(roll), PriceWalk.endOf(step));
    if (tickSizes.length > symbolCount) {
      // An added symbol takes an average share of the ticks, and leaves the rest as they were.
      int other = Dice.below(Dice.roll(roll, 0), tickSizes.length);
      symbol = other < symbolCount ? symbol : other;
    }
    tickSize = config.listings().isEmpty() ? Prices.CENT : tickSizes[symbol];
    Instrument own = scaled.isEmpty() ? null : scaled.get(symbol);
    bid =
        own != null
            ? bidOf(symbol, own, step)
            : Math.max(1, walk.price(symbol, firstStep + step) / tickSize) * tickSize;
  }

  private int symbolOf(int rank, long timeNs) {
    if (timeNs < shuffleFromNs || timeNs >= shuffleUntilNs) {
      long shuffle = timeNs / reshuffleEveryNs;
      shuffleFromNs = shuffle * reshuffleEveryNs;
      shuffleUntilNs = shuffleFromNs + reshuffleEveryNs;
      // A fixed stride of a third to two thirds of the list moves the busy symbols every time.
      long stride = (symbolCount + 2L) / 3 + Dice.below(shuffleKey, symbolCount / 3);
      busiest = (int) (shuffle % symbolCount * stride % symbolCount);
    }
    int past = busiest + rank - symbolCount;
    return past + (symbolCount & (past >> 31));
  }
}
