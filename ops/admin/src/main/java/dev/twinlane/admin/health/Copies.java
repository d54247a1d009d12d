package dev.twinlane.admin.health;

import dev.twinlane.admin.client.Survey;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.log.store.Span;
import dev.twinlane.node.admin.Retention;
import dev.twinlane.node.admin.StatusMessage.LaneStatus;
import dev.twinlane.node.admin.StatusMessage.StrategyStatus;
import dev.twinlane.wire.Topology;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a {@link Survey} says of the snapshots, files and log that each site keeps. */
final class Copies {
  private Copies() {}

  /** Returns what a site lacks to start a strategy again by itself, or empty. */
  static String lacking(
      Topology topology, Survey survey, Site site, int lane, StrategyStatus strategy) {
    String endpoint = topology.logNodes().endpoint(site, lane);
    LaneStatus view = survey.lanes().get(endpoint);
    Retention kept = view == null ? Retention.NONE : view.retention();
    if (kept.lackingFiles().contains(strategy.strategy())) {
      return endpoint + " lacks a jar or data set of " + strategy.name();
    } else if (kept.unrestorable().contains(strategy.strategy())) {
      return Names.worker(site, strategy.worker())
          + " has no trusted snapshot of "
          + strategy.name()
          + " from which the log runs on";
    }
    return "";
  }

  /** Says what part of the audit trail only the other site may have, or returns empty. */
  static String lackingTrail(Retention kept) {
    List<Span> spans = kept.lackingTrail();
    return spans.isEmpty()
        ? ""
        : "lacks the audit trail of positions "
            + Alert.some(spans.stream().map(at -> at.first() + " to " + at.last()).toList(), ", ");
  }

  /** Returns why one site alone could start a strategy again, or empty if both could. */
  static String single(Topology topology, Survey survey, int lane, StrategyStatus strategy) {
    return Arrays.stream(Site.values())
        .map(site -> lacking(topology, survey, site, lane, strategy))
        .filter(lack -> !lack.isEmpty())
        .map(lack -> "one copy: " + lack)
        .findFirst()
        .orElse("");
  }

  /** Of several alerts about one holder, that of the lane with the least time left comes first. */
  static List<Alert> alerts(Survey survey) {
    List<Alert> alerts = new ArrayList<>();
    WitnessRoom room = WitnessRoom.of(survey);
    Comparator<LaneStatus> byTimeLeft =
        (a, b) -> Long.compareUnsigned(a.retention().secondsLeft(), b.retention().secondsLeft());
    survey.lanes().entrySet().stream()
        .sorted(Map.Entry.comparingByValue(byTimeLeft))
        .forEach(lane -> check(lane.getKey(), lane.getValue(), room, alerts));
    return alerts;
  }

  private static void check(
      String endpoint, LaneStatus view, @Nullable WitnessRoom room, List<Alert> alerts) {
    Retention kept = view.retention();
    for (Retention.Holder holder : kept.holders()) {
      String text =
          "%s, and holds the log of %s from position %d; %s"
              .formatted(holder.reason(), endpoint, holder.position(), outlook(view, holder, room));
      alerts.add(Alert.of(AlertKind.LOG_HELD, holder.name(), text));
    }
    if (!kept.filling().isEmpty()) {
      String text =
          "its disk and its archive are full of log that alone can rebuild "
              + names(view, kept.filling())
              + "; it drops none, and logs no ticks, until these have new trusted snapshots or are"
              + " retired, or it has more room";
      alerts.add(Alert.of(AlertKind.LOG_IRREPLACEABLE, endpoint, text));
    }
    if (kept.venueHasOneCopy()) {
      String text = "its archive is full, fails or hangs, so its journal has one copy";
      alerts.add(Alert.of(AlertKind.ARCHIVE_FULL, Names.EXCHANGE, text));
    }
    if (!kept.lackingFiles().isEmpty()) {
      String text = "it lacks a jar or data set of " + names(view, kept.lackingFiles());
      alerts.add(Alert.of(AlertKind.FILE_MISSING, Names.nodeOf(endpoint), text));
    }
    if (!kept.lackingTrail().isEmpty()) {
      String text = endpoint + " " + lackingTrail(kept);
      alerts.add(Alert.of(AlertKind.FILE_MISSING, Names.nodeOf(endpoint), text));
    }
  }

  private static String names(LaneStatus view, List<Integer> numbers) {
    return Alert.some(
        view.strategies().stream()
            .filter(strategy -> numbers.contains(strategy.strategy()))
            .map(StrategyStatus::name)
            .sorted()
            .toList(),
        ", ");
  }

  private static String outlook(
      LaneStatus view, Retention.Holder holder, @Nullable WitnessRoom room) {
    long seconds = view.retention().secondsLeft();
    String keepers = "the disk and the archive have";
    boolean witnessFills =
        view.goneSite().isEmpty()
            && view.member().troubles().stream()
                .anyMatch(trouble -> Names.isLogNode(trouble.peer()));
    if (witnessFills
        && room != null
        && room.limitedBy().equals(Names.WITNESS)
        && room.lastsSeconds() != null) {
      seconds = room.lastsSeconds();
      keepers = "the witness has";
    }
    if (holder.lost()) {
      return "no time is left: the archive no longer reaches back there";
    } else if (seconds < 0) {
      return "the time left is not known yet";
    }
    String left =
        seconds < 120
            ? seconds + " s"
            : seconds < 7200 ? seconds / 60 + " minutes" : seconds / 3600 + " hours";
    return keepers + " room for " + left + " more" + withoutCopies(view, holder);
  }

  /** Warns if copies of an absent worker's twins' snapshots could not take the place of its log. */
  private static String withoutCopies(LaneStatus view, Retention.Holder holder) {
    long bytes =
        view.strategies().stream()
            .filter(strategy -> strategy.worker() == Names.workerOf(holder.name()))
            .mapToLong(StrategyStatus::stateBytes)
            .sum();
    return bytes <= view.member().growth().roomBytes() + view.member().storedBytes() / 2
        ? ""
        : ", and then ticks pause, since the disk has no room for %,d MB of copies of snapshots"
            .formatted(bytes >> 20);
  }
}
