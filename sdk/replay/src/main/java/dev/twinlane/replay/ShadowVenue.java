package dev.twinlane.replay;

import dev.twinlane.exchange.LocalExchange;
import dev.twinlane.wire.BookNews;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Records;
import dev.twinlane.wire.ReplicaEntries;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.Staleness;
import dev.twinlane.wire.Ticks;
import dev.twinlane.wire.TradingHours;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import java.util.function.IntFunction;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Answers the orders that only a shadow has, from the logged ticks, as a backtest would. */
final class ShadowVenue {
  private static final long LATENCY_NS = 3_000_000;
  private static final int SESSION_TAG = Entry.CODEC.tagOf(Entry.Session.class);

  /** {@code awaits} is the ID of a real intent whose fate it shares, or {@link OrderPairs#NONE}. */
  private record Sent(long arrivalNs, Order order, boolean stale, long awaits) {}

  private final Queue<Sent> onTheWay = new ArrayDeque<>();
  private final Queue<Report> reports = new ArrayDeque<>();
  private final Set<Long> awaited = new HashSet<>();
  private final IntFunction<@Nullable Instrument> instruments;
  private final IntFunction<TradingHours.Span> hours;
  private final LocalExchange exchange;
  private long nowNs;
  private long adoptedId;
  private boolean open = true;

  /** {@code instruments} gives null for a symbol that is not the shadow's. */
  ShadowVenue(IntFunction<@Nullable Instrument> instruments, IntFunction<TradingHours.Span> hours) {
    this.hours = hours;
    this.instruments = instruments;
    exchange = new LocalExchange(Ticks.MAX_SYMBOLS, instruments, 0, this::keep);
  }

  /** Returns whether an intent that is made now would be too old to send. */
  boolean isStale(Order order) {
    return Staleness.isStale(order, Math.max(nowNs, order.causeTimeNs) + LATENCY_NS, 0);
  }

  /** Takes an intent, which it will answer as cancelled unsent if it is {@code stale}. */
  void send(Order order, boolean stale) {
    onTaken(order.id);
    add(order, stale, OrderPairs.NONE);
  }

  /** Takes a leg that waits, as all behind it do, until the real venue has taken another. */
  void sendWith(Order leg, long realId) {
    awaited.add(realId);
    add(leg, false, realId);
  }

  private void add(Order order, boolean stale, long awaits) {
    nowNs = Math.max(nowNs, order.causeTimeNs);
    onTheWay.add(new Sent(nowNs + LATENCY_NS, order, stale, awaits));
  }

  void onTaken(long id) {
    awaited.remove(id);
  }

  /** Drops an intent that was cancelled unsent, and cancels the legs that waited for it. */
  void withdraw(long id) {
    if (awaited.remove(id)) {
      onTheWay.stream()
          .filter(sent -> sent.awaits == id)
          .forEach(sent -> cancelUnsent(sent.order, nowNs));
    }
    onTheWay.removeIf(sent -> sent.order.id == id || sent.awaits == id);
  }

  /** Takes over what rests of an order that the real venue has accepted. */
  void adopt(Order resting) {
    adoptedId = resting.id;
    exchange.onOrder(nowNs, resting);
  }

  @Nullable Report nextReport() {
    return reports.poll();
  }

  /** Follows one record of the log. */
  void apply(DirectBuffer records, int at) {
    int tag = Records.tag(records, at);
    if (tag == Ticks.TAG) {
      applyTicks(records, Records.body(at), ReplayGroup.tickCount(records, at));
    } else if (tag == ReplicaEntries.CLOCK) {
      advanceTo(ReplicaEntries.clockTimeNs(records, at));
    } else if (tag == SESSION_TAG) {
      Entry.Session session = (Entry.Session) Records.entry(records, at);
      advanceTo(session.timeNs());
      if (!session.open()) {
        exchange.close(nowNs);
      } else if (!open) {
        exchange.open(session.timeNs());
      }
      open = session.open();
    }
  }

  private void applyTicks(DirectBuffer records, int run, int count) {
    for (int i = 0; i < count; i++) {
      long first = records.getLong(Ticks.at(run, i));
      long second = records.getLong(Ticks.at(run, i) + Long.BYTES);
      if (!BookNews.is(first) && instruments.apply(Ticks.symbol(first)) != null) {
        advanceTo(Ticks.baseTimeNs(records, run) + Ticks.timeOffsetNs(second));
        exchange.onTick(nowNs, first, Ticks.size(second));
      }
    }
  }

  private void advanceTo(long timeNs) {
    while (!onTheWay.isEmpty()
        && onTheWay.element().arrivalNs <= timeNs
        && !awaited.contains(onTheWay.element().awaits)) {
      Sent sent = onTheWay.remove();
      if (sent.stale) {
        cancelUnsent(sent.order, sent.arrivalNs);
      } else {
        if (!open && hours.apply(sent.order.symbol).isDawn(sent.arrivalNs)) {
          exchange.awaitOpen();
        }
        exchange.onOrder(Math.max(nowNs, sent.arrivalNs), sent.order);
      }
    }
    nowNs = Math.max(nowNs, timeNs);
  }

  private void cancelUnsent(Order order, long timeNs) {
    Report report = new Report();
    report.type = Report.Type.CANCELLED_UNSENT;
    report.timeNs = timeNs;
    report.order.copyFrom(order);
    reports.add(report);
  }

  private void keep(Report report) {
    Report copy = new Report();
    copy.read(new UnsafeBuffer(report.toBytes()), 0, Report.BYTES);
    // The strategy has heard long ago that an adopted order was accepted.
    boolean adopted = report.order.id == adoptedId;
    if (adopted && report.type == Report.Type.REJECTED) {
      copy.type = Report.Type.CANCELLED;
    }
    if (!adopted || report.type != Report.Type.ACCEPTED) {
      reports.add(copy);
    }
  }
}
