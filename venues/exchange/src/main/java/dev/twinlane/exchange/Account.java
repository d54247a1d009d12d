package dev.twinlane.exchange;

import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.Long2ObjectHashMap;

/** What the exchange holds for one strategy. */
final class Account {
  static final long NO_EPOCH = Long.MIN_VALUE;

  long epoch = NO_EPOCH;

  /** The highest order ID used. Only an ID at or below it can be a duplicate. */
  long highestId = -1;

  final Long2ObjectHashMap<RestingOrder> resting = new Long2ObjectHashMap<>();

  /** By symbol. */
  final Long2LongHashMap positions = new Long2LongHashMap(Long.MIN_VALUE);

  /** Whether its last order came too late. A link ends with the process, so no restart needs it. */
  boolean lastWasLate;

  boolean isFencedAt(long claimedEpoch) {
    return epoch != NO_EPOCH && claimedEpoch == epoch;
  }
}
