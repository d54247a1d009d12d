package dev.twinlane.node.lane.feed;

/** The entries of the ring that the lanes have asked the {@link WitnessSupply} to send. */
final class WitnessDemand {
  /**
   * Entries that no lane has asked for are sent too, up to so many in a row, since another lane is
   * about to. A longer row is a time in which the witness was not fed.
   */
  private static final int MOST_UNASKED = 64;

  private final FeedRing ring;

  /** Half of what the witness keeps. The rest is for what it gets while a batch is on its way. */
  private final int reachBytes;

  private boolean open;
  private long from;
  private long next;
  private long end;

  WitnessDemand(FeedRing ring, int witnessBytes) {
    this.ring = ring;
    reachBytes = witnessBytes / 2;
  }

  /** Returns whether the witness has an entry, or will be sent it. */
  synchronized boolean ask(long entry) {
    if (!open || entry < from) {
      return false;
    }
    if (from == end || entry > end + MOST_UNASKED) {
      from = entry;
      next = entry;
    }
    end = Math.max(end, entry + 1);
    return ring.bytesBetween(entry, next - 1) < reachBytes;
  }

  /** Takes the next entry to be sent. Returns {@link FeedRing#NONE} if there is none. */
  synchronized long take() {
    return next < end ? next++ : FeedRing.NONE;
  }

  /** Returns about how much is waiting to be sent, or -1 if nothing is. */
  synchronized long waitingBytes() {
    return next < end ? ring.bytesBetween(next, end - 1) : -1;
  }

  /** Notes that the link has opened or closed. What was sent before may not have arrived. */
  synchronized void restart(boolean nowOpen) {
    open = nowOpen;
    from = 0;
    next = 0;
    end = 0;
  }
}
