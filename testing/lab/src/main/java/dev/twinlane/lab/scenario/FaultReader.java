package dev.twinlane.lab.scenario;

import dev.twinlane.admin.toml.Section;
import dev.twinlane.evidence.Fault;
import dev.twinlane.io.Names;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Reads a scenario's {@code [[faults]]} tables. */
final class FaultReader {
  private static final List<String> COMMON_KEYS = List.of("at", "do", "target", "for");
  private static final List<String> SITES = List.of("north", "south");
  private static final long MAX_ADDED_DELAY_NS = 60 * Section.SECOND_NS;
  private static final long MIN_GAP_NS = 1_000_000;
  private static final int MAX_FAULTS = 1000;
  private static final int MAX_LOOKS = 1000;

  /** Its engine has files and a clock of its own, and a venue may not lose its numbers. */
  private static final Set<Action> NOT_AT_A_FIX_VENUE =
      Set.of(
          Action.WIPE,
          Action.ROLLBACK,
          Action.CORRUPT,
          Action.CLOCK_JUMP,
          Action.DISK_FULL,
          Action.DISK_STALL,
          Action.SLOW_DISK);

  private FaultReader() {}

  /** Returns the faults in order of time. */
  static List<PlannedFault> read(Section top, Scenario.Cluster cluster, long durationNs) {
    List<String> targets = Stream.concat(SITES.stream(), cluster.nodes().stream()).toList();
    List<Section> tables = top.tables("faults");
    top.require(tables.size() <= MAX_FAULTS, "faults", "at most " + MAX_FAULTS + " faults fit");
    return tables.stream()
        .map(table -> fault(table, targets, durationNs, cluster.gateway()))
        .sorted(Comparator.comparingLong(PlannedFault::atNs))
        .toList();
  }

  private static PlannedFault fault(
      Section table, List<String> targets, long durationNs, boolean fix) {
    table.allow(keys(Action.values()));
    List<String> labels = Arrays.stream(Action.values()).map(Action::label).toList();
    Action action = Action.values()[labels.indexOf(table.choice("do", labels))];
    for (String key : table.keys()) {
      table.require(
          Arrays.asList(keys(action)).contains(key), key, action.label() + " takes no " + key);
    }
    long atNs = table.duration("at", 0, durationNs);
    String target = table.choice("target", targetsOf(action, targets));
    table.require(
        !fix || !target.equals(Names.EXCHANGE) || !NOT_AT_A_FIX_VENUE.contains(action),
        "target",
        "the lab's FIX venue cannot suffer " + action.label());
    String peer = action.keys().contains("peer") ? table.choice("peer", targets) : "";
    table.require(!peer.equals(target), "peer", "peer must differ from target");
    long amountNs =
        switch (action) {
          case ROLLBACK -> table.duration("copy_at", 0, atNs);
          case DELAY, HICCUP, SLOW_DISK, STUTTER -> table.duration("add", 0, MAX_ADDED_DELAY_NS);
          case CLOCK_JUMP -> table.duration("by", -Section.MAX_NS, Section.MAX_NS);
          default -> 0;
        };
    long everyNs =
        switch (action) {
          case HICCUP -> table.duration("every", MIN_GAP_NS, Section.MAX_NS);
          case STUTTER -> table.duration("every", amountNs + MIN_GAP_NS, Section.MAX_NS);
          default -> 0;
        };
    return new PlannedFault(
        atNs,
        action,
        target,
        table.duration("for", 0, Section.MAX_NS, Fault.NEVER),
        peer,
        table.choices("keep", targets),
        table.flag("one_way", false),
        amountNs,
        action == Action.SLOW ? table.number("factor", 1, 1_000_000) : 0,
        everyNs,
        table.has("looks") ? (int) table.whole("looks", 0, MAX_LOOKS) : 0);
  }

  private static List<String> targetsOf(Action action, List<String> targets) {
    return switch (action) {
      case SITE_GONE -> SITES;
      case HALT, HALT_AND_CANCEL ->
          Stream.concat(
                  Stream.of(Fault.ALL),
                  targets.stream().filter(t -> SITES.contains(t) || Names.siteOf(t).isPresent()))
              .toList();
      case PAUSE_AT_SEND ->
          targets.stream().filter(t -> SITES.contains(t) || Names.workerOf(t) > 0).toList();
      default -> targets;
    };
  }

  private static String[] keys(Action... actions) {
    return Stream.concat(
            COMMON_KEYS.stream(), Arrays.stream(actions).flatMap(a -> a.keys().stream()))
        .distinct()
        .toArray(String[]::new);
  }
}
