package dev.twinlane.fixvenue;

import dev.twinlane.api.Reason;
import dev.twinlane.api.Side;
import dev.twinlane.wire.Order;
import org.jspecify.annotations.Nullable;

/**
 * One entry of the venue's journal. Its replies and its record are made from these alone.
 *
 * @param number its place in the journal, from 1
 * @param timeNs for a request, when it reached the socket
 * @param site where the login's socket came from
 * @param request what it answers, if anything
 * @param order the order as it is afterwards, unless there is none
 * @param ticksSent so far, from which a restart counts on
 */
record VenueEvent(
    long number,
    long timeNs,
    Kind kind,
    String login,
    String site,
    @Nullable Request request,
    @Nullable OrderState order,
    Trade trade,
    Reason reason,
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
    BUSTED,
    CORRECTED,
    RESTATED,
    /** The venue ended an order unasked. */
    CANCELLED
  }

  /**
   * What has traded, and which earlier trade no longer stands.
   *
   * @param bustedNumber the happening of that one, or 0
   */
  record Trade(long quantity, long price, long bustedNumber, long bustedQuantity) {
    static final Trade NONE = new Trade(0, 0, 0, 0);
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
      String account,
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
      String account,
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
          account,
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

    /** A bust has a negative quantity. */
    OrderState afterFill(long fillQuantity, long fillPrice, long newLeaves) {
      return new OrderState(
          id,
          firstId,
          clientId,
          account,
          symbol,
          side,
          price,
          quantity,
          newLeaves,
          filled + fillQuantity,
          filledValue + (double) fillQuantity * (double) fillPrice);
    }
  }

  long bought() {
    return order == null ? 0 : order.side.sign() * (trade.quantity - trade.bustedQuantity);
  }

  boolean hasReply() {
    return request != null || order != null;
  }

  /** Returns whether a drop copy shows it, as it does all that changes an order. */
  boolean isCopied() {
    return order != null && kind != Kind.REJECTED;
  }

  boolean refusesAnUnknownOrder() {
    return request != null && request.kind != Order.Kind.NEW && order == null;
  }
}
