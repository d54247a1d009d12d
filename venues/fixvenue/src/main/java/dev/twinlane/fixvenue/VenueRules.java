package dev.twinlane.fixvenue;

import dev.twinlane.io.BadInputException;

/**
 * The ways in which real venues differ.
 *
 * @param leastHeartbeatSeconds a Logon that asks for a shorter heartbeat is refused
 * @param evicts whether a Logon at another port ends the login's first connection
 * @param crossCancel whether a login may cancel another's order, by its OrderID
 */
public record VenueRules(
    Engine engine, int leastHeartbeatSeconds, boolean evicts, boolean crossCancel) {
  /** What runs the sessions. */
  public enum Engine {
    BUILT_IN,
    QUICKFIX
  }

  public VenueRules {
    if (evicts && engine == Engine.QUICKFIX) {
      throw new BadInputException("QuickFIX/J cannot evict a login; use the built-in engine");
    }
  }

  /** Returns the rules of a venue that takes any heartbeat, and offers nothing more. */
  public static VenueRules plain(Engine engine) {
    return new VenueRules(engine, 0, false, false);
  }

  String objectionToHeartbeat(int seconds) {
    return seconds < leastHeartbeatSeconds
        ? "HeartBtInt must be at least " + leastHeartbeatSeconds
        : "";
  }
}
