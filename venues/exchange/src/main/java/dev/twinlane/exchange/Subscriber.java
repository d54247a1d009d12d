package dev.twinlane.exchange;

import dev.twinlane.io.Link;
import dev.twinlane.wire.OthersReports;
import dev.twinlane.wire.Selection;
import dev.twinlane.wire.StreamMessage;

/** One link to a stream, and the range of items that it still wants. */
final class Subscriber {
  /** Items wait while a link has this much queued, so a stalled reader costs no more memory. */
  private static final long BACKLOG_LIMIT_BYTES = 512 << 10;

  /** Nothing announces that a link has drained, so a full one is looked at this often. */
  static final long BACKLOG_RETRY_NS = 1_000_000;

  final Link link;
  final Selection selection;
  final OthersReports passedOver = new OthersReports();
  long next;
  long until;

  Subscriber(Link link) {
    this.link = link;
    selection = new Selection(link);
  }

  /** Returns whether it may be sent one of the first {@code published} items. */
  boolean wants(long published) {
    return next < Math.min(until, published);
  }

  /** Says where its day ended, and sends no more until it asks again. */
  void endDay(long end) {
    StreamMessage.CODEC.send(link, new StreamMessage.DayEnd(end));
    until = next;
  }

  /** Says that the days it wants are gone, and sends no more until it asks again. */
  void skipTo(long firstKept) {
    StreamMessage.CODEC.send(link, new StreamMessage.Gap(next, firstKept));
    until = next;
  }

  boolean isBackedUp() {
    return link.backlogBytes() >= BACKLOG_LIMIT_BYTES;
  }
}
