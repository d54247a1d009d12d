package dev.twinlane.engine;

import dev.twinlane.engine.Backlog.Block;
import dev.twinlane.wire.Order;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Applies a {@link Backlog} to its replica. Any thread may {@link #hint} and {@link #replay}, while
 * no other uses the reader or the replica. The rest is for the backlog's thread.
 */
public final class BacklogReader {
  private final Backlog backlog;
  private final Replayer.Listener listener;
  private Replayer replayer;
  private ReplayCursor cursor;
  private Runner runner;

  /** The blocks from here to the one being read have been read, but not yet given back. */
  private @Nullable Block oldest;

  private @Nullable Block block;
  private @Nullable Block newest;
  private int readAt;
  private int entries;

  /** How many of the next entries have been looked at for hints. */
  private int hinted;

  private long deliveries;

  public BacklogReader(Replica replica, Backlog backlog, Replayer.Listener listener) {
    this.backlog = backlog;
    this.listener = listener;
    follow(replica);
  }

  /** Applies the rest to a replica that has the symbols of the last, and goes on from it. */
  public void follow(Replica replica) {
    replayer = new Replayer(List.of(replica), listener);
    cursor = replayer.cursor();
    cursor.cause = Order.Cause.TICK;
    runner = replica.runner();
    backlog.symbols = replica.subscription();
  }

  /** Returns the objects that the delivery of a tick reads. */
  public List<Object> usedByTicks() {
    List<Object> used = new ArrayList<>(List.of(this, cursor));
    runner.addUsedByTicks(used);
    return used;
  }

  /** Returns how many entries it has taken and not yet applied. */
  public int size() {
    return entries;
  }

  /** Returns the time of the last clock entry applied, or 0. */
  public long timeNs() {
    return cursor.clockNs;
  }

  /** Returns the replica's position. */
  public long position() {
    return runner.position();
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

  /**
   * Has its router keep back the clock entries that would only move log time, until it deals it any
   * other entry. Nothing may be left to apply.
   */
  public void rest() {
    backlog.restUntil(runner.quietUntilNs(), this);
  }

  void passClock(long position, long clockNs) {
    if (position > cursor.position) {
      replayer.passClock(position, clockNs);
    }
  }

  /** For the listener: ends {@link #replay} after the entry in hand. */
  public void interrupt() {
    cursor.interrupted = true;
  }

  /** Returns whether the last {@link #replay} was interrupted. */
  public boolean interrupted() {
    return cursor.interrupted;
  }

  /** Asks the strategy which state its next ticks will use, unless it has been asked already. */
  public void hint(Prefetcher prefetcher) {
    if (hinted > 0 || entries == 0) {
      return;
    }
    cursor.takeThreadsMeter();
    Block current = advance();
    int at = current.length;
    if (runner.beginHints((at - readAt) / Backlog.ENTRY_WORDS)) {
      at = runner.loop.hint(runner, prefetcher, current.words, readAt, at);
      runner.endHints();
    }
    if (runner.symbolRows != null) {
      runner.symbolRows.touch(current.words, readAt, at, prefetcher);
    }
    hinted = (at - readAt) / Backlog.ENTRY_WORDS;
  }

  /** Applies up to so many entries, and returns how many. */
  public int replay(int most, Prefetcher prefetcher) {
    cursor.takeThreadsMeter();
    cursor.interrupted = false;
    int count = 0;
    while (count < most && entries > 0 && !cursor.interrupted) {
      if (hinted == 0) {
        hint(prefetcher);
        prefetcher.fetch();
      }
      int applied = applyHinted(Math.min(hinted, most - count));
      hinted -= applied;
      entries -= applied;
      count += applied;
    }
    return count;
  }

  /** Returns the block of the next entry. */
  private Block advance() {
    Block current = Objects.requireNonNull(block);
    if (readAt == current.length) {
      current = Objects.requireNonNull(current.next);
      block = current;
      readAt = 0;
    }
    return current;
  }

  /** The entries that have been looked at for hints all lie in the present block. */
  private int applyHinted(int most) {
    Block current = Objects.requireNonNull(block);
    long[] words = current.words;
    int start = readAt;
    int end = start + most * Backlog.ENTRY_WORDS;
    int at = start;
    while (at < end && !cursor.interrupted) {
      if (Backlog.isTick(words, at)
          && runner.awaits(cursor, words[at])
          && runner.takesTicksPlainly()) {
        int next = runner.loop.deliver(runner, words, at, end);
        deliveries += (next - at) / Backlog.ENTRY_WORDS;
        at = next;
      } else {
        applyOne(current, at);
        at += Backlog.ENTRY_WORDS;
      }
    }
    readAt = at;
    return (at - start) / Backlog.ENTRY_WORDS;
  }

  private void applyOne(Block current, int at) {
    long[] words = current.words;
    if (words[at] == 0) {
      replayer.apply(current.records, (int) words[at + 1]);
      cursor.cause = Order.Cause.TICK;
    } else {
      cursor.readTick(words, at);
      cursor.position = words[at];
      deliveries += runner.tick() ? 1 : 0;
    }
  }
}
