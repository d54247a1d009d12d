package dev.twinlane.log.store;

import dev.twinlane.io.Disk;
import dev.twinlane.io.DiskFile;
import dev.twinlane.log.Batch;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Follows the committed end of a log that other processes are writing. Each iteration goes on from
 * where the last one ended. It syncs nothing, and reads little more than what is new.
 */
public final class LogTail implements Iterable<Batch> {
  private static final int READ_BYTES = 64 << 10;

  private record Found(byte[] bytes, long last, Disk disk, String file, long endOffset) {}

  private final List<Disk> disks;
  private final SegmentScanner scanner = new SegmentScanner(READ_BYTES);
  private final BatchView view = new BatchView();

  /** Batches that no later one has shown to be committed. A new leader may still replace them. */
  private final ArrayDeque<Found> unproven = new ArrayDeque<>();

  private long position;
  private @Nullable Found given;
  private int disk;
  private boolean diskGaveSome;
  private @Nullable LogFile source;
  private @Nullable DiskFile file;
  private long commit;

  /**
   * Starts at the batch that holds {@code from}.
   *
   * @param disks data and archive directories of the lane's log nodes, in any order
   */
  public LogTail(List<Disk> disks, long from) {
    this.disks = disks;
    position = from;
  }

  @Override
  public Iterator<Batch> iterator() {
    return new BatchIterator() {
      @Override
      @Nullable Batch read() throws IOException {
        return nextOnAnyDisk();
      }
    };
  }

  private @Nullable Batch nextOnAnyDisk() throws IOException {
    for (int tried = 0; tried < disks.size(); tried++) {
      if (proveNext()) {
        given = unproven.remove();
        position = given.last + 1;
        diskGaveSome = true;
        return view.wrap(given.bytes, 0);
      }
      boolean atLiveEnd = diskGaveSome && source != null && source.last() == Long.MAX_VALUE;
      closeFile();
      unproven.clear();
      commit = 0;
      diskGaveSome = false;
      if (atLiveEnd) {
        break;
      }
      disk = (disk + 1) % disks.size();
    }
    return null;
  }

  /** Reads ahead on the present disk, and returns whether the next batch is committed. */
  private boolean proveNext() throws IOException {
    try {
      while (unproven.isEmpty() || unproven.element().last > commit) {
        if (!readAhead(unproven.isEmpty() ? position : unproven.getLast().last + 1)) {
          return false;
        }
      }
      return true;
    } catch (IOException failure) {
      if (Disk.isMissing(failure)) {
        // It has just moved to the archive.
        return false;
      }
      throw failure;
    }
  }

  private boolean readAhead(long wanted) throws IOException {
    if (source == null || !source.holds(wanted)) {
      open(wanted);
    }
    if (source == null || file == null) {
      return false;
    }
    BatchView batch;
    do {
      batch = source.last() == Long.MAX_VALUE ? scanner.nextAdjacent(file) : scanner.next(file);
    } while (batch != null && batch.lastPosition() < wanted);
    Found before = unproven.isEmpty() ? given : unproven.getLast();
    if (batch == null
        || batch.firstPosition() > wanted
        || (before != null && batch.previousTerm() != view.wrap(before.bytes, 0).term())) {
      return false;
    }
    byte[] bytes = batch.copyTo(new byte[0], 0);
    unproven.add(
        new Found(bytes, batch.lastPosition(), source.disk(), source.name(), scanner.offset()));
    commit = Math.max(commit, source.sure() ? batch.lastPosition() : batch.commit());
    return true;
  }

  private void open(long wanted) throws IOException {
    closeFile();
    for (LogFile listed : LogFile.list(disks.get(disk), "")) {
      if (listed.holds(wanted)) {
        file = listed.disk().openDirect(listed.name());
        source = listed;
        if (given != null && given.disk.equals(listed.disk()) && given.file.equals(listed.name())) {
          scanner.start(new Segment.Spot(wanted, given.endOffset), listed.last());
        } else {
          scanner.seek(file, wanted, listed.first(), listed.last());
        }
        return;
      }
    }
  }

  private void closeFile() throws IOException {
    source = null;
    if (file != null) {
      file.close();
      file = null;
    }
  }
}
