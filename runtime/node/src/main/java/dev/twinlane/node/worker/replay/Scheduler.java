package dev.twinlane.node.worker.replay;

/** Decides when and on which thread each task has its turns. */
interface Scheduler {
  /** Takes a task that has entries to apply. */
  void add(ReplayTask task);

  /**
   * Starts turns, and runs some on the agent's thread. Returns whether to call again at once.
   *
   * @param streamsWait whether the agent has records to deal, which other threads may be waiting for
   */
  boolean poll(boolean streamsWait);
}
