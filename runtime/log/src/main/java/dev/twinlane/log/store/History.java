package dev.twinlane.log.store;

import dev.twinlane.io.Disk;
import dev.twinlane.io.MalformedException;
import dev.twinlane.log.Batch;
import dev.twinlane.log.Limits;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Reads a lane's whole committed log from stopped members' directories. */
public final class History {
  private static final int MAX_READ_BYTES = 1 << 20;

  private History() {}

  /**
   * Returns the batches from position 1 to {@code commitPosition}, taking each from whichever
   * directory has a sound copy. Throws {@link MalformedException} on reaching one that none has.
   *
   * @param disks data and archive directories of both sites; the first is a data directory whose
   *     member reported {@code commitPosition}
   */
  public static Iterable<Batch> read(List<Disk> disks, long commitPosition) {
    return read(disks, 1, commitPosition);
  }

  /** Like {@link #read(List, long)}, from the batch that holds {@code from}. */
  public static Iterable<Batch> read(List<Disk> disks, long from, long commitPosition) {
    return () ->
        new BatchIterator() {
          private final FileWalk walk = new FileWalk();
          private boolean started;

          @Override
          @Nullable Batch read() throws IOException {
            try {
              return MovingFiles.retry(this::readOn).orElse(null);
            } catch (IOException failure) {
              if (Disk.isMissing(failure)) {
                throw noSoundCopy();
              }
              throw failure;
            }
          }

          private Optional<Batch> readOn(boolean again) throws IOException {
            if (!started) {
              walk.start(sources(disks), from, commitPosition);
              started = true;
            } else if (again) {
              walk.goOnAmong(sources(disks));
            }
            Batch batch = walk.next();
            if (batch == null && walk.position() <= commitPosition) {
              if (again && walk.hasSureFile()) {
                throw noSoundCopy();
              }
              // The listing may be old, or have missed a file that was being moved.
              throw Disk.missing("the segment of position " + walk.position());
            }
            return Optional.ofNullable(batch);
          }

          private MalformedException noSoundCopy() {
            return new MalformedException(
                "no directory has a sound copy of log position " + walk.position());
          }
        };
  }

  /**
   * Like {@link #read}, from the batch that holds {@code from}, and as far as the files themselves
   * show the log to be committed. The directories may come in any order, and their members may be
   * running.
   */
  public static Iterable<Batch> readCommitted(List<Disk> disks, long from) throws IOException {
    List<Disk> ordered = new ArrayList<>();
    long commit = 0;
    for (Disk disk : disks) {
      long known = MovingFiles.retry(again -> commitIn(disk, new Segments(disk, "")));
      for (ArchivedSegment segment : ArchivedSegment.list(disk)) {
        known = Math.max(known, segment.last());
      }
      ordered.add(known > commit ? 0 : ordered.size(), disk);
      commit = Math.max(commit, known);
    }
    return read(ordered, from, commit);
  }

  /**
   * Returns the lowest position from which the files reach {@code to}, or their end, with none
   * missing. If they all start later than {@code to}, it returns where they do.
   */
  public static long unbrokenFrom(List<Disk> disks, long to) throws IOException {
    List<LogFile> files = new ArrayList<>();
    for (Disk disk : disks) {
      files.addAll(MovingFiles.retry(again -> LogFile.list(disk, "")));
    }
    files.sort(Comparator.comparingLong(LogFile::first));
    long from = files.isEmpty() ? 1 : files.get(0).first();
    long through = from - 1;
    for (LogFile file : files) {
      if (file.first() - 1 > through && through < to) {
        from = file.first();
      }
      through = Math.max(through, file.last());
    }
    return from;
  }

  private static long commitIn(Disk disk, Segments segments) throws IOException {
    return new StartupScan(disk, segments, new SegmentScanner(readBytesFor(segments.bytes())))
        .commit;
  }

  /** Lists the files, those that are surely committed first. */
  private static List<LogFile> sources(List<Disk> disks) throws IOException {
    List<LogFile> sure = new ArrayList<>();
    List<LogFile> unsure = new ArrayList<>();
    for (int d = 0; d < disks.size(); d++) {
      Disk disk = disks.get(d);
      // The other site's tail may never have been committed.
      long commit = d == 0 ? Long.MAX_VALUE : commitIn(disk, new Segments(disk, ""));
      for (LogFile file : LogFile.list(disk, "")) {
        sure.add(file.committedTo(commit));
        if (!file.sure() && file.last() > commit) {
          unsure.add(file);
        }
      }
    }
    sure.addAll(unsure);
    return sure;
  }

  static int readBytesFor(long fileBytes) {
    return Limits.blocks((int) Math.max(1, Math.min(fileBytes, MAX_READ_BYTES)));
  }
}
