package dev.twinlane.gateway.log;

import dev.twinlane.gateway.state.GatewayState;

/** One site's place at the gateway's log. */
public interface GatewayLog {
  /** Returns the state, which a summary from the other site may replace between two polls. */
  GatewayState state();

  Proposer proposer();

  /** Returns whether its inputs commit in good time, so that what it serves is current. */
  boolean current();

  /** Returns whether the other site has a tenure, and takes the log as it grows. */
  boolean hasCompany();

  /**
   * Counts the other site's pulses. Each shows that it has applied the log up to the one before.
   */
  long otherPulses();
}
