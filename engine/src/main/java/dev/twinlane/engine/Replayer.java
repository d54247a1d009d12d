package dev.twinlane.engine;

import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import java.util.List;
import org.agrona.DirectBuffer;

/**
 * Applies one lane's {@link Records} to a set of replicas. The records may be filtered down to what
 * those replicas need. A replica skips all that lies at or below its own position.
 */
public final class Replayer {
  /** What replay produces. Orders passed in are valid only during the call. */
  public interface Listener {
    /** An intent entered the outbox. Called once the event that caused it has ended well. */
    default void onIntent(Replica replica, Order order) {}

    /**
     * An intent left the outbox as {@code ACCEPTED}, {@code REJECTED} or {@code CANCELLED_UNSENT}.
     * The order is as the outbox last held it.
     */
    default void onOutcome(Replica replica, Order order, Report.Type outcome) {}

    /** A replica's epoch, fenced epoch, fault or contradiction changed. */
    default void onStanding(Replica replica) {}

    /** Every replica whose position is now exactly {@code position} is at a checkpoint. */
    default void onCheckpoint(long position) {}
  }

  /**
   * Starts after the lowest of the replicas' positions. The replicas leave any earlier replayer,
   * which must not be used again.
   */
  public Replayer(List<Replica> replicas, Listener listener) {}

  /** Applies the record that starts at {@code record}, and ignores kinds that do not concern it. */
  public void apply(DirectBuffer buffer, int record) {
    throw new UnsupportedOperationException();
  }

  /** Notes that nothing more up to {@code position} concerns these replicas. */
  public void advanceTo(long position) {
    throw new UnsupportedOperationException();
  }

  public long position() {
    throw new UnsupportedOperationException();
  }

  /** Returns the time of the last {@link Entry.Clock} applied, or 0. */
  public long timeNs() {
    throw new UnsupportedOperationException();
  }

  /** Returns how many ticks this replayer has handed to strategies. */
  public long deliveries() {
    throw new UnsupportedOperationException();
  }
}
