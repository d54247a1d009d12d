package dev.twinlane.market;

import dev.twinlane.api.TickKind;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.Lineage;
import dev.twinlane.wire.Sequences;
import dev.twinlane.wire.Ticks;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * What changes of its symbols do to a running market's ticks. Each counts from a tick on, so that
 * any tick can still be made again. A new symbol takes an average share of the ticks, and a changed
 * one follows its splits and its tick size.
 */
public final class Relistings {
  /** A change, and the feed's first sequence number that was not yet published when it came. */
  public record Change(long from, int symbol, Instrument instrument) {}

  private final int configured;
  private final List<Change> added = new ArrayList<>();
  private final Int2ObjectHashMap<List<Change>> bySymbol = new Int2ObjectHashMap<>();

  public Relistings(Market market) {
    configured = market.symbolCount();
  }

  /** Returns a number just below a tick's sequence number, so that no published tick changes. */
  private static long place(int day, long tick) {
    return Sequences.first(day) + tick;
  }

  /** Takes the next change. */
  public void add(Change change) {
    if (!bySymbol.containsKey(change.symbol) && change.symbol >= configured) {
      added.add(change);
    }
    bySymbol.computeIfAbsent(change.symbol, any -> new ArrayList<>()).add(change);
  }

  public boolean isEmpty() {
    return bySymbol.isEmpty();
  }

  /** Returns what becomes of the first word that a day's market has made for a tick. */
  public long apply(Market market, int day, long tick, long timeNs, long word) {
    // A bid and its ask change together.
    long place = place(day, tick - tick % GeneratedMarket.PATTERN_TICKS);
    int count = added.size();
    while (count > 0 && added.get(count - 1).from > place) {
      count--;
    }
    int drawn = Dice.below(Dice.roll(configured, place), configured + count) - configured;
    long own = word;
    if (drawn >= 0 && market instanceof GeneratedMarket generated) {
      own =
          generated.firstWordOf(added.get(drawn).symbol, added.get(drawn).instrument, tick, timeNs);
    }
    List<Change> changes = bySymbol.get(Ticks.symbol(own));
    return changes == null || changes.get(0).from > place || Ticks.price(own) == 0
        ? own
        : repriced(own, changes, day, place);
  }

  private static long repriced(long word, List<Change> changes, int day, long place) {
    int last = changes.size() - 1;
    while (changes.get(last).from > place) {
      last--;
    }
    Instrument instrument = changes.get(last).instrument;
    double price = (double) instrument.pricing().steps(Ticks.price(word));
    for (int i = last, before = day; i >= 0; i--) {
      Lineage.Split split = changes.get(i).instrument.lineage().split();
      if (split.day() < before) {
        before = split.day();
        price = price * (double) split.oldShares() / (double) split.newShares();
      }
    }
    double ticks = price / (double) instrument.tickSize();
    long onGrid = (long) (Ticks.kind(word) == TickKind.ASK ? Math.ceil(ticks) : Math.floor(ticks));
    long stored = onGrid * instrument.tickSize() + instrument.pricing().zero();
    return Ticks.firstWord(
        Ticks.kind(word), Ticks.symbol(word), Math.max(1, Math.min(stored, Ticks.MAX_PRICE)));
  }
}
