package dev.twinlane.sim.check;

import dev.twinlane.api.Reason;
import dev.twinlane.sim.Events;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.ManualEntry;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Report;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * A manual order is sent once for its key. By the fills in the log, no order of a flatten takes a
 * position through zero or away from it, and a strategy that is called flat is.
 */
public final class ManualCheck {
  private final Map<Integer, Long> clocksNs = new HashMap<>();
  private final Map<Integer, Account> accounts = new HashMap<>();

  private static final class Account {
    final Map<Integer, Long> held = new HashMap<>();

    /** By position, the keys of single orders. */
    final Map<Long, Long> keys = new HashMap<>();

    final Set<Long> keysSent = new HashSet<>();

    /** Whether its fills no longer give its books, or the venue has gone back on its word. */
    boolean excused;
  }

  public long clockNs(int lane) {
    return clocksNs.getOrDefault(lane, 0L);
  }

  void excuse(int strategy) {
    account(strategy).excused = true;
  }

  void logged(int lane, long position, Entry entry) {
    if (entry instanceof Entry.Clock clock) {
      clocksNs.put(lane, clock.timeNs());
    } else if (entry instanceof ManualEntry.ManualOrder order) {
      account(order.strategy()).keys.put(position, order.request().key());
    } else if (entry instanceof Entry.Change change && change.action().setsPositions()) {
      excuse(change.strategy());
    }
  }

  public void logged(Report report) {
    Order order = report.order;
    Account account = account(order.strategy);
    account.excused |= report.type == Report.Type.BUSTED || report.reason == Reason.AFTER_END;
    long held = account.held.merge(order.symbol, report.bought(), Long::sum);
    if (order.cause != Order.Cause.MANUAL || order.kind != Order.Kind.NEW) {
      return;
    }
    Long key = account.keys.get(OrderIds.position(order.id));
    if (key != null && report.type.isOutcome() && !account.keysSent.add(key)) {
      throw Events.violation("manual:", OrderCheck.describe(order), "repeats its key");
    } else if (key == null
        && report.type == Report.Type.FILL
        && order.side.sign() * held > 0
        && !account.excused) {
      throw Events.violation("manual:", OrderCheck.describe(order), "overshoots to", held);
    }
  }

  public void requireFlat(int strategy) {
    Account account = account(strategy);
    if (!account.excused && account.held.values().stream().anyMatch(held -> held != 0)) {
      throw Events.violation("manual:", strategy, "is called flat, but holds", account.held);
    }
  }

  private Account account(int strategy) {
    return accounts.computeIfAbsent(strategy, unused -> new Account());
  }
}
