package dev.twinlane.node.lane.grant;

import dev.twinlane.node.link.Confirmation;
import java.util.ArrayDeque;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Holds the leader's confirmations for this site's workers until the log has borne them out. */
final class ConfirmationRelay {
  /** While nothing commits the oldest are dropped, as their leases would have ended anyway. */
  private static final int MOST_WAITING = 1 << 14;

  /** Where confirmations go, behind the news of all that is applied. */
  public interface Output {
    void send(int worker, DirectBuffer frame, int length);
  }

  private final Output output;
  private final ArrayDeque<Confirmation> waiting = new ArrayDeque<>();
  private final ArrayDeque<Confirmation> spare = new ArrayDeque<>();
  private final UnsafeBuffer frame = new UnsafeBuffer(new byte[Confirmation.BYTES]);

  ConfirmationRelay(Output output) {
    this.output = output;
  }

  /** Takes in an encoded {@link Confirmation}. */
  void hold(DirectBuffer buffer, int offset, int length) {
    if (waiting.size() == MOST_WAITING) {
      spare.add(waiting.remove());
    }
    Confirmation confirmation = spare.isEmpty() ? new Confirmation() : spare.remove();
    confirmation.read(buffer, offset, length);
    waiting.add(confirmation);
  }

  /**
   * Passes on those whose position is applied. One of an earlier term is dropped: its leader may
   * have been deposed already, and that position filled by the next, who knows nothing of it.
   */
  void release(long term, long applied) {
    while (!waiting.isEmpty()) {
      Confirmation first = waiting.element();
      if (first.term >= term && first.position > applied) {
        return;
      }
      spare.add(waiting.remove());
      if (first.term == term) {
        first.write(frame);
        output.send(first.worker, frame, Confirmation.BYTES);
      }
    }
  }
}
