package dev.twinlane.log;

import dev.twinlane.io.Environment;
import dev.twinlane.io.Site;

/** Opens the log's members. */
public final class Logs {
  private Logs() {}

  /** Opens a site's member of one lane, at the endpoint {@code <site>.log/<lane>}. */
  public static ReplicatedLog open(
      Environment environment, LogConfig config, Site site, int lane, ReplicatedLog.Owner owner) {
    throw new UnsupportedOperationException();
  }
}
