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

    /** The gateway cancels or trims what rests by itself, with IDs that no intent has. */
    default void onGatewaysOwn(Row request) {}
  }

  private static final List<String> EVENTS = List.of("fence", "order", "cancel-all");

  private final Conditions run;
  private final Replayed log;
  private final Holds holds;
  private final List<? extends Listener> listeners;
  private final List<TreeMap<Long, Long>> fenceTimeByEpoch = new ArrayList<>();
  private long taken;

  Arrivals(Conditions run, Replayed log, List<? extends Listener> listeners) {
    this.run = run;
    this.log = log;
    this.holds = new Holds(run);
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
    String event = row.choice("event", EVENTS);
    if (event.equals("cancel-all")) {
      row.choice("kind", List.of(Words.CANCEL, "replace"));
      listeners.forEach(listener -> listener.onGatewaysOwn(row));
      return;
    }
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
    if (event.equals("fence")) {
      listeners.forEach(listener -> listener.onFence(at));
      if (at.result().equals(Words.ACCEPTED)) {
        fences.putIfAbsent(at.epoch(), at.timeNs());
      }
      return;
    }
    long key = Replayed.key(row);
    Replayed.Intent intent = log.intent(key);
    long causeNs = run.fix() && intent == null ? at.timeNs() : row.number("cause_time_ns");
    // No order can leave before its cause, nor before its epoch is fenced.
    long notBeforeNs = Math.max(causeNs, fences.getOrDefault(at.epoch(), Long.MIN_VALUE));
    String writer = run.fix() ? run.gatewayNode(at.site()) : at.sender().name();
    int lane = run.fix() ? run.gatewayLane() : strategy.lane();
    long sentNs = at.timeNs() - holds.heldNs(writer, notBeforeNs, at.timeNs());
    Arrival.OfOrder order =
        new Arrival.OfOrder(at, key, Replayed.id(row), intent, writer, lane, notBeforeNs, sentNs);
    taken += order.taken() ? 1 : 0;
    listeners.forEach(listener -> listener.onOrder(order));
  }
}
