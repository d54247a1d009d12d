package dev.twinlane.trail;

import dev.twinlane.wire.Entry;
import dev.twinlane.wire.EntryKinds;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Records;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.Ticks;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableDirectByteBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * Builds a {@link TrailFile}, off the heap: large garbage would cost a log node a full collection.
 */
final class TrailFileBuilder {
  static final int CLOCK_TAG = Entry.CODEC.tagOf(Entry.Clock.class);

  private final TrailFileName.Kind kind;
  private final int clusterId;
  private final int lane;
  private final MutableDirectBuffer image = new ExpandableDirectByteBuffer();
  private final MutableDirectBuffer reports = new ExpandableDirectByteBuffer();
  private final Report report = new Report();
  private boolean provisional;
  private long first;
  private long last;
  private int entries;
  private int entriesEnd;
  private int reportCount;
  private long lowestIntent;
  private long lowestRoot;
  private long earliestNs;
  private long latestNs;
  private long timeNs;

  TrailFileBuilder(TrailFileName.Kind kind, int clusterId, int lane) {
    this.kind = kind;
    this.clusterId = clusterId;
    this.lane = lane;
    start(1);
  }

  /** Returns a builder of volumes that are {@linkplain TrailFileName#isProvisional provisional}. */
  static TrailFileBuilder ofProvisionalCauses(int clusterId, int lane) {
    TrailFileBuilder builder = new TrailFileBuilder(TrailFileName.Kind.CAUSES, clusterId, lane);
    builder.provisional = true;
    return builder;
  }

  /** A clock is not kept either, but gives the entries behind it their time. */
  static boolean isRoutine(int tag) {
    return tag == Ticks.TAG
        || (tag != CLOCK_TAG && Entry.CODEC.knows(tag) && !EntryKinds.of(tag).audited());
  }

  /** Empties it, to cover the log from a position on. */
  void start(long position) {
    timeNs = position == last + 1 ? timeNs : 0;
    first = position;
    last = position - 1;
    entries = 0;
    entriesEnd = TrailFile.HEADER_BYTES;
    reportCount = 0;
    lowestIntent = position;
    lowestRoot = position;
    earliestNs = Long.MAX_VALUE;
    latestNs = Long.MIN_VALUE;
  }

  long first() {
    return first;
  }

  long last() {
    return last;
  }

  boolean isEmpty() {
    return last < first;
  }

  int bytes() {
    return entriesEnd + reportCount * TrailFile.REPORT_BYTES;
  }

  TrailFileName fileName() {
    return new TrailFileName(
        kind, lane, first, last, provisional ? 0 : lowestIntent, lowestRoot, entries);
  }

  /** Takes what is worth keeping of records that end at the position {@code through}. */
  void take(DirectBuffer records, int offset, int length, long through) {
    for (int at = offset; at < offset + length; at += Records.length(records, at)) {
      int tag = Records.tag(records, at);
      if (tag == Report.TAG) {
        takeReport(records, at);
      } else if (tag == CLOCK_TAG) {
        // The time is its first component. Decoding the whole entry would make garbage.
        setTime(records.getLong(Records.body(at) + 1));
      } else if (!isRoutine(tag)) {
        addEntry(records, at);
        NamedCauses.in(records, at).forEach(cause -> lowestIntent = Math.min(lowestIntent, cause));
      }
    }
    extendTo(through);
  }

  void extendTo(long position) {
    last = position;
  }

  void addEntry(DirectBuffer records, int record) {
    int length = Records.length(records, record);
    image.putLong(entriesEnd, timeNs);
    image.putBytes(entriesEnd + Long.BYTES, records, record, length);
    entriesEnd += Long.BYTES + length;
    entries++;
  }

  /** Lays out all that it has taken, and returns the length of the {@link #image}. */
  int seal() {
    image.putInt(TrailFile.CLUSTER_AT, clusterId);
    image.putInt(TrailFile.ENTRY_BYTES_AT, entriesEnd - TrailFile.HEADER_BYTES);
    image.putInt(TrailFile.REPORTS_AT, reportCount);
    image.putLong(TrailFile.EARLIEST_AT, earliestNs);
    image.putLong(TrailFile.LATEST_AT, latestNs);
    image.putLong(TrailFile.END_TIME_AT, timeNs);
    image.putBytes(entriesEnd, reports, 0, reportCount * TrailFile.REPORT_BYTES);
    return addIndex(image);
  }

