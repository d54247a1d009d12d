package dev.twinlane.state.snapshot;

import dev.twinlane.io.Job;
import dev.twinlane.state.Memory;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Restores from this disk, one strategy at a time and as fast as the disk allows. */
final class SnapshotLoader {
  /** Bounds how long other jobs wait behind a restore. */
  private static final int CHUNKS_PER_JOB = 32;

  private final SnapshotContext context;
  private final Consumer<Restore> ended;
  private final ArrayDeque<Restore> queue = new ArrayDeque<>();

  /** {@code ended} gets each restore, with a result if this disk had one. */
  SnapshotLoader(SnapshotContext context, Consumer<Restore> ended) {
    this.context = context;
    this.ended = ended;
  }

  void add(Restore restore) {
    queue.add(restore);
    if (queue.size() == 1) {
      context.submit(new Load(restore));
    }
  }

  private final class Load implements Job {
    private final Restore restore;
    private final Snapshots.Wanted wanted;
    private @Nullable SlotReader reader;
    private @Nullable Memory memory;
    private @Nullable HeldSnapshots held;
    private boolean lackedMemory;

    Load(Restore restore) {
      this.restore = restore;
      wanted = restore.wanted;
    }

    @Override
    public void run() throws IOException {
      SlotPair slotPair = context.store.slotPair(wanted.strategy());
      for (int i = 0; i < CHUNKS_PER_JOB && held == null; i++) {
        if (step(slotPair)) {
          held = slotPair.held();
        }
      }
    }

    /** Reads a chunk of the best slot left, and returns whether the search is over. */
    private boolean step(SlotPair slotPair) throws IOException {
      if (reader == null || memory == null) {
        SnapshotSlot slot = slotPair.newest(wanted.minPosition(), Long.MAX_VALUE, wanted.here());
        if (slot == null) {
          return true;
        }
        reader = new SlotReader(slot);
        try {
          memory = Memory.toLoad(reader.header().bytes());
        } catch (OutOfMemoryError e) {
          lackedMemory = true;
          return true; // The worker's other strategies go on, and the restore is asked for again.
        }
      }
      reader.step(memory);
      if (reader.isSound()) {
        restore.result =
            new Snapshots.Restored(
                memory, reader.header().position(), reader.header().proof(), false);
        return true;
      }
      if (reader.isFinished()) {
        memory.free();
        reader = null;
      }
      return false;
    }

    @Override
    public void done() {
      if (held == null) {
        context.submit(this);
        return;
      }
      restore.account.held = held;
      restore.account.lackedMemory = lackedMemory;
      queue.remove();
      if (!queue.isEmpty()) {
        context.submit(new Load(queue.element()));
      }
      ended.accept(restore);
    }
  }
}
