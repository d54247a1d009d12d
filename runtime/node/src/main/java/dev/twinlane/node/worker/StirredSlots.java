package dev.twinlane.node.worker;

import dev.twinlane.node.link.Renewal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.ArrayListUtil;

/**
 * The slots that a renewal must look at. All others are ready and rest together, so one figure
 * stands for them, however many they are.
 */
final class StirredSlots {
  private final ArrayList<ReplicaSlot> stirred = new ArrayList<>();

  /** A bit for the strategy of each of the others, as a {@link Renewal} has them. */
  private long[] resting = {};

  private int restingCount;

  /** Must be called whenever a slot may have ceased to {@link ReplicaSlot#rests rest}. */
  void add(ReplicaSlot slot) {
    if (slot.stirred) {
      return;
    }
    slot.stirred = true;
    stirred.add(slot);
    int word = slot.strategy() / Long.SIZE;
    if (word >= resting.length) {
      resting = Arrays.copyOf(resting, word + 1);
    }
    restingCount -= Long.bitCount(resting[word] & (1L << slot.strategy()));
    resting[word] &= ~(1L << slot.strategy());
  }

  List<ReplicaSlot> list() {
    return stirred;
  }

  int restingCount() {
    return restingCount;
  }

  void addRestingTo(Renewal renewal) {
    if (restingCount > 0) {
      renewal.addReady(resting);
    }
  }

  /** Drops those that have come to rest. */
  void settle() {
    for (int i = stirred.size() - 1; i >= 0; i--) {
      ReplicaSlot slot = stirred.get(i);
      if (slot.rests()) {
        slot.stirred = false;
        resting[slot.strategy() / Long.SIZE] |= 1L << slot.strategy();
        restingCount++;
        ArrayListUtil.fastUnorderedRemove(stirred, i);
      }
    }
  }
}
