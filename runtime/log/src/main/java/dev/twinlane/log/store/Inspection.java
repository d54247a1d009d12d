package dev.twinlane.log.store;

import dev.twinlane.io.Disk;
import dev.twinlane.io.DiskFile;
import dev.twinlane.io.MalformedException;
import dev.twinlane.io.SmallFiles;
import dev.twinlane.log.Batch;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Checks every byte of one lane's files: checksums, unbroken positions, and the chain of terms. */
public final class Inspection {
  /**
   * Something wrong.
   *
   * @param file the file's path
   * @param torn whether it is only the log's last write, as a power loss may leave it
   * @param missing whether it is only a gap before a file, as a site's long absence leaves one
   */
  public record Flaw(String file, long offset, String what, boolean torn, boolean missing) {
    public static Flaw damage(String file, long offset, String what) {
      return new Flaw(file, offset, what, false, false);
    }

    public static Flaw gap(String file, String what) {
      return new Flaw(file, 0, what, false, true);
    }
  }

  /** What was read. The positions are 0 if there was no sound batch. */
  public record Totals(int files, long batches, long bytes, long first, long last, long term) {}

  private static final int READ_BYTES = 1 << 20;

  private final Consumer<Batch> content;
  private final Consumer<Flaw> flaws;
  private final SegmentScanner scanner = new SegmentScanner(READ_BYTES);

  /** The term with which each directory's files, and all archived files, end. */
  private final Map<End, Long> endTerms = new HashMap<>();

  private long batches;
  private long bytes;
  private long first;
  private long last;
  private long lastTerm;

  private record End(Object scope, long position) {}

  private Inspection(Consumer<Batch> content, Consumer<Flaw> flaws) {
    this.content = content;
    this.flaws = flaws;
  }

  /**
   * Checks each file by itself, and that together they leave no gap.
   *
   * @param content throws {@link MalformedException} for a batch whose payload makes no sense
   */
  public static Totals run(
      List<Disk> disks, int lane, Consumer<Batch> content, Consumer<Flaw> flaws)
      throws IOException {
    return new Inspection(content, flaws).run(disks, Segment.prefix(lane));
  }

  /**
   * Checks that a site's summary stands in for all that its live log lacks.
   *
   * @param content throws {@link MalformedException} for a summary that makes no sense
   */
  public static void checkSummary(
      Disk disk, int lane, Consumer<byte[]> content, Consumer<Flaw> flaws) throws IOException {
    String prefix = Segment.prefix(lane);
    String file = disk + "/" + prefix + Summaries.SUFFIX;
    Segments live = new Segments(disk, prefix);
    try {
      Summaries.Stored summary = Summaries.storedOn(disk, prefix);
      content.accept(summary.bytes());
      if (live.count() > 0 && summary.keepFrom() < live.get(0).first) {
        flaws.accept(
            Flaw.gap(file, "no summary covers " + span(summary.keepFrom(), live.get(0).first - 1)));
      }
    } catch (MalformedException e) {
      flaws.accept(Flaw.damage(file, 0, String.valueOf(e.getMessage())));
    }
  }

  private Totals run(List<Disk> disks, String prefix) throws IOException {
    List<LogFile> files = new ArrayList<>();
    for (Disk disk : disks) {
      files.addAll(LogFile.list(disk, prefix));
      for (String name :
          List.of(prefix + ".ballot", prefix + ".summary", prefix + ".generations")) {
        if (disk.exists(name) && SmallFiles.read(disk, name).isEmpty()) {
          flaws.accept(Flaw.damage(disk + "/" + name, 0, "its checksum does not hold"));
        }
      }
    }
    files.sort(Comparator.comparingLong(LogFile::first));
    long reached = files.isEmpty() ? 0 : files.get(0).first() - 1;
    for (LogFile file : files) {
      if (file.first() > reached + 1) {
        String gap = span(reached + 1, file.first() - 1);
        flaws.accept(Flaw.gap(path(file), "no file before it holds " + gap));
      }
      try (DiskFile opened = file.disk().openDirect(file.name())) {
        reached = Math.max(reached, check(file, opened));
      }
    }
    return new Totals(files.size(), batches, bytes, first, last, lastTerm);
  }

  /** Returns the last position that the file is meant to hold. */
  private long check(LogFile file, DiskFile opened) throws IOException {
    long expected = file.first();
    long offset = 0;
    long term = termBefore(file);
    scanner.start(new Segment.Spot(expected, 0), file.last());
    for (BatchView batch = scanner.next(opened); batch != null; batch = scanner.next(opened)) {
      long start = scanner.offset() - batch.size();
      if (batch.firstPosition() != expected) {
        report(file, offset, "no sound batch holds " + span(expected, batch.firstPosition() - 1));
      } else if (term >= 0 && batch.previousTerm() != term) {
        String terms = batch.previousTerm() + ", but the log before it ends in term " + term;
        report(file, start, "the batch at position " + expected + " follows term " + terms);
      }
      try {
        content.accept(batch);
      } catch (MalformedException e) {
        report(file, start, "the batch at " + batch.firstPosition() + ": " + e.getMessage());
      }
      count(batch);
      expected = batch.lastPosition() + 1;
      offset = scanner.offset();
      term = batch.term();
    }
    if (file.last() == Long.MAX_VALUE) {
      if (!isBlankFrom(opened, offset) && !hasGrown(opened, expected, offset)) {
        String what = "the write after position " + (expected - 1) + " is torn or damaged";
        flaws.accept(new Flaw(path(file), offset, what, true, false));
      }
      return expected - 1;
    }
    if (expected <= file.last()) {
      report(file, offset, "no sound batch holds " + span(expected, file.last()));
    } else {
      endTerms.put(new End(file.sure() ? this : file.disk(), file.last()), term);
    }
    return file.last();
  }

  /** Another directory's live segment says nothing, since its end may never have been committed. */
  private long termBefore(LogFile file) {
    long named = Segment.parse(file.name()).map(segment -> segment.previousTerm).orElse(-1L);
    long archived = endTerms.getOrDefault(new End(this, file.first() - 1), named);
    return endTerms.getOrDefault(new End(file.disk(), file.first() - 1), archived);
  }

  private void count(BatchView batch) {
    batches++;
    bytes += batch.size();
    first = first == 0 ? batch.firstPosition() : Math.min(first, batch.firstPosition());
    if (batch.lastPosition() > last) {
      last = batch.lastPosition();
      lastTerm = batch.term();
    }
  }

  /** Returns whether the log now goes on where it ended, so that a running node is writing it. */
  private boolean hasGrown(DiskFile file, long position, long offset) throws IOException {
    scanner.start(new Segment.Spot(position, offset), Long.MAX_VALUE);
    return scanner.next(file) != null;
  }

  private static boolean isBlankFrom(DiskFile file, long offset) throws IOException {
    ByteBuffer blocks = Disk.alignedBuffer(READ_BYTES);
    long at = offset & -Disk.BLOCK_BYTES;
    for (int read; (read = file.read(at, blocks.clear())) > 0; at += READ_BYTES) {
      for (int i = (int) Math.max(0, offset - at); i < read; i++) {
        if (blocks.get(i) != 0) {
          return false;
        }
      }
    }
    return true;
  }

  private void report(LogFile file, long offset, String what) {
    flaws.accept(Flaw.damage(path(file), offset, what));
  }

  private static String path(LogFile file) {
    return file.disk() + "/" + file.name();
  }

  private static String span(long from, long to) {
    return from == to ? "position " + from : "positions " + from + " to " + to;
  }
}
