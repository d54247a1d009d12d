package dev.twinlane.gateway.former;

import dev.twinlane.gateway.state.order.Account;
import dev.twinlane.wire.Order;
import java.util.List;
import java.util.TreeSet;

/**
 * The IDs of a strategy that one connection may have written unlogged, although the next emitter
 * has not declared them. The venue names one only if the two replicas have diverged. So no takeover
 * waits for them, but each is in doubt as soon as a later emitter declares it.
 */
public final class UndeclaredIds {
  final Span span;
  private final TreeSet<Long> known;

  /**
   * The IDs above {@code seenId} and below {@code endId}.
   *
   * @param fencePosition where the log fenced the epoch that may have written them
   */
  record Span(
      String login,
      int venue,
      long connection,
      long fencePosition,
      int series,
      long seenId,
      long endId) {}

  record Saved(Span span, List<Long> known) {}

  UndeclaredIds(Saved saved) {
    span = saved.span;
    known = new TreeSet<>(saved.known);
  }

  Saved saved() {
    return new Saved(span, List.copyOf(known));
  }

  boolean has(int series, long id) {
    return id < span.endId && id > span.seenId && series == span.series && !known.contains(id);
  }

  /** IDs are counted by venue, so the span also has those that are logged for another. */
  public boolean has(Account account, Order intent) {
    return has(account.series, intent.id) && account.peekTrackOf(intent).venue == span.venue;
  }

  /** The log has this intent now, so its answer is no news of the connection. */
  void remove(int series, long id) {
    if (has(series, id)) {
      known.add(id);
    }
  }
}
