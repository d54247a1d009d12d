package dev.twinlane.log;

import dev.twinlane.io.Codec;
import dev.twinlane.io.Site;
import dev.twinlane.io.SmallFiles;
import dev.twinlane.log.frame.Flags;
import dev.twinlane.log.store.LogStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * How many recoveries each member has been through. The sync counter proves only that a disk is as
 * one machine left it, and the member may since have run on another. It recovered there, so it took
 * a new generation, which both others noted. Any one of them can then tell the disk left behind.
 *
 * <p>A peer's generation also goes to the scratch directory, which needs no data disk. It lasts
 * there as long as the sync counter, without which this member hears both others before it serves.
 */
final class Generations {
  private static final Codec<Counts> CODEC = Codec.of(Counts.class);

  private final Member member;
  private final LogStore store;
  private final String name;
  private final boolean damaged;

  private Counts known;
  private Counts saved;
  private boolean writing;

  /** The highest generation that a peer has given for this member. */
  private long ownHeard;

  Generations(Member member) throws IOException {
    this.member = member;
    this.store = member.store;
    this.name = store.prefix + ".generations";
    Optional<Counts> stored = SmallFiles.read(store.disk, name).map(CODEC::fromBytes);
    damaged = stored.isEmpty() && store.disk.exists(name);
    saved = stored.orElse(Counts.NONE);
    known = saved;
    SmallFiles.read(member.environment.scratch(), name)
        .map(CODEC::fromBytes)
        .ifPresent(this::learn);
    save();
  }

  boolean damaged() {
    return damaged;
  }

  /** Returns whether this member has been through a recovery that this disk knows nothing of. */
  boolean superseded() {
    return ownHeard > own();
  }

  long own() {
    return known.of(member.site);
  }

  boolean durable() {
    return saved.equals(known);
  }

  /** Takes the next generation for this member. */
  void advance() {
    known = known.with(member.site, Math.max(ownHeard, own()) + 1);
    save();
  }

  /** A disk that is stalled is not waited for, or it would keep the two others from a majority. */
  boolean notedBy(Peer peer) {
    return peer.generations.counts().of(member.site) == own()
        && (peer.generations.durable() || peer.has(Flags.STALLED));
  }

  boolean savedBy(Peer peer) {
    return notedBy(peer) && peer.generations.durable();
  }

  void onNews(PeerMessage.Lineage news) {
    Counts before = known;
    ownHeard = Math.max(ownHeard, news.counts().of(member.site));
    learn(news.counts());
    if (!known.equals(before)) {
      keepInScratch();
      tellBoth();
      save();
    }
  }

  private void learn(Counts other) {
    known = known.highest(other).with(member.site, own());
  }

  /** Scratch space may be full, or cleared under a running node. That costs only the counter. */
  private void keepInScratch() {
    try {
      try {
        SmallFiles.write(member.environment.scratch(), name, CODEC.toBytes(known));
      } catch (IOException notKept) {
        store.writer.counter.invalidate();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Its own generation is told only once saved, so that no peer is ahead of a current disk. */
  void tell(Peer peer) {
    peer.send(new PeerMessage.Lineage(known.with(member.site, saved.of(member.site)), durable()));
  }

  private void tellBoth() {
    tell(member.peers[0]);
    tell(member.peers[1]);
  }

  private void save() {
    if (!writing && !durable()) {
      writing = true;
      Counts next = known;
      store.writer.submit(
          () -> SmallFiles.write(store.disk, name, CODEC.toBytes(next)),
          () -> {
            writing = false;
            saved = next;
            tellBoth();
            save();
          });
    }
  }

  /** The file's content. Its tag is the format's version. A null site stands for the witness. */
  public record Counts(long north, long south, long witness) {
    static final Counts NONE = new Counts(0, 0, 0);

    long of(@Nullable Site site) {
      return site == null ? witness : site == Site.NORTH ? north : south;
    }

    Counts highest(Counts other) {
      return new Counts(
          Math.max(north, other.north),
          Math.max(south, other.south),
          Math.max(witness, other.witness));
    }

    Counts with(@Nullable Site site, long count) {
      return new Counts(
          site == Site.NORTH ? count : north,
          site == Site.SOUTH ? count : south,
          site == null ? count : witness);
    }
  }
}
