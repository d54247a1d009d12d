package dev.twinlane.exchange.market;

import dev.twinlane.api.TickKind;

/** Receives the ticks that a reader finds in a file, in order of time. */
interface TickSink {
  /** Takes one tick. {@code timeNs} counts from midnight, and {@code price} is in 1/10,000. */
  void onTick(long timeNs, String symbol, TickKind kind, long price, long size);
}
