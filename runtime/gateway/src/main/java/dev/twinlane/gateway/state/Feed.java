package dev.twinlane.gateway.state;

import dev.twinlane.io.Site;
import dev.twinlane.wire.FeedSilence;
import dev.twinlane.wire.Sequences;
import dev.twinlane.wire.Ticks;
import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The trading days, and the numbers of their ticks. Each day, item 0 is the open, then come the
 * ticks, then the close. A number that no tick has stands for a gap.
 */
public final class Feed {
  /** Ticks bear the venue's times, which lie a little behind the log's when they get there. */
  private static final long TICK_LAG_NS = 10_000_000L;

  /** A quiet connection shows within this that it lives. */
  private static final long GRACE_NS = 750_000_000L;

  private final Effects effects;
  private final List<Day> days = new ArrayList<>();
  private Holding holding;
  private long next;
  private long ticks;
  private long heardNs;

  /** {@code closeSequence} is {@link Long#MAX_VALUE} while it is open. */
  public record Day(long openNs, long closeNs, long closeSequence) {}

  record Saved(List<Day> days, Holding holding, long next, long ticks, long heardNs) {
    static final Saved EMPTY = new Saved(List.of(), Holding.free(""), 0, 0, 0);
  }

  Feed(Saved saved, Effects effects) {
    this.effects = effects;
    days.addAll(saved.days);
    holding = saved.holding;
    next = saved.next;
    ticks = saved.ticks;
    heardNs = saved.heardNs;
  }

  Saved saved() {
    return new Saved(List.copyOf(days), holding, next, ticks, heardNs);
  }

  /** Returns the data login that is in use, or was last. */
  public Holding holding() {
    return holding;
  }

  public long next() {
    return next;
  }

  public long ticks() {
    return ticks;
  }

  /** Returns the day that opened last, or 0. */
  public int today() {
    return days.size();
  }

  public Day day(int number) {
    return days.get(number - 1);
  }

  public boolean isOpen() {
    return today() > 0 && day(today()).closeSequence == Long.MAX_VALUE;
  }

  /** Returns when the last trading day gave way to the present one, or 0 on the first. */
  public long dayEndedNs() {
    return today() > 1 ? day(today()).openNs : 0;
  }

  /**
   * Returns the time up to which the prices are known. It stands while the venue is silent on an
   * open market, so that the lanes tell their strategies.
   */
  public long timeNs(long logTimeNs) {
    return Math.min(logTimeNs - TICK_LAG_NS, isOpen() ? heardNs + GRACE_NS : Long.MAX_VALUE);
  }

  /** Returns whether its time has stood for so long that the lanes count it as silent. */
  public boolean isSilent(long logTimeNs) {
    return logTimeNs - timeNs(logTimeNs) > FeedSilence.AFTER_NS;
  }

  void onHeard(long sentNs) {
    heardNs = Math.max(heardNs, sentNs);
  }

  void open(long timeNs) {
    onHeard(timeNs);
    days.add(new Day(timeNs, 0, Long.MAX_VALUE));
    next = Sequences.first(today()) + 1;
  }

  void close(long timeNs) {
    holding = holding.ended("", false);
    days.set(today() - 1, new Day(day(today()).openNs, timeNs, next++));
  }

  boolean connect(String login, Site site, long connection) {
    boolean wanted = isOpen() && holding.isFree();
    holding = wanted ? holding.claimed(login, site, connection) : holding;
    return wanted;
  }

  void onOpened() {
    holding = holding.at(Holding.Stage.OPEN);
  }

  void onGap() {
    next++;
  }

  /** The gap is told at once, so that no strategy trades on quotes that nothing keeps current. */
  void disconnect(String problem) {
    next += holding.isOpen() ? 1 : 0;
    holding = holding.ended(problem, false);
  }

  /** Numbers and publishes a run. Returns the time of its last tick. */
  long publish(byte[] run) {
    UnsafeBuffer buffer = new UnsafeBuffer(run);
    int count = Ticks.count(run.length);
    long baseNs = Ticks.baseTimeNs(buffer, 0);
    Ticks.putHeader(buffer, 0, baseNs, next, count);
    next += count;
    ticks += count;
    effects.onTicks(run);
    return baseNs + Ticks.timeOffsetNs(buffer.getLong(Ticks.at(0, count - 1) + Long.BYTES));
  }
}
