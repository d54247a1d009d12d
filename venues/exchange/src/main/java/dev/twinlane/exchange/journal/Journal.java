package dev.twinlane.exchange.journal;

import dev.twinlane.io.Background;
import dev.twinlane.io.Environment;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The exchange's history: numbered entries, kept on its data disk and in its archive. Appends
 * gather while one sync runs and share the next. The newest entries also stay in memory.
 */
public final class Journal {
  /** Entries that may wait for the disk or for their reader (512 MiB) before the exchange stops. */
  private static final int MAX_MEMORY_ENTRIES = 1 << 22;

  private static final int FIRST_MEMORY_ENTRIES = 64;

  private final Environment environment;
  private final Mirror mirror;
  private final JournalWriter writer;
  private final int keptEntries;
  private final Consumer<Chunk> source = this::fill;
  private UnsafeBuffer ring = new UnsafeBuffer(new byte[FIRST_MEMORY_ENTRIES * Event.BYTES]);
  private int ringEntries = FIRST_MEMORY_ENTRIES;

  // oldestInMemory <= pinned <= durable <= end
  private long oldestInMemory;
  private long pinned;
  private long end;

  /**
   * Opens the journal and mends it. This blocks.
   *
   * @param keptEntries how many of the newest entries stay in memory although nothing pins them.
   *     The data disk holds up to twice as many.
   */
  public Journal(Environment environment, int keptEntries) throws IOException {
    this.environment = environment;
    this.keptEntries = keptEntries;
    mirror = Mirror.open(environment, 2 * keptEntries);
    Recovery recovery = new Recovery(mirror);
    recovery.run(environment);
    oldestInMemory = pinned = end = recovery.entries();
    writer = new JournalWriter(environment, mirror, end, recovery.lastChecksum());
    recovery.archiveFailure().ifPresent(why -> writer.startBehind(recovery.archived(), why));
  }

  /**
   * Submits work that needs the archive. If that fails it raises an alarm, and {@code then} gets
   * nothing. Only an entry that is damaged in both copies stops the exchange.
   */
  public <T> void attempt(Background thread, Background.Work<T> work, Consumer<Optional<T>> then) {
    thread.<Runnable>submit(
        () -> {
          try {
            T result = work.call();
            return () -> then.accept(Optional.of(result));
          } catch (JournalReader.Damage lost) {
            throw lost;
          } catch (IOException e) {
            return () -> {
              environment.alarm("the archive fails: " + e.getMessage());
              then.accept(Optional.empty());
            };
          }
        },
        Runnable::run);
  }

  /** Returns whether the archive lacks some entries, or would, since it fails or hangs. */
  public boolean hasOneCopy() {
    return mirror.archiveIsBehind().get();
  }

  public JournalReader newReader() {
    return new JournalReader(mirror);
  }

  /** Returns the number of the oldest entry that is kept. */
  public long first() {
    return mirror.first().get();
  }

  /**
   * Gives up the entries below a durable {@code START}. Returns the blocking work of deleting them,
   * which must wait for the reads that have been asked for so far. While the archive hangs or lacks
   * that entry, they stay until the next trim.
   */
  public Background.Work<Long> trim(long start) {
    if (!writer.isArchived(start)) {
      return () -> start;
    }
    mirror.first().set(start);
    return () -> {
      mirror.deleteBelow(start);
      return start;
    };
  }

  /** Returns the number of the next entry. */
  public long end() {
    return end;
  }

  /** Returns how many entries are synced: in both copies, unless the archive fails or hangs. */
  public long durable() {
    return writer.durable();
  }

  /** Returns the oldest entry that {@link #memory} holds. All before it are durable. */
  public long oldestInMemory() {
    return oldestInMemory;
  }

  /** Returns the buffer of recent entries, valid until the next append. */
  public DirectBuffer memory() {
    return ring;
  }

  public int offset(long entry) {
    return (int) (entry & (ringEntries - 1)) * Event.BYTES;
  }

  /** Decodes an entry that is in memory. */
  public Event read(long entry, Event into) {
    return into.read(ring, offset(entry));
  }

  /** Lets the entries below a durable one leave memory. */
  public void unpinBelow(long entry) {
    pinned = entry;
  }

  public void append(Event event) {
    oldestInMemory = Math.max(oldestInMemory, Math.min(pinned, end + 1 - keptEntries));
    if (end - oldestInMemory == ringEntries) {
      grow();
    }
    event.write(ring, offset(end++));
  }

  /** Starts a sync of what was appended, unless one is running. Returns whether it did. */
  public boolean flush() {
    return writer.flush(end, source);
  }

  /** Syncs on the caller's thread. Only for use before the first {@link #flush}. */
  public void syncNow() throws IOException {
    writer.syncNow(end, source);
  }

  private void grow() {
    if (ringEntries == MAX_MEMORY_ENTRIES) {
      throw new IllegalStateException(
          ringEntries + " journal entries are waiting for the disk or for the report delay");
    }
    // Two copies side by side put every entry where the doubled mask looks for it.
    UnsafeBuffer larger = new UnsafeBuffer(new byte[2 * ring.capacity()]);
    larger.putBytes(0, ring, 0, ring.capacity());
    larger.putBytes(ring.capacity(), ring, 0, ring.capacity());
    ring = larger;
    ringEntries *= 2;
  }

  private void fill(Chunk chunk) {
    for (long entry = chunk.first; entry < chunk.end(); entry++) {
      chunk.buffer.putBytes(chunk.offset(entry), ring, offset(entry), Event.BYTES);
    }
  }
}
