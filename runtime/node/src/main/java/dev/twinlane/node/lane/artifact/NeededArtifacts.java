package dev.twinlane.node.lane.artifact;

import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.node.lane.state.StrategyRecord;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Sends for the jars and data sets that a lane's log names, and knows which have not come. */
public final class NeededArtifacts {
  private final List<FileStore> stores;
  private final Set<String> missing = new TreeSet<>();

  public NeededArtifacts(JarStore jars, DataStore data) {
    stores = List.of(jars, data);
  }

  /** The log does not say which of a strategy's earlier files are jars, so both stores ask. */
  public void need(StrategyRecord strategy) {
    for (String hash : strategy.files().toList()) {
      if (has(hash)) {
        stores.get(0).sweeper.onNamed(hash);
      } else {
        missing.add(hash);
        stores.forEach(store -> store.need(hash));
      }
    }
  }

  /** Stops asking for what has come. */
  public void poll() {
    if (!missing.isEmpty()) {
      for (String hash : missing.stream().filter(this::has).toList()) {
        missing.remove(hash);
        stores.forEach(store -> store.peer().forget(hash));
      }
    }
  }

  /** Returns the strategies that could not start from what is stored here. */
  public List<Integer> lacking(LaneState state) {
    if (stores.stream().noneMatch(store -> store.peer().wantsAny())) {
      return List.of();
    }
    return state.strategies().stream()
        .filter(strategy -> !strategy.files().allMatch(this::has))
        .map(StrategyRecord::number)
        .toList();
  }

  /** Returns whether files are being read back on request. */
  public boolean readingBack() {
    return stores.stream().anyMatch(FileStore::readingBack);
  }

  private boolean has(String hash) {
    return stores.stream().anyMatch(store -> store.has(hash));
  }
}
