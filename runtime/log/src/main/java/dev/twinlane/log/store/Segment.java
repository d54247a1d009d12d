package dev.twinlane.log.store;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.agrona.collections.LongArrayList;

/**
 * One file of batches, written once from front to back. All else that is known of it is in its
 * name, so creating a file is the one atomic step that truncates or restarts a log: a segment
 * overrides older ones from its first position on, and a <em>base</em> segment overrides them all.
 */
public final class Segment {
  private static final String SUFFIX = ".log1";
  private static final Pattern NAME =
      Pattern.compile("(lane\\d+)-(\\d{1,18})-at(\\d{1,18})-after(\\d{1,10})(-base)?\\.log1");
  private static final int INDEX_SPACING_BYTES = 256 << 10;

  public final String name;
  public final long serial;
  final long first;
  final long previousTerm;
  final boolean base;
  long bytes;

  /** Once the log has started again without it, the last position in it to archive, or 0. */
  long keptThrough;

  /** Changes whenever offsets into the file lose their meaning. */
  int arrangement;

  /** Pairs of a batch's first position and its offset. Only segments of this life have any. */
  private final LongArrayList index = new LongArrayList();

  Segment(String prefix, long serial, long first, long previousTerm, boolean base) {
    this.name =
        prefix
            + "-"
            + serial
            + "-at"
            + first
            + "-after"
            + previousTerm
            + (base ? "-base" : "")
            + SUFFIX;
    this.serial = serial;
    this.first = first;
    this.previousTerm = previousTerm;
    this.base = base;
  }

  /** Returns how the names of one lane's files start. */
  static String prefix(int lane) {
    return "lane" + lane;
  }

  public static Optional<Segment> parse(String name) {
    Matcher parts = NAME.matcher(name);
    if (!parts.matches()) {
      return Optional.empty();
    }
    return Optional.of(
            new Segment(
                parts.group(1),
                Long.parseLong(parts.group(2)),
                Long.parseLong(parts.group(3)),
                Long.parseLong(parts.group(4)),
                parts.group(5) != null))
        .filter(segment -> segment.name.equals(name));
  }

  /** Notes that a batch is written at the segment's end. */
  void extend(BatchView batch) {
    if (bytes - (index.isEmpty() ? 0 : index.getLong(index.size() - 1)) >= INDEX_SPACING_BYTES) {
      index.addLong(batch.firstPosition());
      index.addLong(bytes);
    }
    bytes += batch.size();
  }

  /** Returns the latest known start of a batch at or before {@code position}. */
  Spot spotBefore(long position) {
    for (int i = index.size() - 2; i >= 0; i -= 2) {
      if (index.getLong(i) <= position) {
        return new Spot(index.getLong(i), index.getLong(i + 1));
      }
    }
    return new Spot(first, 0);
  }

  /** Notes that a repair has put batches at other offsets than they had. */
  public void rearranged() {
    index.clear();
    arrangement++;
  }

  /** Where in the file the batch that starts at a position belongs. */
  public record Spot(long position, long offset) {}
}
