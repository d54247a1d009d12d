package dev.twinlane.replay;

import dev.twinlane.engine.Replica;
import dev.twinlane.engine.ReplicaFields;
import dev.twinlane.engine.orders.OpenOrders;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Report;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;

/**
 * Compares a shadow's intents with the live ones, and decides who answers each. An order that both
 * have gets the real venue's reports, until one of them cancels or replaces it otherwise than the
 * other. All else goes to the {@link ShadowVenue}.
 */
final class ShadowOrders {
  /** What an event asks of the venue, whatever the IDs. */
  private record Request(long position, long quantity, long price, long terms) {
    Request(Order order) {
      this(OrderIds.position(order.id), order.quantity, order.price, order.termCodes());
    }
  }

  private final ShadowVenue venue;
  private final Comparison comparison;
  private final OrderPairs pairs;

  /** The open orders that have a partner, as they were sent. The books keep only some terms. */
  private final Map<Long, Order> pairedRoots = new HashMap<>();

  ShadowOrders(Replica shadow, ShadowVenue venue, Comparison comparison) {
    this.venue = venue;
    this.comparison = comparison;
    pairs = new OrderPairs(shadow.ledger().fields.get(ReplicaFields.Field.LAST_SAVED_ID));
  }

  /** Takes the intents that the two have made of the same record. */
  void compare(List<Order> live, Replica original, List<Order> own, Replica shadow) {
    Map<Request, Queue<Order>> byRequest = new HashMap<>();
    live.forEach(
        order ->
            byRequest.computeIfAbsent(new Request(order), any -> new ArrayDeque<>()).add(order));
    IdentityHashMap<Order, Order> likes = new IdentityHashMap<>();
    Set<Order> onlyLive = new LinkedHashSet<>(live);
    for (Order order : own) {
      Queue<Order> alike = byRequest.get(new Request(order));
      Order like =
          alike == null
              ? null
              : alike.stream().filter(one -> haveOneRoot(one, order)).findFirst().orElse(null);
      if (alike != null && like != null) {
        alike.remove(like);
        onlyLive.remove(like);
        likes.put(order, like);
      }
    }
    onlyLive.forEach(order -> comparison.onDifference(true, order, original));
    Set<Long> pairedLive = new HashSet<>();
    List<Order> group = new ArrayList<>();
    for (Order order : own) {
      if (!order.linked) {
        simulate(group);
      }
      group.add(order);
      Order like = likes.get(order);
      if (like == null) {
        comparison.onDifference(false, order, shadow);
        part(order.rootId, shadow);
      } else {
        comparison.onSame();
        if (join(like, order)) {
          pairedLive.add(like.id);
        }
      }
    }
    simulate(group);
    for (Order order : live) {
      if (!pairedLive.contains(order.id)) {
        part(pairs.shadowId(order.rootId), shadow);
      }
    }
  }

  /** Orders that have parted can no longer be told apart, and their difference has been told. */
  private boolean haveOneRoot(Order live, Order own) {
    long partner = pairs.liveId(own.rootId);
    return own.kind == Order.Kind.NEW
        || partner == live.rootId
        || (partner == OrderPairs.NONE && pairs.shadowId(live.rootId) == OrderPairs.NONE);
  }

  /**
   * Sends the legs that have no partner to the shadow's venue, and empties the group. If any other
   * has one, the real outcome of that decides whether they go.
   */
  private void simulate(List<Order> group) {
    Optional<Order> real =
        group.stream().filter(leg -> pairs.liveId(leg.id) != OrderPairs.NONE).findFirst();
    for (Order leg : group) {
      if (real.isEmpty()) {
        venue.send(leg, venue.isStale(group.get(0)));
      } else if (pairs.liveId(leg.id) == OrderPairs.NONE) {
        venue.sendWith(leg, real.orElseThrow().id);
      }
    }
    group.clear();
  }

  private boolean join(Order live, Order own) {
    if (own.kind == Order.Kind.NEW) {
      pairedRoots.put(own.id, own);
    } else if (pairs.liveId(own.rootId) != live.rootId) {
      return false;
    }
    pairs.join(live.id, own.id);
    return true;
  }

  /**
   * Moves an order, with the requests that await an answer, from the real venue to the shadow's.
   */
  private void part(long rootId, Replica shadow) {
    if (pairs.liveId(rootId) == OrderPairs.NONE) {
      return;
    }
    List<Order> unanswered = new ArrayList<>();
    Order intent = new Order();
    for (long id = rootId - 1; shadow.outbox().next(id, intent); id = intent.id) {
      if (intent.rootId == rootId && pairs.liveId(intent.id) != OrderPairs.NONE) {
        unanswered.add(Shadow.copy(intent));
      }
    }
    int row = shadow.ledger().orders.find(rootId);
    OpenOrders book = row >= 0 ? shadow.ledger().orders : shadow.ledger().manual.orders;
    row = book.find(rootId);
    Order sent = pairedRoots.remove(rootId);
    if (row >= 0 && unanswered.stream().noneMatch(request -> request.id == rootId)) {
      OpenOrders.Row held = book.view().at(row);
      Order resting = Objects.requireNonNullElseGet(sent, Order::new);
      if (sent == null) {
        held.copyTermsTo(resting);
      }
      resting.strategy = shadow.strategy();
      resting.id = rootId;
      resting.rootId = rootId;
      resting.symbol = shadow.subscription().symbolId(held.symbol());
      resting.side = held.side();
      resting.quantity = held.leavesQuantity();
      resting.price = held.storedPrice();
      venue.adopt(resting);
    }
    pairs.part(rootId);
    for (Order request : unanswered) {
      pairs.part(request.id);
      venue.send(request, false);
    }
  }

  /**
   * Gives a report of the live strategy the shadow's IDs. Returns false if it has no such order.
   */
  boolean translate(Report report) {
    Order order = report.order;
    long id = pairs.shadowId(order.id);
    long rootId = pairs.shadowId(order.rootId);
    if (id == OrderPairs.NONE || rootId == OrderPairs.NONE) {
      return false;
    }
    order.id = id;
    order.rootId = rootId;
    return true;
  }

  /** Forgets what a translated report has ended, once the shadow has booked it. */
  void onBooked(Order reported, Replica shadow) {
    venue.onTaken(reported.id);
    if (reported.id != reported.rootId) {
      pairs.part(reported.id);
    }
    if (shadow.ledger().orders.find(reported.rootId) < 0
        && shadow.ledger().manual.orders.find(reported.rootId) < 0
        && pairedRoots.remove(reported.rootId) != null) {
      pairs.onEnded(reported.rootId);
    }
  }
}
