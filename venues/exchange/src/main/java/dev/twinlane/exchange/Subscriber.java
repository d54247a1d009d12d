package dev.twinlane.exchange;

import dev.twinlane.io.Link;
import dev.twinlane.wire.OthersReports;
import dev.twinlane.wire.StreamDemand;
import dev.twinlane.wire.StreamMessage;
import org.jspecify.annotations.Nullable;

/** One link to a stream, and the range of items that it still wants. */
final class Subscriber extends StreamDemand {
  /** Items wait while a link has this much queued, so a stalled reader costs no more memory. */
  private static final long BACKLOG_LIMIT_BYTES = 512 << 10;

  /** Nothing announces that a link has drained, so a full one is looked at this often. */
  static final long BACKLOG_RETRY_NS = 1_000_000;

  /** A shorter run packs badly, and costs little as it is. */
  private static final int LONG_RUN_TICKS = 64;

  /** A packed tick takes about a third of the bytes. */
  private static final double PACKED_FROM_SHARE = 0.4;

  private static final int FILTERED_ONE_IN = 64;

  final Link link;
  final OthersReports passedOver = new OthersReports();

  /** The day whose ticks it is being sent in this poll, if any, and where those end. */
  @Nullable Day turnDay;

  long turnEnd;

  /** Its share of the last long run that was filtered for it. */
  private double share;

  private int longRuns;

  Subscriber(Link link) {
    super(link);
    this.link = link;
  }

  /** Returns whether it may be sent one of the first {@code published} items. */
  boolean wants(long published) {
    return next < Math.min(until, published);
  }

  /** Sends its own ticks of the next run, which ends by {@code end}. */
  void sendFiltered(Day day, long end, TickRun run) {
    run.encode(day, next, end);
    int kept = selection.send(run.buffer(), run.count());
    share = run.count() < LONG_RUN_TICKS ? share : (double) kept / run.count();
    next += run.count();
  }

  /** Like {@link #sendFiltered}, but sends the whole run packed if that is shorter. */
  void sendShorter(Day day, long end, TickRun run, @Nullable TickBlock made) {
    boolean packs = share >= PACKED_FROM_SHARE;
    if (packs && made != null && !run.hasRelistings() && made.hasPacked(next, end)) {
      made.sendPacked(next, link);
      next += TickBlock.RUN_TICKS;
      return;
    }
    long runEnd = packs ? Math.min(end, TickBlock.runAfter(next)) : end;
    run.encode(day, next, runEnd);
    if (packs && run.count() >= LONG_RUN_TICKS && ++longRuns % FILTERED_ONE_IN != 0) {
      link.send(run.packed().buffer(), 0, run.packed().length());
      next += run.count();
    } else {
      sendFiltered(day, runEnd, run);
    }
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
