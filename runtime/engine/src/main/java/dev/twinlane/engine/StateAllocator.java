package dev.twinlane.engine;

import dev.twinlane.api.DataSet;
import dev.twinlane.api.Depth;
import dev.twinlane.api.Gauge;
import dev.twinlane.api.LongArray;
import dev.twinlane.api.Setup;
import dev.twinlane.api.StateShape;
import dev.twinlane.api.TradingStatuses;
import dev.twinlane.engine.insight.Gauges;
import dev.twinlane.engine.sandbox.BudgetExceeded;
import dev.twinlane.state.Memory;
import dev.twinlane.wire.Deployment;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Hands out the strategy's part of the memory, in the order asked for. */
final class StateAllocator extends Configured implements Setup {
  private final Memory memory;
  private final long firstOffset;
  private final long allowedBytes;
  private final Map<String, DataSet> data;
  private final Map<String, NamedState> declared = new LinkedHashMap<>();
  private final Gauges gauges;
  private final BookWatch books;
  private final SymbolRows symbolRows;
  private boolean skipsTicks;
  private long usedBytes;
  private int unnamed;
  private boolean sealed;

  StateAllocator(Deployment deployment, Ledger ledger, Map<String, DataSet> data, Gauges gauges) {
    super(ledger.subscription);
    this.gauges = gauges;
    this.data = data;
    memory = ledger.memory;
    books = ledger.books;
    symbolRows = ledger.symbolRows;
    firstOffset = Ledger.headBytes(deployment);
    allowedBytes = deployment.stateBytes();
  }

  @Override
  public LongArray words(String name, StateShape shape) {
    if (sealed) {
      throw new IllegalStateException("state can be declared only in declare()");
    }
    String key = name.isEmpty() ? "#" + unnamed++ : name;
    if (declared.containsKey(key)) {
      throw new IllegalArgumentException("two pieces of state are named " + key);
    }
    long length = shape.words();
    if (length > (allowedBytes - usedBytes) / Long.BYTES) {
      throw new BudgetExceeded("more state than the " + allowedBytes + " bytes allowed");
    }
    StateArray array = new StateArray(memory, firstOffset + usedBytes, length);
    symbolRows.consider(array);
    usedBytes += length * Long.BYTES;
    declared.put(key, new NamedState(key, shape, array.region));
    return array;
  }

  @Override
  public Gauge gauge(String name) {
    if (sealed) {
      throw new IllegalStateException("a gauge can be declared only in declare()");
    }
    return gauges.declare(name);
  }

  @Override
  public void skipTicksWhenLate() {
    if (sealed) {
      throw new IllegalStateException("skipping ticks can be declared only in declare()");
    }
    skipsTicks = true;
  }

  @Override
  public Depth depth() {
    return books.declareDepth(this);
  }

  @Override
  public TradingStatuses tradingStatuses() {
    return books.declareStatuses(this);
  }

  boolean skipsTicks() {
    return skipsTicks;
  }

  @Override
  public DataSet data(String name) {
    DataSet set = data.get(name);
    if (set == null) {
      throw new IllegalArgumentException("no data set named " + name + " is attached");
    }
    return set;
  }

  @Override
  public boolean hasData(String name) {
    return data.containsKey(name);
  }

  /** Refuses further state, and returns what was declared. */
  List<NamedState> seal() {
    sealed = true;
    return List.copyOf(declared.values());
  }
}
