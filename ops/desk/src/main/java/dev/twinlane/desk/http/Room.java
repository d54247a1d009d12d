package dev.twinlane.desk.http;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** Bounds the bytes of the large requests that a desk holds at once. The others wait their turn. */
final class BodyRoom {
  private record Turn(long bytes, Runnable start) {}

  private final long limit;
  private final ArrayDeque<Turn> queue = new ArrayDeque<>();
  private long taken;

  BodyRoom(long limit) {
    this.limit = limit;
  }

  /** Runs {@code start} once there is room. A request beyond the limit goes alone. */
  void take(long bytes, Runnable start) {
    synchronized (this) {
      queue.add(new Turn(bytes, start));
    }
    giveBack(0);
  }

  void giveBack(long bytes) {
    List<Turn> admitted = new ArrayList<>();
    synchronized (this) {
      taken -= bytes;
      while (!queue.isEmpty() && (taken == 0 || taken + queue.element().bytes <= limit)) {
        taken += queue.element().bytes;
        admitted.add(queue.remove());
      }
    }
    admitted.forEach(turn -> turn.start.run());
  }
}
