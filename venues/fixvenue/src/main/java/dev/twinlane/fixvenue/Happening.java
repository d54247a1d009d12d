package dev.twinlane.fixvenue;

import dev.twinlane.api.Side;
import dev.twinlane.wire.Order;
import org.jspecify.annotations.Nullable;

/**
 * One line of the venue's journal. Its replies and its record are made from these alone.
 *
 * @param number its place in the journal, from 1
 * @param site where the login's socket came from
 * @param request what it answers, if anything
 * @param order the order as it is afterwards, unless there is none
 * @param ticksSent so far, from which a restart counts on
 */
record Happening(
    long number,
    long timeNs,
    Kind kind,
    String login,
    String site,
    @Nullable Request request,
    @Nullable OrderState order,
    long fillQuantity,
    long fillPrice,
    long ticksSent) {
  enum Kind {
    OPEN,
    LOGON,
    /** A Logon that starts the login's numbers, and so its store, anew. */
    RESET_LOGON,
    LOGOUT,
    ACCEPTED,
    REJECTED,
    FILL,
    /** The venue ended an order unasked. */
    CANCELLED
  }

  /**
   * A new order, cancel or replace as it came.
   *
   * @param messageNumber its MsgSeqNum
   * @param formerId the OrigClOrdID of a cancel or replace
   * @param quantity what is to rest: a replace's OrderQty less what had filled when it came
   */
  record Request(
      Order.Kind kind,
      int messageNumber,
      String clientId,
      String formerId,
      String symbol,
      Side side,
      long quantity,
      long price) {}

  /**
   * An order at one moment.
   *
   * @param id the venue's own
   * @param firstId the ClOrdID of the new order
   * @param clientId the last ClOrdID that was accepted for it
   * @param filledValue the sum of its fills' prices times their quantities
   */
  record OrderState(
      long id,
      String firstId,
      String clientId,
      String symbol,
      Side side,
      long price,
      long quantity,
      long leaves,
      long filled,
      double filledValue) {
    OrderState changed(String newClientId, long newPrice, long newQuantity, long newLeaves) {
      return new OrderState(
          id,
          firstId,
          newClientId,
          symbol,
          side,
          newPrice,
          newQuantity,
          newLeaves,
          filled,
          filledValue);
    }

    OrderState ended() {
      return changed(clientId, price, quantity, 0);
    }

    OrderState afterFill(long fillQuantity, long fillPrice) {
      return new OrderState(
          id,
          firstId,
          clientId,
          symbol,
          side,
          price,
          quantity,
          leaves - fillQuantity,
          filled + fillQuantity,
          filledValue + (double) fillQuantity * (double) fillPrice);
    }
  }

  boolean hasReply() {
    return request != null || order != null;
  }
}
