package dev.twinlane.node.lane.limits;

import dev.twinlane.node.lane.limits.LimitMessage.Tally;
import dev.twinlane.wire.RiskGroup;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Adds the lanes' tallies up for each group. It only ever adds figures of one time. */
final class LossSums {
  /**
   * Figures that are further behind a lane's own time do not show that a group is within its limit.
   */
  static final long OLDEST_NS = 2_000_000_000;

  /**
   * A loss must show in so many cuts in a row, since one may fall between the ticks of a hedged
   * pair.
   */
  private static final int CUTS_TO_STOP = 2;

  /**
   * How a group stands.
   *
   * @param doubt why that cannot be told, or empty
   */
  record Finding(boolean reached, String doubt) {}

  /** One lane's tallies, the newest first, and where a group's members are in them. */
  private record Part(List<Tally> tallies, List<Integer> members) {}

  private record Figure(int strategy, long dayPnl) {}

  private final Map<String, Map<Integer, Part>> partsByGroup = new HashMap<>();
  private final Set<String> names = new HashSet<>();
  private final Map<Integer, Boolean> unheard;
  private final long timeNs;

  /**
   * Sorts the members into their groups.
   *
   * @param tallies by lane, the newest first
   * @param unheard the other lanes, each with whether it is known to have strategies
   * @param timeNs the time of the lane that judges
   */
  LossSums(
      Membership membership,
      Map<Integer, List<Tally>> tallies,
      Map<Integer, Boolean> unheard,
      long timeNs) {
    this.unheard = unheard;
    this.timeNs = timeNs;
    tallies.forEach(
        (lane, own) -> {
          List<String> roster = own.get(0).names();
          names.addAll(roster);
          for (int i = 0; i < roster.size(); i++) {
            for (RiskGroup group :
                roster.get(i).isEmpty() ? List.<RiskGroup>of() : membership.groups(roster.get(i))) {
              partsByGroup
                  .computeIfAbsent(group.name(), any -> new TreeMap<>())
                  .computeIfAbsent(lane, any -> new Part(own, new ArrayList<>()))
                  .members
                  .add(i);
            }
          }
        });
  }

  boolean hasMembersIn(RiskGroup group, int lane) {
    return parts(group).containsKey(lane);
  }

  Finding judge(RiskGroup group) {
    Finding finding = judgeHeard(group);
    // A lane that was never heard may have any member, and that may have gained what others lost.
    return unheard.entrySet().stream()
        .filter(
            lane -> (lane.getValue() || finding.reached) && !names.containsAll(group.strategies()))
        .findFirst()
        .map(lane -> silent(lane.getKey()))
        .orElse(finding);
  }

  private Finding judgeHeard(RiskGroup group) {
    Map<Integer, Part> parts = parts(group);
    if (parts.isEmpty()) {
      return new Finding(false, "");
    }
    TreeSet<Long> cuts = new TreeSet<>();
    parts.values().forEach(part -> cuts.addAll(times(part)));
    parts.values().forEach(part -> cuts.retainAll(times(part)));
    Finding doubt = silent(furthestBehind(parts));
    int over = 0;
    for (long cutNs : cuts.descendingSet()) {
      Finding finding = judgeAt(group, cutNs);
      boolean current = timeNs - cutNs <= OLDEST_NS;
      if (!finding.doubt.isEmpty()) {
        doubt = current && over == 0 ? finding : doubt;
      } else if (finding.reached && ++over == CUTS_TO_STOP) {
        return finding;
      } else {
        doubt = current ? new Finding(false, "") : doubt;
        if (!finding.reached) {
          break;
        }
      }
    }
    return doubt;
  }

  /** A strategy that changes lanes is in both for a while, and counts by its latest books. */
  private Finding judgeAt(RiskGroup group, long cutNs) {
    Map<String, Figure> figures = new HashMap<>();
    Set<Integer> days = new HashSet<>();
    for (Part part : parts(group).values()) {
      Tally tally =
          part.tallies.stream().filter(one -> one.timeNs() == cutNs).findFirst().orElseThrow();
      days.add(tally.day());
      for (int member : part.members) {
        long profit =
            member < tally.profits().size() ? tally.profits().get(member) : Tally.NO_BOOKS;
        if (profit == Tally.UNKNOWN) {
          return new Finding(
              false, "no replica of " + tally.names().get(member) + " reports what it holds");
        } else if (profit != Tally.NO_BOOKS) {
          figures.merge(
              tally.names().get(member),
              new Figure(tally.strategies().get(member), profit),
              (one, other) -> one.strategy > other.strategy ? one : other);
        }
      }
    }
    long sum = (long) figures.values().stream().mapToDouble(Figure::dayPnl).sum();
    return days.size() == 1
        ? new Finding(group.hasLostTooMuch(days.iterator().next(), sum), "")
        : new Finding(false, "its lanes are in different trading days");
  }

  private Map<Integer, Part> parts(RiskGroup group) {
    return partsByGroup.getOrDefault(group.name(), Map.of());
  }

  private static List<Long> times(Part part) {
    return part.tallies.stream().filter(Tally::hasFigures).map(Tally::timeNs).toList();
  }

  private static int furthestBehind(Map<Integer, Part> parts) {
    return parts.values().stream()
        .map(part -> part.tallies.get(0))
        .min(Comparator.comparingLong(Tally::timeNs))
        .orElseThrow()
        .lane();
  }

  private static Finding silent(int lane) {
    return new Finding(false, "lane " + lane + " gives no current figures");
  }
}
