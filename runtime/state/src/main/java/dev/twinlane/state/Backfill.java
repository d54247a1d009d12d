package dev.twinlane.state;

import dev.twinlane.io.Disk;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Copies words from one memory into a new one that is already in use. Each page is filled once: by
 * the new memory's own thread when it first needs the page, or by a thread that {@link #sweep
 * sweeps} through them all. Nobody may write the source meanwhile.
 */
final class Backfill {
  private static final int PAGE_BYTES = Disk.BLOCK_BYTES;
  private static final int EMPTY = 0;
  private static final int FILLING = 1;
  private static final int FILLED = 2;

  private final Memory source;
  private final Block sourceBlock;
  private final Memory target;
  private final Block targetBlock;
  private final List<Memory.Copy> copies = new ArrayList<>();
  private final AtomicIntegerArray pages;
  private final AtomicLong hash = new AtomicLong();
  private final AtomicBoolean closed = new AtomicBoolean();

  Backfill(Memory source, Memory target, Block targetBlock) {
    pages = new AtomicIntegerArray((int) (Memory.padded(target.bytes()) / PAGE_BYTES));
    this.source = source;
    this.target = target;
    this.targetBlock = targetBlock;
    sourceBlock = source.retain();
  }

  /** Takes on a copy, before any sweep. Pages that are in use already get their part now. */
  void add(Memory.Copy copy) {
    copies.add(copy);
    for (int page = pageOf(copy.to()); page <= pageOf(copy.target(copy.words() - 1)); page++) {
      if (pages.get(page) == FILLED) {
        for (long i = firstIn(page, copy), end = firstIn(page + 1, copy); i < end; i++) {
          target.putLong(copy.target(i), source.getLong(copy.source(i)));
        }
      }
    }
  }

  private static int pageOf(long offset) {
    return (int) (offset / PAGE_BYTES);
  }

  /** Returns the first of a copy's words that lies in a page or behind it, or else their number. */
  private static long firstIn(int page, Memory.Copy copy) {
    long first = -Math.floorDiv(copy.to() - (long) page * PAGE_BYTES, copy.toStep());
    return Math.max(0, Math.min(copy.words(), first));
  }

  /** Returns once the page of a word is filled. Another thread has it for microseconds at most. */
  void require(long offset) {
    int page = pageOf(offset);
    while (pages.get(page) != FILLED) {
      if (pages.compareAndSet(page, EMPTY, FILLING)) {
        fillOrSpoil(page);
      } else {
        Thread.onSpinWait();
      }
    }
  }

  private void fillOrSpoil(int page) {
    String damage = "a page of its memory could not be filled";
    try {
      fill(page);
      damage = source.damage();
    } finally {
      if (!damage.isEmpty()) {
        target.distrust(damage);
      }
      pages.set(page, FILLED);
    }
  }

  private void fill(int page) {
    long start = (long) page * PAGE_BYTES;
    for (long at = start; at < start + PAGE_BYTES; at += Long.BYTES) {
      targetBlock.put(at, 0);
    }
    long share = 0;
    for (int c = 0; c < copies.size(); c++) {
      Memory.Copy copy = copies.get(c);
      for (long i = firstIn(page, copy), end = firstIn(page + 1, copy); i < end; i++) {
        long word = source.read(copy.source(i));
        targetBlock.put(copy.target(i), word);
        share += WordHash.change(copy.target(i), 0, word);
      }
    }
    target.addUpLines(start, PAGE_BYTES);
    hash.addAndGet(share);
  }

  /** Returns a job that fills all pages. It may outlast both memories. */
  Runnable sweep() {
    sourceBlock.retain();
    targetBlock.retain();
    return () -> {
      try {
        // First of all, since the memory's own thread must not be left to take the page faults.
        targetBlock.touch(0, Memory.footprint(target.bytes()));
        finish();
      } finally {
        sourceBlock.release();
        targetBlock.release();
      }
    };
  }

  /** Fills what is left, and returns the share of the hash that all the filling has brought. */
  long finish() {
    for (int page = 0; page < pages.length() && !isClosed(); page++) {
      require((long) page * PAGE_BYTES);
    }
    close();
    return hash.get();
  }

  boolean isClosed() {
    return closed.get();
  }

  /** Lets go of the source, as all is filled or the new memory is freed. */
  void close() {
    if (!closed.getAndSet(true)) {
      sourceBlock.release();
    }
  }
}
