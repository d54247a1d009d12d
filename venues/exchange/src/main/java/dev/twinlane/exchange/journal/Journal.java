package dev.twinlane.exchange.journal;

import dev.twinlane.io.Background;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Job;
import java.io.IOException;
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

  private final Mirror mirror;
  private final Background writer;
  private final int keptEntries;
  private final Sync sync;
  private UnsafeBuffer ring = new UnsafeBuffer(new byte[FIRST_MEMORY_ENTRIES * Event.BYTES]);
  private int ringEntries = FIRST_MEMORY_ENTRIES;
  private boolean syncing;

  // oldestInMemory <= pinned <= durable <= end
  private long oldestInMemory;
  private long pinned;
  private long durable;
  private long end;

  /**
   * Opens the journal and mends it. This blocks.
   *
   * @param keptEntries how many of the newest entries stay in memory although nothing pins them.
   *     The data disk holds up to twice as many.
   */
  public Journal(Environment environment, int keptEntries) throws IOException {
    this.keptEntries = keptEntries;
    mirror = Mirror.open(environment, 2 * keptEntries);
    writer = environment.background("journal");
    Recovery recovery = new Recovery(mirror);
    recovery.run(environment);
    sync = new Sync(recovery.lastChecksum());
    oldestInMemory = pinned = durable = end = recovery.entries();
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
   * which must wait for the reads that have been asked for so far.
   */
  public Background.Work<Long> trim(long start) {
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

  /** Returns how many entries are synced in both copies. */
  public long durable() {
    return durable;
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
    boolean starts = !syncing && durable < end;
    if (starts) {
      sync.load();
      writer.submit(sync);
    }
    return starts;
  }

  /** Syncs on the caller's thread. Only for use before the first {@link #flush}. */
  public void syncNow() throws IOException {
    sync.load();
    sync.run();
    sync.done();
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

  private final class Sync implements Job {
    private static final int MAX_ENTRIES = 1 << 14;

    private final Chunk chunk = new Chunk();
    private final Seal seal = new Seal();
    private int lastChecksum;

    Sync(int lastChecksum) {
      this.lastChecksum = lastChecksum;
    }

    void load() {
      syncing = true;
      chunk.reset(durable, (int) Math.min(MAX_ENTRIES, end - durable));
      for (long entry = durable; entry < chunk.end(); entry++) {
        chunk.buffer.putBytes(chunk.offset(entry), ring, offset(entry), Event.BYTES);
      }
    }

    @Override
    public void run() throws IOException {
      for (int place = 0; place < chunk.count; place++) {
        lastChecksum = seal.put(chunk.buffer, place * Event.BYTES, lastChecksum, place);
      }
      mirror.write(chunk);
      mirror.sync();
    }

    @Override
    public void done() {
      durable = chunk.end();
      syncing = false;
    }
  }
}
