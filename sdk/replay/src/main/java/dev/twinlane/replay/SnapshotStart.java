package dev.twinlane.replay;

import dev.twinlane.engine.Replica;
import dev.twinlane.engine.artifact.Artifacts;
import dev.twinlane.io.Disk;
import dev.twinlane.io.MalformedException;
import dev.twinlane.state.Memory;
import dev.twinlane.state.snapshot.StoredSnapshot;
import dev.twinlane.wire.Deployment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/** Finds the snapshot to replay a strategy from, when the log no longer holds its deployment. */
final class SnapshotStart {

  private SnapshotStart() {}

  /**
   * Returns a replica as of the oldest sound snapshot from which the log leads to {@code to}. A
   * trusted one goes first. {@code passedOver} hears why others of the strategy will not do.
   */
  static Optional<Replica> find(
      List<Disk> directories,
      Predicate<Deployment> wanted,
      long logStart,
      long to,
      Function<Deployment, Artifacts> code,
      Consumer<String> passedOver)
      throws IOException {
    List<StoredSnapshot> all = new ArrayList<>();
    for (Disk disk : directories) {
      all.addAll(StoredSnapshot.list(disk));
    }
    all.sort(
        Comparator.comparing((StoredSnapshot one) -> !one.trusted())
            .thenComparingLong(StoredSnapshot::position));
    for (StoredSnapshot snapshot : all) {
      long position = snapshot.position();
      try {
        if (!wanted.test(Replica.deploymentIn(snapshot))) {
          continue;
        }
        if (position + 1 < logStart || position > to) {
          passedOver.accept("it has a snapshot at position " + position);
          continue;
        }
        Memory memory = snapshot.read();
        Deployment deployment = Replica.deploymentIn(memory);
        Artifacts found = code.apply(deployment);
        return Optional.of(
            Replica.resume(deployment, position, found.code().get(), found.data(), memory));
      } catch (MalformedException e) {
        passedOver.accept(String.valueOf(e.getMessage()));
      }
    }
    return Optional.empty();
  }
}
