package dev.twinlane.node.lane;

import dev.twinlane.io.About;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Event;
import dev.twinlane.log.StandIn;
import dev.twinlane.node.lane.sequence.Inputs;

/** Judges whether this site is fit to lead a lane. */
final class LeaderFitness {

  private final Environment environment;
  private final Inputs inputs;
  private final long readyLagNs;

  /** Whether an operator has put the node in maintenance. */
  boolean aside;

  private final StandIn standIn = new StandIn();
  private boolean caughtUp;
  private long caughtUpNs;
  private boolean hasCaughtUp;
  private long storedPosition;
  private String unfitness = "";

  LeaderFitness(Environment environment, Inputs inputs, long readyLagNs) {
    this.environment = environment;
    this.inputs = inputs;
    this.readyLagNs = readyLagNs;
  }

  void onApplied(boolean all, long nowNs) {
    caughtUp = all;
    hasCaughtUp |= all;
    caughtUpNs = all ? nowNs : caughtUpNs;
  }

  /**
   * Returns whether the last poll applied all that was committed. More may have committed since.
   */
  boolean caughtUp() {
    return caughtUp;
  }

  void onOpened(long lastPosition) {
    storedPosition = lastPosition;
  }

  /** Returns whether an entry is neither read back after a start, nor part of the first backlog. */
  boolean isNews(long position) {
    return hasCaughtUp && position > storedPosition;
  }

  /**
   * Returns whether it is fit. A leader that is not puts the reason on the timeline. Maintenance
   * counts only while the other site can lead.
   */
  boolean judge(boolean leading, boolean peerIsUnfit, long nowNs) {
    boolean needed = standIn.isNeeded(aside, peerIsUnfit, nowNs);
    String why = "";
    if (aside && !needed) {
      why = "it is in maintenance";
    } else if (!inputs.heard(nowNs)) {
      why = "the exchange's feed or reports are silent";
    } else if (!caughtUp && nowNs - caughtUpNs > readyLagNs) {
      // A leader orders nothing until it has applied its whole log, which a restart can leave long.
      why = "it is behind in applying the log";
    }
    if (leading && !why.isEmpty() && !why.equals(unfitness)) {
      environment.event(Event.Kind.ELECTION, About.ALL, "unfit to lead: " + why);
    }
    unfitness = why;
    return why.isEmpty();
  }
}
