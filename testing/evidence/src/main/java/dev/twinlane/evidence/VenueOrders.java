package dev.twinlane.evidence;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Each order's history at a FIX venue, and the order that each cancel and replace is for. */
public final class VenueOrders {
  /**
   * An order from a time on.
   *
   * @param cut what was taken off it then, other than by a fill
   */
  public record State(long timeNs, long bought, long leaves, long cut) {
    public long filled() {
      return Math.abs(bought);
    }
  }

  /** One order. It has no state if the venue never accepted it. */
  public static final class History {
    public final List<State> states = new ArrayList<>();
    private String symbol = "";

    public String symbol() {
      return symbol;
    }

    /** Returns when it first ended. One that never rested has always been over. */
    public long endedNs() {
      return states.stream()
          .filter(state -> state.leaves == 0)
          .mapToLong(State::timeNs)
          .findFirst()
          .orElse(states.isEmpty() ? Long.MIN_VALUE : Fault.NEVER);
    }
  }

  private final Long2ObjectHashMap<History> byKey = new Long2ObjectHashMap<>();
  private final Int2ObjectHashMap<History> byChange = new Int2ObjectHashMap<>();

  VenueOrders(Path directory, Conditions run, Replayed log) throws IOException {
    if (run.fix()) {
      Row.readSome(directory, Table.BOOK, this::addState);
    }
    // Evidence up to release 0.4.0 lacks it.
    if (run.fix() && Files.exists(directory.resolve(Table.ROOTS.file))) {
      Row.read(directory, Table.ROOTS, row -> addRoot(row, log));
    }
  }

  /** Returns the history of a new order. */
  public History of(Arrival.OfOrder order) {
    return history(order.key());
  }

  /** Returns the order that a cancel or a replace is for, if the evidence says. */
  public @Nullable History changedBy(Replayed.Intent change) {
    return byChange.get(change.index());
  }

  private History history(long key) {
    return byKey.computeIfAbsent(key, any -> new History());
  }

  private void addState(Row row) {
    History history = history(Replayed.key(row));
    history.symbol = row.text("symbol");
    List<State> states = history.states;
    State last = states.isEmpty() ? new State(0, 0, 0, 0) : states.get(states.size() - 1);
    long bought = row.number("bought");
    long leaves = row.number("leaves");
    long cut = bought == 0 ? Math.max(0, last.leaves - leaves) : 0;
    states.add(new State(row.number("time_ns"), last.bought + bought, leaves, cut));
  }

  private void addRoot(Row row, Replayed log) {
    Replayed.Intent change = log.intent(Replayed.key(row));
    if (change == null) {
      throw row.malformed("the log saved no such intent");
    }
    byChange.put(change.index(), history(row.digest(List.of("root_order_id"))));
  }
}
