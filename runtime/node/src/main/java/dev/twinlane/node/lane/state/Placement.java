package dev.twinlane.node.lane.state;

import dev.twinlane.node.link.Control;
import java.util.List;
import java.util.stream.Stream;

/**
 * Which worker hosts a strategy, at both sites.
 *
 * @param target the worker that it is moving to, or 0
 * @param since the position at which that move was ordered, or 0
 * @param former the other workers that have had a replica, and may still hold its snapshots
 */
public record Placement(int worker, int target, long since, List<Integer> former) {
  static Placement at(int worker) {
    return new Placement(worker, 0, 0, List.of());
  }

  /** Returns the hosting once a move to {@code wanted} has been ordered at {@code position}. */
  Placement toward(int wanted, long position) {
    if (wanted == target) {
      return this;
    }
    return wanted == worker ? with(worker, 0, 0) : with(worker, wanted, position);
  }

  Placement moved() {
    return with(target, 0, 0);
  }

  public boolean moving() {
    return target != 0;
  }

  public boolean concerns(int other) {
    return role(other) != Control.Role.NONE || former.contains(other);
  }

  public Control.Role role(int other) {
    if (other == worker) {
      return Control.Role.HOST;
    }
    return other == target ? Control.Role.TARGET : Control.Role.NONE;
  }

  private Placement with(int newWorker, int newTarget, long newSince) {
    List<Integer> others =
        Stream.concat(former.stream(), Stream.of(worker, target))
            .filter(other -> other != 0 && other != newWorker && other != newTarget)
            .toList();
    return new Placement(newWorker, newTarget, newSince, others);
  }
}
