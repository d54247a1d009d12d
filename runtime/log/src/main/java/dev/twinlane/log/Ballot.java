package dev.twinlane.log;

import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Codec;
import dev.twinlane.io.Disk;
import dev.twinlane.io.SmallFiles;
import dev.twinlane.log.store.SegmentWriter;
import java.io.IOException;
import java.util.Optional;

/** The member's term, and whether its vote in that term is spent. */
final class Ballot {
  private static final Codec<Stored> CODEC = Codec.of(Stored.class);

  private final Disk disk;
  private final String name;
  private final int clusterId;
  private final SegmentWriter writer;

  /** Twice the term, plus one if the vote is spent. It only rises. */
  private long serial;

  private long durableSerial;
  private boolean writing;
  private final boolean damaged;

  Ballot(Disk disk, String prefix, int clusterId, SegmentWriter writer) throws IOException {
    this.disk = disk;
    this.name = prefix + ".ballot";
    this.clusterId = clusterId;
    this.writer = writer;
    Optional<Stored> stored = SmallFiles.read(disk, name).map(CODEC::fromBytes);
    if (stored.isPresent() && stored.get().clusterId() != clusterId) {
      throw new BadInputException(
          name
              + " in the data directory belongs to cluster "
              + stored.get().clusterId()
              + ", not "
              + clusterId);
    }
    damaged = stored.isEmpty() && disk.exists(name);
    serial = stored.map(Stored::serial).orElse(0L);
    durableSerial = serial;
  }

  boolean damaged() {
    return damaged;
  }

  long serial() {
    return serial;
  }

  long term() {
    return serial >> 1;
  }

  boolean spent() {
    return (serial & 1) == 1;
  }

  /** Returns whether the disk has caught up. Nothing may rely on the term or vote before that. */
  boolean durable() {
    return durableSerial == serial;
  }

  void raiseTerm(long term) {
    serial = Math.max(serial, term << 1);
  }

  void spend() {
    serial |= 1;
  }

  /** Saves any change. Called once a round, so that a new term and its vote share one write. */
  void save() {
    if (!writing && !durable()) {
      writing = true;
      long saved = serial;
      writer.submit(
          () -> {
            SmallFiles.write(disk, name, CODEC.toBytes(new Stored(clusterId, saved)));
            writer.counter.ballotSynced(saved);
          },
          () -> {
            writing = false;
            durableSerial = saved;
          });
    }
  }

  /** The file's content. Its tag is the format's version. */
  record Stored(int clusterId, long serial) {}
}
