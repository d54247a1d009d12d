package dev.twinlane.node.lane;

import java.util.HashMap;
import java.util.Map;

/**
 * Says whether a log node's own workers trade, or its guests, while the other site's log node is
 * out of touch. That may be a split, so never both. All lanes of the node share one.
 */
public final class TradingSide {
  /** The weight of the strategies that only the node's own workers, or only the guests, can run. */
  record Claims(long own, long guests) {}

  private final Map<Integer, Claims> byLane = new HashMap<>();
  private volatile boolean guestsTrade;

  boolean guestsTrade() {
    return guestsTrade;
  }

  /** A change moves every emitter, so it must free far more strategies than it pauses. */
  synchronized void report(int lane, Claims claims) {
    byLane.put(lane, claims);
    long own = 0;
    long guests = 0;
    for (Claims each : byLane.values()) {
      own += each.own;
      guests += each.guests;
    }
    guestsTrade = guestsTrade ? own <= 2 * guests : guests > 2 * own;
  }

  /** A lane is in touch with the other site again. */
  synchronized void withdraw(int lane) {
    byLane.remove(lane);
    if (byLane.isEmpty()) {
      guestsTrade = false;
    }
  }
}
