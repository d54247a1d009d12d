package dev.twinlane.log;

import dev.twinlane.io.Site;
import dev.twinlane.log.frame.Packing;
import dev.twinlane.log.frame.SuppliedInput;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** What differs between a site's member and the witness's. */
public interface MemberRole {
  /** Returns whether this site has its inputs. */
  default boolean fit() {
    return false;
  }

  /** See {@link ReplicatedLog#setInputDelayNs}. */
  default long inputDelayNs() {
    return 0;
  }

  /** See {@link ReplicatedLog.Owner#packing}. */
  default Packing packing() {
    return Packing.NONE;
  }

  /** At the witness, returns the input that a log node supplies. */
  default SuppliedInput inputFrom(String logNode) {
    return SuppliedInput.NONE;
  }

  default void onSyncEnded() {}

  /** See {@link ReplicatedLog.Owner#useful}. */
  default boolean useful() {
    return false;
  }

  /** See {@link ReplicatedLog.Owner#prompt}. */
  default boolean prompt() {
    return false;
  }

  /** See {@link ReplicatedLog.Owner#drained}. */
  default boolean drained() {
    return false;
  }

  /** See {@link ReplicatedLog.Owner#drawsBacklog}. */
  default boolean drawsBacklog() {
    return false;
  }

  /** See {@link ReplicatedLog.Owner#crowded}. */
  default boolean crowded() {
    return false;
  }

  /** Returns up to which position the other site is declared gone, or 0. */
  default long peerGoneThrough() {
    return 0;
  }

  /** See {@link ReplicatedLog.Owner#checkSummary}. */
  default void checkSummary(byte[] summary) {}

  default void onForwarded(DirectBuffer buffer, int offset, int length) {}

  /** Returns the site that the witness's tie-break chose, if one is in force. */
  default @Nullable Site chosen() {
    return null;
  }

  /** Returns whether the witness is at its quota. */
  default boolean atQuota() {
    return false;
  }

  /** Returns what the witness would still take. */
  default long quotaRoomBytes() {
    return Long.MAX_VALUE;
  }

  /** Returns whether this is the witness, and has used half of its quota. */
  default boolean filling() {
    return false;
  }
}
