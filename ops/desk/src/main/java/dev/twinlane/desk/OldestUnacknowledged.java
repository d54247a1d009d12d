package dev.twinlane.desk;

import dev.twinlane.admin.audit.Row;
import dev.twinlane.admin.audit.Selection;
import dev.twinlane.node.admin.StatusMessage.StrategyStatus;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The intents that are next to be acknowledged, the oldest of all lanes. An acknowledgement covers
 * a strategy's first so many, so only these can be taken off the list without taking others too.
 */
final class OldestUnacknowledged {
  /** An intent, and the count that acknowledges its strategy's up to it. */
  private record Next(Row row, String listedName, long count) {}

  /** In the order in which they were cancelled. */
  final List<Row> rows = new ArrayList<>();

  /** By name, the count by which the listed intents, and no others, are acknowledged. */
  final Map<String, Long> seen = new TreeMap<>();

  private final Map<Integer, StrategyStatus> pending;
  private final Map<Integer, Long> met = new HashMap<>();
  private final Map<Integer, Deque<Next>> lanes = new HashMap<>();

  /** The selection must hold every unacknowledged intent of the strategies. It may hold more. */
  OldestUnacknowledged(Selection selection, Map<Integer, StrategyStatus> pending, int wanted)
      throws IOException {
    this.pending = pending;

    selection.readUntil(this::take, lane -> inLane(lane).size() >= wanted);
    while (rows.size() < wanted) {
      Next oldest =
          lanes.values().stream()
              .filter(lane -> !lane.isEmpty())
              .min(Comparator.comparingLong(lane -> lane.element().row.timeNs()))
              .map(Deque::remove)
              .orElse(null);
      if (oldest == null) {
        break;
      }
      rows.add(oldest.row);
      seen.put(oldest.listedName, oldest.count);
    }
  }

  private Deque<Next> inLane(int lane) {
    return lanes.computeIfAbsent(lane, first -> new ArrayDeque<>());
  }

  private void take(Row row) {
    StrategyStatus status = pending.get(row.strategyNumber());
    if (status == null
        || row.position() < status.mishaps().runPosition()
        || row.causeNs() < status.mishaps().oldestCauseNs()) {
      return;
    }
    long later = status.mishaps().runIntents() - met.merge(row.strategyNumber(), 1L, Long::sum);
    if (later >= 0 && later < status.mishaps().unacknowledged()) {
      inLane(row.lane()).add(new Next(row, status.name(), status.cancelledUnsent() - later));
    }
  }
}
