package dev.twinlane.desk.monitor;

import dev.twinlane.admin.client.Survey;
import dev.twinlane.admin.health.Alert;
import dev.twinlane.admin.health.AlertKind;
import dev.twinlane.admin.health.Health;
import dev.twinlane.host.Certificates;
import dev.twinlane.io.About;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.io.Versions;
import dev.twinlane.log.MemberStatus;
import dev.twinlane.node.admin.StatusMessage.StrategyStatus;
import dev.twinlane.server.Telemetry;
import dev.twinlane.wire.Topology;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that a desk remembers of the cluster. It is fed and read from any thread, and does no I/O.
 */
public final class Monitor {

  /** The raised alerts, and the witness's store, which is null while it does not answer. */
  public record Alerts(List<AlertBoard.Raised> alerts, WitnessForecast.@Nullable Outlook witness) {}

  private final Topology topology;
  private final String name;
  private long certificateEndMs;
  private final Consumer<String> output;
  private final Timeline timeline = new Timeline();
  private final LatencySeries latency = new LatencySeries();
  private final Readings readings = new Readings(timeline, latency);
  private final AlertBoard board = new AlertBoard(this::onAlert);
  private final WitnessForecast forecast = new WitnessForecast();
  private final Map<Integer, Long> cancelledByLane = new HashMap<>();

  private WitnessForecast.@Nullable Outlook witness;
  private List<String> silentDesks = List.of();

  /**
   * Makes the monitor of the desk with this name, whose certificate ends then.
   *
   * @param output takes a line for each alert that is raised or cleared
   */
  public Monitor(Topology topology, String name, long certificateEndMs, Consumer<String> output) {
    this.topology = topology;
    this.name = name;
    this.certificateEndMs = certificateEndMs;
    this.output = output;
  }

  /** Takes the cluster's status, as it was asked for at a time on both of the desk's clocks. */
  public synchronized void onStatus(Survey survey, Health health, long timeMs, long nowNs) {
    witness = null;
    if (survey.witness() != null && health.witness() != null) {
      long stored = survey.witness().lanes().stream().mapToLong(MemberStatus::storedBytes).sum();
      witness = forecast.add(stored, health.witness().roomBytes(), nowNs);
    }
    List<Alert> conditions = new ArrayList<>();
    if (witness != null) {
      witness.alert().ifPresent(conditions::add);
    }
    conditions.addAll(health.alerts());
    conditions.addAll(readings.diskAlerts());
    for (Site site : Site.values()) {
      if (silentDesks.contains(Names.desk(site)) && !survey.lost(site)) {
        conditions.add(Alert.of(AlertKind.DESK_SILENT, Names.desk(site), "no node hears from it"));
      }
    }
    certificateEndsMs()
        .forEach(
            (holder, endMs) -> {
              if (endMs - timeMs < Certificates.NOTICE.toMillis()) {
                LocalDate day = LocalDate.ofInstant(Instant.ofEpochMilli(endMs), ZoneOffset.UTC);
                conditions.add(
                    Alert.of(AlertKind.CERTIFICATE_EXPIRING, holder, "it ends on " + day));
              }
            });
    board.update(Alert.tidy(conditions), timeMs, nowNs);

    countCancellations(survey);
  }

  /** Learns when the certificate ends that the desk shows to its clients. */
  public synchronized void onServedCertificate(long endMs) {
    certificateEndMs = Math.min(certificateEndMs, endMs);
  }

  /** Returns what to ask of an endpoint, so that no event comes twice. */
  public synchronized Telemetry.Ask ask(String endpoint) {
    return readings.ask(endpoint);
  }

  /** Takes one round of answers, by endpoint. */
  public synchronized void onReadings(Map<String, Telemetry.Reading> answers, long timeMs) {
    answers.forEach(readings::add);
    Set<String> heard =
        answers.values().stream().flatMap(one -> one.desks().stream()).collect(Collectors.toSet());
    // A desk that is not heard itself, such as a command's stand-in for one, cannot tell.
    silentDesks =
        Stream.of(Site.values())
            .map(Names::desk)
            .filter(desk -> heard.contains(name) && !heard.contains(desk))
            .toList();
    latency.endPoint(timeMs);
  }

  /** Returns the desks that no node in reach hears from. */
  public synchronized List<String> silentDesks() {
    return silentDesks;
  }

  public synchronized Alerts alerts() {
    return new Alerts(board.raised(), witness);
  }

  /** Returns the newest {@code limit} events whose id is above {@code after}, oldest first. */
  public synchronized List<Timeline.Item> events(
      long after, int limit, Timeline.@Nullable Subject strategy) {
    return timeline.items(after, limit, strategy);
  }

  public synchronized List<LatencySeries.Point> latency(int points) {
    return latency.last(points);
  }

  synchronized Map<String, Readings.Latest> readings() {
    return readings.all();
  }

  public synchronized Map<String, String> releases() {
    Map<String, String> releases = readings.releases();
    releases.put(name, Versions.OWN.release());
    return releases;
  }

  synchronized Map<String, Long> certificateEndsMs() {
    Map<String, Long> ends = readings.certificateEndsMs();
    ends.put(name, certificateEndMs);
    return ends;
  }

  /**
   * A lane counts from its first sight with a leader, and a log node that is behind takes nothing
   * back.
   */
  private void countCancellations(Survey survey) {
    for (int lane = 0; lane < topology.lanes(); lane++) {
      if (survey.hasLeader(lane)) {
        long total =
            survey.lane(lane).orElseThrow().strategies().stream()
                .mapToLong(StrategyStatus::cancelledUnsent)
                .sum();
        long before = cancelledByLane.getOrDefault(lane, total);
        latency.addCancelled(Math.max(0, total - before));
        cancelledByLane.put(lane, Math.max(before, total));
      }
    }
  }

  private void onAlert(Alert alert, boolean raised, long timeMs) {
    String text = raised ? alert.line() : alert.name().label() + " " + alert.subject();
    timeline.add(timeMs, name, raised ? "alert" : "cleared", About.named(alert.strategies()), text);
    output.accept((raised ? "raised " : "cleared ") + text);
  }
}
