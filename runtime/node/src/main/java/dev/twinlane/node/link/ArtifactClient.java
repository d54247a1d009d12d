package dev.twinlane.node.link;

import dev.twinlane.io.Agent;

/** Fetches files of one kind by hash from a log node, and asks again until told to forget them. */
public interface ArtifactClient extends Agent {
  long ASK_INTERVAL_NS = 500_000_000L;

  void want(String hash);

  /** Stops asking for a file, which has come one way or another. */
  void forget(String hash);

  boolean wantsAny();
}
