package dev.twinlane.gateway;

import java.util.List;

/**
 * What a venue offers for the case that a login's holder falls silent.
 *
 * @param evicts whether a Logon from the other site ends the login's first connection
 * @param crossCancel whether a login may cancel another's order, by its OrderID
 * @param seeksHeartbeat whether to ask for shorter heartbeats than {@link
 *     FixSettings#heartbeatSeconds} first
 * @param dropCopyLogins our CompIDs that get a copy of every order's reports
 */
public record Failover(
    boolean evicts, boolean crossCancel, boolean seeksHeartbeat, List<String> dropCopyLogins) {
  public static final Failover NONE = new Failover(false, false, false);

  public Failover {
    dropCopyLogins = List.copyOf(dropCopyLogins);
  }

  /** Makes one with no drop copy. */
  public Failover(boolean evicts, boolean crossCancel, boolean seeksHeartbeat) {
    this(evicts, crossCancel, seeksHeartbeat, List.of());
  }
}
