package dev.twinlane.admin.client;

import dev.twinlane.node.admin.DeployMessage;
import dev.twinlane.node.admin.DeployMessage.TakeTurn;
import java.io.IOException;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * A command's turn to change the fleet. No lane sees all that a worker holds or a file changes, so
 * commands take turns over their last checks and their entries. If the lane that hands turns out
 * has no leader, a command goes ahead without one.
 */
public final class Turn implements AutoCloseable {
  private static final Duration ATTEMPT = Duration.ofSeconds(1);
  private static final long RETRY_NS = 50_000_000;
  private static final long RENEWAL_NS = TakeTurn.LASTS_NS / 10;

  private final Operator operator;
  private final long id = UUID.randomUUID().getLeastSignificantBits();
  private final CountDownLatch ended = new CountDownLatch(1);

  private final Thread keeper = new Thread(this::keep, "turn");

  private Turn(Operator operator) {
    keeper.setDaemon(true);
    this.operator = operator;
  }

  /** Throws {@link IOException} if other commands keep the turn for so long. */
  public static Turn take(Operator operator, Duration patience) throws IOException {
    Turn turn = new Turn(operator);
    if (!turn.await(patience, patience)) {
      throw new IOException(
          "another command is still changing the fleet; give this one again when that has ended");
    }
    return turn;
  }

  /** For a command that must not be held up for longer. */
  public static Turn takeOrGoAhead(Operator operator, Duration patience) {
    Turn turn = new Turn(operator);
    boolean unused = turn.await(patience, ATTEMPT);
    return turn;
  }

  private boolean await(Duration patience, Duration forAnswers) {
    long startNs = System.nanoTime();
    while (isAnothers(false, forAnswers)) {
      if (System.nanoTime() - startNs > patience.toNanos()
          || Thread.currentThread().isInterrupted()) {
        return false;
      }
      LockSupport.parkNanos(RETRY_NS);
    }
    keeper.start();
    return true;
  }

  /** Renewals also tell a new leader whose turn it is. */
  private void keep() {
    try {
      while (!ended.await(RENEWAL_NS, TimeUnit.NANOSECONDS)) {
        boolean unused = isAnothers(false, ATTEMPT);
      }
      boolean unused = isAnothers(true, ATTEMPT);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Asks for the turn, or ends it. */
  private boolean isAnothers(boolean ends, Duration timeout) {
    try {
      TakeTurn wish = new TakeTurn(id, ends);
      return !operator.askBoth(TakeTurn.LANE, wish, DeployMessage.Turn.class, timeout).yours();
    } catch (IOException leaderless) {
      return false;
    }
  }

  /** Waits until the turn is given back, since the process may end right after. */
  @Override
  public void close() {
    ended.countDown();
    try {
      keeper.join(ATTEMPT.toMillis());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
