package dev.twinlane.state;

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
  private static final int PAGE_BYTES = Lines.PAGE_BYTES;
  private static final int EMPTY = 0;
  private static final int FILLING = 1;
  private static final int FILLED = 2;

  private final Memory source;
  private final Lines sourceLines;
  private final Memory target;
  private final Lines targetLines;
  private final List<Fill> fills = new ArrayList<>();
  private final AtomicIntegerArray pages;
  private final AtomicLong hash = new AtomicLong();
  private final AtomicBoolean closed = new AtomicBoolean();

  Backfill(Memory source, Memory target, Lines targetLines) {
    pages = new AtomicIntegerArray(pageOf(Memory.padded(target.bytes()) - 1) + 1);
    this.source = source;
    this.target = target;
    this.targetLines = targetLines;
    sourceLines = source.retain();
  }

  /** Takes on a fill, before any sweep. Pages that are in use already get their part now. */
  void add(Fill fill) {
    fills.add(fill);
    for (int page = pageOf(fill.firstOffset()); page <= pageOf(fill.lastOffset()); page++) {
      if (pages.get(page) == FILLED) {
        long start = (long) page * PAGE_BYTES;
        fill.write(source::getLong, start, start + PAGE_BYTES, target::putLong);
      }
    }
  }

  private static int pageOf(long offset) {
    return (int) (offset / PAGE_BYTES);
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
      targetLines.put(at, 0);
    }
    PageWriter writer = new PageWriter();
    for (int i = 0; i < fills.size(); i++) {
      Fill fill = fills.get(i);
      if (pageOf(fill.firstOffset()) <= page && page <= pageOf(fill.lastOffset())) {
        fill.write(source::read, start, start + PAGE_BYTES, writer);
      }
    }
    targetLines.addUp(start, PAGE_BYTES);
    hash.addAndGet(writer.share);
  }

  /** Stores words, and adds up their share of the hash. */
  private final class PageWriter implements Fill.Sink {
    private long share;

    @Override
    public void put(long offset, long word) {
      targetLines.put(offset, word);
      share += WordHash.change(offset, 0, word);
    }
  }

  /** Returns a job that fills all pages. It may outlast both memories. */
  Runnable sweep() {
    sourceLines.retain();
    targetLines.retain();
    return () -> {
      try {
        // First of all, since the memory's own thread must not be left to take the page faults.
        targetLines.touch();
        finish();
      } finally {
        sourceLines.release();
        targetLines.release();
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
      sourceLines.release();
    }
  }
}
