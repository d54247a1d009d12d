package dev.twinlane.evidence;

import java.io.IOException;

/** Puts each lane's log where its {@link Run} has it, in time for the replay. */
public interface LaneSupply {
  LaneSupply IN_PLACE = lane -> {};

  /** Is called for each lane in order. The lanes before it are read no more. */
  void bring(int lane) throws IOException;
}
