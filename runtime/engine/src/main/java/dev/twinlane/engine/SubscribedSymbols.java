package dev.twinlane.engine;

import dev.twinlane.api.Configuration;
import dev.twinlane.api.Parameters;
import dev.twinlane.wire.Deployment;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.agrona.collections.Long2LongHashMap;

/** A deployment's parameters, and its symbols under both their names: index and feed number. */
public final class SubscribedSymbols implements Configuration {
  private final Parameters parameters;
  private final int[] symbolIds;
  private final Set<String> read = new TreeSet<>();
  private boolean notesReads = true;
  private final BitSet dropped = new BitSet();
  private final Long2LongHashMap symbols = new Long2LongHashMap(-1);

  SubscribedSymbols(Deployment deployment) {
    parameters = new Parameters(deployment.parameters(), this::noteRead);
    symbolIds = Arrays.stream(deployment.symbols()).distinct().toArray();
    for (int symbol = 0; symbol < symbolIds.length; symbol++) {
      symbols.put(symbolIds[symbol], symbol);
    }
    dropped.set(0, symbolIds.length);
    Arrays.stream(deployment.subscribed()).map(this::symbol).forEach(dropped::clear);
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
  public boolean isSubscribed(int symbol) {
    return !dropped.get(Objects.checkIndex(symbol, symbolIds.length));
  }

  /** Returns the index of a feed number, or -1 if it is not subscribed. */
  public int symbol(int symbolId) {
    return (int) symbols.get(symbolId);
  }

  /** Returns the parameters that the code has asked for so far, and takes no note of later ones. */
  Set<String> takeReadParameters() {
    notesReads = false;
    return read;
  }

  private void noteRead(String name) {
    if (notesReads) {
      read.add(name);
    }
  }
}
