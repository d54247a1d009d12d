package dev.twinlane.io;

import org.jspecify.annotations.Nullable;

/**
 * Runs an agent's computing jobs side by side, on threads that all agents of the process share. The
 * jobs must not block. Only the agent's thread may call it.
 */
public interface JobPool {
  /** How many jobs of one agent may be out at a time. */
  int MAX_JOBS = 1 << 14;

  /** A free thread takes the oldest job of the first priority that has any. */
  enum Priority {
    /** Orders wait for it. */
    HIGH,
    NORMAL,
    /** Orders wait for it, but are late already. */
    LOW,
    LOWEST
  }

  /** Has one of the pool's threads run a job. */
  void submit(Job job, Priority priority);

  /** Queues a job that the agent may {@link #takeBack}, and wakes no thread for it. */
  void offer(Job job, Priority priority);

  /** Wakes a thread for the jobs on offer. It wakes another if it finds several. */
  void recruit(Priority priority);

  /** Returns an offered job that no thread has taken. The agent then runs and finishes it. */
  @Nullable Job takeBack();

  /** Calls {@link Job#done} for the jobs that have ended, which also happens before each poll. */
  void collect();
}
