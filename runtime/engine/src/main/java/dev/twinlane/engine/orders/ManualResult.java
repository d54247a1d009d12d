package dev.twinlane.engine.orders;

import java.util.List;

/**
 * What a replica has made of a manual request so far.
 *
 * @param id that of the intent that it made, if it made one
 * @param shares those that an order has filled, or the position after an adjustment
 * @param openOrders all of the strategy's, now
 * @param left after a flatten, the positions that it has now
 */
public record ManualResult(
    long id, long digest, Verdict verdict, long shares, int openOrders, List<Left> left) {
  /** A position, and why it is not closed. */
  public record Left(int symbolId, long quantity, Verdict why) {}
}
