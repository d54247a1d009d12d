package dev.twinlane.wire;

import dev.twinlane.io.VarintReader;
import dev.twinlane.io.VarintWriter;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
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
  private final MutableDirectBuffer onHeap = new ExpandableArrayBuffer();

  /**
   * Returns false if the ticks' indexes are not their places, which is all that it can give back.
   */
  public boolean write(DirectBuffer in, int run, int count, VarintWriter out) {
    byte[] ticks = in.byteArray();
    int start = in.wrapAdjustment() + run;
    if (ticks == null) {
      onHeap.putBytes(0, in, run, Ticks.at(0, count));
      ticks = onHeap.byteArray();
      start = 0;
    }
    boolean inPlace = splitSecondWords(ticks, start, count);
    int changes = splitFirstWords(ticks, start, count);
    newSymbols.write(count, out);
    kinds.write(count, out);
    sizes.write(count, out);
    gapsNs.write(count, out);
    symbols.write(changes, out);
    prices.write(changes, out);
    priceChanges.write(count - changes, out);
    return inPlace;
  }

  /** Returns whether each tick's index is its place. */
  private boolean splitSecondWords(byte[] in, int run, int count) {
    long[] size = sizes.values;
    long[] gapNs = gapsNs.values;
    int misplaced = 0;
    int timeNs = 0;
    for (int i = 0; i < count; i++) {
      long second = Words.get(in, Ticks.at(run, i) + Long.BYTES);
      misplaced |= Ticks.index(second) ^ i;
      size[i] = Ticks.size(second);
      gapNs[i] = (long) Ticks.timeOffsetNs(second) - timeNs;
      timeNs = Ticks.timeOffsetNs(second);
    }
    return misplaced == 0;
  }

  /**
   * Returns how often the symbol changes. That cannot be predicted, so each tick is written in both
   * forms, and the one that does not apply is overwritten.
   */
  private int splitFirstWords(byte[] in, int run, int count) {
    long[] kind = kinds.values;
    long[] isNewSymbol = newSymbols.values;
    long[] newSymbol = symbols.values;
    long[] newPrice = prices.values;
    long[] priceChange = priceChanges.values;
    int changes = 0;
    int symbol = Ticks.MAX_SYMBOLS;
    long price = 0;
    for (int i = 0; i < count; i++) {
      long first = Words.get(in, Ticks.at(run, i));
      int isNew = -(Ticks.symbol(first) ^ symbol) >>> (Integer.SIZE - 1);
      priceChange[i - changes] = Ticks.price(first) - price;
      symbol = Ticks.symbol(first);
      price = Ticks.price(first);
      kind[i] = Ticks.kindOrdinal(first);
      isNewSymbol[i] = isNew;
      newSymbol[changes] = symbol;
      newPrice[changes] = price;
      changes += isNew;
    }
    return changes;
  }

  /** Fills in the ticks of a run. */
  public void read(VarintReader in, MutableDirectBuffer out, int run, int count) {
    newSymbols.read(in, count);
    long[] isNewSymbol = newSymbols.values;
    int changes = 0;
    for (int i = 0; i < count; i++) {
      changes += (int) isNewSymbol[i] & 1;
    }
    kinds.read(in, count);
    sizes.read(in, count);
    gapsNs.read(in, count);
    symbols.read(in, changes);
    prices.read(in, changes);
    priceChanges.read(in, count - changes);
    byte[] ticks = Words.arrayOf(out, Ticks.at(run, count));
    joinFirstWords(ticks, run, count);
    joinSecondWords(ticks, run, count);
  }

  private void joinFirstWords(byte[] out, int run, int count) {
    long[] kind = kinds.values;
    long[] isNewSymbol = newSymbols.values;
    long[] newSymbol = symbols.values;
    long[] newPrice = prices.values;
    long[] priceChange = priceChanges.values;
    int changes = 0;
    long symbol = 0;
    long price = 0;
    for (int i = 0; i < count; i++) {
      long ifNew = -(isNewSymbol[i] & 1);
      symbol = (newSymbol[changes] & ifNew) | (symbol & ~ifNew);
      price = (newPrice[changes] & ifNew) | ((price + priceChange[i - changes]) & ~ifNew);
      changes -= (int) ifNew;
      Words.put(out, Ticks.at(run, i), Ticks.firstWord((int) kind[i], (int) symbol, price));
    }
  }

  private void joinSecondWords(byte[] out, int run, int count) {
    long[] size = sizes.values;
    long[] gapNs = gapsNs.values;
    int timeNs = 0;
    for (int i = 0; i < count; i++) {
      timeNs += (int) gapNs[i];
      Words.put(out, Ticks.at(run, i) + Long.BYTES, Ticks.secondWord(size[i], timeNs, i));
    }
  }
}
