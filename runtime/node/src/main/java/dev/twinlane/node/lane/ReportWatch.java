package dev.twinlane.node.lane;

import dev.twinlane.node.admin.Reported;
import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.node.venue.Source;
import dev.twinlane.wire.Input;
import dev.twinlane.wire.StreamMessage;
import org.jspecify.annotations.Nullable;

/** Finds {@link Reported} by waiting for the log to reach one heartbeat after another. */
final class ReportWatch {
  private StreamMessage.@Nullable Heartbeat awaited;
  private long beforeNs;
  private long nextSequence;
  private long position;

  void poll(Source reports, LaneState state) {
    if (state.cursors.next(Input.REPORTS) != nextSequence) {
      nextSequence = state.cursors.next(Input.REPORTS);
      position = state.position;
    }
    if (awaited == null || reach(awaited)) {
      StreamMessage.Heartbeat latest = reports.heartbeat();
      awaited = latest == null || reach(latest) ? null : latest;
    }
  }

  Reported reported() {
    return new Reported(beforeNs, position);
  }

  private boolean reach(StreamMessage.Heartbeat heartbeat) {
    boolean reached = heartbeat.next() <= nextSequence;
    if (reached) {
      beforeNs = Math.max(beforeNs, heartbeat.timeNs());
    }
    return reached;
  }
}
