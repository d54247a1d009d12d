package dev.twinlane.sim;

import dev.twinlane.api.TickKind;
import dev.twinlane.io.Site;
import dev.twinlane.wire.VenueSymbols;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What one feed's source has said, as a plain list. Each event has its place in the list as its
 * size, so a strategy's tick names the event that it stands for.
 */
final class TrueFeed {
  /** The price of the best bid and ask lies within this many cents of 100. */
  private static final int SPREAD_CENTS = 50;

  /** {@code symbol} is the cluster's number, and {@code serial} counts from 1. */
  record Event(int serial, int symbol, TickKind kind, int price) {}

  final String name;
  final int[] symbols;
  final List<Event> events = new ArrayList<>();

  /** Whether the source makes events, and whether anybody can hear it. */
  boolean busy = true;

  boolean heard = true;

  boolean trades = true;
  boolean heartbeats = true;

  /** The site to which a {@link TextVendor} says nothing, though it accepts its connections. */
  @Nullable Site muted;

  /** Whether a {@link TextVendor} is to leave a number out. */
  boolean skips;

  /** How old a {@link TextVendor}'s messages are when it sends them. */
  long lateNs;

  /** When a {@link TextVendor} made each event. */
  final List<Long> timesNs = new ArrayList<>();

  private final SplittableRandom random;

  TrueFeed(String name, long seed, int... symbols) {
    this.name = name;
    this.symbols = symbols;
    random = new SplittableRandom(seed);
  }

  /** Returns a symbol's name at its venue. */
  static String ticker(int symbol) {
    return "S" + symbol % VenueSymbols.PER_VENUE + "V" + VenueSymbols.venueOf(symbol);
  }

  List<String> tickers() {
    return IntStream.of(symbols).mapToObj(TrueFeed::ticker).toList();
  }

  boolean has(int symbol) {
    return IntStream.of(symbols).anyMatch(own -> own == symbol);
  }

  /** The last symbol is quoted once and then rests, so only a restatement can bring it back. */
  Event next() {
    int serial = events.size() + 1;
    boolean first = serial <= 2 * symbols.length;
    int symbol = symbols[first ? (serial - 1) / 2 : random.nextInt(symbols.length - 1)];
    TickKind kind = TickKind.values()[first ? serial % 2 : random.nextInt(trades ? 3 : 2)];
    int away = 100 * (1 + random.nextInt(SPREAD_CENTS));
    int price = 1_000_000 + (kind == TickKind.BID ? -away : kind == TickKind.ASK ? away : 0);
    events.add(new Event(serial, symbol, kind, price));
    return events.get(serial - 1);
  }

  /** Returns when a quote ceased to hold, as far as that is known. */
  long replacedNs(int serial) {
    Event quote = events.get(serial - 1);
    return IntStream.range(serial, timesNs.size())
        .filter(i -> events.get(i).symbol == quote.symbol && events.get(i).kind == quote.kind)
        .mapToLong(timesNs::get)
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  /** Returns the serial of a side's quote as it stood after an event, or 0. */
  int quoteAfter(int serial, int symbol, TickKind side) {
    for (int i = serial - 1; i >= 0; i--) {
      if (events.get(i).symbol == symbol && events.get(i).kind == side) {
        return i + 1;
      }
    }
    return 0;
  }
}
