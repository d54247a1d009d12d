package dev.twinlane.node.lane.sequence;

import dev.twinlane.log.ReplicatedLog;
import dev.twinlane.node.lane.limits.LimitAppender;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Records;
import dev.twinlane.wire.Settings;
import dev.twinlane.wire.Ticks;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;

/** Gathers one leader's entries into batches, for one term. */
public final class Appender implements LimitAppender.Output {
  /** Enough for a tick's share of its batch, and for the same tick in the other lanes. */
  private static final int DISK_BYTES_PER_TICK = 64;

  /** Leaves room in a batch for the largest record that may follow. */
  public static final int MAX_BODY_BYTES =
      ReplicatedLog.MAX_PAYLOAD_BYTES / 2 - Records.HEADER_BYTES;

  /** With a slow disk here, the two other members commit what has waited this long. */
  private static final long LONGEST_HOLD_NS = 1_000_000;

  private final ReplicatedLog log;
  private final long term;
  private final int fullBytes;
  private final ExpandableArrayBuffer batch = new ExpandableArrayBuffer();
  private int length;
  private int entries;
  private long nextPosition;
  private long flushByNs = Long.MAX_VALUE;

  public Appender(ReplicatedLog log, Settings settings) {
    this.log = log;
    this.term = log.term();
    this.fullBytes = Math.min(ReplicatedLog.MAX_PAYLOAD_BYTES / 4, settings.segmentBytes() / 4);
    this.nextPosition = log.lastPosition() + 1;
  }

  /** Returns whether the term that this serves is still led from here. */
  public boolean current() {
    return log.leading() && log.term() == term;
  }

  /**
   * Returns how many ticks may be on their way, so that they leave the data disks the reserve with
   * which the log gets trimmed, and so that the witness can hold all that is uncommitted.
   */
  public long roomForTicks() {
    return Math.min(
        (diskRoomBytes() + DISK_BYTES_PER_TICK - 1) / DISK_BYTES_PER_TICK,
        log.witnessRoomBytes() / Ticks.TICK_BYTES);
  }

  /** Returns whether either site's data disk has only its reserve left. */
  public boolean diskIsLow() {
    return diskRoomBytes() == 0;
  }

  private long diskRoomBytes() {
    return Math.min(log.dataRoomBytes(), log.peerRoomBytes());
  }

  /**
   * Returns whether the data disk is so full that the lane logs nothing by routine. Clocks,
   * checkpoints and leases would use up the room for the entries that let the log be trimmed.
   */
  public boolean resting() {
    return log.reserveIsShort();
  }

  public long term() {
    return term;
  }

  public boolean hasRoom() {
    return log.hasRoom();
  }

  /** Returns the position of the last entry added. */
  public long lastPosition() {
    return nextPosition - 1;
  }

  @Override
  public boolean isOpen() {
    return current() && hasRoom() && !resting();
  }

  @Override
  public void add(Entry entry) {
    finish(Entry.CODEC.encode(entry, batch, body()), 1);
  }

  @Override
  public void addLeavingOpen(Entry entry) {
    count(Entry.CODEC.encode(entry, batch, body()), 1);
  }

  /** Returns whether the batch is due to be appended. */
  public boolean full() {
    return length >= fullBytes;
  }

  public void add(DirectBuffer buffer, int offset, int bodyLength) {
    batch.putBytes(body(), buffer, offset, bodyLength);
    finish(bodyLength, 1);
  }

  /** Returns the buffer in which to write the next body, at {@link #body}. */
  public MutableDirectBuffer buffer() {
    return batch;
  }

  public int body() {
    return Records.body(length);
  }

  /** Adds the body just written, which takes {@code positions} positions. */
  public void finish(int bodyLength, int positions) {
    count(bodyLength, positions);
    if (full()) {
      flush();
    }
  }

  /** Appends what was gathered. If the term is over it is dropped, like any uncommitted entry. */
  public void flush() {
    if (entries > 0 && current()) {
      log.append(batch, 0, length, entries);
    }
    length = 0;
    entries = 0;
    flushByNs = Long.MAX_VALUE;
  }

  /**
   * Leaves the batch open while this site's disk could not take it anyway. So each sync has one
   * batch, and the other site's syncs keep step. Returns by when it must be called again.
   */
  public long flushUnlessSyncing(long nowNs) {
    // A leader that has no room may be about to hand over, and would lose the batch.
    if (entries > 0 && log.syncing() && log.hasRoom() && nowNs < flushByNs) {
      flushByNs = Math.min(flushByNs, nowNs + LONGEST_HOLD_NS);
    } else {
      flush();
    }
    return flushByNs;
  }

  private void count(int bodyLength, int positions) {
    length = Records.putHeader(batch, length, nextPosition, bodyLength);
    nextPosition += positions;
    entries += positions;
  }
}
