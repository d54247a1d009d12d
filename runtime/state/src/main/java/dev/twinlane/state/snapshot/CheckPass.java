package dev.twinlane.state.snapshot;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Finds out what a strategy's slots hold, reading back one that is unverified or due a check. A
 * snapshot that is found lost is taken again at once.
 */
final class CheckPass extends Pass {
  private final boolean doubted;
  private @Nullable SlotReader reader;
  private @Nullable HeldSnapshots held;

  CheckPass(SnapshotContext context, SnapshotAccount account, Pace pace) {
    super(context, account, pace);
    doubted = account.doubted;
  }

  @Override
  public void run() throws IOException {
    SlotPair slotPair = context.store.slotPair(account.strategy);
    if (reader == null) {
      if (doubted) {
        slotPair.doubt();
      }
      SnapshotSlot slot = slotPair.toCheck();
      reader = slot == null ? null : new SlotReader(slot);
    }
    if (reader != null) {
      scannedBytes = reader.step(null);
    }
    if (reader == null || reader.isFinished()) {
      held = slotPair.held();
    }
  }

  @Override
  boolean stepped() {
    if (held != null) {
      boolean lost = held.newer() < account.held.newer() || held.trusted() < account.held.trusted();
      account.held = held;
      // What struck one slot may have struck the other too.
      account.doubted = !doubted && (lost || account.doubted);
      account.dueNs = lost ? Math.min(account.dueNs, context.nowNs()) : account.dueNs;
    }
    return held != null;
  }

  @Override
  boolean isUrgent() {
    return false;
  }

  @Override
  void close() {}
}
