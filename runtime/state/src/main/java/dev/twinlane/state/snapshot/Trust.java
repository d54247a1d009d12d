package dev.twinlane.state.snapshot;

import dev.twinlane.io.Job;
import dev.twinlane.state.Memory;
import java.io.IOException;

/**
 * Keeps the marks of trust on a strategy's snapshots. Every unmarked snapshot of a tracked source
 * is one that it wrote or was restored from, so what vouches for the source vouches for those.
 */
final class Trust {
  private Trust() {}

  /** Deletes the snapshots short of a proof that a newly tracked source does not descend from. */
  static void adopt(SnapshotContext context, SnapshotAccount account, Stateful source, Proof kept) {
    account.trustJobs++;
    Memory memory = source.memory();
    context.submit(new Adoption(context, account, source.position(), memory.hash(), kept));
  }

  /** Marks the snapshots that the source has been found right at or past. */
  static void mark(SnapshotContext context, SnapshotAccount account) {
    if (account.isActive() && account.gainsTrust()) {
      account.trustJobs++;
      context.submit(new Marking(context, account));
    }
  }

  /** It is a plain class, as linking a lambda would stall the agent. */
  static final class Marking implements Job {
    private final SnapshotContext context;
    private final SnapshotAccount account;
    private final long position;
    private final long provenPosition;
    private Held marked = Held.UNKNOWN;

    Marking(SnapshotContext context, SnapshotAccount account) {
      this.context = context;
      this.account = account;
      position = account.trustedPosition;
      provenPosition = account.provenPosition;
    }

    @Override
    public void run() throws IOException {
      SlotPair shelf = context.store.shelf(account.strategy);
      shelf.trust(provenPosition, Proof.TWINS);
      shelf.trust(position, Proof.ALONE);
      marked = shelf.held();
    }

    @Override
    public void done() {
      account.trustJobs--;
      account.held = account.held.withMarksOf(marked);
    }
  }

  private static final class Adoption implements Job {
    private final SnapshotContext context;
    private final SnapshotAccount account;
    private final long position;
    private final long hash;
    private final Proof kept;
    private Held held = Held.UNKNOWN;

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
      SlotPair shelf = context.store.shelf(account.strategy);
      shelf.deleteUnrelated(position, hash, kept);
      held = shelf.held();
    }

    @Override
    public void done() {
      account.trustJobs--;
      account.held = held;
    }
  }
}
