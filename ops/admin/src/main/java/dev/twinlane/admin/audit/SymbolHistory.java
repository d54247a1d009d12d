package dev.twinlane.admin.audit;

import dev.twinlane.trail.StrategyHistory;
import dev.twinlane.wire.ChangeEntry;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.Lineage;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** The names and splits of the symbols that commands have changed, as a stream's lanes log them. */
public final class SymbolHistory {
  /** One symbol as of a revision of the venue's table, with its splits from the oldest on. */
  public record Symbol(int symbolId, String symbol, long revision, List<Lineage.Split> splits) {}

  /** By symbol, and then by revision. */
  private final Map<Integer, NavigableMap<Long, Instrument>> logged = new HashMap<>();

  /** The revisions whose splits the reader gets as adjustments, and so must not apply. */
  private final Set<Long> covered = new HashSet<>();

  private final Map<Integer, Symbol> news = new TreeMap<>();

  SymbolHistory() {}

  /** Returns the symbols that have changed since the last call. */
  public List<Symbol> takeNews() {
    List<Symbol> taken = List.copyOf(news.values());
    news.clear();
    return taken;
  }

  /** Splits are left out if they are {@code adjusted}, and every lane agrees on that. */
  void add(Entry entry, boolean adjusted) {
    Deployment deployment = StrategyHistory.deploymentOf(entry);
    if (entry instanceof ChangeEntry.Relisted relisted) {
      relisted.changes().instruments().forEach((symbol, terms) -> add(symbol, terms, adjusted));
    } else if (deployment != null && !deployment.instruments().plain()) {
      deployment.instrumentsBySymbol().forEach((symbol, terms) -> add(symbol, terms, adjusted));
    }
  }

  private void add(int symbol, Instrument terms, boolean adjusted) {
    if (terms.lineage().revision() == 0) {
      return;
    }
    NavigableMap<Long, Instrument> all = logged.computeIfAbsent(symbol, any -> new TreeMap<>());
    long revision = terms.lineage().revision();
    boolean isNew = all.putIfAbsent(revision, terms) == null;
    if (isNew && adjusted) {
      covered.add(revision);
    }
    if (isNew || (!adjusted && covered.remove(revision))) {
      Map<Integer, Lineage.Split> byNight = new TreeMap<>();
      all.values().stream()
          .map(Instrument::lineage)
          .filter(one -> !covered.contains(one.revision()))
          .forEach(one -> byNight.put(one.split().day(), one.split()));
      byNight.values().removeIf(split -> split.newShares() == split.oldShares());
      news.put(
          symbol,
          new Symbol(
              symbol,
              all.lastEntry().getValue().name(),
              all.lastKey(),
              List.copyOf(byNight.values())));
    }
  }
}
