package dev.twinlane.replay;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;

/**
 * Which intent of a shadow stands for which of the live strategy's. The IDs of a pair differ if one
 * of the two asked for something else first in the same event.
 */
final class OrderPairs {
  static final long NONE = -1;

  /** A bust or a late fill may follow the end of an order. */
  private static final int ENDED_KEPT = 100_000;

  /** Up to this ID the two have one past, so each ID is its own partner unless the maps differ. */
  private final long lastSharedId;

  private final Map<Long, Long> shadowByLive = new HashMap<>();
  private final Map<Long, Long> liveByShadow = new HashMap<>();
  private final Queue<Long> ended = new ArrayDeque<>();

  OrderPairs(long lastSharedId) {
    this.lastSharedId = lastSharedId;
  }

  long shadowId(long liveId) {
    return shadowByLive.getOrDefault(liveId, liveId <= lastSharedId ? liveId : NONE);
  }

  long liveId(long shadowId) {
    return liveByShadow.getOrDefault(shadowId, shadowId <= lastSharedId ? shadowId : NONE);
  }

  void join(long liveId, long shadowId) {
    shadowByLive.put(liveId, shadowId);
    liveByShadow.put(shadowId, liveId);
  }

  void part(long shadowId) {
    if (shadowId <= lastSharedId) {
      shadowByLive.put(shadowId, NONE);
      liveByShadow.put(shadowId, NONE);
    } else {
      shadowByLive.remove(liveByShadow.remove(shadowId));
    }
  }

  /** Parts a pair once many later ones have ended too. */
  void onEnded(long shadowId) {
    ended.add(shadowId);
    if (ended.size() > ENDED_KEPT) {
      part(ended.remove());
    }
  }
}
