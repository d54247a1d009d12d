package dev.twinlane.engine;

import dev.twinlane.api.Configuration;
import dev.twinlane.api.Parameters;
import dev.twinlane.engine.orders.PriceValues;
import dev.twinlane.engine.sandbox.ParameterUse;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.Lineage;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;

/** A deployment's parameters, and its symbols by index, by feed number and by name. */
public final class SubscribedSymbols implements Configuration {
  private final Parameters parameters;
  private final SymbolIndex index;
  private final int[] symbolIds;
  private final List<Instrument> instruments;
  public final PriceValues values;
  final ParameterUse parameterUse;
  private final BitSet dropped = new BitSet();

  SubscribedSymbols(Deployment deployment) {
    this(deployment, new SymbolIndex(deployment));
  }

  private SubscribedSymbols(Deployment deployment, SymbolIndex index) {
    this.index = index;
    parameterUse = new ParameterUse(deployment.parameters());
    parameters =
        new Parameters(deployment.parameters(), parameterUse::noteRead, parameterUse::noteInexact);
    symbolIds = index.ids;
    instruments = index.instruments;
    values = index.values;
    dropped.set(0, symbolIds.length);
    Arrays.stream(deployment.subscribed()).map(this::symbol).forEach(dropped::clear);
  }

  /** Returns those of a changed deployment. */
  SubscribedSymbols under(Deployment next) {
    return new SubscribedSymbols(next, index.under(next));
  }

  @Override
  public Parameters parameters() {
    return parameters;
  }

  @Override
  public int symbolCount() {
    return symbolIds.length;
  }

  @Override
  public int symbolId(int symbol) {
    return symbolIds[symbol];
  }

  @Override
  public String symbolName(int symbol) {
    return instruments.get(symbol).name();
  }

  @Override
  public boolean hasSymbol(String name) {
    return index.byName.containsKey(name);
  }

  @Override
  public int symbol(String name) {
    int symbol = index.byName.getValue(name);
    if (symbol == SymbolIndex.NONE) {
      throw new IllegalArgumentException("it has no symbol named " + name);
    }
    return symbol;
  }

  @Override
  public long tickSize(int symbol) {
    return instruments.get(symbol).tickSize();
  }

  @Override
  public long priceUnit(int symbol) {
    return instrument(symbol).pricing().unit();
  }

  @Override
  public double multiplier(int symbol) {
    return instrument(symbol).pricing().multiplier();
  }

  public Instrument instrument(int symbol) {
    return instruments.get(symbol);
  }

  /** Returns the latest split that the deployment knows of. */
  Lineage.Split split(int symbol) {
    return instrument(symbol).lineage().split();
  }

  @Override
  public long lotSize(int symbol) {
    return instruments.get(symbol).lotSize();
  }

  @Override
  public boolean isSubscribed(int symbol) {
    return !dropped.get(Objects.checkIndex(symbol, symbolIds.length));
  }

  boolean hasAnyIn(Entry.FeedGap gap) {
    return gap.concernsAny(symbolIds);
  }

  /** Returns the index of a feed number, or -1 if it is not subscribed. */
  public int symbol(int symbolId) {
    return index.byId.get(symbolId);
  }
}
