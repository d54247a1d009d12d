package dev.twinlane.node.lane.sequence;

import dev.twinlane.node.admin.Reported;
import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.node.venue.Source;
import dev.twinlane.wire.StreamMessage;
import org.jspecify.annotations.Nullable;

/** Finds {@link Reported} by waiting for the log to reach one heartbeat after another. */
public final class ReportWatch {
  private StreamMessage.@Nullable Heartbeat awaited;
  private long beforeNs;
  private long nextSequence;
  private long position;

  /** Takes in that the log holds the reports below {@code next} by {@code logPosition}. */
  public void poll(Source reports, long next, long logPosition) {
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

  /** Cancellations come from workers, and {@link Sequencer#addCancellation} dates them. */
  public Reported reported(LaneState state) {
    boolean mayCancel = state.timeNs != 0 && !state.strategies().isEmpty();
    long nextCancellationNs = mayCancel ? Math.max(state.timeNs, state.reportedNs) + 1 : beforeNs;
    return new Reported(
        Math.min(beforeNs, nextCancellationNs), Math.max(position, state.cancelledAt));
  }

  private boolean reach(StreamMessage.Heartbeat heartbeat) {
    boolean reached = heartbeat.next() <= nextSequence;
    if (reached) {
      beforeNs = Math.max(beforeNs, heartbeat.timeNs());
    }
    return reached;
  }
}
