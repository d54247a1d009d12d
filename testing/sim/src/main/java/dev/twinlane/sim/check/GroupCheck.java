package dev.twinlane.sim.check;

import dev.twinlane.api.Reason;
import dev.twinlane.api.Side;
import dev.twinlane.sim.Events;
import dev.twinlane.sim.Plan;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.LimitEntry;
import dev.twinlane.wire.Measures;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.RiskGroup;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * By the exchange's own books, no order takes a group over a limit. It adds up each member's worst
 * case, and values it at the kindest prices so far, so that no move of the market is blamed on it.
 */
public final class GroupCheck {
  private record Resting(int symbol, Side side, long leaves) {}

  private record Logged(long position, Report report) {}

  /** One strategy's books at the exchange. */
  private static final class Account {
    final Map<Integer, Long> held = new HashMap<>();
    final Map<Long, Resting> resting = new HashMap<>();

    /** By a report's position, the earlier levels of the measures that it could change. */
    final TreeMap<Long, Map<Integer, Long>> levelsBefore = new TreeMap<>();

    long boundAt = Long.MAX_VALUE;

    long lastUnboundNs = -1;

    /** Whether an operator, a bust or a late fill has moved its positions, which no limit binds. */
    boolean adjusted;

    void book(Report report) {
      Order order = report.order;
      if (report.type.isTrade()) {
        held.merge(order.symbol, report.bought(), Long::sum);
      }
      if (report.leavesQuantity == 0 || report.type == Report.Type.CANCELLED) {
        resting.remove(order.rootId);
      } else {
        resting.put(order.rootId, new Resting(order.symbol, order.side, report.leavesQuantity));
      }
    }

    long levelWhenSaved(Order order, int measure) {
      return levelsBefore.tailMap(OrderIds.position(order.id), false).values().stream()
          .flatMap(levels -> Stream.ofNullable(levels.get(measure)))
          .findFirst()
          .orElseThrow();
    }

    long reach(int symbol, Side side) {
      return side.sign() * held.getOrDefault(symbol, 0L)
          + resting.values().stream()
              .filter(order -> order.symbol == symbol && order.side == side)
              .mapToLong(Resting::leaves)
              .sum();
    }
  }

  private final Plan plan;
  private final Events events;
  private final List<Account> accounts;
  private final Map<Integer, Long> lowestPrices = new HashMap<>();
  private final Map<Integer, Long> highestPrices = new HashMap<>();

  /** Those of all lanes, in the order in which the exchange made them. */
  private final TreeMap<Long, Logged> reports = new TreeMap<>();

  GroupCheck(Plan plan, Events events) {
    this.plan = plan;
    this.events = events;
    accounts = plan.deployments().stream().map(any -> new Account()).toList();
  }

  /**
   * Requires that no order which the exchange has taken since a time passed a group's gross value,
   * net value or positions.
   */
  public void require(RiskGroup group, long sinceNs, OrderCheck orders) {
    List<Account> members = new ArrayList<>();
    for (Deployment one : plan.deployments()) {
      Account account = accounts.get(one.strategy());
      account.held.clear();
      account.resting.clear();
      account.levelsBefore.clear();
      if (ShareLogCheck.has(group, one)
          && !account.adjusted
          && !orders.isMisled(one.strategy())
          && account.lastUnboundNs < sinceNs) {
        members.add(account);
      }
    }
    for (Logged logged : reports.values()) {
      Report report = logged.report;
      Account account = accounts.get(report.order.strategy);
      if (!members.contains(account)) {
        continue;
      }
      Map<Integer, Long> before = new HashMap<>();
      before.put(Measures.GROSS, level(account, Measures.GROSS));
      for (Side side : Side.values()) {
        int measure = Measures.position(report.order.symbol, side);
        before.put(measure, level(account, measure));
        before.put(Measures.net(side), level(account, Measures.net(side)));
      }
      account.levelsBefore.put(logged.position, before);
      account.book(report);
      if (report.type == Report.Type.ACCEPTED && report.timeNs >= sinceNs) {
        before.forEach((measure, level) -> judge(group, members, report.order, measure, level));
      }
    }
  }

  /** Returns the time of the last report, on the exchange's clock. */
  public long lastReportNs() {
    return reports.lastEntry().getValue().report.timeNs;
  }

  public void onPrice(int symbol, long price) {
    if (price != 0) {
      lowestPrices.merge(symbol, price, Math::min);
      highestPrices.merge(symbol, price, Math::max);
    }
  }

  void logged(long position, Entry entry) {
    if (entry instanceof LimitEntry.Binding binding && binding.limited()) {
      Account account = accounts.get(binding.strategy());
      account.boundAt = Math.min(account.boundAt, position);
    } else if (entry instanceof Entry.Change change && change.action().setsPositions()) {
      accounts.get(change.strategy()).adjusted = true;
    }
  }

  public void logged(long position, Report report) {
    if (report.type == Report.Type.FENCED
        || report.type == Report.Type.REJECTED
        || report.type == Report.Type.CANCELLED_UNSENT) {
      return;
    }
    Report copy = new Report();
    copy.type = report.type;
    copy.timeNs = report.timeNs;
    copy.fillQuantity = report.fillQuantity;
    copy.leavesQuantity = report.leavesQuantity;
    copy.order.copyFrom(report.order);
    reports.put(report.sequence, new Logged(position, copy));
    Account account = accounts.get(report.order.strategy);
    account.adjusted |= report.type == Report.Type.BUSTED || report.reason == Reason.AFTER_END;
    if (report.type == Report.Type.ACCEPTED
        && OrderIds.position(report.order.id) < account.boundAt) {
      account.lastUnboundNs = report.timeNs;
    }
  }

  private void judge(
      RiskGroup group, List<Account> members, Order order, int measure, long before) {
    Account account = accounts.get(order.strategy);
    long own = level(account, measure);
    if (own <= before) {
      return;
    }
    long level = members.stream().mapToLong(one -> level(one, measure)).sum();
    long limit = group.bounds().getOrDefault(measure, Long.MAX_VALUE);
    // In a group that is over already, an order passes if it raised nothing when it was saved.
    if (level - own + before > limit && own <= account.levelWhenSaved(order, measure)) {
      return;
    }
    events.count(
        "order took a group over three quarters of a limit", level > limit - limit / 4 ? 1 : 0);
    if (level > limit) {
      throw Events.violation(
          "groups:",
          OrderCheck.describe(order),
          "takes measure",
          measure,
          "to",
          level,
          "in",
          group);
    }
  }

  private long level(Account account, int measure) {
    if (Measures.isPosition(measure)) {
      return Math.max(0, account.reach(Measures.symbolId(measure), Measures.side(measure)));
    } else if (Measures.isNet(measure)) {
      long net = 0;
      for (int symbol : lowestPrices.keySet()) {
        long reach = account.reach(symbol, Measures.side(measure));
        net += reach * (reach > 0 ? lowestPrices : highestPrices).getOrDefault(symbol, 0L);
      }
      return net;
    }
    return lowestPrices.entrySet().stream()
        .mapToLong(
            price ->
                price.getValue()
                    * Math.max(
                        account.reach(price.getKey(), Side.BUY),
                        account.reach(price.getKey(), Side.SELL)))
        .sum();
  }
}
