package dev.twinlane.gateway.state;

import dev.twinlane.api.Reason;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import java.util.ArrayDeque;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** One strategy's epoch, its queue, and its orders that are not finished. */
final class Account {
  final int strategy;
  final IntentQueue queue;

  /** What the gateway itself rejects, once all intents before it are answered. */
  final ArrayDeque<Refusal> refusals = new ArrayDeque<>();

  /** By the ID of their first intent. */
  final TreeMap<Long, LiveOrder> orders = new TreeMap<>();

  int lane;
  int series;
  String name = "";

  /** The numbers that its orders may name, as bits. */
  long profiles;

  long epoch;
  Right right = Right.REVOKED;

  /** Whether the last intent that was no later leg came too late. Its legs share that fate. */
  boolean lastWasLate;

  /** The highest ID that has an outcome. */
  long answeredId = -1;

  /** The highest ID that this epoch has sent, or that has an outcome. */
  long seenId = -1;

  /** The IDs of its intents that have a number and no answer. They are all on {@link #login}. */
  final TreeSet<Long> unanswered = new TreeSet<>();

  @Nullable Login login;

  /** Its place in the order in which strategies last sent a request. */
  long turn;

  /** Whether the gateway has given intents back to its emitter since it was last fenced. */
  boolean gaveBack;

  /** What the holder of the epoch may do. The log stores these by position. */
  enum Right {
    /** {@code FENCED} is yet to be reported. */
    FENCING,
    TRADING,
    REVOKED
  }

  record Refusal(long id, byte[] intent, long epoch, Reason reason, String words) {}

  record Saved(
      int strategy,
      int lane,
      int series,
      String name,
      long profiles,
      long epoch,
      Right right,
      boolean lastWasLate,
      long answeredId,
      long seenId,
      long turn,
      boolean gaveBack,
      IntentQueue.Saved queue,
      List<Refusal> refusals) {}

  Account(int strategy) {
    this.strategy = strategy;
    queue = new IntentQueue();
  }

  Account(Saved saved) {
    strategy = saved.strategy;
    lane = saved.lane;
    series = saved.series;
    name = saved.name;
    profiles = saved.profiles;
    epoch = saved.epoch;
    right = saved.right;
    lastWasLate = saved.lastWasLate;
    answeredId = saved.answeredId;
    seenId = saved.seenId;
    turn = saved.turn;
    gaveBack = saved.gaveBack;
    queue = new IntentQueue(saved.queue);
    refusals.addAll(saved.refusals);
  }

  Saved saved() {
    return new Saved(
        strategy,
        lane,
        series,
        name,
        profiles,
        epoch,
        right,
        lastWasLate,
        answeredId,
        seenId,
        turn,
        gaveBack,
        queue.saved(),
        List.copyOf(refusals));
  }

  /** Returns whether it waits for something that time, an answer or a login may bring. */
  boolean waits() {
    return right == Right.FENCING || !queue.isEmpty();
  }

  String clientOrderId(Order intent) {
    return OrderIds.text(series, lane, strategy, intent.id);
  }
}
