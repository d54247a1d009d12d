package dev.twinlane.admin.backup;

import dev.twinlane.admin.audit.LogDirectories;
import dev.twinlane.engine.Replica;
import dev.twinlane.node.lane.state.HaltState;
import dev.twinlane.wire.ChangeEntry;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.LaneChange;
import dev.twinlane.wire.LimitEntry;
import dev.twinlane.wire.RiskGroup;
import dev.twinlane.wire.SymbolTable;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The restraints that stood where a copy's audit trail ends. A snapshot is older than that, and
 * does not say who gave a halt or why.
 */
public final class LoggedRestraints {
  /** By lane and position, the entries that halt, lift, or begin or end reduce-only. */
  private final Map<Integer, Map<Long, Entry>> orders = new HashMap<>();

  /** A strategy in one lane, from a position on. */
  public record Stay(Deployment deployment, long position) {}

  /** By the number that a strategy had before a change of lanes. */
  private final Map<Integer, Stay> successors = new HashMap<>();

  private final Set<Integer> stopped = new HashSet<>();
  private final Set<Integer> doubted = new HashSet<>();

  /** By ID, the halts that nodes obeyed without a log, as they do once the majority is lost. */
  private final Map<Long, Entry.Halt> latched = new LinkedHashMap<>();

  private LimitEntry.Policy policy = LimitEntry.Policy.EMPTY;

  private Map<Integer, Long> wholeFrom = Map.of();
  private final Set<Integer> deployed = new HashSet<>();
  private SymbolTable symbols = SymbolTable.EMPTY;
  private final LoggedStops stops = new LoggedStops();

  /** Returns those that groups limit, and that commands had listed or changed. */
  Map<Integer, Instrument> symbolsOfGroups() {
    Set<Integer> limited = new HashSet<>();
    for (RiskGroup group : policy.groups()) {
      limited.addAll(group.restricted());
      limited.addAll(group.maxPosition().keySet());
    }
    Map<Integer, Instrument> found = new TreeMap<>(symbols.instruments());
    found.keySet().retainAll(limited);
    return found;
  }

  /** Returns a symbol as a snapshot has it, unless the trail has changed it since. */
  Instrument latest(int symbol, Instrument saved) {
    return saved.unlessOlder(symbols.instruments().getOrDefault(symbol, saved));
  }

  public LimitEntry.Policy policy() {
    return policy;
  }

  void addLatched(List<Entry.Halt> halts) {
    halts.forEach(halt -> latched.put(halt.id(), halt));
  }

  void read(LogDirectories directories, int clusterId) throws IOException {
    wholeFrom = LoggedEntries.read(directories, clusterId, this::add);
  }

  /** Takes in the trail's next entry of a lane. */
  public void add(int lane, long position, Entry entry) {
    stops.add(position, entry);
    if (entry instanceof LaneChange.Arrive arrive) {
      successors.put(arrive.predecessor(), new Stay(arrive.successor(), position));
    }
    if (entry instanceof Entry.Change change) {
      if (change.action() == Entry.Change.Action.PAUSE || change.deployment().retired()) {
        stopped.add(change.strategy());
      } else if (change.action() == Entry.Change.Action.RESUME) {
        stopped.remove(change.strategy());
      }
    } else if (entry instanceof LimitEntry.Policy next && next.number() > policy.number()) {
      policy = next;
    } else if (entry instanceof ChangeEntry.Relisted news) {
      symbols = symbols.plus(news.changes());
    } else if (entry instanceof ChangeEntry.Doubt doubt) {
      doubted.add(doubt.strategy());
    } else if (entry instanceof Entry.Rebuild order) {
      doubted.remove(order.strategy());
    } else if (entry instanceof ChangeEntry.Adopt order) {
      doubted.remove(order.strategy());
    } else if (entry instanceof Entry.Halt
        || entry instanceof Entry.Lift
        || entry instanceof Entry.EndHalts
        || entry instanceof LaneChange.Arrive
        || (entry instanceof Entry.Deploy first && deployed.add(first.deployment().strategy()))
        || entry instanceof Entry.ReduceOnly) {
      orders.computeIfAbsent(lane, first -> new TreeMap<>()).put(position, entry);
    }
  }

  /** Returns where a snapshot was taken, and then where its strategy has gone since, if it has. */
  public List<Stay> staysOf(Replica saved) {
    Stay first = new Stay(saved.deployment(), saved.position());
    Stay last = first;
    while (successors.containsKey(last.deployment.strategy())) {
      last = Objects.requireNonNull(successors.get(last.deployment.strategy()));
    }
    return last.equals(first) ? List.of(first) : List.of(first, last);
  }

  /** Returns whether a strategy was paused or retired. */
  public boolean isStopped(int strategy) {
    return stopped.contains(strategy);
  }

  /**
   * Returns whether a strategy became a runaway, or was faulted, after a snapshot, and stayed so.
   */
  public boolean hasStoppedSince(Stay saved) {
    return stops.standsAfter(saved.deployment().strategy(), saved.position());
  }

  /** Returns whether a part of the trail that follows a snapshot is missing or damaged. */
  public boolean hasGapAfter(Stay saved) {
    return wholeFrom.getOrDefault(saved.deployment().lane(), Long.MAX_VALUE) > saved.position() + 1;
  }

  /** Returns whether a strategy was suspended as not deterministic. */
  public boolean isDoubted(int strategy) {
    return doubted.contains(strategy);
  }

  /** Returns the halts over a strategy of a lane, the oldest first. */
  public List<Entry.Halt> halts(int lane, String name) {
    Map<Long, Entry.Halt> unlogged = new LinkedHashMap<>(latched);
    HaltState state = HaltState.NONE;
    for (Map.Entry<Long, Entry> order : ordersOf(lane).entrySet()) {
      state =
          isArrivalOf(order.getValue(), name)
              ? HaltState.NONE
              : state.with(order.getValue(), name, order.getKey());
      if (order.getValue() instanceof Entry.Halt logged) {
        unlogged.remove(logged.id());
      }
    }
    return Stream.concat(
            state.halt().stream(), unlogged.values().stream().filter(halt -> halt.covers(name)))
        .toList();
  }

  /**
   * Returns whether a strategy of a lane was reduce-only. {@link Entry.Halt#ALL} stands for those
   * yet to be deployed.
   */
  public boolean isReduceOnly(int lane, String name) {
    boolean on = false;
    for (Entry entry : ordersOf(lane).values()) {
      if (entry instanceof Entry.ReduceOnly order && order.covers(name)) {
        on = order.on();
      }
      on &= !isArrivalOf(entry, name);
    }
    return on;
  }

  /**
   * All that binds a strategy is logged again behind its deployment or arrival. It may have been
   * here before.
   */
  private static boolean isArrivalOf(Entry entry, String name) {
    return (entry instanceof LaneChange.Arrive arrive && arrive.successor().name().equals(name))
        || (entry instanceof Entry.Deploy first && first.deployment().name().equals(name));
  }

  private Map<Long, Entry> ordersOf(int lane) {
    return orders.getOrDefault(lane, Map.of());
  }
}
