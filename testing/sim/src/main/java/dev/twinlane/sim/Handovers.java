package dev.twinlane.sim;

import dev.twinlane.wire.Entry.Handover;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The handovers that faults have ordered. Only one of these gives a leader cause to refuse another.
 */
final class Handovers {
  private final List<Handover> standing = new ArrayList<>();
  private final List<Handover> undone = new ArrayList<>();

  void onOrdered(Handover order) {
    standing.add(order);
  }

  /** Every lane has confirmed its undoing. */
  void onUndone(Handover order) {
    standing.remove(order);
    undone.add(order);
  }

  int undone() {
    return undone.size();
  }

  /** Returns whether a twin's handover may have stood at any time since so many were undone. */
  boolean crosses(Handover order, int undoneBefore) {
    return order.drained()
        && Stream.concat(standing.stream(), undone.stream().skip(undoneBefore))
            .filter(other -> other.site() != order.site())
            .anyMatch(
                other ->
                    other.worker() == 0 || order.worker() == 0 || other.worker() == order.worker());
  }
}
