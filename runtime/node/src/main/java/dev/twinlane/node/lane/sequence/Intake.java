package dev.twinlane.node.lane.sequence;

import dev.twinlane.node.venue.Source;
import dev.twinlane.wire.Sequences;
import dev.twinlane.wire.StreamMessage;

/** Draws one input for a term: from the log's cursor on, and no faster than there is room. */
abstract class Intake implements Source.Consumer {
  final Source source;
  private final int window;
  private long allowed;
  long next;
  boolean started;

  /** Whether its day has no more items. */
  boolean ended;

  /** Whether it has passed over items, which the source must send again. */
  boolean refused;

  /** It lets the source send {@code window} items ahead at most. */
  Intake(Source source, long next, int window) {
    this.source = source;
    this.next = next;
    this.window = window;
  }

  void start() {
    started = true;
    source.start(next, this);
  }

  void moveTo(int day) {
    startAt(Sequences.first(day));
  }

  void startAt(long item) {
    next = item;
    ended = false;
    allowed = next;
    source.start(next, this);
  }

  void allow(long mostItems) {
    long ahead = started ? Math.min(window, mostItems) : 0;
    if (ahead > 0 && refused) {
      refused = false;
      allowed = next;
      source.start(next, this);
    }
    if (ahead > 0 && allowed - next <= ahead * 3 / 4) {
      allowed = next + ahead;
      source.allow(allowed);
    }
  }

  @Override
  public long next() {
    return next;
  }

  /** Takes the news that items cannot be supplied, if the next is among them. */
  void take(StreamMessage.Gap gap) {
    if (gap.from() <= next && next < gap.to()) {
      onGap(gap.to(), gap.venues());
    }
  }

  /** Logs the loss and moves the cursor on, or halts the lane if it cannot do without them. */
  abstract void onGap(long to, int venues);
}
