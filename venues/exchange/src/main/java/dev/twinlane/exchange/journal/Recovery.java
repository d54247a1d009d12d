package dev.twinlane.exchange.journal;

import dev.twinlane.io.Environment;
import java.io.IOException;
import java.util.Arrays;
import java.util.Optional;

/**
 * Makes one whole journal out of its two copies, entry by entry, and writes it back to both.
 *
 * <p>Where both are intact the archive wins, since a data disk that was rolled back may hold
 * entries that never became durable. Where neither is, the journal ends: at a torn tail, unless a
 * later entry shows that this one had been synced. Then history is lost, and the journal starts
 * empty.
 *
 * <p>The archive must be readable. What it does not take is left to the {@link JournalWriter}.
 */
final class Recovery {
  private static final int CHUNK_ENTRIES = 4096;

  private final Mirror mirror;
  private final Seal seal = new Seal();
  private final Chunk whole = new Chunk();
  private final Chunk spare = new Chunk();
  private long first;
  private long entries;
  private int lastChecksum;
  private long mended;
  private long archived = Long.MAX_VALUE;
  private Optional<String> archiveFailure = Optional.empty();

  private interface ArchiveWork {
    void run() throws IOException;
  }

  Recovery(Mirror mirror) {
    this.mirror = mirror;
  }

  void run(Environment environment) throws IOException {
    long end = mirror.entriesInLonger();
    findStart(end);
    while (entries < end) {
      load(entries, end);
      if (!merge()) {
        break;
      }
    }
    if (wasSynced(entries, end) || (first > 0 && entries == first)) {
      environment.alarm(
          "both copies of the exchange's journal are damaged at entry "
              + entries
              + "; its history is lost and it starts afresh");
      first = 0;
      entries = 0;
      lastChecksum = 0;
      mirror.archive().truncate(0);
    } else if (mended > 0) {
      environment.note("mended " + mended + " journal entries from the other copy");
    }
    mirror.data().truncate(entries * Event.BYTES);
    mirror.first().set(first);
    // After a crash without a reboot, what was read may have been in the page cache alone.
    mirror.data().sync();
    inArchive(
        Math.max(first, entries - JournalWriter.MAX_ENTRIES),
        () -> {
          mirror.archive().truncate(entries * Event.BYTES);
          mirror.deleteBelow(first);
          mirror.archive().sync();
          mirror.data().moveOlderPieces();
        });
  }

  /** Notes a failure, after which the archive's copy counts only below an entry. */
  private void inArchive(long from, ArchiveWork work) {
    try {
      work.run();
    } catch (IOException e) {
      archiveFailure = Optional.of(String.valueOf(e.getMessage()));
    }
    archived = Math.min(archived, from);
  }

  Optional<String> archiveFailure() {
    return archiveFailure;
  }

  /** Returns the first entry that the archive's copy may lack after a failure. */
  long archived() {
    return Math.min(archived, entries);
  }

  /**
   * Once old days have been deleted, the journal starts at the first checkpoint in what is left.
   * Only the archive tells what is left, as a data disk that was rolled back may hold an older
   * piece.
   */
  private void findStart(long end) throws IOException {
    entries = first = mirror.firstArchived();
    Event event = new Event();
    for (long entry = first; first > 0 && entry < end; entry++) {
      if (entry == first || entry == whole.end()) {
        load(entry, end);
      }
      Chunk copy = seal.isIntact(whole.buffer, whole.offset(entry)) ? whole : spare;
      int at = copy.offset(entry);
      if (seal.isIntact(copy.buffer, at) && event.read(copy.buffer, at).kind == Event.Kind.START) {
        entries = first = entry;
        lastChecksum = Seal.previous(copy.buffer, at);
        return;
      }
    }
  }

  long entries() {
    return entries;
  }

  int lastChecksum() {
    return lastChecksum;
  }

  private void load(long from, long end) throws IOException {
    int count = (int) Math.min(CHUNK_ENTRIES, end - from);
    whole.reset(from, count);
    whole.readFrom(mirror.archive());
    spare.reset(from, count);
    spare.readFrom(mirror.data());
  }

  /** Follows the chain through the loaded chunks, and returns whether it reached their end. */
  private boolean merge() throws IOException {
    long mendedBefore = mended;
    long takenFromData = 0;
    long end = whole.end();
    for (; entries < end; entries++) {
      int at = whole.offset(entries);
      if (seal.follows(whole.buffer, at, lastChecksum)) {
        byte[] wanted = whole.buffer.byteArray();
        int to = at + Event.BYTES;
        mended += Arrays.equals(wanted, at, to, spare.buffer.byteArray(), at, to) ? 0 : 1;
      } else if (seal.follows(spare.buffer, at, lastChecksum)) {
        whole.take(spare, entries);
        mended++;
        takenFromData++;
      } else {
        break;
      }
      lastChecksum = Seal.checksum(whole.buffer, at);
    }
    whole.count = (int) (entries - whole.first);
    if (mended - mendedBefore > takenFromData) {
      whole.writeTo(mirror.data());
    }
    if (takenFromData > 0) {
      inArchive(whole.first, () -> whole.writeTo(mirror.archive()));
    }
    return entries == end;
  }

  /** Returns whether some intact entry was written by a sync that began after {@code entry}'s. */
  private boolean wasSynced(long entry, long end) throws IOException {
    for (long later = entry + 1; later < end; later++) {
      if (later == entry + 1 || later == whole.end()) {
        load(later, end);
      }
      if (startOfSync(whole, later) > entry || startOfSync(spare, later) > entry) {
        return true;
      }
    }
    return false;
  }

  private long startOfSync(Chunk chunk, long entry) {
    int at = chunk.offset(entry);
    return seal.isIntact(chunk.buffer, at) ? entry - Seal.placeInSync(chunk.buffer, at) : 0;
  }
}
