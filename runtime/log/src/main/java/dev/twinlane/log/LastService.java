package dev.twinlane.log;

import dev.twinlane.io.Codec;
import dev.twinlane.io.Disk;
import dev.twinlane.io.SmallFiles;
import java.io.IOException;
import java.util.Optional;

/**
 * On which machine, and in which generation, the data disk last served.
 *
 * <p>A disk that arrives from another machine may be a copy. The original then lies beside a sync
 * counter that fits it, and only a recovery that both peers hear of disowns the two.
 */
final class LastService {
  private static final Codec<Stored> CODEC = Codec.of(Stored.class);

  private final Disk disk;
  private final String name;
  private final String here;

  /** A disk of an older release has no record, and counts as this machine's. */
  private final Stored found;

  private final boolean missing;

  LastService(Member member) throws IOException {
    this.disk = member.store.disk;
    this.name = member.store.prefix + ".machine";
    this.here = member.environment.machine();
    this.missing = !disk.exists(name);
    this.found =
        SmallFiles.read(disk, name)
            .map(CODEC::fromBytes)
            .orElse(new Stored(missing ? here : "an unknown machine", member.generations.own()));
  }

  boolean missing() {
    return missing;
  }

  /** Returns whether a counter on this machine can speak for a disk in this generation. */
  boolean wasHereIn(long generation) {
    return found.equals(new Stored(here, generation));
  }

  /** Names the machine, unless it is this one. */
  Optional<String> elsewhere() {
    return Optional.of(found.machine()).filter(machine -> !machine.equals(here));
  }

  /** Blocks. */
  void record(long generation) throws IOException {
    SmallFiles.write(disk, name, CODEC.toBytes(new Stored(here, generation)));
  }

  /** The file's content. Its tag is the format's version. */
  record Stored(String machine, long generation) {}
}
