package dev.twinlane.node.lane.artifact;

import dev.twinlane.io.Agent;
import dev.twinlane.io.Background;
import dev.twinlane.io.Disk;
import dev.twinlane.io.Environment;
import dev.twinlane.node.link.ArtifactClient;
import java.util.HashSet;
import java.util.Set;

/** Files of one kind that entries name by hash. Those that it lacks come from the other site. */
abstract class FileStore implements Agent, ArtifactSweeper.Shelf {
  static final int MAX_READS = 64;

  final Disk disk;
  final Background background;
  final ArtifactSweeper sweeper;
  final Set<String> stored = new HashSet<>();
  private final String prefix;

  FileStore(Environment environment, String thread, String prefix, ArtifactSweeper sweeper) {
    // Not the data disk: a log counts as recovered before it knows which files it has to get back.
    disk = environment.archive();
    background = environment.bulkBackground(thread);
    this.prefix = prefix;
    this.sweeper = sweeper;
  }

  /** Returns the client of the other site's store. */
  abstract ArtifactClient peer();

  @Override
  public final long poll(long nowNs) {
    return peer().poll(nowNs);
  }

  public final boolean has(String hash) {
    return stored.contains(hash);
  }

  public final void need(String hash) {
    sweeper.onNamed(hash);
    if (!has(hash)) {
      peer().want(hash);
    }
  }

  @Override
  public Set<String> hashes() {
    return stored;
  }

  @Override
  public final void delete(String hash) {
    stored.remove(hash);
    background.submit(
        () -> {
          disk.delete(prefix + hash);
          disk.sync();
          return hash;
        },
        deleted -> {});
  }
}
