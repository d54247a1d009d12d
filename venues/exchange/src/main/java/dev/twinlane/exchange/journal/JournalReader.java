package dev.twinlane.exchange.journal;

import java.io.IOException;
import java.util.function.Predicate;

/** Reads durable entries from the files. Calls block, and one thread at a time uses an instance. */
public final class JournalReader {
  private static final int SCAN_ENTRIES = 4096;

  /** Receives entries. The event is valid only during the call. */
  public interface Visitor {
    void visit(long entry, Event event) throws IOException;
  }

  /** Both copies could be read, and neither has the entry. */
  static final class Damage extends IOException {
    private static final long serialVersionUID = 1;

    Damage(long entry) {
      super("entry " + entry + " of " + Mirror.FILE + " is damaged in both copies");
    }
  }

  private final Mirror mirror;
  private final Seal seal = new Seal();
  private final Chunk chunk = new Chunk();
  private final Chunk spare = new Chunk();
  private final Event event = new Event();

  JournalReader(Mirror mirror) {
    this.mirror = mirror;
  }

  /** Shows the kept entries below {@code end}, in order. */
  public void scan(long end, Visitor visitor) throws IOException {
    for (long first = mirror.first().get(); first < end; first += SCAN_ENTRIES) {
      read(first, (int) Math.min(SCAN_ENTRIES, end - first));
      for (long entry = first; entry < chunk.end(); entry++) {
        visitor.visit(entry, event.read(chunk.buffer, chunk.offset(entry)));
      }
    }
  }

  /** Returns whether an entry below {@code end} passes a test, trying the newest first. */
  public boolean anyMatch(long end, Predicate<Event> test) throws IOException {
    long first = mirror.first().get();
    for (long limit = end; limit > first; limit = chunk.first) {
      int count = (int) Math.min(SCAN_ENTRIES, limit - first);
      read(limit - count, count);
      for (long entry = chunk.first; entry < limit; entry++) {
        if (test.test(event.read(chunk.buffer, chunk.offset(entry)))) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns the entry that holds a report, which must stand below {@code end}. */
  public long findReport(long sequence, long end) throws IOException {
    // It is the last entry whose sequence number is not greater.
    long low = mirror.first().get();
    long high = end;
    while (high - low > 1) {
      long middle = (low + high) >>> 1;
      if (event.read(read(middle, 1).buffer, 0).report.sequence > sequence) {
        high = middle;
      } else {
        low = middle;
      }
    }
    return low;
  }

  /** Returns checked entries, valid until the next call. */
  public Chunk read(long first, int count) throws IOException {
    chunk.reset(first, count);
    boolean behind = mirror.archiveIsBehind().get();
    IOException failure = null;
    try {
      chunk.readFrom(behind ? mirror.data() : mirror.archive());
    } catch (IOException e) {
      failure = e;
      chunk.clear();
    }
    boolean spareRead = false;
    for (long entry = first; entry < chunk.end(); entry++) {
      if (seal.isIntact(chunk.buffer, chunk.offset(entry))) {
        continue;
      }
      if (!spareRead) {
        spare.reset(first, count);
        spare.readFrom(behind ? mirror.archive() : mirror.data());
        spareRead = true;
      }
      chunk.take(spare, entry);
      if (!seal.isIntact(chunk.buffer, chunk.offset(entry))) {
        throw failure != null ? failure : new Damage(entry);
      }
    }
    return chunk;
  }
}
