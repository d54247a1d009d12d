package dev.twinlane.log.store;

import dev.twinlane.io.Disk;
import dev.twinlane.io.DiskFile;
import dev.twinlane.log.Batch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Any part of one lane's committed log, from data and archive directories whose members may be
 * running. Unlike {@link History} it seeks, and passes over what is missing. It blocks, reuses its
 * buffers, and serves one thread.
 */
public final class StoredLog {
  /** Takes batches until it returns false. */
  public interface Visitor {
    boolean visit(Batch batch, long term) throws IOException;
  }

  private final List<Disk> disks;
  private final String prefix;
  private final FileWalk walk = new FileWalk();
  private final List<LogFile> files = new ArrayList<>();
  private long commitPosition;

  /** Knows of no file until {@link #refresh}. The disks must not create what they open. */
  public StoredLog(List<Disk> disks, int lane) {
    this.disks = disks;
    this.prefix = Segment.prefix(lane);
  }

  /** Looks at the directories afresh. */
  public void refresh() throws IOException {
    files.clear();
    commitPosition = 0;
    List<LogFile> tails = new ArrayList<>();
    for (Disk disk : disks) {
      List<LogFile> found = LogFile.list(disk, prefix);
      long commit = 0;
      for (int i = found.size() - 1; i >= 0 && commit == 0; i--) {
        commit = found.get(i).sure() ? 0 : commitNamedIn(found.get(i));
      }
      for (LogFile file : found) {
        LogFile part = file.committedTo(commit);
        if (part.first() <= part.last()) {
          files.add(part);
          commitPosition = Math.max(commitPosition, part.last());
        }
        if (part.last() < file.last()) {
          tails.add(file);
        }
      }
    }
    for (Disk disk : disks) {
      // A directory's live segments are listed first, the oldest foremost.
      LogFile oldest =
          files.stream().filter(file -> file.disk().equals(disk)).findFirst().orElse(null);
      if (oldest != null) {
        joinTails(tails, oldest);
      }
    }
  }

  /**
   * A site that stopped does not know its last batches as committed, and the witness's log starts
   * behind them. They are committed if they end in the term that a committed segment follows.
   */
  private void joinTails(List<LogFile> tails, LogFile next) throws IOException {
    long end = next.first() - 1;
    Segment named = Segment.parse(next.name()).orElse(null);
    if (named == null || files.stream().anyMatch(file -> file.holds(end))) {
      return;
    }
    for (LogFile tail : tails) {
      if (tail.holds(end) && termAt(tail, end) == named.previousTerm) {
        tails.stream()
            .filter(file -> file.disk().equals(tail.disk()) && file.first() <= end)
            .forEach(file -> files.add(file.committedTo(end)));
      }
    }
  }

  /** Returns the term of a file's batch that ends at a position, or -1 if it has none. */
  private long termAt(LogFile file, long position) throws IOException {
    try (walk) {
      walk.start(List.of(file), position, position);
      BatchView batch = walk.next();
      return batch != null && batch.lastPosition() == position ? batch.term() : -1;
    }
  }

  /** Returns how far the files themselves show the log to be committed. */
  public long commitPosition() {
    return commitPosition;
  }

  /** Returns the first position that some file is meant to hold. */
  public long firstPosition() {
    return files.stream().mapToLong(LogFile::first).min().orElse(1);
  }

  /**
   * Visits the sound batches that hold the positions from {@code first} to {@code last}. What no
   * directory has shows as missing positions.
   */
  public void read(long first, long last, Visitor visitor) throws IOException {
    long end = Math.min(last, commitPosition);
    try (walk) {
      walk.start(files, first, end);
      while (walk.position() <= end) {
        BatchView batch = walk.next();
        if (batch == null) {
          walk.skipGap();
        } else if (!visitor.visit(batch, batch.term())) {
          return;
        }
      }
    }
  }

  /** Returns the highest commit position that a live segment's last batches name, or 0. */
  private long commitNamedIn(LogFile segment) throws IOException {
    long commit = 0;
    try (DiskFile file = segment.disk().openDirect(segment.name())) {
      SegmentScanner scanner = walk.scannerFor(file);
      scanner.seek(file, Long.MAX_VALUE, segment.first(), segment.last());
      for (BatchView at = scanner.nextNearby(file); at != null; at = scanner.nextNearby(file)) {
        commit = Math.max(commit, at.commit());
      }
    }
    return commit;
  }
}
