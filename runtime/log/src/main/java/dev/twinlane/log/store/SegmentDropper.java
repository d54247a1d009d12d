package dev.twinlane.log.store;

import dev.twinlane.io.Background;
import dev.twinlane.io.DiskFile;
import dev.twinlane.io.Environment;
import dev.twinlane.log.ReplicatedLog;
import java.io.IOException;

/**
 * Lets the owner save what it must of a segment that the archive does not take, so that it can be
 * dropped. It has its own thread, since the archive's may hang on a server that does not answer.
 */
final class SegmentDropper {
  private static final long RETRY_NS = 500_000_000;

  private final Environment environment;
  private final LogStore store;
  private final ReplicatedLog.Owner owner;
  private final Background background;
  private boolean busy;
  private boolean failing;
  private long retryAtNs;

  SegmentDropper(Environment environment, LogStore store, ReplicatedLog.Owner owner) {
    this.environment = environment;
    this.store = store;
    this.owner = owner;
    background = environment.bulkBackground(store.prefix + "-drop");
  }

  /** Returns whether it is reading a segment, which must stay where it is meanwhile. */
  boolean busy() {
    return busy;
  }

  /** Starts on a segment of the data disk, if it can. Runs {@code saved} once that may go. */
  void offer(ArchivedSegment segment, Runnable saved) {
    if (busy || environment.nowNs() < retryAtNs) {
      return;
    }
    busy = true;
    background.submit(
        () -> save(segment),
        failure -> {
          busy = false;
          if (failure.isEmpty()) {
            saved.run();
          } else {
            retryAtNs = environment.nowNs() + RETRY_NS;
            if (!failing) {
              environment.alarm(
                  segment.name() + " stays, as the only record of its orders: " + failure);
            }
          }
          failing = !failure.isEmpty();
        });
  }

  private String save(ArchivedSegment segment) {
    try {
      if (store.disk.exists(segment.name())) {
        try (DiskFile file = store.disk.openDirect(segment.name())) {
          var scanner = new SegmentScanner(store.limits.transferBytes);
          owner.beforeDrop(
              segment.first(), segment.last(), new ArchivedBatches(segment, file, scanner), false);
        }
      }
      return "";
    } catch (IOException | RuntimeException e) {
      return String.valueOf(e.getMessage());
    }
  }
}
