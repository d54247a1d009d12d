package dev.twinlane.lab.shaper;

/**
 * What faults are doing to one {@link Hop}.
 *
 * @param silent nothing arrives; it is held until the hop heals
 * @param senderDead what was sent arrives, but not the news that its connection closed
 */
public record Trouble(boolean silent, boolean senderDead, long addedDelayNs) {
  public static final Trouble NONE = new Trouble(false, false, 0);
}
