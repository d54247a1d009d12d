package dev.twinlane.desk;

import dev.twinlane.admin.audit.Selection;
import dev.twinlane.node.admin.AdminMessage.StrategyStatus;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The intents that are next to be acknowledged. An acknowledgement covers a strategy's first so
 * many, so only these can be taken off the list without taking others too.
 */
final class OldestUnacknowledged {
  /** Ends the reading, which could otherwise cover weeks. */
  private static final class Enough extends IOException {
    private static final long serialVersionUID = 1;
  }

  final OrderRows rows;

  /** By name, the count by which the listed intents, and no others, are acknowledged. */
  final Map<String, Long> seen = new TreeMap<>();

  private final Map<String, StrategyStatus> pending;
  private final Map<String, Long> met = new HashMap<>();
  private final int wanted;

  /** The selection must hold every unacknowledged intent of the strategies. It may hold more. */
  OldestUnacknowledged(Selection selection, Map<String, StrategyStatus> pending, int wanted)
      throws IOException {
    this.pending = pending;
    this.wanted = wanted;
    rows = new OrderRows(selection, wanted);
    try {
      selection.readPlaced(this::take);
    } catch (Enough full) {
      // The rest are listed once these are acknowledged.
    }
  }

  private void take(long position, @Nullable Object[] row) throws Enough {
    String name = rows.strategy(row);
    StrategyStatus status = pending.get(name);
    if (status == null
        || position < status.mishaps().runPosition()
        || rows.isOlder(row, status.mishaps().oldestCauseNs())) {
      return;
    }
    long later = status.mishaps().runIntents() - met.merge(name, 1L, Long::sum);
    if (later >= 0 && later < status.mishaps().unacknowledged()) {
      rows.add(row);
      seen.put(name, status.cancelledUnsent() - later);
    }
    if (rows.size() == wanted) {
      throw new Enough();
    }
  }
}
