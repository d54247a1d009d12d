package dev.twinlane.gateway;

/**
 * What a venue offers for the case that a login's holder falls silent.
 *
 * @param evicts whether a Logon from the other site ends the login's first connection
 * @param crossCancel whether a login may cancel another's order, by its OrderID
 * @param seeksHeartbeat whether to ask for shorter heartbeats than {@link
 *     FixSettings#heartbeatSeconds} first
 */
public record Failover(boolean evicts, boolean crossCancel, boolean seeksHeartbeat) {
  public static final Failover NONE = new Failover(false, false, false);
}
