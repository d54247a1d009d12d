package dev.twinlane.node.lane;

import dev.twinlane.node.admin.Reported;
import dev.twinlane.node.venue.Source;
import dev.twinlane.wire.StreamMessage;
import org.jspecify.annotations.Nullable;

/** Finds {@link Reported} by waiting for the log to reach one heartbeat after another. */
final class ReportWatch {
  private StreamMessage.@Nullable Heartbeat awaited;
  private long beforeNs;
  private long nextSequence;
  private long position;

  /** Takes in that the log holds the reports below {@code next} by {@code logPosition}. */
  void poll(Source reports, long next, long logPosition) {
    if (next != nextSequence) {
      nextSequence = next;
      position = logPosition;
    }
    if (awaited == null || reach(awaited)) {
      StreamMessage.Heartbeat latest = reports.heartbeat();
      awaited = latest == null || reach(latest) ? null : latest;
    }
  }

  long beforeNs() {
    return beforeNs;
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
