package dev.twinlane.market;

import dev.twinlane.api.Prices;
import dev.twinlane.io.BadInputException;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.Ticks;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where ticks come from: {@link #generated} or {@link #recorded}. Times count from the open.
 *
 * @param zipf the symbol of rank r, from 1, gets ticks in proportion to 1 / r^zipf
 * @param reshuffleEveryNs how often other symbols become the busy ones, or 0 for never
 * @param file a market data file, or null for a generated market
 * @param speed how many times faster than recorded the file is played
 * @param listings the symbols that have sizes or a pricing of their own. In a generated market,
 *     each new name is a further symbol, numbered behind the others
 */
public record MarketConfig(
    int symbols,
    double zipf,
    List<Rate> rates,
    @Nullable Bursts bursts,
    long reshuffleEveryNs,
    @Nullable String file,
    double speed,
    FileOptions options,
    List<Instrument> listings) {
  public static final double MAX_TICKS_PER_SECOND = 100_000_000;
  public static final double MAX_BURST_FACTOR = 100;

  /** The tick rate from {@code fromNs} until the next rate starts. */
  public record Rate(long fromNs, double ticksPerSecond) {
    public Rate {
      require(fromNs >= 0 && fromNs < Market.NEVER_NS, "a rate must start from 0 to 9 years in");
      require(
          ticksPerSecond >= 0 && ticksPerSecond <= MAX_TICKS_PER_SECOND,
          "ticks_per_second must be from 0 to 100000000");
    }
  }

  /** Multiplies the rate during the first {@code forNs} of every {@code everyNs}. */
  public record Bursts(long everyNs, long forNs, double factor) {
    public Bursts {
      require(everyNs < Market.NEVER_NS, "bursts must be under 9 years apart");
      require(forNs > 0 && forNs <= everyNs, "a burst's 'for' must be above 0 and at most 'every'");
      require(factor > 0 && factor <= MAX_BURST_FACTOR, "factor must be above 0 and at most 100");
    }
  }

  public MarketConfig {
    rates = List.copyOf(rates);
    listings = List.copyOf(listings);
    require(
        listings.stream().map(Instrument::name).distinct().count() == listings.size(),
        "a symbol is listed twice");
    require(speed > 0 && Double.isFinite(speed), "speed must be above 0");
    if (file == null) {
      require(symbols > 0 && symbols <= Ticks.MAX_SYMBOLS, "symbols must be from 1 to 1048576");
      require(symbols + listings.size() <= Ticks.MAX_SYMBOLS, "there are too many symbols");
      require(zipf >= 0 && Double.isFinite(zipf), "zipf must be 0 or more");
      require(reshuffleEveryNs >= 0, "reshuffle_every must not be negative");
      require(!rates.isEmpty(), "rates must not be empty");
      for (int i = 1; i < rates.size(); i++) {
        require(rates.get(i).fromNs > rates.get(i - 1).fromNs, "rates must be in order of time");
      }
    }
  }

  public static MarketConfig generated(
      int symbols, double zipf, List<Rate> rates, @Nullable Bursts bursts, long reshuffleEveryNs) {
    return new MarketConfig(
        symbols, zipf, rates, bursts, reshuffleEveryNs, null, 1, FileOptions.NONE, List.of());
  }

  /** Returns a generated market with one rate and a Zipf exponent of 1. */
  public static MarketConfig steady(int symbols, double ticksPerSecond) {
    return generated(symbols, 1, List.of(new Rate(0, ticksPerSecond)), null, 0);
  }

  public static MarketConfig recorded(Path file, double speed, FileOptions options) {
    return new MarketConfig(0, 0, List.of(), null, 0, file.toString(), speed, options, List.of());
  }

  public MarketConfig withListings(List<Instrument> others) {
    return new MarketConfig(
        symbols, zipf, rates, bursts, reshuffleEveryNs, file, speed, options, others);
  }

  /** Returns the names that listings add to a generated market, in the order of their numbers. */
  List<String> addedNames() {
    return listings.stream()
        .map(Instrument::name)
        .filter(name -> file == null && !isGenerated(name))
        .toList();
  }

  /** Returns whether this is an earlier market, with at most other sizes and further symbols. */
  public boolean continues(MarketConfig earlier) {
    return withListings(List.of()).equals(earlier.withListings(List.of()))
        && Collections.indexOfSubList(addedNames(), earlier.addedNames()) == 0
        && Stream.concat(listings.stream(), earlier.listings.stream())
            .map(Instrument::name)
            .allMatch(
                name -> instrument(name).pricing().storesAs(earlier.instrument(name).pricing()));
  }

  /** Returns a symbol's tick and lot size. Generated prices are whole cents unless it is listed. */
  public Instrument instrument(String name) {
    return listings.stream()
        .filter(listed -> listed.name().equals(name))
        .findAny()
        .orElseGet(() -> new Instrument(name, file == null ? Prices.CENT : 1, 1));
  }

  private boolean isGenerated(String name) {
    return name.matches("S(0|[1-9]\\d{0,6})") && Integer.parseInt(name.substring(1)) < symbols;
  }

  private static void require(boolean condition, String cause) {
    if (!condition) {
      throw new BadInputException("market: " + cause);
    }
  }
}
