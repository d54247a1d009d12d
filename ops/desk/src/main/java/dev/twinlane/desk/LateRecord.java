package dev.twinlane.desk;

import dev.twinlane.admin.client.Operator;
import dev.twinlane.wire.AuditEntry;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Logs the record of an action as soon as a lane has a leader, which may be long after it. */
final class LateRecord {
  private static final Duration AWAITED = Duration.ofSeconds(3);
  private static final Duration TRIED = Duration.ofDays(7);

  private LateRecord() {}

  /** Returns whether it was logged within a few seconds. If not, the desk goes on trying. */
  static boolean log(Operator operator, int lane, AuditEntry record) {
    FutureTask<Boolean> logging =
        new FutureTask<>(
            () -> {
              operator.command(lane, List.of(record), TRIED);
              return true;
            });
    Thread thread = new Thread(logging, "late-record");
    thread.setDaemon(true);
    thread.start();
    try {
      return logging.get(AWAITED.toMillis(), TimeUnit.MILLISECONDS);
    } catch (TimeoutException | ExecutionException notYet) {
      return false;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }
}
