package dev.twinlane.gateway.state;

import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import java.util.ArrayDeque;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One strategy's epoch, its queue, and its orders that are not finished. */
final class Account {
  final int strategy;
  final ArrayDeque<Queued> queue = new ArrayDeque<>();

  /** By the ID of their first intent. */
  final TreeMap<Long, LiveOrder> orders = new TreeMap<>();

  int lane;
  int series;
  long epoch;
  Right right = Right.REVOKED;

  /** Whether the last intent that was no later leg came too late. Its legs share that fate. */
  boolean lastWasLate;

  /** The highest ID that has an outcome. */
  long answeredId = -1;

  /** The highest ID that this epoch has sent, or that has an outcome. */
  long seenId = -1;

  /** How many of its intents have a number and no answer. They are all on {@link #login}. */
  int unanswered;

  @Nullable Login login;

  /** What the holder of the epoch may do. The log stores these by position. */
  enum Right {
    /** {@code FENCED} is yet to be reported. */
    FENCING,
    TRADING,
    REVOKED
  }

  record Queued(byte[] intent, long sinceNs) {}

  record Saved(
      int strategy,
      int lane,
      int series,
      long epoch,
      Right right,
      boolean lastWasLate,
      long answeredId,
      long seenId,
      List<Queued> queue) {}

  Account(int strategy) {
    this.strategy = strategy;
  }

  Account(Saved saved) {
    strategy = saved.strategy;
    lane = saved.lane;
    series = saved.series;
    epoch = saved.epoch;
    right = saved.right;
    lastWasLate = saved.lastWasLate;
    answeredId = saved.answeredId;
    seenId = saved.seenId;
    queue.addAll(saved.queue);
  }

  Saved saved() {
    return new Saved(
        strategy, lane, series, epoch, right, lastWasLate, answeredId, seenId, List.copyOf(queue));
  }

  /** Returns whether it waits for something that time, an answer or a login may bring. */
  boolean waits() {
    return right == Right.FENCING || !queue.isEmpty();
  }

  String clientOrderId(Order intent) {
    return OrderIds.text(series, lane, strategy, intent.id);
  }
}
