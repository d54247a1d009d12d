package dev.twinlane.state.snapshot;

import dev.twinlane.io.Job;
import dev.twinlane.state.Memory;
import java.io.IOException;

/**
 * Keeps the marks of trust on a strategy's snapshots. Every unmarked snapshot of a tracked source
 * is one that it wrote or was restored from, so what vouches for the source vouches for those.
 */
final class Trust {
  private static final long RETRY_NS = 1_000_000_000L;

  private Trust() {}

  /**
   * Deletes the snapshots that have less proof than {@code kept}, unless a newly tracked source
   * descends from them.
   */
  static void adopt(SnapshotContext context, SnapshotAccount account, Stateful source, Proof kept) {
    account.trustJobs++;
    Memory memory = source.memory();
    context.submit(new Adoption(context, account, source.position(), memory.hash(), kept));
  }

  /**
   * Marks as trusted the snapshots up to the position at which the source was confirmed. Returns
   * when to try again.
   */
  static long mark(SnapshotContext context, SnapshotAccount account, long nowNs) {
    if (account.isActive() && account.gainsTrust()) {
      if (nowNs < account.markAtNs) {
        return account.markAtNs;
      }
      account.trustJobs++;
      context.submit(new Marking(context, account));
    }
    return Long.MAX_VALUE;
  }

  /** It is a plain class, as linking a lambda would stall the agent. */
  static final class Marking implements Job {
    private final SnapshotContext context;
    private final SnapshotAccount account;
    private final long position;
    private final long provenPosition;
    private HeldSnapshots marked = HeldSnapshots.UNKNOWN;
    private boolean hadRoom;

    Marking(SnapshotContext context, SnapshotAccount account) {
      this.context = context;
      this.account = account;
      position = account.trustedPosition;
      provenPosition = account.provenPosition;
    }

    @Override
    public void run() throws IOException {
      SlotPair slotPair = context.store.slotPair(account.strategy);
      hadRoom =
          slotPair.trust(provenPosition, Proof.TWINS) && slotPair.trust(position, Proof.ALONE);
      marked = slotPair.held();
    }

    @Override
    public void done() {
      account.trustJobs--;
      account.held = account.held.withMarksOf(marked);
      account.markAtNs = hadRoom ? 0 : context.nowNs() + RETRY_NS;
    }
  }

  private static final class Adoption implements Job {
    private final SnapshotContext context;
    private final SnapshotAccount account;
    private final long position;
    private final long hash;
    private final Proof kept;
    private HeldSnapshots held = HeldSnapshots.UNKNOWN;

    Adoption(
        SnapshotContext context, SnapshotAccount account, long position, long hash, Proof kept) {
      this.kept = kept;
      this.context = context;
      this.account = account;
      this.position = position;
      this.hash = hash;
    }

    @Override
    public void run() throws IOException {
      SlotPair slotPair = context.store.slotPair(account.strategy);
      slotPair.deleteUnrelated(position, hash, kept);
      held = slotPair.held();
    }

    @Override
    public void done() {
      account.trustJobs--;
      account.held = held;
    }
  }
}
