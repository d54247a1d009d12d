package dev.twinlane.node.lane.feed;

import dev.twinlane.io.MalformedException;
import dev.twinlane.io.VarintReader;
import dev.twinlane.io.VarintWriter;
import dev.twinlane.wire.Ticks;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * Packs a run's ticks field by field. A tick with the symbol of the one before, as the two sides of
 * a quote are, keeps only its change of price. A run needs no other to be read.
 */
final class TickColumns {
  private final TickColumn newSymbols = new TickColumn();
  private final TickColumn kinds = new TickColumn();
  private final TickColumn sizes = new TickColumn();
  private final TickColumn gapsNs = new TickColumn();
  private final TickColumn symbols = new TickColumn();
  private final TickColumn prices = new TickColumn();
  private final TickColumn priceChanges = new TickColumn();
  private final TickColumn[] all = {
    newSymbols, kinds, sizes, gapsNs, symbols, prices, priceChanges
  };

  void write(DirectBuffer in, int run, int count, VarintWriter out) {
    for (TickColumn column : all) {
      column.clear();
    }
    int symbol = -1;
    long price = 0;
    int timeNs = 0;
    for (int i = 0; i < count; i++) {
      long first = in.getLong(Ticks.at(run, i));
      long second = in.getLong(Ticks.at(run, i) + Long.BYTES);
      kinds.add(Ticks.kindOrdinal(first));
      sizes.add(Ticks.size(second));
      gapsNs.add(Ticks.timeOffsetNs(second) - timeNs);
      if (Ticks.symbol(first) == symbol) {
        newSymbols.add(0);
        priceChanges.add(Ticks.price(first) - price);
      } else {
        newSymbols.add(1);
        symbols.add(Ticks.symbol(first));
        prices.add(Ticks.price(first));
      }
      symbol = Ticks.symbol(first);
      price = Ticks.price(first);
      timeNs = Ticks.timeOffsetNs(second);
    }
    for (TickColumn column : all) {
      column.write(out);
    }
  }

  /** Fills in the ticks of a run. */
  void read(VarintReader in, MutableDirectBuffer out, int run, int count) {
    long changes = newSymbols.read(in, count);
    MalformedException.check(changes >= 0 && changes <= count, "packed ticks are damaged");
    kinds.read(in, count);
    sizes.read(in, count);
    gapsNs.read(in, count);
    symbols.read(in, (int) changes);
    prices.read(in, (int) changes);
    priceChanges.read(in, count - (int) changes);
    int symbol = 0;
    long price = 0;
    int timeNs = 0;
    for (int i = 0; i < count; i++) {
      if (newSymbols.next() == 0) {
        price += priceChanges.next();
      } else {
        symbol = (int) symbols.next();
        price = prices.next();
      }
      timeNs += (int) gapsNs.next();
      out.putLong(Ticks.at(run, i), Ticks.firstWord((int) kinds.next(), symbol, price));
      out.putLong(Ticks.at(run, i) + Long.BYTES, Ticks.secondWord(sizes.next(), timeNs, i));
    }
  }
}
