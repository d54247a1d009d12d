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

  Held held() {
    long first = slots.get(0).heldPosition();
    long second = slots.get(1).heldPosition();
    return new Held(Math.min(first, second), Math.max(first, second), trusted(), toCheck() != null);
  }

  /** Returns the position of the newest trusted snapshot that is known to be sound, or 0. */
  long trusted() {
    long position = 0;
    for (SnapshotSlot slot : slots) {
      position = Math.max(position, slot.isTrusted() ? slot.heldPosition() : 0);
    }
    return position;
  }

  /** Marks the snapshots up to {@code position} as trusted. */
  void trust(long position) throws IOException {
    for (SnapshotSlot slot : slots) {
      long held = slot.heldPosition();
      if (held != 0 && held <= position && !slot.isTrusted()) {
        slot.markTrusted();
      }
    }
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

  /** Returns the slot with the newest header that fits. Its content may not have been checked. */
  @Nullable SnapshotSlot newest(long minPosition, long maxPosition, boolean trustedOnly) {
    return slots.stream()
        .filter(slot -> slot.isTrusted() || !trustedOnly)
        .filter(slot -> slot.header() != null && slot.header().fits(minPosition, maxPosition))
        .max(Comparator.comparingLong(SlotPair::claimedPosition))
        .orElse(null);
  }

  /** Deletes the snapshots that are neither trusted nor of the given state. */
  void deleteUnrelated(long position, long hash) throws IOException {
    for (SnapshotSlot slot : slots) {
      Header header = slot.header();
      if (header != null
          && !header.trusted()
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
