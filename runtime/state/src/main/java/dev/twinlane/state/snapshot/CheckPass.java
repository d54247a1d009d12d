package dev.twinlane.state.snapshot;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Finds out what a strategy's slots hold, reading back one that is unverified or due a check. */
final class CheckPass extends Pass {
  private @Nullable SlotReader reader;
  private @Nullable Held held;

  CheckPass(SnapshotContext context, SnapshotAccount account, Pace pace) {
    super(context, account, pace);
  }

  @Override
  public void run() throws IOException {
    SlotPair shelf = context.store.shelf(account.strategy);
    if (reader == null) {
      SnapshotSlot slot = shelf.toCheck();
      reader = slot == null ? null : new SlotReader(slot);
    }
    if (reader != null) {
      scannedBytes = reader.step(null);
    }
    if (reader == null || reader.isFinished()) {
      held = shelf.held();
    }
  }

  @Override
  boolean stepped() {
    if (held != null) {
      account.held = held;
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
