package dev.twinlane.state;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Finds out what a strategy's slots hold, reading back one that is unverified or due a check. */
final class CheckPass extends Pass {
  private final long bytes;
  private @Nullable SlotReader reader;
  private @Nullable Held held;

  CheckPass(Context context, Account account, Pace pace, long bytes) {
    super(context, account, pace);
    this.bytes = bytes;
  }

  @Override
  public void run() throws IOException {
    Shelf shelf = context.store.shelf(account.strategy);
    if (reader == null) {
      Slot slot = shelf.toCheck(bytes);
      reader = slot == null ? null : new SlotReader(slot);
    }
    if (reader != null) {
      scannedBytes = reader.step(null);
    }
    if (reader == null || reader.isFinished()) {
      held = shelf.held(bytes);
    }
  }

  @Override
  boolean stepped() {
    if (held != null) {
      account.hold(held, bytes);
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
