package dev.twinlane.io;

/**
 * A state machine that one thread drives. Its {@link LinkHandler} calls, {@link Job#done} calls and
 * polls never overlap, and none of them may block.
 */
public interface Agent {
  /**
   * Does a bounded amount of work. Runs after each round of events and when its deadline is due.
   * Frames sent during the round leave when it returns, unless flushed earlier.
   *
   * @return when to poll again if nothing happens; {@code nowNs} or less means at once
   */
  long poll(long nowNs);
}
