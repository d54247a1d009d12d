package dev.twinlane.gateway.state.login;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntSupplier;

/**
 * Counts one login's messages over a sliding window of log time. Room comes free only in {@link
 * #onTime}, after which the queues take turns, so no newcomer passes those that wait.
 *
 * <p>A session's message gets its number with or without room, and its holder then waits for room
 * to write it. So from version 5 such a message enters the window only when that has room.
 */
public final class Throttle {
  /** Messages bunch up on their way. */
  private static final long MARGIN_NS = 50_000_000L;

  public static final long WINDOW_NS = 1_000_000_000L + MARGIN_NS;

  /** One part in this of the rate is kept for cancels and hedges. */
  private static final int RESERVE = 10;

  private final ArrayDeque<Batch> window = new ArrayDeque<>();
  private final IntSupplier version;
  private int rate;
  private int sinceLastBatch;
  private int count;
  private boolean pausing;
  private long pausedNs;

  /** Messages that were numbered by a time. */
  record Batch(long timeNs, int count) {}

  record Saved(int rate, List<Batch> window, int sinceLastBatch, boolean pausing, long pausedNs) {}

  Throttle(IntSupplier version) {
    this.version = version;
  }

  Throttle(Saved saved, IntSupplier version) {
    this(version);
    rate = saved.rate;
    window.addAll(saved.window);
    sinceLastBatch = saved.sinceLastBatch;
    count = sinceLastBatch + window.stream().mapToInt(Batch::count).sum();
    pausing = saved.pausing;
    pausedNs = saved.pausedNs;
  }

  Saved saved() {
    return new Saved(rate, List.copyOf(window), sinceLastBatch, pausing, pausedNs);
  }

  /** A rate of 0 is no limit. */
  public void setRate(int newRate) {
    rate = newRate;
  }

  public int rate() {
    return rate;
  }

  int count() {
    return count;
  }

  public boolean hasRoom(boolean urgent) {
    return !pausing && (rate == 0 || count < (urgent ? rate : rate - rate / RESERVE));
  }

  /** Returns whether the rate is too low for a reserve, and one more message would use it up. */
  boolean isScarce() {
    return version.getAsInt() >= 4 && rate > 0 && rate < RESERVE && count + 1 >= rate;
  }

  public boolean isHalfFree() {
    return rate == 0 || 2 * count < rate;
  }

  void onSent() {
    sinceLastBatch++;
    count++;
  }

  /** So many of the latest messages may have left only now, as from a holder that was paused. */
  void onWrittenLate(int messages) {
    while (version.getAsInt() >= 4 && rate > 0 && sinceLastBatch < messages && !window.isEmpty()) {
      sinceLastBatch += window.removeLast().count;
    }
  }

  /** The venue has refused a message for its rate, so all of its window must pass. */
  void onExceeded(long timeNs) {
    pausing = true;
    pausedNs = timeNs;
  }

  void onTime(long timeNs) {
    while (!window.isEmpty() && timeNs - window.element().timeNs >= WINDOW_NS) {
      count -= window.remove().count;
    }
    int excess = countsAll() ? Math.max(0, count - rate) : 0;
    if (sinceLastBatch > excess) {
      window.add(new Batch(timeNs, sinceLastBatch - excess));
      sinceLastBatch = excess;
    }
    pausing &= timeNs - pausedNs < WINDOW_NS;
  }

  private boolean countsAll() {
    return rate > 0 && version.getAsInt() >= 5;
  }

  /** Counts GapFills, which take no number. */
  void onGapFills(int messages) {
    sinceLastBatch += countsAll() ? messages : 0;
    count += countsAll() ? messages : 0;
  }

  /** Returns whether a TestRequest would wait to be written, and its echo thus seem slow. */
  boolean delaysAProbe() {
    return countsAll() && count >= rate;
  }

  /** Returns how long ago at least each message of the window was written, oldest first. */
  List<Long> agesNs(long timeNs) {
    List<Long> agesNs = new ArrayList<>();
    window.forEach(
        batch ->
            agesNs.addAll(
                Collections.nCopies(batch.count, Math.max(0, timeNs - batch.timeNs - MARGIN_NS))));
    agesNs.addAll(Collections.nCopies(sinceLastBatch, 0L));
    return agesNs.subList(Math.max(0, agesNs.size() - rate), agesNs.size());
  }

  void clear() {
    window.clear();
    sinceLastBatch = 0;
    count = 0;
  }
}
