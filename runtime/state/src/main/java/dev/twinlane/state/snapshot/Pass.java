package dev.twinlane.state.snapshot;

import dev.twinlane.io.Job;

/**
 * A walk through one strategy's memory or slot, a chunk to a job. Its fields pass between the agent
 * and the background thread with each job.
 */
abstract class Pass implements Job {
  final SnapshotContext context;
  final SnapshotAccount account;

  /** What the latest job looked at and wrote. */
  long scannedBytes;

  long writtenBytes;

  private final Pace pace;
  private final Runnable step = new Step();
  private long startedNs;
  private boolean running;
  private boolean abandoned;
  private boolean over;

  Pass(SnapshotContext context, SnapshotAccount account, Pace pace) {
    this.context = context;
    this.account = account;
    this.pace = pace;
  }

  /** Takes the result of a job on the agent's thread, and returns whether that was the last. */
  abstract boolean stepped();

  /** Lets go of everything. No job is running. */
  abstract void close();

  /** Returns whether the next job should ignore the pace. */
  abstract boolean isUrgent();

  boolean isOver() {
    return over;
  }

  /** Starts the next job if it is time, and returns when to try again. */
  long advance(long nowNs) {
    if (!running) {
      if (nowNs < pace.readyNs() && !isUrgent()) {
        return pace.readyNs();
      }
      running = true;
      startedNs = nowNs;
      scannedBytes = 0;
      writtenBytes = 0;
      context.submit(this);
    }
    return Long.MAX_VALUE;
  }

  /** Stops after any job that is running. */
  void abandon() {
    abandoned = true;
    if (!running) {
      end();
    }
  }

  @Override
  public final void done() {
    if (account.source == null) {
      step.run();
    } else {
      account.source.whenStill(step);
    }
  }

  /** It is a plain class, as linking a lambda would stall the agent. */
  final class Step implements Runnable {
    @Override
    public void run() {
      step();
    }
  }

  private void step() {
    running = false;
    context.wakeNs = 0;
    pace.charge(startedNs, scannedBytes, writtenBytes);
    context.bytesWritten += writtenBytes;
    if (abandoned || stepped()) {
      end();
    }
  }

  private void end() {
    if (!over) {
      over = true;
      close();
    }
  }
}
