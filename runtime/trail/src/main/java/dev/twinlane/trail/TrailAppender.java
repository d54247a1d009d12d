package dev.twinlane.trail;

import dev.twinlane.io.Disk;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.agrona.DirectBuffer;

/**
 * Adds to the end of a lane's trail, and leaves what is there alone. Freeing a large file stalls
 * the syncs of a log on the same disk, so a busy lane's volumes are written once and for good. A
 * quiet lane's trail goes into small parts, which are joined when they fill a volume.
 */
final class TrailAppender {
  private static final int LEAST_SHARE_OF_VOLUME = 8;

  private final Disk archive;
  private final int volumeBytes;
  private final int largeBytes;
  private final TrailWriter whole;
  private final TrailWriter part;
  private final Map<Long, TrailFileName> partsByFirst = new HashMap<>();

  TrailAppender(Disk archive, int volumeBytes, TrailWriter whole, TrailWriter part) {
    this.archive = archive;
    this.volumeBytes = volumeBytes;
    this.whole = whole;
    this.part = part;
    largeBytes = Math.max(part.fullBytes, volumeBytes / LEAST_SHARE_OF_VOLUME);
  }

  /** Saves the records that the log holds from {@code first} to {@code last}. */
  void add(DirectBuffer records, int length, long first, long last) throws IOException {
    if (first != whole.draft.last() + 1) {
      startAt(first);
    }
    whole.draft.take(records, 0, length, last);
    try {
      part.continueAt(first);
      part.draft.take(records, 0, length, last);
      if (length >= largeBytes || whole.draft.bytes() >= volumeBytes) {
        join();
      } else {
        part.save();
        partsByFirst.put(part.draft.first(), part.draft.fileName());
      }
    } finally {
      // While the archive fails, the draft must not grow for ever. The log fills the gap later.
      if (whole.draft.bytes() >= volumeBytes) {
        startAt(last + 1);
      }
    }
  }

  private void join() throws IOException {
    whole.saveForGood();
    part.abandon();
    try {
      for (TrailFileName joined : partsByFirst.values()) {
        archive.delete(joined.name());
      }
    } finally {
      partsByFirst.clear();
    }
  }

  /** Any parts that have been saved stay as they are. */
  private void startAt(long position) {
    whole.draft.start(position);
    partsByFirst.clear();
    part.abandon();
  }
}
