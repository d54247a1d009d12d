package dev.twinlane.desk.monitor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.twinlane.admin.client.Survey;
import dev.twinlane.admin.health.AlertKind;
import dev.twinlane.admin.health.Health;
import dev.twinlane.desk.monitor.LatencySeries.Point;
import dev.twinlane.io.About;
import dev.twinlane.io.Event;
import dev.twinlane.io.Versions;
import dev.twinlane.server.Telemetry;
import dev.twinlane.wire.Settings;
import dev.twinlane.wire.Topology;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;

class MonitorTest {
  private static final String WORKER = "north.worker1/0";
  private static final long YEAR_MS = Duration.ofDays(365).toMillis();
  private static final Topology TOPOLOGY =
      new Topology(1, 1, Topology.crossedLanes(1), Settings.DEFAULTS);

  private final List<String> output = new ArrayList<>();
  private final Monitor monitor = new Monitor(TOPOLOGY, "north.desk", YEAR_MS, output::add);
  private final Survey silence = new Survey(Map.of(), Map.of(), null, Map.of());
  private final Health health = Health.of(TOPOLOGY, silence);
  private List<Event> events = List.of();
  private List<String> desks = List.of();
  private long freeBytes = 50;
  private long certificateEndMs = YEAR_MS;

  @Test
  void theOtherDeskIsSilentOnceTheNodesHearOnlyThisOne() {
    read(1);
    assertThat(monitor.silentDesks()).isEmpty();

    desks = List.of("north.desk");
    read(1);
    monitor.onStatus(silence, health, 0, 0);
    assertThat(monitor.alerts().alerts())
        .filteredOn(alert -> alert.name() == AlertKind.DESK_SILENT)
        .map(AlertBoard.Raised::subject)
        .containsExactly("south.desk");

    desks = List.of("north.desk", "south.desk");
    read(1);
    assertThat(monitor.silentDesks()).isEmpty();
  }

  @Test
  void eachOrderIsInOnePointAlsoAcrossSilenceAndRestart() {
    read(1, 9000);
    read(1, 9000, 100, 200);
    monitor.onReadings(Map.of(), 0);
    read(1, 9000, 100, 200, 50);
    read(2, 70);
    assertThat(monitor.latency(9))
        .extracting(Point::orders, Point::northOrders, Point::maxUs)
        .containsExactly(
            tuple(0L, 0L, null),
            tuple(2L, 2L, 200L),
            tuple(0L, 0L, null),
            tuple(1L, 1L, 50L),
            tuple(1L, 1L, 70L));
  }

  @Test
  void floodOfAlarmsLeavesTheElectionInTheTimeline() {
    events = List.of(new Event(5, Event.Kind.ELECTION, About.ALL, "leading"));
    read(1);
    events = Collections.nCopies(3000, new Event(4, Event.Kind.ALARM, About.NONE, "noise"));
    read(1);
    assertThat(monitor.events(0, 5000, null)).hasSize(1 + Timeline.KEPT_OF_A_KIND);
    assertThat(monitor.events(0, 1, null))
        .extracting(Timeline.Item::text)
        .containsExactly("leading");
    assertThat(monitor.events(3000, 9, null)).extracting(Timeline.Item::id).containsExactly(3001L);
  }

  @Test
  void strategysEventsArePickedByWhatTheyCarryAndNotByTheirWords() {
    Timeline timeline = new Timeline();
    timeline.add(1, "north.log/1", "alarm", About.ALL, "the feed is silent");
    timeline.add(2, "north.log/0", "alarm", About.ALL, "its lane");
    timeline.add(3, "north.log/0", "grant", About.numbered(List.of(2, 4, 6, 8)), "4 strategies");
    timeline.add(4, "north.log/0", "grant", About.numbered(List.of(2, 4, 6, 10)), "4 others");
    timeline.add(5, "south.worker2/0", "pause", About.ALL, "another worker");
    timeline.add(6, "south.worker1/0", "pause", About.ALL, "its worker");
    timeline.add(7, "south.worker1/0", "pause", About.named("maker"), "halt of feed, he typed");
    timeline.add(8, "north.desk", "alert", About.named(List.of("maker", "feed")), "many");
    timeline.add(9, "north.log/0", "alarm", About.NONE, "a jar named feed");
    assertThat(timeline.items(0, 99, new Timeline.Subject("feed", 8, 0, 1)))
        .extracting(Timeline.Item::text)
        .containsExactly("its lane", "4 strategies", "its worker", "many");
  }

  @Test
  void lowDiskAndEndingCertificateAreRaisedAndCleared() {
    look();
    output.clear();
    freeBytes = 4;
    certificateEndMs = Duration.ofDays(29).toMillis();
    read(1);
    look();
    freeBytes = 50;
    certificateEndMs = YEAR_MS;
    read(2);
    look();
    assertThat(output)
        .containsExactlyInAnyOrder(
            "raised DiskLow (warning) north.worker1: 0 of 0 MB are free for its data",
            "raised CertificateExpiring (warning) north.worker1: it ends on 1970-01-30",
            "cleared DiskLow north.worker1",
            "cleared CertificateExpiring north.worker1");
  }

  @Test
  void metricsHoldTheAlertsAndEveryOrder() throws IOException {
    read(1, 400, 2400, 2400, 59_000_000);
    look();
    Trading trading =
        new Trading(
            Map.of(), List.of(new Trading.LimitUse("firm", 2, "gross", 70, 100, "in force")));
    assertThat(new String(Metrics.text(monitor, silence, health, trading), StandardCharsets.UTF_8))
        .contains(
            "twinlane_group_limit_used{group=\"firm\",limit=\"gross\"} 70.0",
            "twinlane_alert_start_time_seconds{name=\"LaneWithoutLeader\",subject=\"lane 0\"} 0.0",
            "twinlane_site_can_be_lost{site=\"north\"} 0.0",
            "_bucket{lane=\"0\",node=\"north.worker1\",le=\"0.002\"} 1\n",
            "_bucket{lane=\"0\",node=\"north.worker1\",le=\"0.0025\"} 3\n",
            "_bucket{lane=\"0\",node=\"north.worker1\",le=\"+Inf\"} 4\n");
  }

  private void look() {
    monitor.onStatus(silence, health, 0, 0);
  }

  private void read(long life, long... agesUs) {
    Histogram ages = new Histogram(60_000_000, 2);
    LongStream.of(agesUs).forEach(ages::recordValue);
    ByteBuffer bytes = ByteBuffer.allocate(ages.getNeededByteBufferCapacity());
    ages.encodeIntoByteBuffer(bytes);
    monitor.onReadings(
        Map.of(
            WORKER,
            new Telemetry.Reading(
                life,
                0,
                events,
                bytes.array(),
                freeBytes,
                100,
                certificateEndMs,
                desks,
                Versions.OWN,
                Map.of())),
        0);
  }
}
