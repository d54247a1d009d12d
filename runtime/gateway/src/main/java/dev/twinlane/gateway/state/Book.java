package dev.twinlane.gateway.state;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** All accounts and orders, and the ways to find an order: by strategy, by ID and by number. */
final class Book {
  /** So many finished orders are remembered, to tell a fill that is repeated from a late one. */
  private static final int FINISHED_KEPT = 1024;

  private final TreeMap<Integer, Account> accounts = new TreeMap<>();
  private final Map<String, LiveOrder> byId = new HashMap<>();
  private final ArrayDeque<LiveOrder> finished = new ArrayDeque<>();

  /** {@code orders} ends with the finished ones, oldest first. */
  record Saved(List<Account.Saved> accounts, List<LiveOrder.Saved> orders) {
    static final Saved EMPTY = new Saved(List.of(), List.of());
  }

  Book(Saved saved, Map<String, Login> logins) {
    saved.accounts.forEach(account -> accounts.put(account.strategy(), new Account(account)));
    for (LiveOrder.Saved stored : saved.orders) {
      LiveOrder order = new LiveOrder(stored, Objects.requireNonNull(logins.get(stored.login())));
      add(order);
      if (order.request != null) {
        await(order, order.request);
      }
      retireIfFinished(order);
    }
  }

  Saved saved() {
    return new Saved(
        accounts.values().stream().map(Account::saved).toList(),
        Stream.concat(unfinished(), finished.stream()).map(LiveOrder::saved).toList());
  }

  Collection<Account> accounts() {
    return accounts.values();
  }

  Stream<LiveOrder> unfinished() {
    return accounts.values().stream().flatMap(account -> account.orders.values().stream());
  }

  Account account(int strategy) {
    return accounts.computeIfAbsent(strategy, Account::new);
  }

  Account accountOf(LiveOrder order) {
    return account(order.root.strategy);
  }

  @Nullable LiveOrder find(String id) {
    return byId.get(id);
  }

  void add(LiveOrder order) {
    accountOf(order).orders.put(order.root.id, order);
    order.login.liveOrders++;
    order.ids.forEach(id -> byId.put(id, order));
  }

  /** Notes that a request has its number. */
  void await(LiveOrder order, LiveOrder.Request request) {
    order.request = request;
    order.login.unanswered.put(request.number(), order);
    byId.put(request.id(), order);
    if (!request.isOwn()) {
      Account account = accountOf(order);
      account.unanswered++;
      account.login = order.login;
    }
  }

  /** Ends the wait for an order's request, and returns that. */
  LiveOrder.Request stopAwaiting(LiveOrder order) {
    LiveOrder.Request request = Objects.requireNonNull(order.request);
    order.request = null;
    order.login.unanswered.remove(request.number());
    if (!order.ids.contains(request.id())) {
      byId.remove(request.id());
    }
    accountOf(order).unanswered -= request.isOwn() ? 0 : 1;
    return request;
  }

  /** Makes an ID that the venue has accepted the one that later changes refer to. */
  void moveChain(LiveOrder order, String id) {
    byId.put(id, order);
    order.moveTo(id).ifPresent(byId::remove);
  }

  void retireIfFinished(LiveOrder order) {
    if (order.isFinished() && unlist(order)) {
      finished.add(order);
      if (finished.size() > FINISHED_KEPT) {
        forget(finished.remove());
      }
    }
  }

  private boolean unlist(LiveOrder order) {
    boolean listed = accountOf(order).orders.remove(order.root.id, order);
    order.login.liveOrders -= listed ? 1 : 0;
    return listed;
  }

  void forget(LiveOrder order) {
    unlist(order);
    order.ids.forEach(id -> byId.remove(id, order));
  }
}
