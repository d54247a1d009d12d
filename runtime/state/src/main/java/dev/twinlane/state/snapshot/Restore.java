package dev.twinlane.state.snapshot;

import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One call of {@link Snapshots#restore}, from the request to its result. */
final class Restore {
  final SnapshotAccount account;
  final Snapshots.Wanted wanted;
  final String donor;
  final Consumer<Optional<Snapshots.Restored>> done;

  /** Whether fetched state is wanted in memory. */
  boolean loads = true;

  /** When this disk turned out to have nothing. */
  long missedNs;

  /** A download that has made way for smaller ones. */
  @Nullable Download parked;

  int downloads;
  long damagedPosition = Long.MAX_VALUE;

  Snapshots.@Nullable Restored result;

  Restore(
      SnapshotAccount account,
      Snapshots.Wanted wanted,
      String donor,
      Consumer<Optional<Snapshots.Restored>> done) {
    this.account = account;
    this.wanted = wanted;
    this.donor = donor;
    this.done = done;
  }
}
