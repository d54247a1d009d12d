package dev.twinlane.state.snapshot;

import dev.twinlane.io.Job;
import dev.twinlane.state.FrozenView;
import dev.twinlane.state.Lines;
import dev.twinlane.state.Memory;
import dev.twinlane.state.WordHash;
import java.io.IOException;
import java.util.Objects;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Freezes a memory, hashes all of it and compares that with the running hash. Unless it only scans,
 * it writes the changed pages to a slot on the way, and seals the slot if the hashes agree.
 */
final class SnapshotPass extends Pass {
  /** Once saved lines take more than this and an eighth of the memory, the pace ends. */
  private static final long HURRY_BYTES = 16 << 20;

  /** They may take this and a quarter of the memory together. */
  private static final long SLACK_BYTES = 20 << 20;

  /** The first overflow ends the pace. After this many, a snapshot matters more than the limit. */
  private static final int MOST_OVERFLOWS = 2;

  private static final long FIRST_RETRY_NS = 1_000_000_000L;

  /** The log may be waiting for this snapshot, with its ticks paused. */
  private static final long LONGEST_RETRY_NS = 8_000_000_000L;

  private final Stateful source;
  private final Memory memory;
  private final Lines live;
  private final boolean writes;
  private final int overflows;
  private final boolean firstFailure;
  private @Nullable FrozenView view;
  private @Nullable SlotWriter writer;
  private @Nullable Header header;
  private @Nullable HeldSnapshots held;
  private long savedBytes;
  private long offset;
  private long contentHash;
  private boolean completed;
  private boolean failed;

  SnapshotPass(
      SnapshotContext context,
      SnapshotAccount account,
      Pace pace,
      Stateful source,
      boolean writes) {
    super(context, account, pace);
    this.source = source;
    this.writes = writes;
    overflows = account.overflows;
    firstFailure = account.retryNs == 0;
    memory = source.memory();
    live = memory.retain();
  }

  boolean writes() {
    return writes;
  }

  @Override
  public void run() throws IOException {
    SlotPair slotPair = context.store.slotPair(account.strategy);
    try {
      work(slotPair);
    } catch (IOException | OutOfMemoryError e) {
      // The replica can trade without this snapshot. If even the deletion fails, the worker stops.
      if (writes) {
        (writer == null ? slotPair.toRenew() : writer.slot()).delete();
      }
      if (firstFailure) {
        context.store.alarm(
            account.strategy,
            "a snapshot of strategy "
                + account.strategy
                + " failed, and will be tried again: "
                + e.getMessage());
      }
      held = slotPair.held();
      failed = true;
    }
  }

  private void work(SlotPair slotPair) throws IOException {
    if (view == null || header == null) {
      writer = writes ? new SlotWriter(slotPair.toRenew(), memory.bytes()) : null;
      long mostBytes =
          overflows < MOST_OVERFLOWS ? memory.bytes() / 4 + SLACK_BYTES : Long.MAX_VALUE;
      view = new FrozenView(live, Memory.padded(memory.bytes()), mostBytes);
      return;
    }
    view.makeRoom(savedBytes);
    copyChunk(view);
    if (offset == header.imageBytes()) {
      if (writer != null && contentHash == header.hash()) {
        writer.seal(header);
      }
      held = slotPair.held();
    }
  }

  private void copyChunk(FrozenView from) throws IOException {
    int length = Chunk.lengthAt(offset, memory.bytes(), FrozenView.CHUNK_BYTES);
    UnsafeBuffer content = context.store.chunk().content(length);
    from.read(offset, content);
    if (writer == null) {
      for (int at = 0; at < length; at += PageHashes.PAGE_BYTES) {
        Chunk.giveWayAt(at);
        contentHash += WordHash.of(offset + at, content, at, PageHashes.PAGE_BYTES);
      }
    } else {
      long before = writer.writtenBytes();
      contentHash += writer.write(offset, length);
      writtenBytes = writer.writtenBytes() - before;
    }
    scannedBytes = length;
    offset += length;
  }

  @Override
  boolean stepped() {
    if (failed) {
      completed = true;
      account.held = Objects.requireNonNull(held);
      account.retryNs = Math.min(LONGEST_RETRY_NS, Math.max(FIRST_RETRY_NS, 2 * account.retryNs));
      account.dueNs = Math.min(account.dueNs, context.nowNs() + account.retryNs);
      return true;
    }
    FrozenView frozen = Objects.requireNonNull(view);
    if (header == null) {
      return !freeze(frozen);
    }
    if (frozen.overflowed()) {
      onOverflow();
      return true;
    }
    frozen.passed(offset);
    savedBytes = frozen.savedBytes();
    if (held == null) {
      return false;
    }
    completed = true;
    account.held = held;
    account.overflows = savedBytes > hurryBytes() ? overflows : 0;
    account.damaged = contentHash != header.hash();
    if (writes && !account.damaged) {
      context.taken++;
      account.retryNs = 0;
    }
    return true;
  }

  private void onOverflow() {
    account.scanDueNs = context.nowNs();
    account.dueNs = writes ? context.nowNs() : account.dueNs;
    if (++account.overflows == MOST_OVERFLOWS) {
      context.store.alarm(
          account.strategy,
          "strategy "
              + account.strategy
              + " changes its state faster than the disk takes it: a snapshot may double its memory");
    }
  }

  /** Takes the position, the hash and the content at one instant, so they cannot disagree. */
  private boolean freeze(FrozenView frozen) {
    if (!memory.equals(source.memory()) || memory.isFilling()) {
      return false;
    }
    if (!memory.damage().isEmpty()) {
      account.damaged = true;
      return false;
    }
    if (writes && source.hasUnloggedNews()) {
      account.dueNs = Math.min(account.dueNs, context.nowNs() + FIRST_RETRY_NS);
      return false;
    }
    header =
        new Header(
            context.config.clusterId(),
            account.strategy,
            memory.bytes(),
            source.position(),
            memory.hash(),
            Proof.NONE);
    memory.freeze(frozen);
    return true;
  }

  @Override
  boolean isUrgent() {
    return overflows > 0 || savedBytes > hurryBytes();
  }

  private long hurryBytes() {
    return Math.max(HURRY_BYTES, memory.bytes() / 8);
  }

  @Override
  void close() {
    memory.thaw();
    if (writes && !completed) {
      // The slot may be intact, blank or sealed anew.
      account.held = account.held.withoutRenewed();
    }
    context.submit(new Release(live, view));
  }

  /** Unmapping a large block takes milliseconds, so the background thread does it. */
  record Release(Lines live, @Nullable FrozenView view) implements Job {
    @Override
    public void run() {
      if (view != null) {
        view.close();
      }
      live.release();
    }

    @Override
    public void done() {}
  }
}
