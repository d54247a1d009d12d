package dev.twinlane.node.worker;

import dev.twinlane.node.WorkerSeat;
import dev.twinlane.node.venue.Venue;
import dev.twinlane.wire.Entry;
import java.util.List;
import org.agrona.ExpandableArrayBuffer;

/** Proposes an {@link Entry.Lease}, laid out by hand so that renewing makes no garbage. */
final class Renewal {
  private static final int TAG = Entry.CODEC.tagOf(Entry.Lease.class);

  private final WorkerSeat seat;
  private final Venue venue;
  private final Proposer proposer;
  private final ExpandableArrayBuffer frame = new ExpandableArrayBuffer();
  private int length;

  Renewal(WorkerSeat seat, Venue venue, Proposer proposer) {
    this.seat = seat;
    this.venue = venue;
    this.proposer = proposer;
  }

  /** The slots must be in the order of their numbers. */
  void propose(List<ReplicaSlot> slots, long appliedTimeNs, long nowNs) {
    length = 0;
    frame.putByte(length++, (byte) TAG);
    frame.putByte(length++, (byte) seat.site().ordinal());
    putInt(seat.worker());
    putLong(venue.session());
    putLong(nowNs);
    putLong(appliedTimeNs);
    putLong(venue.echoNs());
    putReady(slots, false);
    putReady(slots, true);
    proposer.propose(frame, length);
  }

  private void putReady(List<ReplicaSlot> slots, boolean onlyApart) {
    int countAt = length;
    int count = 0;
    putInt(0);
    for (int i = 0; i < slots.size(); i++) {
      ReplicaSlot slot = slots.get(i);
      if (slot.ready() && (!onlyApart || slot.apart())) {
        count++;
        putInt(slot.strategy());
        if (onlyApart) {
          putLong(slot.timeNs);
        }
      }
    }
    frame.putInt(countAt, count);
  }

  private void putInt(int value) {
    frame.putInt(length, value);
    length += Integer.BYTES;
  }

  private void putLong(long value) {
    frame.putLong(length, value);
    length += Long.BYTES;
  }
}
