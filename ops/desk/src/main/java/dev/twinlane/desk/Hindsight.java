package dev.twinlane.desk;

import dev.twinlane.admin.client.Basis;
import dev.twinlane.admin.client.Operator;
import dev.twinlane.desk.http.Sight;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * Says what the sender of an action can have seen, if it does not say so itself. That is what the
 * log holds as the action arrives, unless the desk has held the action: then it is what the desk
 * knew before. A request that a desk reads just after a pause may have waited in its socket for all
 * of that pause.
 */
final class Hindsight implements AutoCloseable {
  /** A shorter wait is part of any request. */
  private static final long HELD_NS = 300_000_000L;

  /** What a pause has left in the sockets is read in no longer than it lasted, or than this. */
  private static final long BACKLOG_NS = 2_000_000_000L;

  private static final long BEAT_NS = 50_000_000L;
  private static final int LOOKS_KEPT = 1000;

  private record Look(long endedNs, Basis basis) {}

  private final Operator operator;
  private final int lanes;
  private final Thread heart = new Thread(this::beatUntilClosed, "hindsight");
  private final Deque<Look> newestFirst = new ArrayDeque<>();
  private long beatNs = System.nanoTime();
  private long pausedNs = beatNs;
  private long backlogEndNs = beatNs;
  private long pauses;

  Hindsight(Operator operator) {
    this.operator = operator;
    lanes = operator.config().topology().lanes();
  }

  synchronized void onView(View view) {
    newestFirst.addFirst(new Look(System.nanoTime(), Basis.of(view.survey(), lanes)));
    if (newestFirst.size() > LOOKS_KEPT) {
      newestFirst.removeLast();
    }
  }

  /**
   * Returns the sight of a request that the desk read at a time. It asks the log at once, so that
   * what is logged while the action waits for its record does not count as seen.
   */
  synchronized Sight at(long readNs) {
    Supplier<Basis> atArrival = Basis.ask(operator);
    long pausesBefore = pausesSoFar();
    long sentNs = readNs - backlogEndNs < 0 && pausedNs - readNs < 0 ? pausedNs : readNs;
    boolean held = System.nanoTime() - sentNs > HELD_NS;
    return claimed -> {
      if (!claimed.isEmpty()) {
        return Basis.of(operator, claimed);
      }
      Basis answered = atArrival.get();
      return held || pausesSoFar() > pausesBefore ? knownAt(sentNs) : answered;
    };
  }

  private synchronized long pausesSoFar() {
    if (heart.isAlive()) {
      beat();
    }
    return pauses;
  }

  private synchronized Basis knownAt(long timeNs) {
    return newestFirst.stream()
        .filter(look -> look.endedNs - timeNs < 0)
        .map(Look::basis)
        .findFirst()
        .orElse(new Basis(Collections.nCopies(lanes, 0L)));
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
      pausedNs = beatNs - backlogEndNs < 0 ? pausedNs : beatNs;
      backlogEndNs = nowNs + Math.min(nowNs - pausedNs, BACKLOG_NS);
      pauses++;
    }
    beatNs = nowNs;
  }
}
