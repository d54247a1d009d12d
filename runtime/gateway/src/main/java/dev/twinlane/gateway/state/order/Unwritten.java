package dev.twinlane.gateway.state.order;

import dev.twinlane.gateway.state.login.AwaitedRequest;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** An intent that a withdrawal has taken back. {@code firstId} is its first leg's, or its own. */
record Unwritten(Order intent, long firstId, long sinceNs) {
  /**
   * Returns a track's withdrawn intents and the refusals behind the first of them, in order.
   * Returns none if only a new epoch can decide their fate.
   */
  static List<Unwritten> toQueueAgain(StrategyTrack track, List<AwaitedRequest> dead, long timeNs) {
    LiveOrder.Request late = dead.get(0).request();
    if (track.account.right != Account.Right.TRADING
        || late.epoch() != track.account.epoch
        || track.account.sweeps > 0
        || dead.stream().anyMatch(Unwritten::wouldEscapeItsEnd)) {
      return List.of();
    }
    List<Unwritten> all = new ArrayList<>();
    dead.stream()
        .map(AwaitedRequest::request)
        .filter(request -> !request.isOwn())
        .forEach(request -> all.add(of(request.intent(), request.sentNs())));
    track
        .refusals
        .tailMap(late.intentId(), false)
        .values()
        .forEach(refusal -> all.add(of(OrderBytes.read(refusal.intent()), timeNs)));
    all.sort(Comparator.comparingLong(one -> one.intent.id));
    return withFirstLegs(all);
  }

  private static Unwritten of(Order intent, long sinceNs) {
    return new Unwritten(intent, intent.id, sinceNs);
  }

  /** A queue does not remember that a mass cancel has covered an order. */
  private static boolean wouldEscapeItsEnd(AwaitedRequest one) {
    return one.request().kind() == Order.Kind.NEW
        && one.order().doomed
        && one.order().requests.stream()
            .noneMatch(next -> !next.isOwn() && next.kind() == Order.Kind.CANCEL);
  }

  /** Legs have consecutive IDs. Across one at another venue, it is unknown which is the first. */
  private static List<Unwritten> withFirstLegs(List<Unwritten> all) {
    for (int i = 1; i < all.size(); i++) {
      Unwritten before = all.get(i - 1);
      Unwritten leg = all.get(i);
      if (leg.intent.linked && leg.intent.id == before.intent.id + 1) {
        all.set(i, new Unwritten(leg.intent, before.firstId, leg.sinceNs));
      } else if (leg.intent.linked
          && OrderIds.position(leg.intent.id) == OrderIds.position(before.intent.id)) {
        return List.of();
      }
    }
    return all;
  }

  void addTo(IntentQueue queue) {
    queue.add(intent, firstId, sinceNs);
  }
}
