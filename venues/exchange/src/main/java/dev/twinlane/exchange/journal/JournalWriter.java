package dev.twinlane.exchange.journal;

import dev.twinlane.io.Background;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Job;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Syncs the journal's entries. As a rule one job writes both copies, the data disk's first. If it
 * hangs in the archive, a spare thread goes on with the data disk's alone, and the first thread
 * catches up from there once it can. The same goes for an archive that is full or fails.
 */
final class JournalWriter {
  static final int MAX_ENTRIES = 1 << 14;
  private static final long RETRY_NS = 1_000_000_000;
  private static final long PROBE_EVERY_NS = 50_000_000;

  /**
   * The archive hangs if the data disk answers this many times meanwhile. A pause of the process,
   * or a stall of both, is no reason to do with one copy.
   */
  private static final int PROBES = 10;

  private final Environment environment;
  private final Mirror mirror;
  private final Background usual;
  private final Background spare;
  private final Seal seal = new Seal();
  private final DataSync alone = new DataSync();
  private final ArchiveSync both = new ArchiveSync();

  /** Belongs to whichever thread writes the data disk's copy. */
  private int lastChecksum;

  // copied <= durable <= written
  private long copied;
  private long durable;
  private long written;

  /** Whether the last work in the archive failed, and when to try again if so. */
  private boolean failing;

  private long retryAtNs;

  JournalWriter(Environment environment, Mirror mirror, long entries, int lastChecksum) {
    this.environment = environment;
    this.mirror = mirror;
    this.lastChecksum = lastChecksum;
    usual = environment.background("journal");
    spare = environment.background("journal-spare");
    copied = durable = written = entries;
  }

  /** Says that the archive has failed, and may lack the entries from one on. */
  void startBehind(long archived, String failure) {
    copied = archived;
    onFailure(failure);
  }

  /** See {@link Journal#durable}. */
  long durable() {
    return durable;
  }

  /** Returns whether the archive's copy holds an entry, and does not hang. */
  boolean isArchived(long entry) {
    return entry < copied && (!isBehind() || (failing && !both.busy));
  }

  /**
   * Starts a sync of the next entries below {@code end}, if it can, and returns whether it did.
   *
   * @param source fills a chunk with its entries
   */
  boolean flush(long end, Consumer<Chunk> source) {
    both.watch();
    catchUp();
    // Recovery tells a torn tail from damage by this: no sync starts before the last has ended.
    if (written == end || alone.busy || (both.busy && !isBehind())) {
      return false;
    } else if (isBehind()) {
      alone.busy = true;
      load(alone.chunk, end, source);
      spare.submit(alone);
    } else {
      load(both.chunk, end, source);
      both.begin(true);
      usual.submit(both);
    }
    return true;
  }

  /** Like {@link #flush}, on the caller's thread. */
  void syncNow(long end, Consumer<Chunk> source) throws IOException {
    if (isBehind()) {
      load(alone.chunk, end, source);
      alone.run();
      alone.done();
    } else {
      load(both.chunk, end, source);
      both.begin(true);
      both.run();
      both.done();
    }
  }

  private boolean isBehind() {
    return mirror.archiveIsBehind().get();
  }

  private void load(Chunk chunk, long end, Consumer<Chunk> source) {
    chunk.reset(written, (int) Math.min(MAX_ENTRIES, end - written));
    source.accept(chunk);
  }

  private void writeData(Chunk chunk) throws IOException {
    for (int place = 0; place < chunk.count; place++) {
      lastChecksum = seal.put(chunk.buffer, place * Event.BYTES, lastChecksum, place);
    }
    chunk.writeTo(mirror.data());
    mirror.data().sync();
  }

  private void onWritten(long end) {
    written = Math.max(written, end);
    durable = Math.max(durable, isBehind() ? written : copied);
    catchUp();
  }

  private void onFailure(String failure) {
    if (!failing) {
      environment.alarm("the archive fails, and the journal has one copy meanwhile: " + failure);
    }
    failing = true;
    retryAtNs = environment.nowNs() + RETRY_NS;
    mirror.archiveIsBehind().set(true);
  }

  private void catchUp() {
    if (!both.busy && copied < written && (!failing || environment.nowNs() >= retryAtNs)) {
      both.chunk.reset(copied, (int) Math.min(MAX_ENTRIES, written - copied));
      both.begin(false);
      usual.submit(both);
    }
  }

  /** New entries, for the data disk only. */
  private final class DataSync implements Job {
    final Chunk chunk = new Chunk();
    boolean busy;

    @Override
    public void run() throws IOException {
      writeData(chunk);
    }

    @Override
    public void done() {
      busy = false;
      onWritten(chunk.end());
    }
  }

  /** Entries for the archive: new ones, or those that only the data disk has. */
  private final class ArchiveSync implements Job {
    final Chunk chunk = new Chunk();
    boolean busy;
    private boolean fresh;
    private Optional<String> failure = Optional.empty();
    private volatile boolean onDataDisk;
    private long startedNs;
    private long probeAtNs;
    private boolean probing;
    private int probes;

    void begin(boolean isFresh) {
      busy = true;
      fresh = isFresh;
      onDataDisk = !isFresh;
      probes = 0;
      startedNs = environment.nowNs();
      probeAtNs = startedNs + PROBE_EVERY_NS;
    }

    @Override
    public void run() throws IOException {
      if (fresh) {
        writeData(chunk);
        onDataDisk = true;
      }
      failure = Optional.empty();
      try {
        if (!fresh) {
          chunk.readFrom(mirror.data());
        }
        mirror.copyToArchive(chunk);
      } catch (IOException e) {
        failure = Optional.of(String.valueOf(e.getMessage()));
      }
    }

    @Override
    public void done() {
      busy = false;
      if (failure.isPresent()) {
        onFailure(failure.get());
        onWritten(chunk.end());
        return;
      }
      failing = false;
      copied = chunk.end();
      boolean prompt = environment.nowNs() - startedNs < PROBES / 2 * PROBE_EVERY_NS;
      if (isBehind() && prompt && written - copied <= MAX_ENTRIES) {
        mirror.archiveIsBehind().set(false);
        environment.note("the archive keeps up with the journal again");
      }
      onWritten(copied);
    }

    void watch() {
      if (busy && onDataDisk && !probing && !isBehind() && environment.nowNs() >= probeAtNs) {
        probing = true;
        long probed = chunk.first;
        spare.submit(
            () -> {
              mirror.data().sync();
              return probed;
            },
            this::onProbed);
      }
    }

    private void onProbed(long probed) {
      probing = false;
      probeAtNs = environment.nowNs() + PROBE_EVERY_NS;
      if (busy && probed == chunk.first && ++probes == PROBES) {
        mirror.archiveIsBehind().set(true);
        environment.alarm("the archive does not answer; the journal has one copy until it does");
        onWritten(chunk.end());
      }
    }
  }
}
