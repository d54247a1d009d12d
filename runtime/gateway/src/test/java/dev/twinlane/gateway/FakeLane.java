package dev.twinlane.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.Reason;
import dev.twinlane.api.Side;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.StreamMessage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import org.agrona.concurrent.UnsafeBuffer;

/** Stands in for a lane's log and its replicas. It books each report at once, and checks it. */
final class FakeLane {
  static final int SERIES = 12345;

  /** The reports that are not fences, each as its type and its numbers. */
  final List<String> story = new ArrayList<>();

  final List<Report> reports = new ArrayList<>();

  /** The feed's items that are no ticks. */
  final List<StreamMessage> feedNews = new ArrayList<>();

  /** By ID, how each intent ended. */
  final Map<String, Report.Type> outcomes = new HashMap<>();

  /** By an order's first ID, what it has bought or, if negative, sold. */
  final Map<String, Long> filled = new TreeMap<>();

  List<Site> inMaintenance = List.of();
  long nextReport;
  long nextTick;
  long ticks;
  final TreeSet<Integer> tickedSymbols = new TreeSet<>();
  long lastTicksNs;
  long feedTimeNs;
  long reportedUpToNs;

  private final Map<Integer, Strategy> strategies = new TreeMap<>();
  private final Map<Long, byte[]> seen = new HashMap<>();
  private final TreeSet<Long> diverged = new TreeSet<>();
  private long position;

  static final class Strategy {
    final TreeMap<Long, Order> outbox = new TreeMap<>();

    /** By root, what rests or may. */
    final TreeMap<Long, Long> leaves = new TreeMap<>();

    final TreeSet<Long> epochs = new TreeSet<>();
    long epoch;
    long fencedEpoch;

    /** Whether the holder of the epoch has given it up. */
    boolean released = true;

    boolean isFenced() {
      return !released && fencedEpoch == epoch;
    }
  }

  record Grant(int strategy, long epoch) {}

  static String text(Order order) {
    return OrderIds.text(SERIES, 0, order.strategy, order.id);
  }

  Strategy strategy(int number) {
    return strategies.computeIfAbsent(number, any -> new Strategy());
  }

  Grant grant(int number) {
    Strategy strategy = strategy(number);
    strategy.epoch = ++position;
    strategy.epochs.add(position);
    strategy.released = false;
    return new Grant(number, strategy.epoch);
  }

  void release(Grant grant) {
    Strategy strategy = strategy(grant.strategy);
    strategy.released |= strategy.epoch == grant.epoch;
  }

  Order save(int number, Order.Kind kind, long rootId, long quantity, long causeNs, long maxAgeNs) {
    Order order = new Order();
    order.strategy = number;
    order.id = OrderIds.of(++position, 0);
    order.rootId = kind == Order.Kind.NEW ? order.id : rootId;
    order.kind = kind;
    order.side = OrderIds.position(order.rootId) % 3 == 0 ? Side.SELL : Side.BUY;
    order.quantity = quantity;
    order.price = 1_000_100;
    order.causeTimeNs = causeNs;
    order.maxAgeNs = maxAgeNs;
    strategy(number).outbox.put(order.id, order);
    if (kind == Order.Kind.NEW) {
      strategy(number).leaves.put(order.id, quantity);
    }
    return order;
  }

  /** Saves a later leg of a new order, with the next ID as a real replica gives it. */
  Order saveLegBehind(Order first) {
    Order leg = new Order();
    leg.copyFrom(first);
    leg.id++;
    leg.rootId = leg.id;
    leg.linked = true;
    strategy(leg.strategy).outbox.put(leg.id, leg);
    strategy(leg.strategy).leaves.put(leg.id, leg.quantity);
    return leg;
  }

  /** Takes the last intent out of an outbox. Its outcome may then have any terms. */
  Order diverge(int number) {
    Order lacked = strategy(number).outbox.pollLastEntry().getValue();
    diverged.add(lacked.id);
    return lacked;
  }

  /** It is void under any but the present epoch. */
  void cancelUnsent(Grant grant, long id) {
    Strategy strategy = strategy(grant.strategy);
    if (strategy.epoch == grant.epoch) {
      Order order = strategy.outbox.get(id);
      assertThat(order.maxAgeNs)
          .as("a must-send intent is cancelled")
          .isNotEqualTo(Order.NEVER_EXPIRES);
      settle(strategy, order, Report.Type.CANCELLED_UNSENT);
      List.copyOf(strategy.outbox.tailMap(id).values()).stream()
          .takeWhile(leg -> leg.linked)
          .forEach(leg -> settle(strategy, leg, Report.Type.CANCELLED_UNSENT));
    }
  }

  void onReport(byte[] bytes) {
    Report report = new Report();
    report.readWithDetails(new UnsafeBuffer(bytes), 0, bytes.length);
    assertThat(seen.computeIfAbsent(report.sequence, any -> bytes))
        .as("both sites' report")
        .isEqualTo(bytes);
    if (report.sequence != nextReport) {
      return;
    }
    nextReport++;
    Strategy strategy = strategy(report.order.strategy);
    assertThat(report.epoch).isLessThanOrEqualTo(strategy.epoch);
    if (report.type == Report.Type.FENCED) {
      strategy.fencedEpoch = report.epoch;
      return;
    }
    reports.add(report);
    story.add(
        report.type
            + (report.type.isTrade() ? " " + report.fillQuantity : " " + report.order.kind)
            + ", leaves "
            + report.leavesQuantity);
    book(strategy, report);
  }

  private void book(Strategy strategy, Report report) {
    if (report.type.isOutcome() && diverged.remove(report.order.id)) {
      settle(strategy, report.order, report.type);
    } else if (report.type.isOutcome()) {
      Order held = strategy.outbox.get(report.order.id);
      assertThat(held).as("the intent %s in the outbox", text(report.order)).isNotNull();
      assertThat(held.sameTerms(report.order)).isTrue();
      settle(strategy, held, report.type);
    } else if (report.reason == Reason.AFTER_END) {
      assertThat(strategy.leaves).as("the open orders").doesNotContainKey(report.order.rootId);
    } else if (report.type != Report.Type.BUSTED && report.reason != Reason.CORRECTION) {
      assertThat(strategy.leaves).as("the open orders").containsKey(report.order.rootId);
      assertThat(strategy.outbox)
          .as("the unanswered intents")
          .doesNotContainKey(report.order.rootId);
    }
    if (report.type.isTrade()) {
      filled.merge(text(report.order), report.bought(), Long::sum);
    }
    if (report.type != Report.Type.REJECTED) {
      strategy.leaves.computeIfPresent(
          report.order.rootId,
          (root, old) -> report.leavesQuantity == 0 ? null : report.leavesQuantity);
    }
  }

  private void settle(Strategy strategy, Order order, Report.Type outcome) {
    strategy.outbox.remove(order.id);
    outcomes.put(text(order), outcome);
    if (order.kind == Order.Kind.NEW && outcome != Report.Type.ACCEPTED) {
      strategy.leaves.remove(order.id);
    }
  }
}
