package dev.twinlane.gateway.state.order;

import dev.twinlane.api.Reason;
import dev.twinlane.gateway.state.login.Login;
import dev.twinlane.gateway.state.table.LongMap;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** One strategy's intents for one venue. They keep their order, and need not wait for others. */
public final class StrategyTrack {
  public final Account account;
  public final int venue;
  public final IntentQueue queue;

  /** By ID, what the gateway itself rejects, once all intents before it are answered. */
  final TreeMap<Long, Refusal> refusals = new TreeMap<>();

  /**
   * By ID, the logins of its intents that have a number and no answer. Only an undeclared intent
   * can be on another login than the rest.
   */
  final LongMap<Login> unanswered = new LongMap<>();

  /** Those of its account's orders that are at its venue. */
  final OrderList orders;

  /** The highest ID that has an outcome. */
  public long answeredId = -1;

  /** The highest ID that this epoch has sent, or that an earlier one had taken. */
  public long seenId = -1;

  /** Its place in the order in which tracks last sent a request. */
  long turn;

  /** When it last sent a replace. */
  long replacedNs;

  record Refusal(long id, byte[] intent, long epoch, Reason reason, String words) {}

  record Saved(
      int venue,
      long answeredId,
      long seenId,
      long turn,
      long replacedNs,
      IntentQueue.Saved queue,
      List<Refusal> refusals) {}

  StrategyTrack(Account account, int venue) {
    this.account = account;
    this.venue = venue;
    orders = new OrderList(account.shelf);
    queue = new IntentQueue();
  }

  StrategyTrack(Account account, Saved saved) {
    this.account = account;
    venue = saved.venue;
    answeredId = saved.answeredId;
    seenId = saved.seenId;
    turn = saved.turn;
    replacedNs = saved.replacedNs;
    orders = new OrderList(account.shelf);
    queue = new IntentQueue(saved.queue);
    saved.refusals.forEach(refusal -> refusals.put(refusal.id, refusal));
  }

  Saved saved() {
    return new Saved(
        venue, answeredId, seenId, turn, replacedNs, queue.saved(), List.copyOf(refusals.values()));
  }

  /** Returns the login of its last unanswered intent, if it has one. */
  public @Nullable Login login() {
    return unanswered.valueOrNull(unanswered.last());
  }

  @Nullable Login loginOfNewestOrder() {
    return orders.loginOfNewest();
  }

  /** Returns none if its strategy has so many newer orders at other venues. */
  @Nullable Login loginOfNewestOrder(int mostNewer) {
    return orders.isEmpty() || account.orders.hasAfter(orders.newestId(), mostNewer)
        ? null
        : orders.loginOfNewest();
  }

  /**
   * Returns whether a login is open, and no late pulse speaks against it. One does not count if the
   * track depends on that holder anyway.
   */
  boolean reaches(Login login, long timeNs) {
    return login.isAttended(timeNs)
        || (login.holding().isOpen() && (login.holding().isAt(account.site) || login == login()));
  }

  /** Returns the IDs that have left the queue, and whose outcomes are still to come. */
  LongStream awaited() {
    return LongStream.concat(
        unanswered.keys().stream().mapToLong(id -> id),
        refusals.keySet().stream().mapToLong(id -> id));
  }

  /** Returns whether it has an intent that is without an outcome. */
  boolean holds(long id) {
    return queue.holds(id) || unanswered.containsKey(id) || refusals.containsKey(id);
  }
}
