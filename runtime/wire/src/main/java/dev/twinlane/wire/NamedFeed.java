package dev.twinlane.wire;

import dev.twinlane.io.Site;

/**
 * One of several sources of ticks, which has a handler at each site. Named feeds count from 1. Feed
 * 0 is the stream at {@link Topology#feedEndpoint(Site)}, which opens and closes their days.
 *
 * @param logNode the number of the log nodes that run its handlers
 * @param symbols those that it gives ticks for. No other feed has them
 */
public record NamedFeed(String name, Kind kind, int logNode, SymbolRanges symbols) {
  /** What its handlers read. */
  public enum Kind {
    ITCH,
    /** A source that a firm's own adapter decodes. */
    OWN,
    /** A venue's data logins. */
    FIX
  }

  public static final int MOST = 64;

  /** The cluster version from which lanes read named feeds. */
  public static final int SINCE = 5;
}
