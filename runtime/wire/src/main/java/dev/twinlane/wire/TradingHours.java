package dev.twinlane.wire;

import static dev.twinlane.wire.Handling.Origin.LEADER;
import static dev.twinlane.wire.Handling.Replicas.ALL;

import dev.twinlane.io.Tag;
import java.util.List;

/**
 * The venues' hours as their calendars have them. It is logged when a session ends, and repeated
 * behind a deployment and in each term.
 *
 * @param sessions by venue, the one that is under way, or else the next
 */
@Tag(112)
@Handling(from = LEADER, replicas = ALL, laneState = false, audited = false)
public record TradingHours(List<Span> sessions) implements Entry {
  /** That of a cluster with no calendar. */
  public static final TradingHours NONE = new TradingHours(List.of());

  /** Both times are 0 if no session is known. */
  public record Span(long openNs, long closeNs) {
    public static final Span UNKNOWN = new Span(0, 0);

    /** For this long before an open, a venue's logins are connected by default. */
    private static final long DAWN_NS = 1_800_000_000_000L;

    /** Returns from when a simulated venue takes orders for the opening auction. */
    public long dawnNs() {
      return openNs - DAWN_NS;
    }

    public boolean isDawn(long timeNs) {
      return timeNs >= dawnNs() && timeNs <= openNs;
    }
  }

  public Span at(int venue) {
    return venue < sessions.size() ? sessions.get(venue) : Span.UNKNOWN;
  }

  /** Returns when the first of its sessions closes. */
  public long endsNs() {
    return sessions.stream()
        .mapToLong(Span::closeNs)
        .filter(ns -> ns > 0)
        .min()
        .orElse(Long.MAX_VALUE);
  }
}
