package dev.twinlane.state.snapshot;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** What the agent knows of one strategy's snapshots. */
final class SnapshotAccount {
  final int strategy;

  /** Restores that have been asked for. Only the first is under way. */
  final ArrayDeque<Restore> restores = new ArrayDeque<>(1);

  @Nullable Stateful source;

  /** Whether the donor said in the last restore that it has no snapshot that fits. */
  boolean refused;

  /** Whether the last restore found a snapshot, and no memory to load it into. */
  boolean lackedMemory;

  /** Up to where the tracked source is known to be right. */
  long trustedPosition;

  /** Up to where its twin has vouched for that. */
  long provenPosition;

  /** When it was tracked, or last found right. */
  long trustedNs;

  /** Whether an operator waits for the next snapshot. */
  boolean demanded;

  /** Jobs of {@link Trust} that have not ended. */
  int trustJobs;

  /** When to try again a mark of trust that found no room, or 0. */
  long markAtNs;

  /** How often in a row a pass has run out of room for saved lines. */
  int overflows;

  long dueNs;
  long scanDueNs;

  /** The pause after the last of a run of failed snapshots, or 0. */
  long retryNs;

  HeldSnapshots held = HeldSnapshots.UNKNOWN;

  /** What the listener last heard, or nothing if it has yet to hear. */
  @Nullable HeldSnapshots reported;

  /** Set by a scan that failed. No snapshot is taken until the strategy is tracked anew. */
  boolean damaged;

  boolean damageReported;

  /** Whether its snapshots are to be read back, and its slots do not know that yet. */
  boolean doubted;

  SnapshotAccount(int strategy) {
    this.strategy = strategy;
  }

  /** Returns whether the listener has yet to hear of {@link #held}, and assumes that it will. */
  boolean takeNewsOfHeld() {
    // After a restart from an untrusted snapshot, the slot that is still unread may be trusted.
    boolean known = held.trusted() != 0 || !held.needsCheck();
    if (source == null || !restores.isEmpty() || trustJobs > 0 || !known || isHeard()) {
      return false;
    }
    reported = held;
    return true;
  }

  private boolean isHeard() {
    return reported != null
        && reported.older() == held.older()
        && reported.newer() == held.newer()
        && reported.trusted() == held.trusted();
  }

  boolean needsCheck() {
    return doubted || held.needsCheck();
  }

  /** Returns whether what the listener last heard may not stand a check that is due. */
  boolean isUnread() {
    return source != null && !damaged && (needsCheck() || !isHeard());
  }

  boolean takeNewsOfDamage() {
    boolean news = damaged && !damageReported;
    damageReported = damaged;
    return news;
  }

  /** Returns whether a snapshot is due a better mark than it has. */
  boolean gainsTrust() {
    return held.gainsTrustAt(trustedPosition, Proof.ALONE)
        || held.gainsTrustAt(provenPosition, Proof.TWINS);
  }

  /** Returns whether snapshots may be taken and checked. */
  boolean isActive() {
    return source != null && !damaged && restores.isEmpty() && trustJobs == 0;
  }
}
