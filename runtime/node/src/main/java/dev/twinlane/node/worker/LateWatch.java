package dev.twinlane.node.worker;

import java.util.List;

/** Looks after the strategies of a worker's lane that fall behind. */
final class LateWatch {
  /** It does not follow the failure timeout, since a quote goes stale as fast under any. */
  private static final long LOOK_EVERY_NS = 50_000_000;

  private long lookAtNs;

  /** Returns when it next looks. */
  long poll(List<ReplicaSlot> slots, long nowNs) {
    if (nowNs >= lookAtNs) {
      lookAtNs = nowNs + LOOK_EVERY_NS;
      for (int i = 0; i < slots.size(); i++) {
        slots.get(i).right.unattended.look(nowNs);
      }
    }
    return slots.isEmpty() ? Long.MAX_VALUE : lookAtNs;
  }
}
