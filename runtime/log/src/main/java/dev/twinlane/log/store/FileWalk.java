package dev.twinlane.log.store;

import dev.twinlane.io.DiskFile;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads batches in order, each from the first file with a sound copy that continues the log. */
final class FileWalk implements Closeable {
  private static final long ANY_TERM = -1;

  private List<LogFile> files = List.of();
  private long commitPosition;
  private SegmentScanner scanner = new SegmentScanner(0);
  private @Nullable DiskFile file;
  private long fileLast;
  private long position;
  private long term;

  /** Starts at the batch that holds {@code from}. */
  void start(List<LogFile> among, long from, long commit) throws IOException {
    close();
    files = among;
    commitPosition = commit;
    position = from;
    term = from == 1 ? 0 : ANY_TERM;
  }

  /** Goes on from where it stands, in files that have been listed again. */
  void goOnAmong(List<LogFile> among) throws IOException {
    close();
    files = among;
  }

  /** Returns the position that comes next. */
  long position() {
    return position;
  }

  /** Returns whether some file is meant to hold the next position, and to have it committed. */
  boolean hasSureFile() {
    return files.stream().anyMatch(source -> source.sure() && source.holds(position));
  }

  /** Returns the next batch, or null at the end or where no file has one. */
  @Nullable BatchView next() throws IOException {
    BatchView batch = null;
    if (position <= commitPosition) {
      batch = file != null && position <= fileLast ? readOn() : null;
      for (int i = 0; batch == null && i < files.size(); i++) {
        LogFile source = files.get(i);
        if (source.holds(position)) {
          open(source);
          batch = readOn();
        }
      }
    }
    if (batch == null) {
      close();
      return null;
    }
    position = batch.lastPosition() + 1;
    term = batch.term();
    return batch;
  }

  /** Moves on to the next position of which some file has a sound copy, or past the end. */
  void skipGap() throws IOException {
    long found = commitPosition + 1;
    for (LogFile source : files) {
      if (source.first() < found && position <= source.last()) {
        open(source);
        BatchView batch = reach();
        found = batch == null ? found : Math.min(found, batch.firstPosition());
      }
    }
    start(files, Math.max(found, position), commitPosition);
  }

  /** Returns a scanner fit for a file. It is the same one each time, unless that is too small. */
  SegmentScanner scannerFor(DiskFile opened) throws IOException {
    int readBytes = History.readBytesFor(opened.size());
    if (scanner.readBytes < readBytes) {
      scanner = new SegmentScanner(readBytes);
    }
    return scanner;
  }

  private void open(LogFile source) throws IOException {
    close();
    DiskFile opened = source.disk().openDirect(source.name());
    file = opened;
    scannerFor(opened).seek(opened, position, source.first(), source.last());
    // An unsure file is a last resort, for one batch at a time.
    fileLast = source.sure() ? source.last() : position;
  }

  /** Returns the open file's batch at the position, if it has one that continues the log. */
  private @Nullable BatchView readOn() throws IOException {
    BatchView batch = reach();
    if (batch == null || term == ANY_TERM) {
      return batch != null && batch.firstPosition() <= position ? batch : null;
    }
    return batch.firstPosition() == position && batch.previousTerm() == term ? batch : null;
  }

  /** Returns the open file's first sound batch that does not end before the position. */
  private @Nullable BatchView reach() throws IOException {
    BatchView batch;
    do {
      batch = file == null ? null : scanner.next(file);
    } while (batch != null && batch.lastPosition() < position);
    return batch;
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
      file = null;
    }
  }
}
