package dev.twinlane.exchange;

import dev.twinlane.api.Reason;
import dev.twinlane.api.Side;
import dev.twinlane.exchange.ExchangeControl.Position;
import dev.twinlane.exchange.journal.Event;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Epochs, resting orders and positions. Only {@link #apply} changes them, both when a report is
 * made and when the journal is replayed, so a restart cannot reach a different state.
 */
final class Ledger {
  private final Int2ObjectHashMap<Account> accounts = new Int2ObjectHashMap<>();

  /** For each symbol and side, the head of a list in order of price, then time. */
  private @Nullable RestingOrder[] best = {};

  private @Nullable PriceLevels[] levels = {};

  /** It has each head's rank, so that most ticks are dismissed by one comparison. */
  final Tops tops = new Tops();

  private final NewOrders newOrders = new NewOrders();
  private final ArrayDeque<RestingOrder> unused = new ArrayDeque<>();
  private long restingOrders;

  /** The orders that wait for an auction, oldest first. They are in none of the lists. */
  final Set<RestingOrder> forAuction = new LinkedHashSet<>();

  Ledger(int symbols) {
    makeRoom(symbols);
  }

  void makeRoom(int symbols) {
    best = Arrays.copyOf(best, 2 * symbols);
    levels = Arrays.copyOf(levels, 2 * symbols);
    tops.makeRoom(symbols);
    newOrders.makeRoom(2 * symbols);
  }

  /** Returns the index of one side of one symbol in a table of twice as many slots as symbols. */
  static int slot(int symbol, Side side) {
    return 2 * symbol + side.ordinal();
  }

  Account account(int strategy) {
    return accounts.computeIfAbsent(strategy, number -> new Account());
  }

  @Nullable RestingOrder best(int symbol, Side side) {
    return best[slot(symbol, side)];
  }

  /** Returns whether any order on one side of a symbol would trade with a tick. */
  boolean reaches(int symbol, Side side, long price, long timeNs) {
    int slot = slot(symbol, side);
    return tops.reaches(symbol, side, price)
        && !newOrders.areAllAfter(slot, best[slot], side.sign() * price, timeNs);
  }

  /**
   * Returns the best order of the same self-trade group that one would meet at a price, or at any
   * for 0.
   */
  @Nullable RestingOrder ownFacing(Order order, long price) {
    RestingOrder other =
        order.selfTradeGroup == 0 || order.auction != Order.Auction.NONE
            ? null
            : best(order.symbol, order.side.opposite());
    for (; other != null && (price == 0 || other.accepts(price)); other = other.worse) {
      if (other.root.selfTradeGroup == order.selfTradeGroup) {
        return other;
      }
    }
    return null;
  }

  long restingOrders() {
    return restingOrders;
  }

  List<Position> positions() {
    List<Position> all = new ArrayList<>();
    accounts.forEachInt(
        (strategy, account) ->
            account.positions.forEachLong(
                (symbol, quantity) -> all.add(new Position(strategy, (int) symbol, quantity))));
    all.sort(Comparator.comparingInt(Position::strategy).thenComparingInt(Position::symbol));
    return all;
  }

  /** Records all that outlasts a day. Nothing may rest. */
  void carry(EventSink sink) {
    Event event = new Event();
    Order order = event.report.order;
    accounts.forEachInt(
        (strategy, account) -> {
          order.strategy = strategy;
          order.id = account.highestId;
          event.report.epoch = account.epoch;
          sink.record(Event.Kind.ACCOUNT, event);
          account.positions.forEachLong(
              (symbol, quantity) -> {
                order.symbol = (int) symbol;
                order.quantity = quantity;
                sink.record(Event.Kind.POSITION, event);
              });
        });
  }

  /** Takes in an entry of the journal. */
  void replay(Event event) {
    Order order = event.report.order;
    if (event.kind == Event.Kind.REPORT) {
      apply(event.report);
    } else if (event.kind == Event.Kind.ACCOUNT) {
      account(order.strategy).epoch = event.report.epoch;
      account(order.strategy).highestId = order.id;
    } else if (event.kind == Event.Kind.POSITION) {
      account(order.strategy).positions.put(order.symbol, order.quantity);
    }
  }

  void apply(Report report) {
    Order order = report.order;
    Account account = account(order.strategy);
    switch (report.type) {
      case FENCED -> account.epoch = report.epoch;
      case REJECTED -> account.highestId = Math.max(account.highestId, order.id);
      case ACCEPTED -> {
        account.highestId = Math.max(account.highestId, order.id);
        onAccepted(account, report);
      }
      case FILL, BUSTED -> {
        long held = account.positions.getOrDefault(order.symbol, 0);
        account.positions.put(order.symbol, held + report.bought());
        if (report.type == Report.Type.FILL && report.reason != Reason.CORRECTION) {
          setLeaves(account, root(account, report), report);
        }
      }
      case CANCELLED, RESTATED -> setLeaves(account, root(account, report), report);
      case CANCELLED_UNSENT -> throw new IllegalArgumentException("not an exchange's report");
    }
  }

  private void onAccepted(Account account, Report report) {
    RestingOrder resting;
    if (report.order.kind == Order.Kind.NEW) {
      resting = unused.isEmpty() ? new RestingOrder() : unused.pop();
      resting.root.copyFrom(report.order);
      resting.sign = report.order.side.sign();
      resting.leadsLegs = false;
      RestingOrder before = report.order.linked ? account.resting.get(report.order.id - 1) : null;
      if (before != null) {
        before.leadsLegs = true;
      }
      account.resting.put(report.order.rootId, resting);
      restingOrders++;
    } else {
      resting = root(account, report);
    }
    if (report.order.kind == Order.Kind.REPLACE) {
      unlink(resting);
    }
    if (report.order.kind != Order.Kind.CANCEL) {
      resting.price = report.order.price;
      link(resting);
    }
    setLeaves(account, resting, report);
  }

  private void setLeaves(Account account, RestingOrder resting, Report report) {
    resting.leavesQuantity = report.leavesQuantity;
    resting.changedNs = report.timeNs;
    if (resting.leavesQuantity == 0) {
      unlink(resting);
      account.resting.remove(resting.root.rootId);
      restingOrders--;
      unused.push(resting);
    }
  }

  private static RestingOrder root(Account account, Report report) {
    return Objects.requireNonNull(account.resting.get(report.order.rootId), "no such root order");
  }

  private void link(RestingOrder resting) {
    if (resting.root.auction != Order.Auction.NONE) {
      forAuction.add(resting);
      return;
    }
    int slot = slot(resting.root.symbol, resting.root.side);
    RestingOrder better = levelsOf(slot).add(resting);
    RestingOrder worse = better == null ? best[slot] : better.worse;
    join(slot, better, resting);
    join(slot, resting, worse);
  }

  private void unlink(RestingOrder resting) {
    if (resting.root.auction != Order.Auction.NONE) {
      forAuction.remove(resting);
      return;
    }
    int slot = slot(resting.root.symbol, resting.root.side);
    levelsOf(slot).remove(resting);
    join(slot, resting.better, resting.worse);
  }

  private PriceLevels levelsOf(int slot) {
    PriceLevels known = levels[slot];
    if (known == null) {
      known = new PriceLevels();
      levels[slot] = known;
    }
    return known;
  }

  private void join(int slot, @Nullable RestingOrder better, @Nullable RestingOrder worse) {
    if (better == null) {
      best[slot] = worse;
      tops.setBestRank(slot, worse == null ? Long.MIN_VALUE : worse.rank());
    } else {
      better.worse = worse;
    }
    if (worse != null) {
      worse.better = better;
    }
  }
}
