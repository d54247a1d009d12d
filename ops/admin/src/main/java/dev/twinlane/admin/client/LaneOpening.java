package dev.twinlane.admin.client;

import dev.twinlane.node.admin.HaltMessage;
import dev.twinlane.node.admin.LaneChangeMessage;
import dev.twinlane.node.admin.LaneChangeMessage.StandingOrders;
import dev.twinlane.wire.Entry;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;

/**
 * Readies a lane that was added for its first strategy. Orders for the whole cluster that were
 * given before the lane existed, such as a halt of all, are copied to it from lane 0.
 */
record LaneOpening(Operator operator, int lane, Duration timeout) {
  private static final long PAUSE_NS = 20_000_000L;

  void run() throws IOException {
    if (lane < operator.config().topology().logNodes().foundingLanes() || ordersIn(lane).used()) {
      return;
    }
    LogSeen seen = LogSeen.now(operator);
    StandingOrders model = ordersIn(0);
    if (model.lanes() <= lane) {
      // That leader shares out the groups' limits, and would leave this lane's strategies unbound.
      throw new IOException(
          "lane " + lane + " can take no strategy until lane 0's log nodes are restarted");
    }
    List<Entry> commands = model.commands().stream().map(Entry.CODEC::fromBytes).toList();
    operator.command(Map.of(lane, commands), seen, timeout);
    for (Entry.Halt halt : model.halts()) {
      operator.askBoth(lane, new HaltMessage.Latch(halt, true), HaltMessage.Latched.class, timeout);
    }
    long endNs = System.nanoTime() + timeout.toNanos();
    for (String lack = lack(model); !lack.isEmpty(); lack = lack(model)) {
      if (System.nanoTime() - endNs > 0) {
        throw new IOException("lane " + lane + " can take no strategy yet: " + lack);
      }
      LockSupport.parkNanos(PAUSE_NS);
    }
  }

  private String lack(StandingOrders model) throws IOException {
    StandingOrders own = ordersIn(lane);
    if (!own.halts().containsAll(model.halts())) {
      return "it lacks a halt that stands in lane 0";
    } else if (own.policy() < model.policy()) {
      return "it has not heard of the groups";
    }
    return own.timeNs() < model.timeNs() ? "it is still reading the day so far" : "";
  }

  private StandingOrders ordersIn(int asked) throws IOException {
    return operator.askProvenLeader(
        asked, new LaneChangeMessage.GetStandingOrders(), StandingOrders.class, timeout);
  }
}
