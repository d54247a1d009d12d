package dev.twinlane.gateway.log;

import dev.twinlane.gateway.state.GatewayState;

/** One site's place at the gateway's log. */
public interface GatewayLog {
  /** Returns the state, which a summary from the other site may replace between two polls. */
  GatewayState state();

  Proposer proposer();
}
