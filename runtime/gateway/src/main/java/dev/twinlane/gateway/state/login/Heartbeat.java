package dev.twinlane.gateway.state.login;

/**
 * The heartbeat of a session that has opened.
 *
 * @param askedSeconds what our Logon asked for
 * @param seconds the longer of that and of what the venue's Logon named
 */
public record Heartbeat(int askedSeconds, int seconds) {
  /** The cluster version from which the log has it. */
  public static final int SINCE = 6;

  public static final Heartbeat UNKNOWN = new Heartbeat(0, 0);
}
