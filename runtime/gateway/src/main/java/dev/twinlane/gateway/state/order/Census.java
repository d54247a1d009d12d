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
  static final Comparator<LiveOrder> AS_LISTED =
      Comparator.<LiveOrder>comparingInt(one -> one.root.strategy)
          .thenComparingLong(one -> one.root.id);
  private static final Comparator<LiveOrder> BY_FIRST_ID =
      Comparator.comparing(one -> one.ids.get(0));

  private final Function<LiveOrder, Account> accountOf;
  private final Shelf shelf;
  private final List<LiveOrder> touched = new ArrayList<>();
  private final VenueNames venueNames;

  /** By login, the vanished orders that await no question, the earliest first. */
  private final Map<Login, TreeSet<LiveOrder>> vanished = new HashMap<>();

  private long resting;

  Census(Function<LiveOrder, Account> accountOf, Shelf shelf) {
    this.accountOf = accountOf;
    this.shelf = shelf;
    venueNames = new VenueNames(shelf);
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
    for (int i = 0; i < touched.size(); i++) {
      LiveOrder order = touched.get(i);
      recount(order);
      shelf.onChanged(order);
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
    return venueNames.bearers(venueId);
  }

  /** Returns a login's orders that vanished before a time and await no question, by first ID. */
  List<LiveOrder> vanishedBefore(Login login, long timeNs) {
    touched.forEach(this::recount);
    NavigableSet<LiveOrder> all = vanishedOn(login);
    if (all.isEmpty() || all.first().indexedVanishedNs >= timeNs) {
      return List.of();
    }
    return all.stream()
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

  /** Notes how an order was counted when it became a record. It had not vanished. */
  static void onTakenOut(LiveOrder order) {
    order.countsAsResting = order.rests();
    order.countsAsUncancelled = order.rests() && order.doomed;
    order.indexedVenueId = order.venueId;
  }

  /** Counts an order now, and not only once the input has been applied. */
  void recount(LiveOrder order) {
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
      venueNames.rename(order, venueId);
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
}
