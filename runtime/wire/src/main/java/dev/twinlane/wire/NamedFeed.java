package dev.twinlane.wire;

import dev.twinlane.io.Site;

/**
 * One of several sources of ticks, which has a handler at each site. Named feeds count from 1. Feed
 * 0 is the stream at {@link Topology#feedEndpoint(Site)}, which opens and closes their days.
 *
 * @param logNode the number of the log nodes that run its handlers
 * @param symbols those that it gives ticks for. No other feed has them
 * @param vacantBefore how many lower endpoints no feed has any more. A feed keeps its endpoints for
 *     life, so that nodes find each other's handlers while their settings differ
 */
public record NamedFeed(
    String name, Kind kind, int logNode, SymbolRanges symbols, int vacantBefore) {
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

  /** The cluster version from which handlers say which feed they serve, and the log does too. */
  public static final int TOLD_SINCE = 6;

  public NamedFeed(String name, Kind kind, int logNode, SymbolRanges symbols) {
    this(name, kind, logNode, symbols, 0);
  }

  public NamedFeed withVacantBefore(int count) {
    return new NamedFeed(name, kind, logNode, symbols, count);
  }

  /** Returns a hash of its name and its symbols. */
  public long key() {
    return (long) name.hashCode() << Integer.SIZE ^ symbols.bounds().hashCode();
  }
}
