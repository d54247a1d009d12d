package dev.twinlane.gateway.state.order;

import dev.twinlane.gateway.state.login.Login;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Counts and indexes orders by their fields, so that no question walks the book. The book
 * {@linkplain #touch touches} each order that it hands out or changes, and this looks at those
 * again when the input has been applied.
 */
final class Census {
  private static final Comparator<LiveOrder> AS_LISTED =
      Comparator.<LiveOrder>comparingInt(one -> one.root.strategy)
          .thenComparingLong(one -> one.root.id);
  private static final Comparator<LiveOrder> BY_FIRST_ID =
      Comparator.comparing(one -> one.ids.get(0));

  private final Function<LiveOrder, Account> accountOf;
  private final SavedOrders saved;
  private final List<LiveOrder> touched = new ArrayList<>();
  private final Map<String, LiveOrder> byVenueId = new HashMap<>();

  /** The names that several orders bear, in place of that. A venue may give the same to all. */
  private final Map<String, TreeSet<LiveOrder>> namesakes = new HashMap<>();

  /** By login, the vanished orders that await no question, the earliest first. */
  private final Map<Login, TreeSet<LiveOrder>> vanished = new HashMap<>();

  private long resting;

  Census(Function<LiveOrder, Account> accountOf, SavedOrders saved) {
    this.accountOf = accountOf;
    this.saved = saved;
  }

  /** The present input may change an order, or may have. */
  void touch(LiveOrder order) {
    if (!order.isTouched) {
      order.isTouched = true;
      touched.add(order);
    }
  }

  /** No order changes any more until it is touched again. */
  void onApplied() {
    for (LiveOrder order : touched) {
      recount(order);
      saved.onChanged(order);
      order.isTouched = false;
    }
    touched.clear();
  }

  long resting() {
    return resting;
  }

  /** Returns the unfinished orders that bear a name of the venue's, by strategy and ID. */
  Stream<LiveOrder> withVenueId(String venueId) {
    touched.forEach(this::recount);
    TreeSet<LiveOrder> all = namesakes.get(venueId);
    return all != null ? all.stream() : Stream.ofNullable(byVenueId.get(venueId));
  }

  /** Returns a login's orders that vanished before a time and await no question, by first ID. */
  List<LiveOrder> vanishedBefore(Login login, long timeNs) {
    touched.forEach(this::recount);
    return vanishedOn(login).stream()
        .takeWhile(one -> one.indexedVanishedNs < timeNs)
        .sorted(BY_FIRST_ID)
        .toList();
  }

  private NavigableSet<LiveOrder> vanishedOn(Login login) {
    return vanished.computeIfAbsent(
        login,
        any ->
            new TreeSet<>(
                Comparator.<LiveOrder>comparingLong(one -> one.indexedVanishedNs)
                    .thenComparing(BY_FIRST_ID)));
  }

  private void recount(LiveOrder order) {
    boolean rests = order.isListed && order.rests();
    if (rests != order.countsAsResting) {
      order.countsAsResting = rests;
      resting += rests ? 1 : -1;
    }
    boolean mustEnd = order.doomed || order.vanishedNs != 0;
    if ((rests && mustEnd) != order.countsAsUncancelled) {
      order.countsAsUncancelled = !order.countsAsUncancelled;
      accountOf.apply(order).countUncancelled(order);
    }
    String venueId = order.isListed ? order.venueId : "";
    if (!venueId.equals(order.indexedVenueId)) {
      unname(order);
      order.indexedVenueId = venueId;
      name(order);
    }
    long vanishedNs =
        order.vanishedNs == 0 || order.dueNs.containsKey(Agenda.Task.ASK) ? 0 : order.vanishedNs;
    if (vanishedNs != order.indexedVanishedNs) {
      vanishedOn(order.login).remove(order);
      order.indexedVanishedNs = vanishedNs;
      if (vanishedNs != 0) {
        vanishedOn(order.login).add(order);
      }
    }
  }

  private void name(LiveOrder order) {
    String venueId = order.indexedVenueId;
    if (venueId.isEmpty()) {
      return;
    }
    TreeSet<LiveOrder> all = namesakes.get(venueId);
    LiveOrder other = all == null ? byVenueId.put(venueId, order) : null;
    if (other != null) {
      byVenueId.remove(venueId);
      all = new TreeSet<>(AS_LISTED);
      all.add(other);
      namesakes.put(venueId, all);
    }
    if (all != null) {
      all.add(order);
    }
  }

  private void unname(LiveOrder order) {
    byVenueId.remove(order.indexedVenueId, order);
    namesakes.computeIfPresent(
        order.indexedVenueId, (venueId, all) -> all.remove(order) && all.isEmpty() ? null : all);
  }
}
