package dev.twinlane.node.lane.command;

import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.admin.DeployMessage;

/** Gives one command at a time its turn to change the fleet. A silent one loses it. */
public final class Turns {
  private boolean taken;
  private long holder;
  private long renewedNs;

  public AdminMessage onRequest(DeployMessage.TakeTurn wish, boolean leading, long nowNs) {
    if (!leading) {
      taken = false;
      return new AdminMessage.Answer("it does not lead", true);
    }
    boolean yours =
        !taken || holder == wish.id() || nowNs - renewedNs > DeployMessage.TakeTurn.LASTS_NS;
    if (yours) {
      taken = !wish.ends();
      holder = wish.id();
      renewedNs = nowNs;
    }
    return new DeployMessage.Turn(yours);
  }
}
