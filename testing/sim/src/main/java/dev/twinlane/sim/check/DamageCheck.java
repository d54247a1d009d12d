package dev.twinlane.sim.check;

import static dev.twinlane.sim.Events.violation;

import dev.twinlane.engine.Replica;
import dev.twinlane.state.Memory;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * A replica calls itself damaged only if damage was planted in it. Other checks pass over such a
 * replica, so it must not be able to excuse itself.
 */
final class DamageCheck {
  private final Map<Copy, Replica> latest = new HashMap<>();
  private final Set<Memory> harmed = new HashSet<>();

  /** A change carries damage on to a new memory, so these are excused until one is seen sound. */
  private final Set<Copy> suspects = new HashSet<>();

  /** The workers' lanes whose heap has just run out, in whichever replica was running. */
  private final Set<String> outOfHeap = new HashSet<>();

  void planted(Copy copy, Memory memory) {
    harmed.add(memory);
    suspects.add(copy);
  }

  void heapRanOut(String endpoint) {
    outOfHeap.add(endpoint);
  }

  /** Returns whether a replica is damaged. Its predecessor may have been found so between turns. */
  boolean look(String endpoint, Replica replica) {
    Copy copy = new Copy(endpoint, replica.strategy());
    if (outOfHeap.remove(endpoint)) {
      planted(copy, replica.memory());
    }
    Replica former = latest.put(copy, replica);
    if (former != null && former != replica) {
      requirePlanted(copy, former);
    }
    requirePlanted(copy, replica);
    return !replica.damage().isEmpty();
  }

  /** A replica has reached a checkpoint with no sign of damage. */
  void sound(Copy copy, Memory memory) {
    if (!harmed.contains(memory)) {
      suspects.remove(copy);
    }
  }

  private void requirePlanted(Copy copy, Replica replica) {
    String damage = replica.damage();
    if (!damage.isEmpty() && !suspects.contains(copy) && !harmed.contains(replica.memory())) {
      throw violation(copy, "is damaged, though nothing was planted there:", damage);
    }
  }
}
