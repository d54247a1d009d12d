package dev.twinlane.trail;

import java.util.ArrayDeque;
import java.util.stream.Stream;

/** Of some entries in log order, those nearest to a position, up to a size on either side. */
final class NearbyEntries {
  private static final int BYTES_A_SIDE = 1 << 20;

  /** About what an entry takes in an answer, besides its body. */
  private static final int OVERHEAD_BYTES = 24;

  private final long position;
  private final ArrayDeque<Trail.Kept> kept = new ArrayDeque<>();
  private int bytesBefore;
  private int bytesAfter;

  NearbyEntries(long position) {
    this.position = position;
  }

  void add(Trail.Kept entry) {
    if (entry.position() <= position) {
      kept.add(entry);
      bytesBefore += bytes(entry);
      while (bytesBefore > BYTES_A_SIDE) {
        bytesBefore -= bytes(kept.remove());
      }
    } else if (bytesAfter < BYTES_A_SIDE) {
      kept.add(entry);
      bytesAfter += bytes(entry);
    }
  }

  Stream<Trail.Kept> stream() {
    return kept.stream();
  }

  private static int bytes(Trail.Kept entry) {
    return OVERHEAD_BYTES + entry.body().length;
  }
}
