package dev.twinlane.desk;

import dev.twinlane.admin.client.Basis;
import dev.twinlane.admin.client.Operator;
import dev.twinlane.desk.http.Sight;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/**
 * Says what the sender of an action can have seen, if it does not say so itself. That is what the
 * log holds now, unless the desk has held the action: then it is what the desk knew before. A
 * request that a desk reads just after a pause may have waited in its socket for all of that pause.
 */
final class Hindsight implements AutoCloseable {
  /** A shorter wait is part of any request. */
  private static final long HELD_NS = 2_000_000_000L;

  private static final long BEAT_NS = 100_000_000L;
  private static final int LOOKS_KEPT = 1000;

  private record Look(long endedNs, List<Long> positions) {}

  private final Operator operator;
  private final int lanes;
  private final Thread heart = new Thread(this::beatUntilClosed, "hindsight");
  private final Deque<Look> newestFirst = new ArrayDeque<>();
  private long beatNs = System.nanoTime();
  private long pausedNs = beatNs - HELD_NS;
  private long wokeNs = pausedNs;

  Hindsight(Operator operator) {
    this.operator = operator;
    lanes = operator.config().topology().lanes();
  }

  synchronized void onView(View view) {
    newestFirst.addFirst(new Look(System.nanoTime(), Basis.of(view.survey(), lanes).positions()));
    if (newestFirst.size() > LOOKS_KEPT) {
      newestFirst.removeLast();
    }
  }

  /** Returns the sight of a request that the desk read at a time. */
  Sight at(long readNs) {
    return claimed -> Basis.of(operator, claimed.isEmpty() ? seenAt(readNs) : claimed);
  }

  private List<Long> seenAt(long readNs) {
    boolean waited = System.nanoTime() - readNs > HELD_NS;
    List<Long> now = Basis.now(operator).positions();
    synchronized (this) {
      if (heart.isAlive()) {
        beat();
      }
      boolean paused = readNs - wokeNs < HELD_NS;
      if (!paused && !waited) {
        return now;
      }
      long sentNs = paused && pausedNs - readNs < 0 ? pausedNs : readNs;
      return newestFirst.stream()
          .filter(look -> look.endedNs - sentNs < 0)
          .map(Look::positions)
          .findFirst()
          .orElse(Collections.nCopies(lanes, 0L));
    }
  }

  synchronized void start() {
    beatNs = System.nanoTime();
    heart.start();
  }

  @Override
  public void close() {
    heart.interrupt();
  }

  private void beatUntilClosed() {
    while (!Thread.currentThread().isInterrupted()) {
      beat();
      LockSupport.parkNanos(BEAT_NS);
    }
  }

  private synchronized void beat() {
    long nowNs = System.nanoTime();
    if (nowNs - beatNs > HELD_NS) {
      // Pauses that follow each other closely are one.
      pausedNs = beatNs - wokeNs < HELD_NS ? pausedNs : beatNs;
      wokeNs = nowNs;
    }
    beatNs = nowNs;
  }
}
