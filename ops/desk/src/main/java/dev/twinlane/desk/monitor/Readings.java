package dev.twinlane.desk.monitor;

import dev.twinlane.admin.health.Alert;
import dev.twinlane.admin.health.AlertKind;
import dev.twinlane.io.Event;
import dev.twinlane.io.Names;
import dev.twinlane.server.Telemetry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/**
 * Each endpoint's last {@link Telemetry}. What is new in it goes to the timeline and the series.
 */
final class Readings {
  private static final int LOW_DISK_PERCENT = 5;

  /** A reading, with its histogram decoded. */
  record Latest(Telemetry.Reading reading, Histogram tickToOrderUs) {}

  private final Map<String, Latest> latest = new TreeMap<>();
  private final Timeline timeline;
  private final LatencySeries latency;

  Readings(Timeline timeline, LatencySeries latency) {
    this.timeline = timeline;
    this.latency = latency;
  }

  /** Returns a copy, by endpoint. One that has stopped answering keeps its last reading. */
  Map<String, Latest> all() {
    return new TreeMap<>(latest);
  }

  Telemetry.Ask ask(String endpoint) {
    Latest last = latest.get(endpoint);
    return last == null
        ? new Telemetry.Ask(0, 0)
        : new Telemetry.Ask(last.reading.life(), last.reading.eventCount());
  }

  void add(String endpoint, Telemetry.Reading reading) {
    for (Event event : reading.events()) {
      String kind = event.kind().name().toLowerCase(Locale.ROOT);
      timeline.add(event.timeMs(), endpoint, kind, event.about(), event.text());
    }
    Histogram total = Histogram.decodeFromByteBuffer(ByteBuffer.wrap(reading.tickToOrderUs()), 0);
    Latest before = latest.put(endpoint, new Latest(reading, total));
    // The first reading may hold hours of orders, which belong to no point.
    if (before != null) {
      Histogram added = total.copy();
      if (before.reading.life() == reading.life()) {
        added.subtract(before.tickToOrderUs);
      }
      latency.addOrders(endpoint, added);
    }
  }

  List<Alert> diskAlerts() {
    List<Alert> alerts = new ArrayList<>();
    latest.forEach(
        (endpoint, last) -> {
          long free = last.reading.diskFreeBytes();
          long all = last.reading.diskBytes();
          if (free < all / 100 * LOW_DISK_PERCENT) {
            String text = (free >> 20) + " of " + (all >> 20) + " MB are free for its data";
            alerts.add(Alert.of(AlertKind.DISK_LOW, Names.nodeOf(endpoint), text));
          }
        });
    return alerts;
  }

  Map<String, String> releases() {
    Map<String, String> releases = new TreeMap<>();
    latest.forEach(
        (endpoint, last) ->
            releases.put(Names.nodeOf(endpoint), last.reading.versions().release()));
    return releases;
  }

  /** Returns when each node's certificate runs out. */
  Map<String, Long> certificateEndsMs() {
    Map<String, Long> ends = new TreeMap<>();
    latest.forEach(
        (endpoint, last) -> ends.put(Names.nodeOf(endpoint), last.reading.certificateEndMs()));
    return ends;
  }
}
