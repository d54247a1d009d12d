package dev.twinlane.feed.book;

import dev.twinlane.api.Depth;
import dev.twinlane.api.TickKind;
import dev.twinlane.wire.BookNews;

/** The best levels of a ladder as they were last told. It tells each change to them. */
final class ShownLevels {
  private final Ladders ladders;
  private final Ladder ladder;
  private final TickSink sink;
  private final BookNews kind;
  private final BookNews kindWithMore;
  private long heldPrice;
  private long heldSize;

  // Prices and sizes in turn, the best first, and zeros past the last.
  private long[] shown = new long[2 * Depth.LEVELS];
  private long[] next = new long[2 * Depth.LEVELS];

  ShownLevels(Ladders ladders, Ladder ladder, TickSink sink) {
    this.ladders = ladders;
    this.ladder = ladder;
    this.sink = sink;
    kind = ladder.kind == TickKind.BID ? BookNews.BID_LEVEL : BookNews.ASK_LEVEL;
    kindWithMore =
        ladder.kind == TickKind.BID ? BookNews.BID_LEVEL_AND_MORE : BookNews.ASK_LEVEL_AND_MORE;
  }

  /** Levels leave before others come, so that a reader never holds too many. */
  void update(long timeNs) {
    ladders.copyFirst(ladder.number, next);
    for (int at = 0; at < shown.length && shown[at] != 0; at += 2) {
      if (sizeAt(next, shown[at]) == 0) {
        hold(timeNs, shown[at], 0);
      }
    }
    for (int at = 0; at < next.length && next[at] != 0; at += 2) {
      if (sizeAt(shown, next[at]) != next[at + 1]) {
        hold(timeNs, next[at], next[at + 1]);
      }
    }
    tellHeld(timeNs, kind);
    long[] spare = shown;
    shown = next;
    next = spare;
  }

  void repeat(long timeNs, TickSink to) {
    for (int at = 0; at < shown.length && shown[at] != 0; at += 2) {
      to.onNews(timeNs, ladder.symbol, kind, shown[at], shown[at + 1]);
    }
  }

  /** A change is told only once it is known whether another follows. */
  private void hold(long timeNs, long price, long size) {
    tellHeld(timeNs, kindWithMore);
    heldPrice = price;
    heldSize = size;
  }

  private void tellHeld(long timeNs, BookNews as) {
    if (heldPrice != 0) {
      sink.onNews(timeNs, ladder.symbol, as, heldPrice, heldSize);
      heldPrice = 0;
    }
  }

  private static long sizeAt(long[] levels, long price) {
    for (int at = 0; at < levels.length; at += 2) {
      if (levels[at] == price) {
        return levels[at + 1];
      }
    }
    return 0;
  }
}
