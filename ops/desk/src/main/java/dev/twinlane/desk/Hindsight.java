package dev.twinlane.desk;

import dev.twinlane.admin.client.Basis;
import dev.twinlane.admin.client.Operator;
import dev.twinlane.desk.http.Sight;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/**
 * Says what the sender of an action can have seen, if it does not say so itself. That is what the
 * log holds as the action arrives, unless the desk has held the action: then it is what the desk
 * knew before. A request that a desk reads just after a pause may have waited in its socket for all
 * of that pause.
 */
final class Hindsight implements AutoCloseable {
  /** A shorter wait is part of any request. */
  private static final long HELD_NS = 300_000_000L;

  /** A command takes about as long to start and find a desk, and may wait out a silent lane. */
  private static final long COMMAND_HELD_NS = 2_500_000_000L;

  /** What a pause has left in the sockets is read within this time. */
  private static final long BACKLOG_NS = 2_000_000_000L;

  private static final long BEAT_NS = 50_000_000L;
  private static final int LOOKS_KEPT = 1000;

  private record Look(long endedNs, Basis basis) {}

  private final Operator operator;
  private final int lanes;
  private final Thread heart = new Thread(this::beatUntilClosed, "hindsight");
  private final Deque<Look> newestFirst = new ArrayDeque<>();
  private long beatNs = System.nanoTime();
  private final Holds ofActions = new Holds(HELD_NS);
  private final Holds ofCommands = new Holds(COMMAND_HELD_NS);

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
  Sight at(long readNs) {
    CompletableFuture<Basis> seen = ask(readNs, ofActions);
    return claimed -> claimed.isEmpty() ? seen.join() : Basis.of(operator, claimed);
  }

  /** Returns what a command that asks now is to send as seen. */
  Basis forCommand() {
    return ask(System.nanoTime(), ofCommands).join();
  }

  /** An answer that comes late tells of a later moment, whatever has held it or its question. */
  private synchronized CompletableFuture<Basis> ask(long readNs, Holds holds) {
    // The desk of a single command has no earlier looks, and is that command's own process.
    if (!heart.isAlive()) {
      return Basis.ask(operator);
    }
    beat();
    long sentNs = holds.earliestSentNs(readNs);
    return Basis.ask(operator)
        .thenApply(answer -> System.nanoTime() - sentNs > holds.leastNs ? knownAt(sentNs) : answer);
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
    ofActions.onGap(beatNs, nowNs);
    ofCommands.onGap(beatNs, nowNs);
    beatNs = nowNs;
  }

  /** The desk's last pause of some length. Pauses that follow each other closely are one. */
  private static final class Holds {
    private final long leastNs;
    private long pausedNs = System.nanoTime();
    private long backlogEndNs = pausedNs;

    Holds(long leastNs) {
      this.leastNs = leastNs;
    }

    void onGap(long fromNs, long toNs) {
      if (toNs - fromNs > leastNs) {
        pausedNs = earliestSentNs(fromNs);
        backlogEndNs = toNs + BACKLOG_NS;
      }
    }

    long earliestSentNs(long readNs) {
      return readNs - backlogEndNs < 0 && pausedNs - readNs < 0 ? pausedNs : readNs;
    }
  }
}
