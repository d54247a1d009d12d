package dev.twinlane.lab;

import dev.twinlane.admin.client.Survey;
import dev.twinlane.lab.rig.Reading;
import dev.twinlane.log.MemberStatus;
import dev.twinlane.node.admin.StatusMessage;
import dev.twinlane.wire.Topology;
import java.io.Closeable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVPrinter;

/**
 * Writes {@code status.csv}, {@code health.csv} and {@code resources.csv}, which show how a run
 * went over time.
 */
final class Samples implements Closeable {
  private static final List<String> MEMBER_COLUMNS =
      List.of("role", "term", "first_position", "commit_position", "stored_bytes", "waiting");
  private static final List<String> WORKER_COLUMNS =
      List.of(
          "position",
          "lag_ns",
          "loading",
          "emitting",
          "outbox",
          "snapshots_taken",
          "snapshots_fetched",
          "snapshots_pending",
          "longest_stall_ns",
          "longest_step_ns",
          "emitting_position",
          "furthest_position");

  private final Path directory;
  private final Reading.Source readings;
  private final HealthSamples health;
  private final CSVPrinter status;
  private final CSVPrinter resources;

  Samples(
      Path directory,
      Topology topology,
      Reading.Source readings,
      Supplier<Map<String, Long>> starved)
      throws IOException {
    this.directory = directory;
    this.readings = readings;
    health = new HealthSamples(directory, topology, starved);
    status = open("status.csv");
    resources = open("resources.csv");
    printStatus("time_ns", "endpoint", MEMBER_COLUMNS, WORKER_COLUMNS);
    resources.printRecord(
        "time_ns",
        "node",
        "pid",
        "resident_bytes",
        "cpu_seconds",
        "data_bytes",
        "archive_bytes",
        "sent_bytes",
        "sent_to_other_site_bytes",
        "received_bytes");
  }

  /** Adds a row for each lane of each node that answered. */
  void addStatus(Monitor.Look look) throws IOException {
    long timeNs = look.askedNs();
    Survey survey = look.survey();
    for (Map.Entry<String, MemberStatus> row : Readiness.members(survey).entrySet()) {
      MemberStatus m = row.getValue();
      List<?> values =
          List.of(
              m.role(),
              m.term(),
              m.firstPosition(),
              m.commitPosition(),
              m.storedBytes(),
              m.waiting());
      printStatus(timeNs, row.getKey(), values, Collections.nCopies(WORKER_COLUMNS.size(), ""));
    }
    for (Map.Entry<String, StatusMessage.WorkerStatus> row : survey.workers().entrySet()) {
      StatusMessage.WorkerStatus w = row.getValue();
      LongSummaryStatistics emitters =
          w.replicas().stream()
              .filter(StatusMessage.ReplicaStatus::emitting)
              .collect(Collectors.summarizingLong(StatusMessage.ReplicaStatus::position));
      List<?> values =
          List.of(
              w.position(),
              w.lagNs(),
              w.loading(),
              emitters.getCount(),
              w.replicas().stream().mapToLong(StatusMessage.ReplicaStatus::outbox).sum(),
              w.snapshots().taken(),
              w.snapshots().fetched(),
              w.snapshots().pending(),
              w.snapshots().longestStallNs(),
              w.longestStepNs(),
              emitters.getCount() == 0 ? "" : emitters.getMin(),
              w.replicas().stream()
                  .mapToLong(StatusMessage.ReplicaStatus::position)
                  .max()
                  .orElse(0));
      printStatus(timeNs, row.getKey(), Collections.nCopies(MEMBER_COLUMNS.size(), ""), values);
    }
    status.flush();
    health.add(look);
  }

  void addResources(long timeNs) throws IOException {
    for (Reading reading : readings.take(timeNs)) {
      Reading.Traffic traffic = reading.traffic();
      resources.printRecord(
          reading.timeNs(),
          reading.node(),
          reading.pid(),
          reading.residentBytes(),
          String.format(Locale.ROOT, "%.2f", reading.cpuSeconds()),
          reading.dataBytes(),
          reading.archiveBytes(),
          traffic == null ? "" : traffic.sent(),
          traffic == null ? "" : traffic.sentToOtherSite(),
          traffic == null ? "" : traffic.received());
    }
    resources.flush();
  }

  @Override
  public void close() throws IOException {
    try (health;
        resources) {
      status.close();
    }
  }

  private void printStatus(Object time, String endpoint, List<?> member, List<?> worker)
      throws IOException {
    status.printRecord(Stream.of(List.of(time, endpoint), member, worker).flatMap(List::stream));
  }

  private CSVPrinter open(String name) throws IOException {
    CSVFormat format = CSVFormat.DEFAULT.builder().setRecordSeparator('\n').get();
    return format.print(directory.resolve(name), StandardCharsets.UTF_8);
  }
}
