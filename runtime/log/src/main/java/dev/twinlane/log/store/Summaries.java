package dev.twinlane.log.store;

import dev.twinlane.io.Codec;
import dev.twinlane.io.Disk;
import dev.twinlane.io.Since;
import dev.twinlane.io.SmallFiles;
import dev.twinlane.log.PeerMessage;
import java.io.IOException;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the owner's summary of the trimmed log. A site needs one that covers all the log that it no
 * longer has.
 */
public final class Summaries {
  private static final Codec<Stored> CODEC = Codec.of(Stored.class);
  static final String SUFFIX = ".summary";
  private static final Stored NONE = new Stored(0, 0, 1, new byte[0], TermEnds.NONE);

  private final LogStore store;
  private final String name;
  private final boolean damaged;
  private Stored stored;
  private @Nullable Stored queued;
  private boolean writing;

  public Summaries(LogStore store) throws IOException {
    this.store = store;
    this.name = store.prefix + SUFFIX;
    Optional<Stored> read = SmallFiles.read(store.disk, name).map(CODEC::fromBytes);
    damaged = read.isEmpty() && store.disk.exists(name);
    stored = read.orElse(NONE);
    store.reserve.expectSummary(stored.bytes().length);
    // The base may lie inside a segment, past damage that no peer can mend any more.
    if (store.matches(stored.base(), stored.baseTerm())) {
      store.commit(stored.base());
      store.forgetThrough(stored.base(), stored.baseTerm());
    }
  }

  /** Reads the summary on a disk. One that is missing or damaged covers nothing. */
  static Stored storedOn(Disk disk, String prefix) throws IOException {
    return SmallFiles.read(disk, prefix + SUFFIX).map(CODEC::fromBytes).orElse(NONE);
  }

  public TermEnds ends() {
    return stored.ends();
  }

  public boolean wasDamaged() {
    return damaged;
  }

  public boolean missing() {
    return stored.keepFrom() < store.first();
  }

  public byte[] bytes() {
    return stored.bytes();
  }

  public PeerMessage.Summary message() {
    return new PeerMessage.Summary(
        store.first() - 1,
        store.baseTerm(),
        stored.keepFrom(),
        store.floor(),
        bytes(),
        stored.ends());
  }

  /** Stores the owner's summary. Of those that wait, only the newest is kept. */
  public void trim(long keepFrom, byte[] summary) {
    queued = new Stored(0, 0, keepFrom, summary, TermEnds.NONE);
    writeQueued();
  }

  /** Runs {@code then} once a summary at least as good is durable. If busy, the peer resends. */
  public void install(PeerMessage.Summary theirs, Runnable then) {
    if (writing) {
      return;
    }
    TermEnds.End base = new TermEnds.End(theirs.baseTerm(), theirs.base());
    TermEnds ends =
        stored.ends().with(Stream.concat(theirs.ends().ends().stream(), Stream.of(base)));
    if (theirs.keepFrom() > stored.keepFrom()) {
      write(
          new Stored(theirs.base(), theirs.baseTerm(), theirs.keepFrom(), theirs.bytes(), ends),
          then);
    } else if (theirs.base() > stored.base()) {
      write(stored.after(theirs.base(), theirs.baseTerm(), ends), then);
    } else {
      then.run();
    }
  }

  /** Returns the position below which the stored summary lets the log be trimmed now. */
  public long keepFrom() {
    return writing ? 1 : stored.keepFrom();
  }

  private void writeQueued() {
    Stored next = queued;
    if (next != null && !writing) {
      queued = null;
      // An owner that has not yet seen the peer's summary must not replace it with an older one.
      if (next.keepFrom() >= store.first()) {
        TermEnds ends = stored.ends().with(store.segments.endsBelow(next.keepFrom()));
        write(next.after(store.first() - 1, store.baseTerm(), ends), () -> {});
      }
    }
  }

  private void write(Stored next, Runnable then) {
    writing = true;
    store.upkeep.submit(
        () ->
            NoRoom.attempt(
                store.disk, () -> SmallFiles.write(store.disk, name, CODEC.toBytes(next))),
        noRoom -> {
          writing = false;
          if (noRoom.isEmpty()) {
            stored = next;
            then.run();
          } else {
            // The owner and the peer both offer theirs again.
            store.archive.delete(name + ".draft");
          }
          writeQueued();
        });
  }

  /**
   * The file's content. Its tag is the format's version.
   *
   * @param base the position up to which this site has given the log up
   */
  record Stored(long base, long baseTerm, long keepFrom, byte[] bytes, @Since(4) TermEnds ends) {
    Stored after(long position, long term, TermEnds known) {
      return new Stored(position, term, keepFrom, bytes, known);
    }
  }
}
