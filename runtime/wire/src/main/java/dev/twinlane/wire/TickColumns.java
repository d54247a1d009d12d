package dev.twinlane.wire;

import dev.twinlane.io.VarintReader;
import dev.twinlane.io.VarintWriter;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * Packs a run's ticks field by field. A tick with the symbol of the one before, as the two sides of
 * a quote are, keeps only its change of price. A run needs no other to be read.
 */
public final class TickColumns {
  private final TickColumn newSymbols = new TickColumn();
  private final TickColumn kinds = new TickColumn();
  private final TickColumn sizes = new TickColumn();
  private final TickColumn gapsNs = new TickColumn();
  private final TickColumn symbols = new TickColumn();
  private final TickColumn prices = new TickColumn();
  private final TickColumn priceChanges = new TickColumn();

  /**
   * Returns false if the ticks' indexes are not their places, which is all that it can give back.
   */
  public boolean write(DirectBuffer in, int run, int count, VarintWriter out) {
    int misplaced = 0;
    int timeNs = 0;
    for (int i = 0; i < count; i++) {
      long second = in.getLong(Ticks.at(run, i) + Long.BYTES);
      misplaced |= Ticks.index(second) ^ i;
      sizes.values[i] = Ticks.size(second);
      gapsNs.values[i] = (long) Ticks.timeOffsetNs(second) - timeNs;
      timeNs = Ticks.timeOffsetNs(second);
    }
    int changes = splitFirstWords(in, run, count);
    newSymbols.write(count, out);
    kinds.write(count, out);
    sizes.write(count, out);
    gapsNs.write(count, out);
    symbols.write(changes, out);
    prices.write(changes, out);
    priceChanges.write(count - changes, out);
    return misplaced == 0;
  }

  /**
   * Returns how often the symbol changes. That cannot be predicted, so each tick is written in both
   * forms, and the one that does not apply is overwritten.
   */
  private int splitFirstWords(DirectBuffer in, int run, int count) {
    int changes = 0;
    int symbol = Ticks.MAX_SYMBOLS;
    long price = 0;
    for (int i = 0; i < count; i++) {
      long first = in.getLong(Ticks.at(run, i));
      int isNew = -(Ticks.symbol(first) ^ symbol) >>> (Integer.SIZE - 1);
      priceChanges.values[i - changes] = Ticks.price(first) - price;
      symbol = Ticks.symbol(first);
      price = Ticks.price(first);
      kinds.values[i] = Ticks.kindOrdinal(first);
      newSymbols.values[i] = isNew;
      symbols.values[changes] = symbol;
      prices.values[changes] = price;
      changes += isNew;
    }
    return changes;
  }

  /** Fills in the ticks of a run. */
  public void read(VarintReader in, MutableDirectBuffer out, int run, int count) {
    newSymbols.read(in, count);
    int changes = 0;
    for (int i = 0; i < count; i++) {
      changes += (int) newSymbols.values[i] & 1;
    }
    kinds.read(in, count);
    sizes.read(in, count);
    gapsNs.read(in, count);
    symbols.read(in, changes);
    prices.read(in, changes);
    priceChanges.read(in, count - changes);
    join(Words.arrayOf(out, Ticks.at(run, count)), run, count);
  }

  private void join(byte[] out, int run, int count) {
    int changes = 0;
    long symbol = 0;
    long price = 0;
    int timeNs = 0;
    for (int i = 0; i < count; i++) {
      long ifNew = -(newSymbols.values[i] & 1);
      symbol = (symbols.values[changes] & ifNew) | (symbol & ~ifNew);
      price =
          (prices.values[changes] & ifNew) | ((price + priceChanges.values[i - changes]) & ~ifNew);
      changes -= (int) ifNew;
      timeNs += (int) gapsNs.values[i];
      Words.put(out, Ticks.at(run, i), Ticks.firstWord((int) kinds.values[i], (int) symbol, price));
      Words.put(out, Ticks.at(run, i) + Long.BYTES, Ticks.secondWord(sizes.values[i], timeNs, i));
    }
  }
}
