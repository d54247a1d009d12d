package dev.twinlane.bench.floor;

import dev.twinlane.lab.scenario.Scenario;
import dev.twinlane.market.Market;
import dev.twinlane.wire.Ticks;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.concurrent.locks.LockSupport;

/** Sends one lane the whole market on schedule, and its share of the orders with it. */
final class FloorFeed {
  private static final long BATCH_NS = 100_000;
  private static final int MAX_TICKS = Frame.MAX_PAYLOAD_BYTES / Ticks.TICK_BYTES;

  private final Scenario scenario;
  private final Market market;
  private final long ticksPerOrder;

  FloorFeed(Scenario scenario) {
    this.scenario = scenario;
    this.market = Market.load(scenario.venue().market(), scenario.seed(), scenario.durationNs());
    this.ticksPerOrder = scenario.ticksPerOrder() * scenario.cluster().lanes();
  }

  void play(SocketChannel to, long openNs) throws IOException {
    ByteBuffer buffer = Frame.buffer();
    long sent = 0;
    for (long atNs = BATCH_NS; atNs <= scenario.durationNs(); atNs += BATCH_NS) {
      for (long due = market.ticksBefore(atNs); sent < due; ) {
        long end = Math.min(due, sent + MAX_TICKS);
        int orders = (int) (end / ticksPerOrder - sent / ticksPerOrder);
        waitUntil(openNs + atNs);
        new Frame(atNs, orders, (int) (end - sent) * Ticks.TICK_BYTES).send(to, buffer, 1);
        sent = end;
      }
    }
    new Frame(0, Frame.LAST, 0).send(to, buffer, 0);
  }

  private void waitUntil(long timeNs) {
    for (long leftNs; (leftNs = timeNs - System.nanoTime()) > 0; ) {
      if (scenario.links().spin()) {
        Thread.onSpinWait();
      } else {
        LockSupport.parkNanos(leftNs);
      }
    }
  }
}
