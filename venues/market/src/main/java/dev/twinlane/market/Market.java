package dev.twinlane.market;

import java.nio.file.Path;
import java.util.List;
import java.util.Set;

/**
 * A sequence of ticks, numbered from 0, in which any tick can be had at once. So the feed keeps no
 * history, and a restart or a rewind costs nothing. Times count from the open and never go back.
 * One thread uses an instance.
 */
public interface Market {
  /** The time of a tick that does not exist. */
  long NEVER_NS = 1L << 58;

  /** Builds a market that is good for {@code durationNs}. */
  static Market load(MarketConfig config, long seed, long durationNs) {
    String file = config.file();
    return file == null
        ? new GeneratedMarket(config, seed)
        : MarketFile.read(
            Path.of(file),
            config.options(),
            config.speed(),
            durationNs,
            Set.of(),
            name -> config.instrument(name).pricing());
  }

  /** Returns the symbols' names by number. The busiest at the open come first. */
  List<String> symbols();

  int symbolCount();

  /** Returns when a tick is scheduled, or {@link #NEVER_NS}. */
  long timeNs(long tick);

  /** Returns how many ticks are scheduled before {@code timeNs}. */
  long ticksBefore(long timeNs);

  /** Returns a tick's kind, symbol and price as {@link Ticks#firstWord} packs them. */
  long firstWord(long tick, long tickTimeNs);

  long size(long tick);

  /** Returns the market of a trading day, from 1. Its ticks keep the same schedule. */
  default Market onDay(int day) {
    return this;
  }

  /** Returns a number that all but surely differs for another market or duration. */
  default long fingerprint(long durationNs) {
    long ticks = ticksBefore(durationNs);
    long print = Dice.roll(Dice.roll(durationNs, symbolCount()), ticks);
    return ticks == 0 ? print : Dice.roll(print, firstWord(ticks - 1, timeNs(ticks - 1)));
  }
}
