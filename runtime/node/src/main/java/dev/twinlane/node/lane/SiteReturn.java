package dev.twinlane.node.lane;

import dev.twinlane.io.Site;
import dev.twinlane.log.ReplicatedLog;
import dev.twinlane.node.lane.sequence.Appender;
import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Settings;

/** Logs, for one term, that a site which is declared gone has its log node back. */
final class SiteReturn {
  private final ReplicatedLog log;
  private final LaneState state;
  private final Appender appender;
  private final Site here;

  /** A node that has just died still looks active for a failure timeout. */
  private final long doubtNs;

  private long believeFromNs = Long.MAX_VALUE;
  private long loggedAt;

  SiteReturn(ReplicatedLog log, LaneState state, Appender appender, Site here, Settings settings) {
    this.log = log;
    this.state = state;
    this.appender = appender;
    this.here = here;
    doubtNs = 2 * settings.failureTimeoutNs();
  }

  void poll(long nowNs) {
    Site gone = state.gone;
    if (gone == null) {
      believeFromNs = Long.MAX_VALUE;
      return;
    }
    believeFromNs = Math.min(believeFromNs, nowNs + doubtNs);
    boolean back = gone == here || (nowNs >= believeFromNs && log.peerActive());
    if (back && state.position >= loggedAt && appender.hasRoom()) {
      appender.add(new Entry.SiteBack(gone));
      loggedAt = appender.lastPosition();
    }
  }
}
