package dev.twinlane.evidence;

import dev.twinlane.evidence.check.Holds;
import dev.twinlane.io.BadInputException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/** Streams {@code exchange.csv} to the checks, keeping track of fences on the way. */
public final class Arrivals {
  /** Hears of each row in the order that the exchange handled them. */
  public interface Listener {
    default void onFence(Arrival fence) {}

    default void onOrder(Arrival.OfOrder order) {}
  }

  private static final List<String> EVENTS = List.of("fence", "order");

  private final Replayed log;
  private final Holds holds;
  private final List<? extends Listener> listeners;
  private final List<TreeMap<Long, Long>> fenceTimeByEpoch = new ArrayList<>();
  private long taken;

  Arrivals(Replayed log, Holds holds, List<? extends Listener> listeners) {
    this.log = log;
    this.holds = holds;
    this.listeners = listeners;
    log.strategies.forEach(strategy -> fenceTimeByEpoch.add(new TreeMap<>()));
  }

  void read(Path directory) throws IOException {
    Row.read(directory, Table.EXCHANGE, this::onRow);
    if (taken == 0) {
      throw new BadInputException(Table.EXCHANGE.file + " shows no order that the exchange took");
    }
  }

  private void onRow(Row row) {
    Replayed.Deployed strategy = log.strategy(row);
    TreeMap<Long, Long> fences = fenceTimeByEpoch.get(strategy.index());
    Arrival at =
        new Arrival(
            row,
            row.number("time_ns"),
            strategy,
            row.number("epoch"),
            row.site("site"),
            row.choice("result", Words.RESULTS),
            fences.isEmpty() ? 0 : fences.lastKey());
    if (row.choice("event", EVENTS).equals("fence")) {
      listeners.forEach(listener -> listener.onFence(at));
      if (at.result().equals(Words.ACCEPTED)) {
        fences.putIfAbsent(at.epoch(), at.timeNs());
      }
      return;
    }
    // No order can leave before its cause, nor before its epoch is fenced.
    long notBeforeNs =
        Math.max(row.number("cause_time_ns"), fences.getOrDefault(at.epoch(), Long.MIN_VALUE));
    long sentNs = at.timeNs() - holds.heldNs(at.sender().name(), notBeforeNs, at.timeNs());
    long key = Replayed.key(row);
    Arrival.OfOrder order = new Arrival.OfOrder(at, key, Replayed.id(row), log.intent(key), sentNs);
    taken += order.taken() ? 1 : 0;
    listeners.forEach(listener -> listener.onOrder(order));
  }
}
