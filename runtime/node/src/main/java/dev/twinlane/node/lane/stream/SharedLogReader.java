package dev.twinlane.node.lane.stream;

import dev.twinlane.log.Batch;
import dev.twinlane.log.LogReader;
import dev.twinlane.log.ReplicatedLog;
import dev.twinlane.wire.Records;
import dev.twinlane.wire.Ticks;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Subscriptions that are level with the log. They share one reader and one pass over its ticks, so
 * a tick costs the lane only as much as there are workers that want it. One that runs out of credit
 * leaves, and reads for itself until it is level again.
 */
final class SharedLogReader {
  private final ReplicatedLog log;
  private final TickSorter sorter = new TickSorter();
  private final @Nullable Subscription[] members = new Subscription[TickSorter.TAKERS];

  /** A bit for each place that is taken. */
  private long taken;

  private @Nullable LogReader reader;
  private long readThrough;

  SharedLogReader(ReplicatedLog log) {
    this.log = log;
  }

  boolean isFull() {
    return Long.bitCount(taken) == TickSorter.TAKERS;
  }

  /** Takes a subscription in, if it has read exactly as far as the members have. */
  void offer(Subscription subscription) {
    if (taken == 0) {
      readThrough = subscription.readThrough();
      reader = log.reader(readThrough + 1);
    }
    if (readThrough == subscription.readThrough()) {
      int place = Long.numberOfTrailingZeros(~taken);
      taken |= 1L << place;
      members[place] = subscription;
      sorter.add(place, subscription.joinPack());
    }
  }

  /** Gives the members one slice of the log. Returns whether there may be more. */
  boolean read() {
    int readBytes = 0;
    while (readBytes < Subscription.SLICE_BYTES && dismissUnable()) {
      Batch batch = Objects.requireNonNull(reader).next();
      if (batch == null) {
        break;
      }
      deal(batch);
      readBytes += batch.length();
    }
    return readBytes >= Subscription.SLICE_BYTES;
  }

  /** Returns whether any member is left. */
  private boolean dismissUnable() {
    boolean trimmed = reader != null && reader.trimmed();
    for (long rest = taken; rest != 0; rest &= rest - 1) {
      int place = Long.numberOfTrailingZeros(rest);
      if (trimmed || !member(place).hasRoom()) {
        sorter.remove(place, member(place).leavePack());
        members[place] = null;
        taken &= ~(1L << place);
      }
    }
    if (taken == 0 && reader != null) {
      reader.close();
      reader = null;
    }
    return taken != 0;
  }

  private void deal(Batch batch) {
    DirectBuffer buffer = batch.buffer();
    int end = batch.offset() + batch.length();
    for (int record = batch.offset(); record < end; record += Records.length(buffer, record)) {
      boolean ticks = Records.tag(buffer, record) == Ticks.TAG;
      int count = Ticks.count(Records.bodyLength(buffer, record));
      long takers = ticks ? sorter.sort(buffer, Records.body(record), count) : taken;
      for (; takers != 0; takers &= takers - 1) {
        int place = Long.numberOfTrailingZeros(takers);
        if (ticks) {
          member(place).addSorted(buffer, record, sorter, place);
        } else {
          member(place).addIfWanted(buffer, record);
        }
      }
    }
    readThrough = batch.lastPosition();
    for (long rest = taken; rest != 0; rest &= rest - 1) {
      member(Long.numberOfTrailingZeros(rest)).passed(readThrough);
    }
  }

  private Subscription member(int place) {
    return Objects.requireNonNull(members[place]);
  }
}
