package dev.twinlane.log.store;

import dev.twinlane.io.Disk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * A segment, live or archived, as a reader of files sees it.
 *
 * @param last {@code Long.MAX_VALUE} for the newest live segment
 * @param sure whether all up to {@code last} is known to be committed
 */
record LogFile(Disk disk, String name, long first, long last, boolean sure) {
  /** Lists a directory's live segments, then its archived ones. An empty prefix means any lane. */
  static List<LogFile> list(Disk disk, String prefix) throws IOException {
    List<LogFile> files = new ArrayList<>();
    Segments live = new Segments(disk, prefix);
    for (int i = 0; i < live.count(); i++) {
      long last =
          LostSegments.firstDoubtful(disk, live, i)
              .map(spot -> spot.position() - 1)
              .orElse(live.lastOf(i));
      files.add(new LogFile(disk, live.get(i).name, live.get(i).first, last, false));
    }
    files.addAll(archived(disk, prefix));
    return files;
  }

  /** Lists a directory's archived segments, without opening any file. */
  static List<LogFile> archived(Disk disk, String prefix) throws IOException {
    List<LogFile> files = new ArrayList<>();
    for (ArchivedSegment segment : ArchivedSegment.list(disk)) {
      if (prefix.isEmpty() || segment.name().startsWith(prefix + "-")) {
        files.add(new LogFile(disk, segment.name(), segment.first(), segment.last(), true));
      }
    }
    return files;
  }

  boolean holds(long position) {
    return first <= position && position <= last;
  }

  /** Returns the part that is committed, if its directory's log is so up to {@code commit}. */
  LogFile committedTo(long commit) {
    return sure ? this : new LogFile(disk, name, first, Math.min(last, commit), true);
  }
}
