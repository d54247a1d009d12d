package dev.twinlane.exchange;

import dev.twinlane.market.Relistings;
import dev.twinlane.wire.PackedRun;
import dev.twinlane.wire.Ticks;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Encodes runs of ticks. It keeps the last, so that all who are live share one encoding. */
final class TickRun {

  private final UnsafeBuffer buffer = new UnsafeBuffer(new byte[0]);
  private final RecentTicks ticks;
  private final @Nullable TickMaker maker;
  private final Relistings relistings;
  private long firstSequence;
  private int count;

  /** Whether the run could hold no more, however many were asked for. */
  private boolean isFull;

  private final PackedRun packed = new PackedRun();
  private boolean isPacked;

  TickRun(RecentTicks ticks, @Nullable TickMaker maker, Relistings relistings) {
    this.relistings = relistings;
    this.maker = maker;
    this.ticks = ticks;
  }

  /** Makes this a run that starts at feed item {@code from} and ends at or before {@code until}. */
  void encode(Day day, long from, long until) {
    if (count > 0
        && from == firstSequence
        && (isFull ? from + count <= until : from + count == until)) {
      return;
    }
    int most = (int) Math.min(Ticks.MAX_COUNT, until - from);
    if (buffer.capacity() < Ticks.at(0, most)) {
      buffer.wrap(new byte[Ticks.at(0, Math.min(Ticks.MAX_COUNT, 2 * most))]);
    }
    TickBlock made = maker == null ? null : maker.find(from);
    count = made == null ? make(day, from, most) : made.encode(from, most, buffer);
    firstSequence = from;
    isFull = from + count < until;
    isPacked = false;
    if (hasRelistings()) {
      relist(day);
    }
  }

  /** Returns whether its ticks may differ from those that a {@link TickMaker} has packed. */
  boolean hasRelistings() {
    return !relistings.isEmpty();
  }

  private void relist(Day day) {
    long baseNs = Ticks.baseTimeNs(buffer, 0) - day.openNs;
    for (int i = 0; i < count; i++) {
      int at = Ticks.at(0, i);
      long tick = firstSequence + i - day.firstTickSequence();
      long timeNs = baseNs + Ticks.timeOffsetNs(buffer.getLong(at + Long.BYTES));
      buffer.putLong(
          at, relistings.apply(day.market, day.number, tick, timeNs, buffer.getLong(at)));
    }
  }

  private int make(Day day, long from, int most) {
    ticks.moveTo(day, from);
    long baseNs = ticks.sinceOpenNs();
    int i = 0;
    for (; i < most; i++) {
      ticks.moveTo(day, from + i);
      long timeNs = ticks.sinceOpenNs();
      if (timeNs - baseNs > Ticks.MAX_SPAN_NS) {
        break;
      }
      int at = Ticks.at(0, i);
      buffer.putLong(at, ticks.firstWord());
      buffer.putLong(at + Long.BYTES, Ticks.secondWord(ticks.size(), (int) (timeNs - baseNs), i));
    }
    Ticks.putHeader(buffer, 0, day.openNs + baseNs, from, i);
    return i;
  }

  DirectBuffer buffer() {
    return buffer;
  }

  PackedRun packed() {
    if (!isPacked) {
      isPacked = true;
      packed.pack(buffer, count);
    }
    return packed;
  }

  int count() {
    return count;
  }

  int length() {
    return Ticks.at(0, count);
  }
}
