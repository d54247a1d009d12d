package dev.twinlane.admin.audit;

import dev.twinlane.admin.client.SymbolLookup;
import dev.twinlane.trail.DayIndex;
import dev.twinlane.trail.StrategyHistory;
import dev.twinlane.wire.AuditEntry;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import java.util.HashMap;
import java.util.Map;

/** What a lane's rare entries say about its reports: the strategies, their grants, and the days. */
final class LaneIndex {
  final int lane;
  final DayIndex dayIndex = new DayIndex();
  final Map<Integer, StrategyHistory> histories = new HashMap<>();
  final LoggedSymbols symbols;
  private final int clusterId;

  /** From this position on, the log has all that moves a position. */
  long rebookedFrom = Long.MAX_VALUE;

  LaneIndex(int clusterId, int lane, SymbolLookup symbols) {
    this.clusterId = clusterId;
    this.lane = lane;
    this.symbols = new LoggedSymbols(symbols);
  }

  void add(long position, long timeNs, Entry entry) {
    dayIndex.add(position, timeNs, entry);
    if (entry instanceof Entry.Rules rules && rules.version() >= AuditEntry.Rebooked.SINCE) {
      rebookedFrom = Math.min(rebookedFrom, position);
    }
    Deployment deployment = StrategyHistory.deploymentOf(entry);
    if (deployment != null) {
      symbols.add(position, deployment);
    }
    if (StrategyHistory.strategyOf(entry) >= 0) {
      history(StrategyHistory.strategyOf(entry)).add(position, timeNs, entry);
    }
  }

  StrategyHistory history(int strategy) {
    return histories.computeIfAbsent(strategy, unseen -> new StrategyHistory());
  }

  int series(int strategy) {
    return history(strategy).series(clusterId);
  }
}
