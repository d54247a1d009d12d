package dev.twinlane.admin.audit;

import dev.twinlane.admin.client.SymbolLookup;
import dev.twinlane.output.Spelling;
import dev.twinlane.trail.StrategyHistory;
import dev.twinlane.wire.AuditEntry.Rebooked;
import dev.twinlane.wire.ManualEntry;
import dev.twinlane.wire.Pricing;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Shares that one position gained or lost without a fill, as a row of {@link Table#ADJUSTMENTS}.
 */
public final class Adjustment {
  private final LaneIndex index;
  private final Rebooked entry;
  private final Rebooked.Line line;

  private Adjustment(LaneIndex index, Rebooked entry, Rebooked.Line line) {
    this.index = index;
    this.entry = entry;
    this.line = line;
  }

  static List<Adjustment> in(Rebooked entry, LaneIndex index) {
    return entry.lines().stream().map(line -> new Adjustment(index, entry, line)).toList();
  }

  public int symbolId() {
    return line.symbol();
  }

  public @Nullable Object[] cells() {
    StrategyHistory history = index.history(entry.strategy());
    SymbolLookup symbols = index.symbols.at(entry.position());
    Pricing pricing = symbols.pricing(line.symbol());
    ManualEntry.Request request = history.requestAt(entry.position());
    String venue = symbols.venue(line.symbol());
    return new @Nullable Object[] {
      history.name(entry.strategy()),
      index.lane,
      entry.position(),
      symbols.apply(line.symbol()),
      Spelling.of(entry.kind()),
      line.shares(),
      line.held(),
      line.price() == 0 ? null : pricing.decimal(line.price()),
      Spelling.time(entry.timeNs()),
      index.dayIndex.dayAt(entry.timeNs()),
      request == null ? null : request.reason(),
      request == null ? changer(history) : request.operator(),
      venue.isEmpty() ? null : venue,
      pricing.multiplier() == 1 ? null : pricing.exactMultiplier()
    };
  }

  /**
   * Returns the time by which exports and streams select an entry: that of its logging, so that no
   * poller misses it. The log's clock can be a little behind a replica's.
   */
  static long selectedAtNs(Rebooked entry, long logTimeNs) {
    return Math.max(entry.timeNs(), logTimeNs);
  }

  /**
   * A deployment's positions are booked a few entries after it. An open or a trade has no operator.
   */
  private @Nullable String changer(StrategyHistory history) {
    StrategyHistory.Version version = history.versionAt(entry.position());
    return version != null
            && (version.position() == entry.position() || entry.kind() == Rebooked.Kind.SET)
        ? version.operator()
        : null;
  }
}
