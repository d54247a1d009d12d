package dev.twinlane.log;

import dev.twinlane.io.Environment;
import dev.twinlane.io.Site;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Opens the log's members. */
public final class Logs {
  private Logs() {}

  /** Opens a site's member of one lane, at the endpoint {@code <site>.log/<lane>}. */
  public static ReplicatedLog open(
      Environment environment, LogConfig config, Site site, int lane, ReplicatedLog.Owner owner) {
    try {
      return new SiteLog(environment, config, site, lane, owner);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
