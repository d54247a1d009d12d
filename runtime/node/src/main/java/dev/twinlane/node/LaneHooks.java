package dev.twinlane.node;

import dev.twinlane.log.Batch;
import dev.twinlane.log.ReplicatedLog;

/** How a log node's host watches a lane. Called on the agent's thread. */
public interface LaneHooks {
  default void onOpen(ReplicatedLog log) {}

  /** Called for each committed batch as the lane applies it, replays included. */
  default void onCommitted(Batch batch) {}
}
