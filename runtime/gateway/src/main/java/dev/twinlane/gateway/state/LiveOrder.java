package dev.twinlane.gateway.state;

import dev.twinlane.wire.Order;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** An order that has a number. It has at most one unanswered request at a time. */
final class LiveOrder {
  /** Besides its first ID, so many of the latest find it. */
  private static final int RECENT_IDS = 3;

  final Order root;
  final Login login;

  /** Its first ID, and then the latest that the venue has accepted. */
  final List<String> ids = new ArrayList<>();

  String venueId = "";
  long filledQuantity;
  long leavesQuantity;

  /** Whether the gateway is to cancel it on its own account, as soon as it can. */
  boolean doomed;

  /**
   * Whether its strategy has been told that it ended. What rests after that is the gateway's to
   * end.
   */
  boolean ended;

  /** Whether the quantity filled can no longer tell a new fill from a repeat, as after a bust. */
  boolean recounted;

  /** When the venue said that it has no such order, while the books have it resting; or 0. */
  long vanishedNs;

  @Nullable Request request;

  /**
   * A request that has a number and no answer.
   *
   * @param intent empty for a cancel of the gateway's own
   * @param queried whether an OrderStatusRequest has followed it
   * @param pending whether the venue has said that it has it
   */
  record Request(
      long number,
      String id,
      byte[] intent,
      long epoch,
      long sentNs,
      boolean queried,
      boolean pending) {
    Request(long number, String id, byte[] intent, long epoch, long sentNs, boolean queried) {
      this(number, id, intent, epoch, sentNs, queried, false);
    }

    boolean isOwn() {
      return intent.length == 0;
    }

    Order.Kind kind() {
      return isOwn() ? Order.Kind.CANCEL : OrderBytes.read(intent).kind;
    }

    Request onceQueried() {
      return new Request(number, id, intent, epoch, sentNs, true, pending);
    }

    Request oncePending() {
      return new Request(number, id, intent, epoch, sentNs, queried, true);
    }
  }

  record Saved(
      byte[] root,
      String login,
      List<String> ids,
      String venueId,
      long filledQuantity,
      long leavesQuantity,
      boolean doomed,
      boolean ended,
      boolean recounted,
      long vanishedNs,
      Optional<Request> request) {}

  LiveOrder(Order root, String id, Login login) {
    this.root = root;
    this.login = login;
    ids.add(id);
    leavesQuantity = root.quantity;
  }

  LiveOrder(Saved saved, Login login) {
    this.login = login;
    root = OrderBytes.read(saved.root);
    ids.addAll(saved.ids);
    venueId = saved.venueId;
    filledQuantity = saved.filledQuantity;
    leavesQuantity = saved.leavesQuantity;
    doomed = saved.doomed;
    ended = saved.ended;
    recounted = saved.recounted;
    vanishedNs = saved.vanishedNs;
    request = saved.request.orElse(null);
  }

  Saved saved() {
    return new Saved(
        OrderBytes.of(root),
        login.name(),
        List.copyOf(ids),
        venueId,
        filledQuantity,
        leavesQuantity,
        doomed,
        ended,
        recounted,
        vanishedNs,
        Optional.ofNullable(request));
  }

  boolean rests() {
    return leavesQuantity > 0;
  }

  void setLeaves(long quantity) {
    leavesQuantity = quantity;
    ended |= quantity == 0;
  }

  /** Returns what rests as far as its strategy is concerned. */
  long reportedLeaves() {
    return ended ? 0 : leavesQuantity;
  }

  boolean isFinished() {
    return !rests() && request == null;
  }

  /** Returns whether its unanswered request has this ID. */
  boolean awaits(String id) {
    return request != null && request.id.equals(id);
  }

  boolean awaits(Order.Kind kind) {
    return request != null && request.kind() == kind;
  }

  /** Moves the chain on. Returns the ID that no longer finds it, if one does not. */
  Optional<String> moveTo(String id) {
    ids.add(id);
    return ids.size() > RECENT_IDS + 1 ? Optional.of(ids.remove(1)) : Optional.empty();
  }

  Outgoing.Subject subject() {
    return new Outgoing.Subject(ids.get(ids.size() - 1), venueId, root);
  }
}
