package dev.twinlane.market;

import dev.twinlane.wire.Ticks;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.List;

/** A file's ticks. They are played once, or over and over for an endless feed. */
public final class RecordedMarket implements Market {
  private static final long REPEAT_PAUSE_NS = 1_000_000;
  private static final long SURE_NIGHT_NS = 7 * 3600 * Times.SECOND_NS;

  private final Recording recording;
  private final Spool spool;
  private final List<String> symbols;
  private final int[] ranks;
  private final long count;
  private final long periodNs;
  private final long rounds;

  /** {@code ranks} gives each symbol's number by the order in which the file first names them. */
  RecordedMarket(Recording recording, List<String> symbols, int[] ranks, boolean repeats) {
    this.recording = recording;
    this.symbols = symbols;
    this.ranks = ranks;
    spool = recording.spool;
    count = spool.count();
    periodNs = spool.timeNs(count - 1) + REPEAT_PAUSE_NS;
    rounds = repeats ? Math.max(1, NEVER_NS / periodNs) : 1;
  }

  /**
   * Returns the first tick's time in the file: since 1970, or since midnight if it has no dates.
   */
  public long openTimeNs() {
    return recording.firstTimeNs;
  }

  /** Returns how many ticks one playing has. */
  public long tickCount() {
    return count;
  }

  /**
   * Returns when, in the file's time, all quotes lapse for the {@code n}th time, counted from 0.
   * Past the last, it returns {@link Long#MAX_VALUE}.
   */
  public long lapseTimeNs(int n) {
    return n < recording.lapsesNs.size() ? recording.lapsesNs.getLong(n) : Long.MAX_VALUE;
  }

  /**
   * Returns whether a night lies between two ticks, given in the file's time: a pause of over an
   * hour in which the date changes, or one that is longer than a day's session. Between two files,
   * a change of the date is enough.
   */
  public boolean isNight(long fromNs, long toNs) {
    return toNs > fromNs
        && fromNs >= Times.DAY_NS
        && (toNs - fromNs > QuoteReader.LAPSE_NS || recording.fileStartsNs.contains(toNs))
        && (toNs - fromNs >= SURE_NIGHT_NS || !date(fromNs).equals(date(toNs)));
  }

  /** Returns whether a file kept its quotes up between two times, as a polling recorder does. */
  public boolean holdsQuotes(long fromNs, long toNs) {
    return recording.heldNs.headMap(fromNs, true).values().stream()
        .anyMatch(endNs -> endNs >= toNs);
  }

  /** Returns the date of a time, in the zone in which its days are counted. */
  public LocalDate date(long timeNs) {
    return LocalDate.ofInstant(Instant.EPOCH.plusNanos(timeNs), recording.zone);
  }

  /** Returns what a size of 1 is in the file's terms. */
  public BigDecimal sizeUnit() {
    return recording.sizes.unit();
  }

  /** Returns a sentence for each way in which the ticks depart from the file. */
  public List<String> notes() {
    return List.copyOf(recording.notes);
  }

  @Override
  public List<String> symbols() {
    return symbols;
  }

  @Override
  public int symbolCount() {
    return symbols.size();
  }

  @Override
  public long timeNs(long tick) {
    long round = tick < count ? 0 : tick / count;
    return round < rounds ? round * periodNs + spool.timeNs(place(tick)) : NEVER_NS;
  }

  @Override
  public long ticksBefore(long timeNs) {
    long round = Math.min(Math.max(0, timeNs) / periodNs, rounds - 1);
    return round * count + spool.ticksBefore(timeNs - round * periodNs);
  }

  @Override
  public long firstWord(long tick, long tickTimeNs) {
    long word = spool.firstWord(place(tick));
    return Ticks.firstWord(Ticks.kindOrdinal(word), ranks[Ticks.symbol(word)], Ticks.price(word));
  }

  @Override
  public long size(long tick) {
    return recording.sizes.apply(spool.size(place(tick)));
  }

  private long place(long tick) {
    return tick < count ? tick : tick % count;
  }

  /** Returns a number that all but surely differs if any name, or any tick that is played, does. */
  public long digest() {
    long digest = count;
    for (String symbol : symbols) {
      digest = symbol.chars().asLongStream().reduce(Dice.roll(digest, symbol.length()), Dice::roll);
    }
    for (long tick = 0; tick < count; tick++) {
      long timeNs = timeNs(tick);
      digest = Dice.roll(Dice.roll(Dice.roll(digest, timeNs), firstWord(tick, timeNs)), size(tick));
    }
    return digest;
  }

  /** Returns the zone in which its days are counted. */
  public ZoneId zone() {
    return recording.zone;
  }
}
