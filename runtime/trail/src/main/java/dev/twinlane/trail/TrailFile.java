package dev.twinlane.trail;

import dev.twinlane.io.Disk;
import dev.twinlane.io.DiskFile;
import dev.twinlane.wire.Records;
import dev.twinlane.wire.Report;
import java.io.Closeable;
import java.io.IOException;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.ExpandableDirectByteBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.collections.Hashing;
import org.jspecify.annotations.Nullable;

/**
 * Reads what is kept of one range of a lane's log, from a file or from a {@link TrailFileBuilder}'s
 * image.
 *
 * <p>After the header come the <em>entries</em>, each a log record behind its log time. Then the
 * <em>reports</em>, each a position and a report, in log order. A report's details fill the slots
 * behind its own, which have its position and no tag. Last is a hash index of chained nodes: a head
 * for each report, then {@link #LINKS} links for each. A report is chained under its intent's ID,
 * its root order's, and, if the exchange took the intent, its strategy alone. A file may also hold
 * that in its {@link PackedVolume}.
 */
final class TrailFile implements Closeable {
  static final int CLUSTER_AT = 0;
  static final int ENTRY_BYTES_AT = 4;
  static final int REPORTS_AT = 8;
  static final int EARLIEST_AT = 12;
  static final int LATEST_AT = 20;
  static final int END_TIME_AT = 28;
  static final int HEADER_BYTES = 36;
  static final int REPORT_BYTES = Long.BYTES + Report.BYTES;
  static final int LINKS = 3;

  /**
   * A slot of details has a position, a zero where a report has its tag, a length, and then these.
   */
  static final int DETAIL_BYTES = Report.BYTES - 2;

  /** A report's tag holds in its high half how many slots of details follow. */
  static final int DETAIL_SLOTS_SHIFT = 4;

  /** Stands in for the ID under which all that the exchange took of a strategy is chained. */
  static final long TAKEN = -1;

  /** Takes reports until it returns false. */
  interface ReportVisitor {
    boolean visit(long position, Report report) throws IOException;
  }

  private final Pages pages = new Pages();
  private final MutableDirectBuffer header = new ExpandableArrayBuffer();
  private final MutableDirectBuffer scratch = new ExpandableArrayBuffer();
  private final Report report = new Report();
  private final PackedVolume packing = new PackedVolume();
  private final MutableDirectBuffer unpacked = new ExpandableDirectByteBuffer();
  private @Nullable DiskFile file;
  private DirectBuffer image = header;

  /** Returns the time by which a report is filed: a fill's own, and otherwise its cause's. */
  static long timeOf(Report report) {
    return report.type.isTrade() ? report.timeNs : report.order.causeTimeNs;
  }

  /** Returns where the reports of a volume start, by its header. */
  static int reportsAt(DirectBuffer header) {
    return HEADER_BYTES + header.getInt(ENTRY_BYTES_AT);
  }

  static int indexAt(DirectBuffer header) {
    return reportsAt(header) + header.getInt(REPORTS_AT) * REPORT_BYTES;
  }

  /** Returns whether the slot at an offset holds a report, and not details. */
  static boolean isReport(DirectBuffer slots, int at) {
    return slots.getByte(at + Long.BYTES) != 0;
  }

  static int detailSlots(DirectBuffer slots, int at) {
    return (slots.getByte(at + Long.BYTES) & 0xff) >> DETAIL_SLOTS_SHIFT;
  }

  static boolean isTaken(Report report) {
    return report.type == Report.Type.ACCEPTED || report.type == Report.Type.REJECTED;
  }

  static int bucket(int strategy, long id, int buckets) {
    return Math.floorMod(Hashing.hash(id * 31 + strategy), buckets);
  }

  TrailFile open(TrailFileName.Shelved shelved) throws IOException {
    return open(shelved.disk(), shelved.fileName().name());
  }

  TrailFile open(Disk disk, String name) throws IOException {
    close();
    pages.forget();
    file = disk.readOnly().open(name);
    try {
      read(0, header, 0, HEADER_BYTES);
    } catch (IOException e) {
      close();
      throw e;
    }
    return this;
  }

  TrailFile open(DirectBuffer sealed) throws IOException {
    close();
    image = sealed;
    read(0, header, 0, HEADER_BYTES);
    return this;
  }

  int clusterId() {
    return header.getInt(CLUSTER_AT);
  }

  int reports() {
    return header.getInt(REPORTS_AT);
  }

