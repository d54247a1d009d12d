package dev.twinlane.log.store;

import dev.twinlane.io.Disk;
import dev.twinlane.io.DiskFile;
import dev.twinlane.log.Repair;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * What a member's newest segments hold when it starts. It reads back only as far as the commit
 * position that the batches themselves name; {@link Repair} checks the rest later.
 *
 * <p>Missing positions that a later batch shows to be committed are a <em>hole</em>, which is kept
 * and repaired. Missing positions past that end the log: a torn write looks just the same.
 */
public final class StartupScan {
  public long commit;
  long commitTerm;
  long floor;

  /** The first position that was read. */
  public long scannedFrom = 1;

  /** The first committed position found missing, or 0. */
  public long hole;

  /** Whether sound batches lie past the end, so that more was lost than a last, partial batch. */
  public boolean endsEarly;

  /** Whether a whole segment starts past the end, which no torn write explains. */
  public boolean lostItsEnd;

  /** The batches after {@link #commit}. */
  final List<byte[]> tail = new ArrayList<>();

  private final ArrayDeque<byte[]> unproven = new ArrayDeque<>();
  private final BatchView view = new BatchView();
  private long named;

  StartupScan(Disk disk, Segments segments, SegmentScanner scanner) throws IOException {
    for (int from = segments.count() - 1; from >= 0; from--) {
      scan(disk, segments, from, scanner);
      if (named >= scannedFrom - 1) {
        break;
      }
    }
    long last = commit;
    long lastTerm = commitTerm;
    for (byte[] batch : unproven) {
      if (view.wrap(batch, 0).firstPosition() != last + 1 || view.previousTerm() != lastTerm) {
        endsEarly = true;
        break;
      }
      tail.add(batch);
      last = view.lastPosition();
      lastTerm = view.term();
    }
    lostItsEnd = segments.count() > 0 && segments.get(segments.count() - 1).first > last + 1;
    endsEarly |= lostItsEnd;
    floor = Math.min(floor, commit);
  }

  private void scan(Disk disk, Segments segments, int from, SegmentScanner scanner)
      throws IOException {
    scannedFrom = segments.get(from).first;
    commit = scannedFrom - 1;
    commitTerm = segments.get(from).previousTerm;
    hole = 0;
    unproven.clear();
    for (int i = from; i < segments.count(); i++) {
      try (DiskFile file = disk.openDirect(segments.get(i).name)) {
        // A process that crashed may have left writes that read back well but are not durable.
        file.sync();
        scanner.start(segments.get(i).spotBefore(0), segments.lastOf(i));
        for (BatchView batch = scanner.next(file); batch != null; batch = scanner.next(file)) {
          take(batch);
        }
      }
    }
  }

  private void take(BatchView batch) {
    named = Math.max(named, batch.commit());
    floor = Math.max(floor, batch.floor());
    unproven.add(batch.copyTo(new byte[0], 0));
    while (!unproven.isEmpty() && view.wrap(unproven.getFirst(), 0).lastPosition() <= named) {
      if (hole == 0 && view.firstPosition() != commit + 1) {
        hole = commit + 1;
      }
      commit = view.lastPosition();
      commitTerm = view.term();
      unproven.removeFirst();
    }
  }
}
