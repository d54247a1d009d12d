package dev.twinlane.bench.aeron;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.twinlane.evidence.Latencies;
import dev.twinlane.lab.scenario.Scenario;
import dev.twinlane.market.Market;

/** Which ticks ask for a reply, and how long after its scheduled time each got one. */
final class Replies {
  private static final long SECOND_NS = 1_000_000_000;

  private final Market market;
  private final long ticks;
  private final long stride;
  private final Scenario.Window window;
  private final Latencies all = new Latencies();
  private final Latencies firstSecond = new Latencies();
  private long awaited;
  private long received;
  private long longestWaitNs;

  /** Of the market's first {@code ticks}, every {@code stride}th asks. */
  Replies(Market market, long ticks, long stride, Scenario.Window window) {
    this.market = market;
    this.ticks = ticks;
    this.stride = stride;
    this.window = window;
  }

  long ticks() {
    return ticks;
  }

  boolean asks(long tick) {
    return tick % stride == 0;
  }

  long lastAsking() {
    return Math.max(0, ticks - 1) / stride * stride;
  }

  boolean isComplete() {
    return awaited >= ticks;
  }

  long lost() {
    return (ticks + stride - 1) / stride - received;
  }

  /** A tick that got lost is taken to have waited only until the next reply. */
  void onReply(long tick, long nowNs) {
    if (tick < awaited) {
      return;
    }
    longestWaitNs = Math.max(longestWaitNs, nowNs - market.timeNs(awaited));
    awaited = tick + stride;
    received++;
    long scheduledNs = market.timeNs(tick);
    if (scheduledNs >= window.fromNs() && scheduledNs < window.toNs()) {
      all.add(nowNs - scheduledNs);
      if (scheduledNs - window.fromNs() < SECOND_NS) {
        firstSecond.add(nowNs - scheduledNs);
      }
    }
  }

  /** Writes the figures under the names that the lab gives them. */
  void writeTo(ObjectNode report, boolean hadFault) {
    report.put("passed", isComplete() && (hadFault || lost() == 0));
    report.put("lost_replies", lost());
    all.writeTo(report).put("first_second_p99", firstSecond.micros(990));
    if (hadFault) {
      report.put(
          "failover_wait_us", isComplete() ? (double) longestWaitNs / 1e3 : Latencies.ENDLESS_US);
    }
  }
}
