package dev.twinlane.wire;

/** The rule by which an emitter, the harness and a backtest cancel an intent unsent. */
public final class Staleness {
  private Staleness() {}

  /**
   * Returns whether an intent must not leave. It is not for a later leg, which shares the fate of
   * its first.
   *
   * @param arrivalNs when it would reach the venue, on that one's clock
   * @param dayEndedNs when the last trading day gave way to the present one, or 0 on the first
   */
  public static boolean isStale(Order order, long arrivalNs, long dayEndedNs) {
    return order.causeTimeNs < dayEndedNs
        || Order.tooOldToSend(arrivalNs - order.causeTimeNs, order.maxAgeNs);
  }
}