  /** Completes an image that ends with its reports, and returns its length. */
  static int addIndex(MutableDirectBuffer image) {
    Report report = new Report();
    int reportCount = image.getInt(TrailFile.REPORTS_AT);
    int reportsAt = TrailFile.reportsAt(image);
    int heads = TrailFile.indexAt(image);
    int links = heads + reportCount * Integer.BYTES;
    int end = links + reportCount * TrailFile.LINKS * Integer.BYTES;
    image.setMemory(heads, end - heads, (byte) -1);
    for (int i = 0; i < reportCount; i++) {
      int at = reportsAt + i * TrailFile.REPORT_BYTES;
      if (!TrailFile.isReport(image, at)) {
        continue;
      }
      report.read(image, at + Long.BYTES, Report.BYTES);
      for (int link = 0; link < TrailFile.LINKS; link++) {
        long key = TrailFile.key(report, link);
        if (key != 0) {
          int node = i * TrailFile.LINKS + link;
          int head =
              heads + TrailFile.bucket(report.order.strategy, key, reportCount) * Integer.BYTES;
          image.putInt(links + node * Integer.BYTES, image.getInt(head));
          image.putInt(head, node);
        }
      }
    }
    return end;
  }

  /** Valid from {@link #seal} until the next change. */
  MutableDirectBuffer image() {
    return image;
  }

  /** Entries that came before any clock get the time of the first. */
  private void setTime(long clockNs) {
    for (int at = TrailFile.HEADER_BYTES; timeNs == 0 && at < entriesEnd; ) {
      image.putLong(at, clockNs);
      at += Long.BYTES + Records.length(image, at + Long.BYTES);
    }
    timeNs = clockNs;
  }

  /** Each linked leg of a cancellation becomes a report of its own. */
  private void takeReport(DirectBuffer records, int record) {
    int body = Records.body(record);
    int length = Records.bodyLength(records, record);
    report.read(records, body, length);
    if (report.type != Report.Type.FENCED) {
      addReport(Records.position(records, record));
      addDetails(records, body + Report.legAt(report.legs(length)), body + length);
    }
    for (int leg = 0; leg < report.legs(length); leg++) {
      report.order.read(records, body + Report.legAt(leg));
      addReport(Records.position(records, record));
    }
  }

  private void addReport(long position) {
    int at = reportCount++ * TrailFile.REPORT_BYTES;
    reports.putLong(at, position);
    report.write(reports, at + Long.BYTES);
    if (report.type.isOutcome()) {
      lowestIntent = Math.min(lowestIntent, causeOf(report.order.id));
    }
    lowestRoot = Math.min(lowestRoot, Math.min(lowestIntent, causeOf(report.order.rootId)));
    earliestNs = Math.min(earliestNs, TrailFile.timeOf(report));
    latestNs = Math.max(latestNs, Math.max(report.timeNs, TrailFile.timeOf(report)));
  }

  /** Copies the last report's details, which it need not understand. */
  private void addDetails(DirectBuffer records, int from, int end) {
    int owner = (reportCount - 1) * TrailFile.REPORT_BYTES;
    for (int slots = 1, next = from; next < end; slots++, next += TrailFile.DETAIL_BYTES) {
      int at = reportCount++ * TrailFile.REPORT_BYTES;
      int length = Math.min(end - next, TrailFile.DETAIL_BYTES);
      reports.setMemory(at, TrailFile.REPORT_BYTES, (byte) 0);
      reports.putLong(at, reports.getLong(owner));
      reports.putByte(at + Long.BYTES + 1, (byte) length);
      reports.putBytes(at + Long.BYTES + 2, records, next, length);
      reports.putByte(
          owner + Long.BYTES, (byte) (Report.TAG | slots << TrailFile.DETAIL_SLOTS_SHIFT));
    }
  }

  private static long causeOf(long id) {
    return Math.max(0, OrderIds.position(id));
  }
}
