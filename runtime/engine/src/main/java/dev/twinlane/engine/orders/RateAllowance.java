package dev.twinlane.engine.orders;

import dev.twinlane.engine.ReplicaFields;

/**
 * A token bucket on log time, which allows a number of events a second and a burst of one second's
 * worth.
 */
final class RateAllowance {
  static final long SECOND_NS = 1_000_000_000;

  private final ReplicaFields fields;
  private final ReplicaFields.Field paidNs;
  private final long costNs;
  private final long creditNs;

  RateAllowance(ReplicaFields fields, ReplicaFields.Field paidNs, long perSecond) {
    this.fields = fields;
    this.paidNs = paidNs;
    costNs = (SECOND_NS + perSecond - 1) / perSecond;
    creditNs = costNs * perSecond;
  }

  boolean has(int count, long nowNs) {
    return owedNs(nowNs) + count * costNs <= creditNs;
  }

  void spend(int count, long nowNs) {
    fields.set(paidNs, nowNs + owedNs(nowNs) + count * costNs);
  }

  private long owedNs(long nowNs) {
    return Math.max(0, fields.get(paidNs) - nowNs);
  }
}
