package dev.twinlane.gateway.state;

import dev.twinlane.api.Side;
import dev.twinlane.wire.Order;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The latest fills and restatements by their execution IDs, which busts and repeats name. */
final class Executions {
  static final int KEPT = 20_000;

  private final Map<Key, Booked> byKey = new LinkedHashMap<>();
  private long forgottenUpToNs;

  /**
   * One that has been reported.
   *
   * @param root its order's first intent
   * @param stands false once it is busted or corrected
   * @param successor the ID of its correction, or empty
   */
  record Booked(
      String login,
      String id,
      byte[] root,
      long timeNs,
      long quantity,
      long price,
      boolean stands,
      String successor) {
    static Booked of(LiveOrder order, String id, Execution news) {
      return new Booked(
          order.login.name(),
          id,
          OrderBytes.of(order.root),
          news.timeNs(),
          news.lastQuantity(),
          news.lastPrice(),
          true,
          "");
    }

    int strategy() {
      return OrderBytes.read(root).strategy;
    }

    boolean isSame(Execution news) {
      return quantity == news.lastQuantity() && price == news.lastPrice();
    }

    Booked replacedBy(String correction) {
      return new Booked(login, id, root, timeNs, quantity, price, false, correction);
    }
  }

  record Saved(List<Booked> booked, long forgottenUpToNs) {
    static final Saved EMPTY = new Saved(List.of(), 0);
  }

  /** Some venues give both sides of a trade one ID, or count for each symbol. */
  private record Key(String login, int symbol, Side side, String id) {
    Key(String login, Order order, String id) {
      this(login, order.symbol, order.side, id);
    }
  }

  Executions(Saved saved) {
    saved.booked.forEach(this::put);
    forgottenUpToNs = saved.forgottenUpToNs;
  }

  Saved saved() {
    return new Saved(List.copyOf(byKey.values()), forgottenUpToNs);
  }

  @Nullable Booked find(Login login, Order order, String id) {
    return id.isEmpty() ? null : byKey.get(new Key(login.name(), order, id));
  }

  /** Returns a fill as it was last corrected, by any of its IDs. */
  @Nullable Booked latest(LiveOrder order, String id) {
    Booked fill = find(order.login, order.root, id);
    // A venue may use an ID again on a later day.
    if (fill != null && !OrderBytes.read(fill.root).sameTerms(order.root)) {
      return null;
    }
    return fill == null || fill.successor.isEmpty() ? fill : latest(order, fill.successor);
  }

  void put(Booked booked) {
    Key key = new Key(booked.login, OrderBytes.read(booked.root), booked.id);
    byKey.remove(key);
    byKey.put(key, booked);
    if (byKey.size() > KEPT) {
      Iterator<Booked> oldest = byKey.values().iterator();
      forgottenUpToNs = Math.max(forgottenUpToNs, oldest.next().timeNs);
      oldest.remove();
    }
  }

  boolean hasForgotten() {
    return forgottenUpToNs != 0;
  }

  /** Returns whether news that is not found here may have been booked all the same. */
  boolean mayHaveForgotten(Execution news) {
    return news.details().executionId().isEmpty()
        || (hasForgotten() && (news.resent() || news.timeNs() <= forgottenUpToNs));
  }
}