  /** Returns the log time at its end, or 0 if it saw no clock. */
  long endTimeNs() {
    return header.getLong(END_TIME_AT);
  }

  /**
   * Returns whether a report may be {@linkplain #timeOf filed} or made in a range, less its end.
   */
  boolean mayHold(long fromNs, long toNs) {
    return header.getLong(LATEST_AT) >= fromNs && header.getLong(EARLIEST_AT) < toNs;
  }

  /** Throws {@link Pages.Damage} unless the whole file is sound. */
  void check() throws IOException {
    if (file != null) {
      pages.check(
          file,
          PackedVolume.isPacked(header)
              ? readInt(PackedVolume.LENGTH_AT)
              : linkAt(reports() * LINKS));
    }
  }

  /** Visits the entries whose positions lie from {@code first} to {@code last}. */
  void entries(long first, long last, Trail.Visitor visitor) throws IOException {
    unpack();
    int end = reportAt(0);
    for (int at = HEADER_BYTES; at < end; ) {
      read(at, scratch, 0, Long.BYTES + Records.HEADER_BYTES);
      int length = Records.length(scratch, Long.BYTES);
      long position = Records.position(scratch, Long.BYTES);
      if (position > last) {
        return;
      } else if (position >= first) {
        read(at, scratch, 0, Long.BYTES + length);
        visitor.visit(scratch.getLong(0), scratch, Long.BYTES);
      }
      at += Long.BYTES + length;
    }
  }

  /** Visits the reports from a position on. */
  void reports(long first, ReportVisitor visitor) throws IOException {
    unpack();
    int low = 0;
    int high = reports();
    while (low < high) {
      int middle = (low + high) >>> 1;
      read(reportAt(middle), scratch, 0, Long.BYTES);
      if (scratch.getLong(0) < first) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    while (low < reports() && visitor.visit(load(low), report)) {
      low += 1 + detailSlots(scratch, 0);
    }
  }

  /** Visits, newest first, the reports of a strategy that are chained under an ID. */
  void find(int strategy, long id, ReportVisitor visitor) throws IOException {
    unpack();
    int node = reports() == 0 ? -1 : readInt(headAt(bucket(strategy, id, reports())));
    for (; node >= 0; node = readInt(linkAt(node))) {
      long position = load(node / LINKS);
      boolean matches = report.order.strategy == strategy && key(report, node % LINKS) == id;
      if (matches && !visitor.visit(position, report)) {
        return;
      }
    }
  }

  /** Returns the ID under which one of a report's links chains it, or 0 if that link is unused. */
  static long key(Report report, int link) {
    return switch (link) {
      case 0 -> report.order.id;
      case 1 -> report.order.rootId == report.order.id ? 0 : report.order.rootId;
      default -> isTaken(report) ? TAKEN : 0;
    };
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
      file = null;
    }
  }

  /** Goes on from memory if the file is packed. Many readers need no more than its header. */
  private void unpack() throws IOException {
    if (PackedVolume.isPacked(header)) {
      read(0, packing.packed, 0, readInt(PackedVolume.LENGTH_AT));
      packing.unpack(unpacked);
      open(unpacked);
    }
  }

  /** Reads a report, and returns its position. */
  private long load(int index) throws IOException {
    read(reportAt(index), scratch, 0, REPORT_BYTES);
    int end = REPORT_BYTES;
    for (int slot = 1; slot <= detailSlots(scratch, 0); slot++) {
      int at = reportAt(index + slot) + Long.BYTES + 1;
      read(at, scratch, end, 1);
      int length = scratch.getByte(end);
      read(at + 1, scratch, end, length);
      end += length;
    }
    report.readWithDetails(scratch, Long.BYTES, end - Long.BYTES);
    return scratch.getLong(0);
  }

  private int reportAt(int index) {
    return reportsAt(header) + index * REPORT_BYTES;
  }

  private int headAt(int bucket) {
    return reportAt(reports()) + bucket * Integer.BYTES;
  }

  private int linkAt(int node) {
    return headAt(reports() + node);
  }

  private int readInt(int offset) throws IOException {
    read(offset, scratch, 0, Integer.BYTES);
    return scratch.getInt(0);
  }

  private void read(int offset, MutableDirectBuffer into, int start, int length)
      throws IOException {
    if (file == null) {
      into.putBytes(start, image, offset, length);
    } else {
      pages.read(file, offset, into, start, length);
    }
  }
}
