package dev.twinlane.state.snapshot;

import java.io.IOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A strategy's two slots. Only the background thread uses it. */
final class SlotPair {
  private final List<SnapshotSlot> slots;

  SlotPair(SnapshotStore store, int strategy) throws IOException {
    slots = List.of(new SnapshotSlot(store, strategy, 'a'), new SnapshotSlot(store, strategy, 'b'));
    for (SnapshotSlot slot : slots) {
      slot.load();
    }
  }

  boolean isEmpty() {
    return slots.stream().allMatch(slot -> slot.header() == null);
  }

  HeldSnapshots held() {
    long first = slots.get(0).heldPosition();
    long second = slots.get(1).heldPosition();
    return new HeldSnapshots(
        Math.min(first, second),
        Math.max(first, second),
        newestWith(Proof.ALONE),
        newestWith(Proof.TWINS),
        toCheck() != null);
  }

  /** Returns the position of the newest snapshot with a proof that is known to be sound, or 0. */
  long newestWith(Proof least) {
    long position = 0;
    for (SnapshotSlot slot : slots) {
      position = Math.max(position, slot.has(least) ? slot.heldPosition() : 0);
    }
    return position;
  }

  /** Marks the snapshots up to {@code position} as trusted. Returns false if one found no room. */
  boolean trust(long position, Proof proof) throws IOException {
    boolean all = true;
    for (SnapshotSlot slot : slots) {
      long held = slot.heldPosition();
      if (held != 0 && held <= position && !slot.has(proof)) {
        slot.mark(proof);
        all &= slot.has(proof);
      }
    }
    return all;
  }

  void doubt() {
    slots.forEach(SnapshotSlot::doubt);
  }

  @Nullable SnapshotSlot toCheck() {
    return slots.stream().filter(slot -> slot.needsCheck()).findFirst().orElse(null);
  }

  /** Returns the slot that is worth less. */
  SnapshotSlot toOverwrite() {
    return Collections.min(
        slots,
        Comparator.comparingLong((SnapshotSlot slot) -> slot.heldPosition())
            .thenComparingLong(SlotPair::claimedPosition)
            .thenComparing(SnapshotSlot::isTrusted));
  }

  /** Returns the slot for a replica's next snapshot, which spares the only trusted one. */
  SnapshotSlot toRenew() {
    SnapshotSlot lesser = toOverwrite();
    SnapshotSlot other = slots.get(1 - slots.indexOf(lesser));
    return lesser.isTrusted() && lesser.heldPosition() != 0 && !other.isTrusted() ? other : lesser;
  }

  /** Returns the slot with the newest header that fits. Its content may not have been checked. */
  @Nullable SnapshotSlot newest(long minPosition, long maxPosition, Proof least) {
    return slots.stream()
        .filter(slot -> slot.has(least))
        .filter(slot -> slot.header() != null && slot.header().fits(minPosition, maxPosition))
        .max(Comparator.comparingLong(SlotPair::claimedPosition))
        .orElse(null);
  }

  /** Deletes the snapshots that neither have a proof nor are of the given state. */
  void deleteUnrelated(long position, long hash, Proof least) throws IOException {
    for (SnapshotSlot slot : slots) {
      Header header = slot.header();
      if (header != null
          && !slot.has(least)
          && (header.position() != position || header.hash() != hash)) {
        slot.delete();
      }
    }
  }

  /** Deletes the snapshots up to {@code position}, and slots that hold none. */
  void deleteThrough(long position) throws IOException {
    for (SnapshotSlot slot : slots) {
      if (claimedPosition(slot) <= position) {
        slot.delete();
      }
    }
  }

  private static long claimedPosition(SnapshotSlot slot) {
    Header header = slot.header();
    return header == null ? 0 : header.position();
  }
}
