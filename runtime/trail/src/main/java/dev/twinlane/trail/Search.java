package dev.twinlane.trail;

import dev.twinlane.trail.Trail.Kept;
import dev.twinlane.trail.Trail.Span;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.ManualEntry;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Records;
import dev.twinlane.wire.Report;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/** One search of the trail's files for the facts about an intent. */
final class Search {
  /** Keeps an answer to a few megabytes, however often an order was replaced. */
  static final int MAX_REPORTS = 20_000;

  /** Reports that hold FIX messages reach this first. It leaves room for one more volume's. */
  private static final int MAX_REPORT_BYTES = 10 << 20;

  private final TrailFiles trailFiles;
  private final int strategy;
  private final long id;
  private final long position;
  private final NearbyEntries grants;
  private final NearbyEntries daysAndHalts;
  private final NearbyEntries requests;
  private final SettingOrigins origins = new SettingOrigins();
  private final List<Kept> reports = new ArrayList<>();
  private final List<Kept> cause = new ArrayList<>();
  private final List<Span> covered = new ArrayList<>();

  /** The version in force at the position, or else the first, which still gives the name. */
  private @Nullable Kept version;

  /** The last entry taken. A damaged volume makes the search go back. */
  private long taken;

  private long reportBytes;
  private long endTimeNs;
  private boolean overtaken;
  private boolean cut;

  Search(TrailFiles trailFiles, int strategy, long id) {
    this.trailFiles = trailFiles;
    this.strategy = strategy;
    this.id = id;
    this.position = OrderIds.position(id);
    grants = new NearbyEntries(position);
    daysAndHalts = new NearbyEntries(position);
    requests = new NearbyEntries(position);
  }

  Trail.Facts run() throws IOException {
    long next = 1;
    for (TrailFileName fileName = trailFiles.find(next);
        fileName != null;
        fileName = trailFiles.find(next)) {
      try {
        search(fileName, next);
        cover(Math.max(next, fileName.first()), fileName.last());
        next = fileName.last() + 1;
      } catch (Pages.Damage damage) {
        trailFiles.discard();
      }
    }
    if (position > 0 && cause.isEmpty()) {
      findCause();
    }
    List<Kept> entries =
        Stream.of(
                Stream.ofNullable(version),
                grants.stream(),
                daysAndHalts.stream(),
                requests.stream())
            .flatMap(some -> some)
            .toList();
    return new Trail.Facts(
        entries, origins.all(), reports, cause, covered, endTimeNs, overtaken, cut);
  }

  private void search(TrailFileName fileName, long from) throws IOException {
    boolean later = fileName.last() >= position;
    boolean mayName = later && fileName.lowestRoot() <= position && !cut;
    if (fileName.entries() == 0
        && !mayName
        && (overtaken || !later)
        && fileName.last() < trailFiles.end()) {
      return;
    }
    try (TrailFile volume = trailFiles.open()) {
      endTimeNs = Math.max(endTimeNs, volume.endTimeNs());
      volume.entries(from, Trail.END, this::onEntry);
      if (mayName) {
        cut = reports.size() >= MAX_REPORTS || reportBytes >= MAX_REPORT_BYTES;
        volume.find(strategy, id, (at, report) -> !cut && at >= from && keep(kept(at, report)));
      }
      if (later && from <= position) {
        volume.reports(
            position,
            (at, report) -> {
              if (at == position) {
                cause.add(kept(at, report));
              }
              return false;
            });
      }
      if (later && !overtaken) {
        volume.find(
            strategy,
            TrailFile.TAKEN,
            (at, newest) -> {
              overtaken = newest.order.id > id;
              return false;
            });
      }
    }
  }

  private boolean keep(Kept report) {
    reportBytes += report.body().length;
    return reports.add(report);
  }

  private void onEntry(long timeNs, DirectBuffer buffer, int record) {
    long at = Records.position(buffer, record);
    if (at <= taken) {
      return;
    }
    taken = at;
    Entry entry = Records.entry(buffer, record);
    if (DayIndex.takes(entry)) {
      daysAndHalts.add(kept(timeNs, buffer, record));
    } else if (StrategyHistory.strategyOf(entry) == strategy) {
      StrategyHistory.Version next = StrategyHistory.Version.of(at, timeNs, entry);
      if (entry instanceof Entry.Grant) {
        grants.add(kept(timeNs, buffer, record));
      } else if (entry instanceof ManualEntry) {
        requests.add(kept(timeNs, buffer, record));
      } else if (next != null && at <= position) {
        origins.add(next, Objects.requireNonNull(StrategyHistory.deploymentOf(entry)));
        version = kept(timeNs, buffer, record);
      } else if (next != null && version == null) {
        version = kept(timeNs, buffer, record);
      }
    }
    if (at == position) {
      cause.add(kept(timeNs, buffer, record));
    }
  }

  private void findCause() throws IOException {
    MutableDirectBuffer record = new ExpandableArrayBuffer();
    trailFiles.readLog(
        position,
        position,
        (batch, term) ->
            VolumeWriter.extract(batch, position, record) && cause.add(kept(0, record, 0)));
    for (TrailFileName.Shelved saved :
        cause.isEmpty() ? trailFiles.causes() : List.<TrailFileName.Shelved>of()) {
      if (cause.isEmpty()
          && saved.fileName().first() <= position
          && position <= saved.fileName().last()) {
        try (TrailFile volume = trailFiles.open(saved)) {
          volume.entries(
              position, position, (timeNs, buffer, at) -> cause.add(kept(0, buffer, at)));
        } catch (Pages.Damage damage) {
          // The answer then says that the cause is not held.
        }
      }
    }
  }

  private void cover(long first, long last) {
    boolean joins = !covered.isEmpty() && covered.get(covered.size() - 1).last() + 1 == first;
    covered.add(new Span(joins ? covered.remove(covered.size() - 1).first() : first, last));
  }

  private static Kept kept(long position, Report report) {
    return new Kept(position, report.timeNs, report.toBytes());
  }

  private static Kept kept(long timeNs, DirectBuffer buffer, int record) {
    byte[] body = new byte[Records.bodyLength(buffer, record)];
    buffer.getBytes(Records.body(record), body);
    return new Kept(Records.position(buffer, record), timeNs, body);
  }
}
