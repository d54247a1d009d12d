package dev.twinlane.engine.orders;

import dev.twinlane.api.Side;
import dev.twinlane.wire.Order;
import java.util.List;

/** What a replica notes of its linked orders. */
public interface Groups {
  /** What an order names that says nothing of any group. */
  long UNNAMED = -1;

  /** So many orders are about to be added. */
  void makeRoom(int orders);

  void addLeg(Order leg, long groupId, int symbol, long nowNs);

  /** Notes an order that is linked to none. {@code hedgedId} is the leg that it names. */
  void addSingle(Order order, int symbol, long hedgedId);

  /** Notes a fill of any order. {@link #onLeaves} follows. */
  void onFill(long orderId, int symbol, Side side, long quantity);

  /** Notes how much of any order is still open. */
  void onLeaves(long orderId, long leaves);

  /** Notes the shares that an operator has added to each symbol while today's fills stay. */
  void onCorrection(long[] added);

  /** Drops the groups that have nothing open, since an operator has said what is held. */
  void forgetEnded();

  /** Returns the groups that are open or did not end even, oldest first. */
  List<LinkedGroup> list();
}
