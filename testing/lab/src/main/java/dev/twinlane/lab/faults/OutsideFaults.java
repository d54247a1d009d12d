package dev.twinlane.lab.faults;

import dev.twinlane.evidence.Fault;
import dev.twinlane.io.BadInputException;
import dev.twinlane.lab.faults.Silences.Silence;
import dev.twinlane.lab.scenario.Action;
import dev.twinlane.lab.scenario.PlannedFault;
import dev.twinlane.lab.scenario.Scenario;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Times the faults that someone else makes on real machines, by when their targets fall silent. A
 * silence that no fault of the scenario explains excuses nothing.
 */
public final class OutsideFaults {
  /** How far from its plan a fault may begin, and how much longer it may last. */
  static final long TOLERANCE_NS = 20_000_000_000L;

  private final List<PlannedFault> planned;
  private final Map<String, Silences> silences = new TreeMap<>();

  /** Takes the scenario's faults that stop nodes. */
  public OutsideFaults(Scenario scenario) {
    for (PlannedFault fault : scenario.faults()) {
      if (!stopsNodes(fault) && !Commands.ACTIONS.contains(fault.action())) {
        throw new BadInputException(
            "%s: an audit can neither make nor time the fault \"%s\""
                .formatted(scenario.name(), fault.action().label()));
      }
    }
    planned = scenario.faults().stream().filter(OutsideFaults::stopsNodes).toList();
    scenario.cluster().nodes().forEach(node -> silences.put(node, new Silences()));
  }

  /** Notes which nodes answered a question that was asked at {@code askedNs}. */
  public void see(long askedNs, Predicate<String> answered) {
    silences.forEach((node, record) -> record.see(askedNs, answered.test(node)));
  }

  /** Returns which fault has yet to begin or end, or nothing. */
  public String pending() {
    for (PlannedFault fault : planned) {
      Map<String, Silence> seen = seen(fault);
      for (String node : targets(fault)) {
        Silence silence = seen.get(node);
        if (silence == null || (fault.isUndone() && silence.toNs() == Fault.NEVER)) {
          return "the %s planned for %s at %d s was not seen to %s"
              .formatted(
                  fault.action().label(),
                  node,
                  fault.atNs() / 1_000_000_000,
                  silence == null ? "begin" : "end");
        }
      }
    }
    return "";
  }

  /** Returns the time after which a pending fault counts as not made. */
  public long deadlineNs() {
    return planned.stream()
        .mapToLong(f -> f.atNs() + (f.isUndone() ? f.forNs() + TOLERANCE_NS : 0) + TOLERANCE_NS)
        .max()
        .orElse(0);
  }

  /** Returns the faults seen: one for a site whose nodes went and came together, or one a node. */
  public List<Fault> happened() {
    List<Fault> faults = new ArrayList<>();
    for (PlannedFault fault : planned) {
      Map<String, Silence> seen = seen(fault);
      LongSummaryStatistics from =
          seen.values().stream().mapToLong(Silence::fromNs).summaryStatistics();
      LongSummaryStatistics to =
          seen.values().stream().mapToLong(Silence::toNs).summaryStatistics();
      if (seen.keySet().equals(Set.copyOf(targets(fault))) && together(from) && together(to)) {
        faults.add(fault.during(from.getMin(), to.getMin()));
      } else {
        seen.forEach((node, s) -> faults.add(fault.aimedAt(node).during(s.fromNs(), s.toNs())));
      }
    }
    faults.sort(Comparator.comparingLong(Fault::startNs));
    return faults;
  }

  private static boolean stopsNodes(PlannedFault fault) {
    return fault.effect().kills() || fault.action() == Action.PAUSE;
  }

  private static boolean together(LongSummaryStatistics timesNs) {
    return timesNs.getMax() - timesNs.getMin() <= Silences.SHORTEST_NS;
  }

  private List<String> targets(PlannedFault fault) {
    return silences.keySet().stream().filter(fault.effect()::hits).toList();
  }

  private Map<String, Silence> seen(PlannedFault fault) {
    Map<String, Silence> seen = new TreeMap<>();
    silences.forEach(
        (node, record) ->
            record
                .near(fault.atNs(), TOLERANCE_NS)
                .filter(silence -> fault.effect().hits(node))
                .ifPresent(silence -> seen.put(node, silence)));
    return seen;
  }
}
