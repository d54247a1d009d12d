package dev.twinlane.engine;

import dev.twinlane.engine.Backlog.Block;
import dev.twinlane.engine.sandbox.Meter;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Ticks;
import java.util.List;
import java.util.Objects;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Applies a {@link Backlog} to its replica. Any thread may {@link #hint} and {@link #replay}, while
 * no other uses the reader or the replica. The rest is for the backlog's thread.
 */
public final class BacklogReader {
  /** Bounds a look ahead among strategies that give no hints. */
  private static final int MOST_HINTED = 128;

  private final Backlog backlog;
  private final Replayer replayer;
  private final ReplayCursor cursor;
  private final Runner runner;

  /** The blocks from here to the one being read have been read, but not yet given back. */
  private @Nullable Block oldest;

  private @Nullable Block block;
  private @Nullable Block newest;
  private int readAt;
  private int entries;

  /** How many of the next entries have been looked at for hints. */
  private int hinted;

  private boolean interrupted;
  private long deliveries;

  public BacklogReader(Replica replica, Backlog backlog, Replayer.Listener listener) {
    this.backlog = backlog;
    replayer = new Replayer(List.of(replica), listener);
    cursor = replayer.cursor();
    runner = replica.runner();
  }

  /** Returns how many entries it has taken and not yet applied. */
  public int size() {
    return entries;
  }

  /** Returns the time of the last clock entry applied, or 0. */
  public long timeNs() {
    return replayer.timeNs();
  }

  /** Returns how many ticks it has handed to the strategy. */
  public long deliveries() {
    return deliveries;
  }

  /** Takes all that the backlog holds. */
  public void refill() {
    backlog.handTo(this);
  }

  void append(Block first, Block last, int count) {
    if (newest == null) {
      oldest = first;
      block = first;
      readAt = 0;
    } else {
      newest.next = first;
    }
    newest = last;
    entries += count;
  }

  /** Gives back the blocks that it has read. */
  public void recycle() {
    Block kept = entries == 0 ? null : block;
    while (oldest != null && !oldest.equals(kept)) {
      Block next = oldest.next;
      backlog.blocks.give(oldest);
      oldest = next;
    }
    if (kept == null) {
      block = null;
      newest = null;
    }
  }

  /** For the listener: ends {@link #replay} after the entry in hand. */
  public void interrupt() {
    interrupted = true;
  }

  /** Returns whether the last {@link #replay} was interrupted. */
  public boolean interrupted() {
    return interrupted;
  }

  /** Asks the strategy which state its next ticks will use, unless it has been asked already. */
  public void hint(Prefetcher prefetcher) {
    if (hinted > 0 || entries == 0) {
      return;
    }
    cursor.meter = Meter.current();
    Block ahead = Objects.requireNonNull(block);
    int at = readAt;
    do {
      if (at == ahead.length) {
        ahead = Objects.requireNonNull(ahead.next);
        at = 0;
      }
      int head = ahead.bytes.getInt(at);
      if (head < 0) {
        show(ahead.bytes, at, ~head);
        runner.prefetch(prefetcher);
      }
      at += head < 0 ? Backlog.TICK_BYTES : Backlog.padded(head);
    } while (++hinted < Math.min(entries, MOST_HINTED) && prefetcher.hasRoom());
  }

  /** Applies up to so many entries, and returns how many. */
  public int replay(int most, Prefetcher prefetcher) {
    cursor.meter = Meter.current();
    interrupted = false;
    int count = 0;
    for (; count < most && entries > 0 && !interrupted; count++) {
      if (hinted == 0) {
        hint(prefetcher);
        prefetcher.fetch();
      }
      hinted--;
      entries--;
      applyNext();
    }
    return count;
  }

  private void applyNext() {
    Block current = Objects.requireNonNull(block);
    if (readAt == current.length) {
      current = Objects.requireNonNull(current.next);
      block = current;
      readAt = 0;
    }
    UnsafeBuffer bytes = current.bytes;
    int at = readAt;
    int head = bytes.getInt(at);
    if (head < 0) {
      readAt = at + Backlog.TICK_BYTES;
      show(bytes, at, ~head);
      cursor.position = bytes.getLong(at + Backlog.POSITION_AT);
      deliveries += runner.tick() ? 1 : 0;
    } else {
      readAt = at + Backlog.padded(head);
      replayer.apply(bytes, at);
    }
  }

  private void show(UnsafeBuffer bytes, int tick, int symbol) {
    long size = Integer.toUnsignedLong(bytes.getInt(tick + Backlog.SIZE_AT));
    cursor.symbol = symbol;
    cursor.firstTickWord = bytes.getLong(tick + Backlog.FIRST_WORD_AT);
    cursor.secondTickWord = Ticks.secondWord(size, 0, 0);
    cursor.causedBy(Order.Cause.TICK, bytes.getLong(tick + Backlog.TIME_AT));
  }
}
