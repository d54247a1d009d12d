package dev.twinlane.fixvenue;

import dev.twinlane.io.BadInputException;

/**
 * The ways in which real venues differ.
 *
 * @param leastHeartbeatSeconds a Logon that asks for a shorter heartbeat is refused
 * @param evicts whether a Logon at another port ends the login's first connection
 * @param crossCancel whether a login may cancel another's order, by its OrderID
 * @param version its BeginString. FIXT.1.1 carries the messages of FIX 5.0 SP2.
 */
public record VenueRules(
    Engine engine, int leastHeartbeatSeconds, boolean evicts, boolean crossCancel, String version) {
  static final String FIX_4_2 = "FIX.4.2";
  static final String FIX_4_4 = "FIX.4.4";

  /** What runs the sessions. */
  public enum Engine {
    BUILT_IN,
    QUICKFIX
  }

  public VenueRules {
    if (evicts && engine == Engine.QUICKFIX) {
      throw new BadInputException("QuickFIX/J cannot evict a login; use the built-in engine");
    } else if (!version.equals(FIX_4_4) && engine == Engine.BUILT_IN) {
      throw new BadInputException("the built-in engine speaks only FIX.4.4; use QuickFIX/J");
    }
  }

  public VenueRules(Engine engine, int leastHeartbeatSeconds, boolean evicts, boolean crossCancel) {
    this(engine, leastHeartbeatSeconds, evicts, crossCancel, FIX_4_4);
  }

  public VenueRules speaking(String otherVersion) {
    return new VenueRules(engine, leastHeartbeatSeconds, evicts, crossCancel, otherVersion);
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
