package dev.twinlane.engine;

import dev.twinlane.engine.orders.PriceValues;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.Instruments;
import dev.twinlane.wire.Lineage;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.collections.Int2IntHashMap;
import org.agrona.collections.Object2IntHashMap;

/**
 * A deployment's symbols by index, by feed number and by name. It is most of a wide replica's heap.
 * It never changes, so a change that keeps the symbols hands it on.
 */
final class SymbolIndex {
  static final int NONE = -1;

  final int[] ids;
  final List<Instrument> instruments;
  final PriceValues values;
  final Object2IntHashMap<String> byName = new Object2IntHashMap<>(NONE);
  final Int2IntHashMap byId = new Int2IntHashMap(NONE);

  private final Instruments packed;

  SymbolIndex(Deployment deployment) {
    packed = deployment.instruments();
    ids = Arrays.stream(deployment.symbols()).distinct().toArray();
    instruments = deployment.described();
    values = new PriceValues(instruments);
    Map<Integer, Instrument> renamed = new TreeMap<>();
    for (int symbol = 0; symbol < ids.length; symbol++) {
      Instrument instrument = instruments.get(symbol);
      byId.put(ids[symbol], symbol);
      byName.putIfAbsent(instrument.name(), symbol);
      if (!instrument.lineage().formerNames().isEmpty()) {
        renamed.put(symbol, instrument);
      }
    }
    Lineage.forEachFormerName(renamed, byName::putIfAbsent);
  }

  /** Returns the index of another deployment, which is this one if the symbols are the same. */
  SymbolIndex under(Deployment next) {
    boolean same = Arrays.equals(ids, next.symbols()) && packed.equals(next.instruments());
    return same ? this : new SymbolIndex(next);
  }
}
